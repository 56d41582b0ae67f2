//! The liveness check: within 30 s of a heal, every honest member votes, serves clients and has caught up. Within
//! another 30 s it saves consecutive messages at the latency of the network, and holds every retained block.
//! Within a further 30 s it can read every required block that any honest host can read.
//!
//! The exception is a member that lost its disk after the group has used its burst of automatic epoch changes. Its
//! rejoin waits for the rate limit, possibly behind the request of its previous disk.

use std::time::Duration;

use stockade_replica::{Role, Timeliness};
use stockade_types::{HeightRanges, Instant};

use crate::{Config, Disk, Fault, HostId, Invariant, Simulation, Violation, clients::RetryPolicy};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const EPOCH_BURST: u64 = 2;
/// Two intervals of the rate limit on automatic epoch changes.
const REJOIN_ALLOWANCE: Duration = Duration::from_secs(60);
/// The steady state is this many consecutive rounds in which every honest member saves a message in time.
const STEADY_ROUND_COUNT: usize = 5;
/// Shorter than most retention periods, so that a missing block does not simply expire.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(5);
const STEADY_MARGIN: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What has not recovered yet, and the only host that it depends on, if any.
type Obstacle = (String, Option<HostId>);

impl Simulation {
    /// Heals all faults and runs until the group has recovered. Returns how long that took, rate limits excluded.
    ///
    /// Recovery means that every earlier request is acknowledged or expired, that a pending membership change has
    /// taken effect, and that every honest member is a ready voter, has acknowledged a new message and holds every
    /// block up to the last of those acknowledgements.
    pub fn verify_recovery(&mut self) -> Result<Duration, Violation> {
        self.apply_fault(Fault::Heal).map_err(|violation| self.add_context(violation))?;
        let healed_at = self.events.now;
        for host in self.get_honest_members() {
            let probe = self.create_message(1, self.get_default_lifetime());
            self.submit_message(host, probe);
        }
        self.wait_for_recovery(healed_at, RECOVERY_TIMEOUT, |simulation, host| {
            !host.is_some_and(|host| simulation.has_rejoin_allowance(host))
        })?;
        let recovery_time = self.events.now - healed_at;
        if self.get_honest_members().into_iter().any(|host| self.has_rejoin_allowance(host)) {
            self.wait_for_recovery(healed_at, RECOVERY_TIMEOUT + REJOIN_ALLOWANCE, |_, _| true)?;
        }
        self.wait_for_steady_state()?;
        self.wait_for_retained_blocks()?;
        self.wait_for_reconciliation()?;
        Ok(recovery_time)
    }

    /// Returns twice the latency of four one-way delays, each with a sync, a tick and a block interval, plus a
    /// margin. It also applies under a hostile leader.
    fn get_steady_latency_limit(&self) -> Duration {
        let Config { network, disk, tick, .. } = &self.config;
        let interval_ms = self.get_epochs().get_newest().epoch.parameters.block_interval_ms;
        let hop = *network.round_trip.end() / 2 + network.jitter + *disk.sync_latency.end() + *tick;
        2 * (4 * hop + Duration::from_millis(interval_ms)) + STEADY_MARGIN
    }

    fn is_refusing_under_hostile_leader(&self, host: HostId) -> bool {
        self.get_status(host).is_some_and(|status| {
            status.timeliness == Timeliness::Refusing
                && self.hosts.iter().any(|other| other.replica == status.leader && !other.is_honest)
        })
    }

    fn wait_for_steady_state(&mut self) -> Result<(), Violation> {
        let deadline = self.events.now + RECOVERY_TIMEOUT;
        let mut steady_count = 0;
        while steady_count < STEADY_ROUND_COUNT {
            let limit = self.get_steady_latency_limit();
            let round_deadline = self.events.now + limit;
            let mut probes = Vec::new();
            for host in self.get_honest_members() {
                let probe = self.create_message(1, self.get_default_lifetime());
                // A client without another entry repeats a refused offer. Under an honest leader, no refusal may remain.
                if self.is_refusing_under_hostile_leader(host) {
                    self.offer_message(host, probe.clone());
                }
                probes.push((host, self.submit_message(host, probe)));
            }
            while !probes.is_empty() && self.events.now < round_deadline {
                self.run_for(POLL_INTERVAL.min(round_deadline - self.events.now))?;
                probes.retain(|&(_, request_index)| self.get_completion(request_index).is_none());
            }
            steady_count = if probes.is_empty() { steady_count + 1 } else { 0 };
            if let Some((host, _)) = probes.first().filter(|_| self.events.now >= deadline) {
                let message = format!(
                    "{RECOVERY_TIMEOUT:?} after the recovery, a message to host {host} takes over {limit:?}"
                );
                return Err(self.add_context(Violation::new(Invariant::Liveness, message)));
            }
        }
        Ok(())
    }

    /// Returns the heights of the retention period at which no damage was injected.
    fn list_undamaged_retained_heights(&self, last_height: u64) -> HeightRanges {
        let first_height = self.get_first_retained_height().unwrap_or(u64::MAX);
        HeightRanges::from(first_height..=last_height)
            .compute_difference(&self.checkers.retention.damaged_heights)
    }

