//! A point of the search space: named numbers from 0 to 1, which the space reads as its choices.
//!
//! Invariant: a gene that is read for the first time is drawn from the seeded generator, so any genome describes a scenario.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};

/// The largest change of a gene in a local step.
const LOCAL_STEP: f64 = 0.08;

#[derive(Clone)]
pub(super) struct Genome {
    genes: BTreeMap<String, f64>,
    /// The genes that the scenario depends on. Only these are worth mutating.
    used_names: BTreeSet<String>,
    /// Precedes each name, so that two strategies have separate genes.
    prefix: String,
    rng: Xoshiro256PlusPlus,
}

impl Genome {
    pub fn from_seed(seed: u64) -> Self {
        let (genes, used_names, prefix) = Default::default();
        Self { genes, used_names, prefix, rng: Xoshiro256PlusPlus::seed_from_u64(seed) }
    }

    /// Returns a neighbor, in which one to three genes have moved a little or were drawn anew.
    pub fn create_mutant(&self, seed: u64) -> Self {
        let mut mutant = Self { genes: self.genes.clone(), ..Self::from_seed(seed) };
        for _ in 0..mutant.rng.random_range(1..=3) {
            let Some(name) = self.used_names.iter().choose(&mut mutant.rng) else { break };
            let value = match mutant.rng.random_bool(0.4) {
                true => self.genes[name] + mutant.rng.random_range(-LOCAL_STEP..LOCAL_STEP),
                false => mutant.rng.random(),
            };
            mutant.genes.insert(name.clone(), value.clamp(0.0, 1.0 - f64::EPSILON));
        }
        mutant
    }

    /// Returns the names of the flags that are set.
    pub fn list_set_flags(&self) -> Vec<String> {
        let flags = self.used_names.iter().filter(|name| name.ends_with('?'));
        flags.filter(|name| !self.is_flag_clear(name)).cloned().collect()
    }

    pub fn is_flag_clear(&self, name: &str) -> bool {
        self.genes.get(name) == Some(&1.0)
    }

    pub fn clear_flag(&self, name: &str) -> Self {
        let mut genome = Self { used_names: BTreeSet::new(), ..self.clone() };
        genome.genes.insert(name.into(), 1.0);
        genome
    }

    pub fn set_prefix(&mut self, prefix: &str) {
        self.prefix = format!("{prefix}.");
    }

    fn read_gene(&mut self, name: &str) -> f64 {
        let name = format!("{}{name}", self.prefix);
        self.used_names.insert(name.clone());
        *self.genes.entry(name).or_insert_with(|| self.rng.random())
    }

    /// A flag enables an optional part of the attack, and is set with `probability`.
    pub fn read_flag(&mut self, name: &str, probability: f64) -> bool {
        let name = format!("{name}?");
        let is_set = self.read_gene(&name) < probability;
        if !is_set {
            self.genes.insert(format!("{}{name}", self.prefix), 1.0);
        }
        is_set
    }

    pub fn read_choice<T: Copy>(&mut self, name: &str, values: &[T]) -> T {
        values[(self.read_gene(name) * values.len() as f64) as usize]
    }

    /// The logarithm of the result is uniform.
    pub fn read_magnitude(&mut self, name: &str, range: RangeInclusive<f64>) -> f64 {
        range.start() * (range.end() / range.start()).powf(self.read_gene(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mutant_changes_at_most_three_genes_and_a_cleared_flag_stays_clear() {
        let read_all = |genome: &mut Genome| -> Vec<_> {
            (0..10).map(|index| genome.read_magnitude(&index.to_string(), 1.0..=100.0)).collect()
        };
        let mut parent = Genome::from_seed(1);
        let values = read_all(&mut parent);
        assert!(values.iter().all(|value| (1.0..100.0).contains(value)), "values={values:?}");
        for seed in 0..50 {
            let mutated = read_all(&mut parent.create_mutant(seed));
            let changed_count = values.iter().zip(&mutated).filter(|(old, new)| old != new).count();
            assert!((1..=3).contains(&changed_count), "seed={seed}, changed_count={changed_count}");
        }
        assert!(parent.read_flag("set", 1.0) && !parent.read_flag("clear", 0.0));
        assert_eq!(parent.list_set_flags(), ["set?"]);
        assert!(!parent.clear_flag("set?").read_flag("set", 1.0));
    }
}
