//! The liveness check: within 30 s of a heal, every honest member votes, serves clients and has caught up. Within
//! another 30 s it saves consecutive messages at the latency of the network, and holds every retained block.
//!
//! The exception is a member that lost its disk after the group has used its burst of automatic epoch changes. Its
//! rejoin waits for the rate limit, possibly behind the request of its previous disk.

use std::time::Duration;

use stockade_replica::Role;
use stockade_types::Instant;

use crate::{Config, Fault, HostId, Invariant, Simulation, Violation};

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

    fn wait_for_steady_state(&mut self) -> Result<(), Violation> {
        let deadline = self.events.now + RECOVERY_TIMEOUT;
        let mut steady_count = 0;
        while steady_count < STEADY_ROUND_COUNT {
            let limit = self.get_steady_latency_limit();
            let round_deadline = self.events.now + limit;
            let mut probes = Vec::new();
            for host in self.get_honest_members() {
                let probe = self.create_message(1, self.get_default_lifetime());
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

    /// Fails at once if a retained block is on no honest disk, and later if an honest member still lacks one.
    fn wait_for_retained_blocks(&mut self) -> Result<(), Violation> {
        // The height is fixed now, because waiting would let a lost block leave the retention period.
        let Some(height) = self.get_first_retained_height() else { return Ok(()) };
        let deadline = self.events.now + BACKFILL_TIMEOUT;
        let mut hosts = self.get_honest_members();
        let is_held = hosts.iter().any(|&host| self.hosts[host].disk.get_first_height() <= height);
        loop {
            let height = self.get_first_retained_height().unwrap_or(height);
            hosts.retain(|&host| self.hosts[host].disk.get_first_height() > height);
            let Some(host) = hosts.first() else { return Ok(()) };
            if !is_held || self.events.now >= deadline {
                let message = format!("host {host} cannot read the retained block at height {height}");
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
            request.submitted_at <= healed_at && (!request.is_pinned || members.contains(&request.entry))
        });
        let requests = requests.map(|request| {
            let (id, entry) = (request.message.get_id(), request.entry);
            (
                format!("message {id:?}, submitted to host {entry}, has no receipt"),
                request.is_pinned.then_some(entry),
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
