//! The part of a task's targets that one peer states to store.
//!
//! Invariant: a correct peer can read no item at a target outside [`Claim::stored`], so a pass may skip those heights.
//! Memory: three times [`crate::MAX_STATED_RANGES`] ranges beside those of the targets.

use stockade_types::HeightRanges;

use crate::Inventory;

#[derive(Debug, Default)]
pub(super) struct Claim {
    intact: HeightRanges,
    /// The intact and the damaged blocks.
    pub stored: HeightRanges,
    pub has_retention: bool,
    /// The lowest height that the peer stores, whether or not it is a target.
    pub first_height: u64,
}

impl Claim {
    /// A peer without an `inventory` claims nothing.
    pub fn from_inventory(inventory: Option<&Inventory>, targets: &HeightRanges) -> Self {
        inventory.map_or_else(Self::default, |inventory| {
            let intact = inventory.held_ranges.compute_intersection(targets);
            Self {
                stored: inventory.damaged_ranges.compute_intersection(targets).compute_union(&intact),
                intact,
                has_retention: inventory.has_retention,
                first_height: (inventory.held_ranges.compute_union(&inventory.damaged_ranges))
                    .get_first_height()
                    .unwrap_or(0),
            }
        })
    }

    /// Returns whether the peer may have items that it lacked when it stated `previous`.
    pub fn exceeds_claim(&self, previous: &Self) -> bool {
        !(self.intact.compute_difference(&previous.intact).is_empty()
            && self.stored.compute_difference(&previous.stored).is_empty())
    }
}
