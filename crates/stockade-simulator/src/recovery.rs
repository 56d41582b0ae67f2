//! The liveness check: within 30 s of a heal, every honest member votes, serves clients and has caught up.

use std::time::Duration;

use stockade_replica::Role;

use crate::{Fault, HostId, Invariant, Simulation, Violation};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    /// Heals all faults and runs until the group has recovered. Returns how long that took.
    ///
    /// Recovery means that every earlier request is acknowledged or expired, that every honest member is a ready
    /// voter and has acknowledged a new message, and that each holds every block from before the last of those.
    pub fn verify_recovery(&mut self) -> Result<Duration, Violation> {
        self.apply_fault(Fault::Heal).map_err(|violation| self.add_context(violation))?;
        let healed_at = self.events.now;
        for host in self.get_honest_members() {
            let probe = self.create_message(1, self.get_default_lifetime());
            self.submit_message(host, probe);
        }
        self.wait_for_recovery(healed_at, |simulation| {
            let members = simulation.get_honest_members();
            let mut requests = simulation.clients.pending.values();
            let request = requests.find(|request| {
                request.submitted_at <= healed_at && (!request.is_pinned || members.contains(&request.entry))
            })?;
            let (id, entry, size_bytes) =
                (request.message.get_id(), request.entry, request.message.get_encoding().len());
            Some(format!("message {id:?} of {size_bytes} bytes, submitted to host {entry}, has no receipt"))
        })?;
        self.wait_for_recovery(healed_at, |simulation| {
            simulation.get_pending_proposal().map(|proposal| format!("{proposal:?} has not taken effect"))
        })?;
        let height = self.get_blocks().len() as u64;
        self.wait_for_recovery(healed_at, |simulation| {
            let host = simulation.get_honest_members().into_iter().find(|&host| {
                let status = simulation.get_status(host);
                !status.is_some_and(|status| {
                    status.is_ready && status.role == Role::Voter && status.height >= height
                })
            })?;
            Some(format!("host {host} is not a ready voter at height {height}"))
        })?;
        Ok(self.events.now - healed_at)
    }

    fn wait_for_recovery(
        &mut self,
        healed_at: stockade_types::Instant,
        find_obstacle: impl Fn(&Self) -> Option<String>,
    ) -> Result<(), Violation> {
        while let Some(obstacle) = find_obstacle(self) {
            if self.events.now - healed_at >= RECOVERY_TIMEOUT {
                let message = format!("{RECOVERY_TIMEOUT:?} after the heal, {obstacle}");
                return Err(self.add_context(Violation::new(Invariant::Liveness, message)));
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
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