    /// Fails at once if a retained block is on no honest disk, and later if an honest member still lacks one.
    fn wait_for_retained_blocks(&mut self) -> Result<(), Violation> {
        let hosts = self.get_honest_members();
        let last_height = hosts.iter().map(|&host| self.hosts[host].disk.get_height()).min().unwrap_or(0);
        let remove_held =
            |heights: HeightRanges, disk: &Disk| heights.compute_difference(&disk.get_held_ranges());
        // This comes first, because waiting would let a lost block leave the retention period.
        let disks = hosts.iter().map(|&host| &self.hosts[host].disk);
        let lost_heights = disks.fold(self.list_undamaged_retained_heights(last_height), remove_held);
        if !lost_heights.is_empty() {
            let message = format!("no honest member has the retained heights {lost_heights:?}");
            return Err(self.add_context(Violation::new(Invariant::Durability, message)));
        }
        self.wait_for_heights(BACKFILL_TIMEOUT, |simulation, host| {
            remove_held(simulation.list_undamaged_retained_heights(last_height), &simulation.hosts[host].disk)
        })
    }

    /// An archive that a learner has replaced counts as a holder, so the promotion must have lost none of its blocks.
    fn wait_for_reconciliation(&mut self) -> Result<(), Violation> {
        let members = self.get_honest_members();
        let last_height = members.iter().map(|&host| self.hosts[host].disk.get_height()).min().unwrap_or(0);
        let has_archive_learner = self.config.archives.iter().any(|&host| host >= self.config.member_count);
        let replaced_archive = self.config.archives.first().filter(|_| has_archive_learner);
        let holders: Vec<_> = members.iter().chain(replaced_archive).copied().collect();
        self.wait_for_heights(RECOVERY_TIMEOUT, |simulation, host| {
            let first_height =
                simulation.get_retention(host).and(simulation.get_first_retained_height()).unwrap_or(1);
            let get_readable = |host: HostId| simulation.hosts[host].disk.get_readable_ranges();
            let available = holders
                .iter()
                .fold(HeightRanges::default(), |union, &host| union.compute_union(&get_readable(host)));
            available
                .compute_intersection(&(first_height..=last_height).into())
                .compute_difference(&get_readable(host))
        })
    }

    /// Runs until `list_missing_heights` is empty for every honest member.
    fn wait_for_heights(
        &mut self,
        timeout: Duration,
        list_missing_heights: impl Fn(&Self, HostId) -> HeightRanges,
    ) -> Result<(), Violation> {
        let (deadline, mut hosts) = (self.events.now + timeout, self.get_honest_members());
        loop {
            hosts.retain(|&host| !list_missing_heights(self, host).is_empty());
            let Some(&host) = hosts.first() else { return Ok(()) };
            if self.events.now >= deadline {
                let heights = list_missing_heights(self, host);
                let message =
                    format!("host {host} cannot read the required heights {heights:?} after {timeout:?}");
                return Err(self.add_context(Violation::new(Invariant::Durability, message)));
            }
            self.run_for(POLL_INTERVAL)?;
        }
    }

    fn has_rejoin_allowance(&self, host: HostId) -> bool {
        self.get_epochs().get_newest().epoch.number >= EPOCH_BURST
            && (self.checkers.lost_disks.contains_key(&host)
                || self.operators.rejoining_hosts.contains(&host))
    }

    fn list_open_requests(&self, healed_at: Instant) -> Vec<Obstacle> {
        let members = self.get_honest_members();
        let requests = self.clients.pending.values().filter(|request| {
            request.submitted_at <= healed_at
                && (request.retry_policy != RetryPolicy::AtEntry || members.contains(&request.entry))
        });
        let requests = requests.map(|request| {
            let (id, entry) = (request.message.get_id(), request.entry);
            (
                format!("message {id:?}, submitted to host {entry}, has no receipt"),
                (request.retry_policy == RetryPolicy::AtEntry).then_some(entry),
            )
        });
        let proposal = self.get_pending_change().map(|change| (format!("{change:?} is pending"), None));
        requests.chain(proposal).collect()
    }

    fn list_unready_members(&self, height: u64) -> Vec<Obstacle> {
        let hosts = self.get_honest_members().into_iter().filter(|&host| {
            let status = self.get_status(host);
            !status.is_some_and(|status| {
                status.is_ready && status.role == Role::Voter && status.height >= height
            })
        });
        hosts
            .map(|host| (format!("host {host} is not a ready voter at height {height}"), Some(host)))
            .collect()
    }

    /// Runs until no obstacle is left for which `is_checked` holds, or fails `timeout` after `healed_at`.
    fn wait_for_recovery(
        &mut self,
        healed_at: Instant,
        timeout: Duration,
        is_checked: impl Fn(&Self, Option<HostId>) -> bool,
    ) -> Result<(), Violation> {
        let mut required_height = None;
        loop {
            let obstacles = match required_height {
                None => self.list_open_requests(healed_at),
                Some(height) => self.list_unready_members(height),
            };
            let elapsed = self.events.now - healed_at;
            match obstacles.into_iter().find(|(_, host)| is_checked(self, *host)) {
                None if required_height.is_some() => return Ok(()),
                None => required_height = Some(self.get_blocks().len() as u64),
                Some((description, _)) if elapsed >= timeout => {
                    let message = format!("{elapsed:?} after the heal, {description}");
                    return Err(self.add_context(Violation::new(Invariant::Liveness, message)));
                }
                Some(_) => self.run_for(POLL_INTERVAL)?,
            }
        }
    }

    /// Returns the honest hosts that are not destroyed and whose key is in the newest epoch.
    pub fn get_honest_members(&self) -> Vec<HostId> {
        let epoch = &self.get_epochs().get_newest().epoch;
        let members = self.hosts.iter().enumerate().filter(|(_, host)| {
            let member = epoch.get_member(host.replica);
            host.is_honest
                && !host.is_destroyed
                && member.is_some_and(|member| member.public_key == host.public_key)
        });
        members.map(|(index, _)| index).collect()
    }
}
