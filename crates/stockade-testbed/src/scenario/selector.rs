//! Selects members by role, so that one scenario serves groups of any size.

use std::{fmt, marker::PhantomData};

use anyhow::{Context, bail, ensure};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use serde::{Deserialize, Deserializer, Serialize, de};
use stockade_types::{MemberSet, ReplicaId, Thresholds};

use super::Scenario;

/// A list, or one integer or string in place of a list.
#[derive(Clone, Debug, Default, Serialize)]
pub struct OneOrMany<T>(pub Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for OneOrMany<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ListVisitor<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> de::Visitor<'de> for ListVisitor<T> {
            type Value = Vec<T>;
            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an integer, a string or a list")
            }
            fn visit_i64<E: de::Error>(self, value: i64) -> Result<Vec<T>, E> {
                Ok(vec![T::deserialize(de::value::I64Deserializer::new(value))?])
            }
            fn visit_str<E: de::Error>(self, value: &str) -> Result<Vec<T>, E> {
                Ok(vec![T::deserialize(de::value::StrDeserializer::new(value))?])
            }
            fn visit_seq<A: de::SeqAccess<'de>>(self, items: A) -> Result<Vec<T>, A::Error> {
                Vec::deserialize(de::value::SeqAccessDeserializer::new(items))
            }
        }
        deserializer.deserialize_any(ListVisitor(PhantomData)).map(Self)
    }
}

/// A replica id, or `SET` or `SET:COUNT` for the first `COUNT` members of a named, ordered set. `&` intersects sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Selector {
    Id(usize),
    Named(String),
}

/// The union of its selectors.
pub type Selection = OneOrMany<Selector>;

impl Selection {
    pub fn get_honest() -> Self {
        Self(vec![Selector::Named("honest".into())])
    }

    pub fn get_last_faulty() -> Self {
        Self(vec![Selector::Named("last:f".into())])
    }

    /// Checks the selectors against the groups of `scenario`, apart from the names of regions and hosts.
    pub(super) fn validate(&self, scenario: &Scenario) -> anyhow::Result<()> {
        let is_location =
            |selector: &&Selector| matches!(selector, Selector::Named(name) if name.contains('='));
        let selection = Self(self.0.iter().filter(|selector| !is_location(selector)).cloned().collect());
        (0..scenario.groups.min(scenario.replicas.0.len())).try_for_each(|group| {
            GroupLayout::new(scenario, group, None)?.select_initially(&selection).map(drop)
        })
    }
}

/// The roles and locations of one group's members. They are the same in every run of a scenario.
#[derive(Clone, Debug)]
pub struct GroupLayout {
    pub members: MemberSet,
    pub hostile: MemberSet,
    pub leader_order: Vec<ReplicaId>,
    /// The entry replicas, in descending order of load.
    pub entries: Vec<ReplicaId>,
    /// The region and the host of each member.
    pub locations: Vec<(String, String)>,
}

impl GroupLayout {
    /// Without `locations`, the members take the scenario's regions in turn.
    pub fn new(
        scenario: &Scenario,
        group: usize,
        locations: Option<Vec<(String, String)>>,
    ) -> anyhow::Result<Self> {
        let member_count = scenario.get_member_count(group);
        let ids: Vec<_> = (0..member_count).map(ReplicaId::from_index).collect();
        let regions = scenario.network.regions.iter().cycle().take(member_count);
        let mut layout = Self {
            members: ids.iter().copied().collect(),
            hostile: MemberSet::EMPTY,
            entries: ids.clone(),
            leader_order: ids,
            locations: locations
                .unwrap_or_else(|| regions.map(|region| (region.clone(), String::new())).collect()),
        };
        if let Some(hostile) = &scenario.hostile {
            let members = layout.select_initially(&hostile.members).context("hostile.members")?;
            let (hostile_count, max_faulty) = (members.len(), layout.get_thresholds().max_faulty);
            ensure!(
                hostile_count <= max_faulty,
                "hostile.members selects {hostile_count} of {member_count} members, but the group tolerates {max_faulty}"
            );
            layout.hostile = members;
            layout.leader_order.sort_by_key(|&id| !(hostile.leads && members.contains(id)));
        }
        layout.entries =
            layout.select_initially(&scenario.load.entries).context("load.entries")?.iter().collect();
        ensure!(!layout.entries.is_empty(), "load.entries selects no member");
        layout.entries.shuffle(&mut Xoshiro256PlusPlus::from_seed(scenario.derive_seed("entries", group, 0)));
        Ok(layout)
    }

    pub fn get_honest(&self) -> MemberSet {
        self.members - self.hostile
    }

    fn get_thresholds(&self) -> Thresholds {
        Thresholds::from_member_count(self.members.len())
    }

