//! Sends the replica's own inventory: after each change, on each new link, and every [`REPEAT_INTERVAL`].
//!
//! Invariant: replicas that take no snapshots, and have every block and enough space, exchange no inventories. Once one
//! has something to state, each peer replies with its own.
//! Memory: one inventory.

use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::{Inventory, tuning::inventory::REPEAT_INTERVAL};

#[derive(Debug, Default)]
pub(crate) struct InventorySender {
    inventory: Inventory,
    /// The peers that have `inventory`.
    informed: MemberSet,
    /// Whether an earlier inventory was sent, which a default one must then replace.
    has_sent: bool,
    repeated_at: Instant,
    epoch: u64,
}

impl InventorySender {
    pub fn get_inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// A new `epoch` repeats the inventory, since the peers ignored it while the replica was a learner.
    pub fn set_inventory(&mut self, inventory: Inventory, epoch: u64) {
        if (&self.inventory, self.epoch) != (&inventory, epoch) {
            (self.inventory, self.epoch, self.informed) = (inventory, epoch, MemberSet::EMPTY);
        }
    }

    pub fn reset_link(&mut self, peer: ReplicaId) {
        self.informed.remove(peer);
    }

    /// Returns whether the inventory has nothing to state.
    pub fn is_default(&self) -> bool {
        self.inventory == Inventory::default()
    }

    /// `send_inventory` returns whether the peer's frame credit allowed the frame.
    pub fn send_inventories(
        &mut self,
        now: Instant,
        linked: MemberSet,
        has_received_inventory: bool,
        mut send_inventory: impl FnMut(ReplicaId, Inventory) -> bool,
    ) {
        if now - self.repeated_at >= REPEAT_INTERVAL {
            (self.informed, self.repeated_at) = (MemberSet::EMPTY, now);
        }
        let uninformed = linked - self.informed;
        if !uninformed.is_empty() && (self.has_sent || has_received_inventory || !self.is_default()) {
            self.has_sent = true;
            let sent = uninformed.iter().filter(|&peer| send_inventory(peer, self.inventory.clone()));
            self.informed = self.informed | sent.collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sends_a_default_inventory_only_in_reply_or_in_place_of_another() {
        let linked: MemberSet = (1..5).map(ReplicaId::from_index).collect();
        let list_receivers = |sender: &mut InventorySender, has_received_inventory| {
            let mut receivers = MemberSet::EMPTY;
            sender.send_inventories(Instant(0), linked, has_received_inventory, |peer, _| {
                receivers.insert(peer)
            });
            receivers
        };
        let mut sender = InventorySender::default();
        assert_eq!(
            [false, true, true].map(|has_received| list_receivers(&mut sender, has_received)),
            [MemberSet::EMPTY, linked, MemberSet::EMPTY]
        );
        let mut sender = InventorySender::default();
        for is_space_low in [true, false] {
            sender.set_inventory(Inventory { is_space_low, ..Inventory::default() }, 0);
            assert_eq!(list_receivers(&mut sender, false), linked, "is_space_low={is_space_low}");
        }
    }
}