    /// Resolves `selection` as of view 0.
    pub fn select_initially(&self, selection: &Selection) -> anyhow::Result<MemberSet> {
        self.select_members(selection, self.leader_order[0])
    }

    pub fn select_members(&self, selection: &Selection, leader: ReplicaId) -> anyhow::Result<MemberSet> {
        selection.0.iter().try_fold(MemberSet::EMPTY, |members, selector| match selector {
            &Selector::Id(index) => {
                ensure!(
                    index < self.members.len(),
                    "replica {index} is not in a group of {}",
                    self.members.len()
                );
                Ok(members.with(ReplicaId::from_index(index)))
            }
            Selector::Named(text) => {
                Ok(members | self.select_named(text, leader).with_context(|| format!("selector {text:?}"))?)
            }
        })
    }

    fn list_set(&self, name: &str, leader: ReplicaId) -> anyhow::Result<Vec<ReplicaId>> {
        let honest = self.get_honest();
        let members = self.members.iter();
        Ok(match name.split_once('=').unwrap_or((name, "")) {
            ("all", "") => members.collect(),
            ("last", "") => members.collect::<Vec<_>>().into_iter().rev().collect(),
            ("honest", "") => honest.iter().collect(),
            ("hostile", "") => self.hostile.iter().collect(),
            ("followers", "") => honest.without(leader).iter().collect(),
            ("busiest", "") => self.entries.iter().copied().filter(|&id| honest.contains(id)).collect(),
            ("in_turn", "") => {
                let (member_count, step) = (self.members.len(), self.get_thresholds().max_faulty);
                let mut order = Vec::new();
                for start in (0..member_count).map(|turn| turn * step) {
                    let mut candidates = (start..).map(|index| self.leader_order[index % member_count]);
                    order.extend(candidates.find(|id| !order.contains(id)));
                }
                order
            }
            ("leader", "") => {
                let mut order = self.leader_order.clone();
                order.rotate_left(self.leader_order.iter().position(|&id| id == leader).unwrap_or(0));
                order
            }
            ("region", region) => members.filter(|id| self.locations[id.to_index()].0 == region).collect(),
            ("region!", region) => members.filter(|id| self.locations[id.to_index()].0 != region).collect(),
            ("host", host) => members.filter(|id| self.locations[id.to_index()].1 == host).collect(),
            _ => bail!(
                "expected all, last, honest, hostile, followers, busiest, leader, in_turn, region=NAME, region!=NAME or host=NAME"
            ),
        })
    }

    fn select_named(&self, text: &str, leader: ReplicaId) -> anyhow::Result<MemberSet> {
        let (name, count) = text.split_once(':').map_or((text, None), |(name, count)| (name, Some(count)));
        let sets = name.split('&').map(|name| self.list_set(name, leader)).collect::<Result<Vec<_>, _>>()?;
        let ordered: Vec<_> =
            sets[0].iter().copied().filter(|id| sets.iter().all(|set| set.contains(id))).collect();
        let thresholds = self.get_thresholds();
        let count = match count {
            None if matches!(name, "leader" | "last" | "busiest") => 1,
            None => ordered.len(),
            Some("f") => thresholds.max_faulty,
            Some("f+1") => thresholds.one_honest,
            Some("c") => thresholds.complaint,
            Some("c-1") => thresholds.complaint - 1,
            Some("half") => thresholds.member_count / 2,
            Some(digits) => {
                digits.parse().ok().context("expected a count of f, f+1, c, c-1, half or a number")?
            }
        };
        ensure!(count <= ordered.len(), "count {count} exceeds the set's {} members", ordered.len());
        Ok(ordered.into_iter().take(count).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolves_roles_for_the_group_size() {
        let text = "replicas = 13\nnetwork.regions = ['a', 'b', 'c', 'd']\nhostile = { leads = true, strategies = [{ name = 'silent' }] }";
        let layout = GroupLayout::new(&Scenario::from_toml(text, &[]).unwrap(), 0, None).unwrap();
        let select = |text: &str| {
            let members = layout.select_named(text, ReplicaId::from_index(7));
            members.map(|members| members.iter().map(ReplicaId::to_index).collect::<Vec<_>>())
        };
        assert_eq!(select("hostile").unwrap(), [9, 10, 11, 12]);
        assert_eq!(select("leader").unwrap(), [7]);
        assert_eq!(select("leader:f").unwrap(), [7, 8, 9, 10]);
        assert_eq!(select("followers").unwrap(), [0, 1, 2, 3, 4, 5, 6, 8]);
        assert_eq!(select("region=b:2").unwrap(), [1, 5]);
        assert_eq!(select("in_turn:f").unwrap(), [0, 4, 8, 9]);
        assert_eq!(select("followers&region!=d:f").unwrap(), [0, 1, 2, 4]);
        assert!(select("hostile:f+1").is_err());
    }
}
