//! The sending side of a hostile member's link.
//!
//! Invariant: credit is spent when a frame leaves, so a strategy may drop, delay or add frames. The member states no
//! more than it was granted, and overruns its credit only if a strategy chooses to.

use stockade_gossip::{CREDIT_KIND_COUNT, CreditHeader, Grant, INITIAL_CREDIT, get_frame_charge};
use stockade_replica::wire::{Control, Frame, Status};

/// The credit of each kind that a strategy within its quota leaves to the replica.
const RESERVED_CREDIT: [u64; CREDIT_KIND_COUNT] = [40, 4, 16 << 10, 128 << 10, 16 << 10];

pub(super) struct Link {
    /// The newest status sent, without votes and batch statement.
    pub status: Status,
    /// For each kind of credit: what this member has spent and has granted.
    grants: [Grant; CREDIT_KIND_COUNT],
    /// What the peer has granted.
    limits: [u64; CREDIT_KIND_COUNT],
    /// Statuses claim exactly these symbols as forwarded, so that no withholding shows as a false claim.
    symbol_count: u16,
}

fn get_header(frame: &mut Frame) -> Option<&mut CreditHeader> {
    match frame {
        Frame::Control { credit, .. } | Frame::Request { credit, .. } | Frame::Credit(credit) => Some(credit),
        _ => None,
    }
}

/// Returns the index of the credit that `frame` spends, and the amount.
fn get_charge(frame: &Frame) -> (usize, u64) {
    get_frame_charge(frame).map_or((0, 0), |(kind, amount)| (kind as usize, amount))
}

impl Link {
    pub fn new() -> Self {
        Self {
            status: Status::default(),
            grants: Default::default(),
            limits: INITIAL_CREDIT,
            symbol_count: 0,
        }
    }

    pub fn record_incoming(&mut self, frame: &mut Frame) {
        for (limit, grant) in
            self.limits.iter_mut().zip(get_header(frame).into_iter().flat_map(|header| header.to_grants()))
        {
            *limit = grant.granted.max(*limit);
        }
    }

    /// Records a frame of the replica before any strategy sees it. What strategies have dropped earlier counts as
    /// spent and lost, so that the peer's grants keep up with the replica's own accounts.
    pub fn record_outgoing(&mut self, frame: &mut Frame) {
        let (charged_index, amount) = get_charge(frame);
        for (index, stated) in get_header(frame).into_iter().flat_map(|header| header.to_grants()).enumerate()
        {
            let (grant, unspent) = (&mut self.grants[index], if index == charged_index { amount } else { 0 });
            grant.spent = grant.spent.max(stated.spent.saturating_sub(unspent));
            grant.granted = grant.granted.max(stated.granted);
        }
    }

    pub fn has_spare_credit(&self, frame: &Frame) -> bool {
        let (index, amount) = get_charge(frame);
        self.grants[index].spent + amount + RESERVED_CREDIT[index] <= self.limits[index]
    }

    /// Spends the credit for `frame` and completes its fields. Returns whether the credit sufficed.
    pub fn charge_frame(&mut self, frame: &mut Frame) -> bool {
        let (index, amount) = get_charge(frame);
        let has_credit = self.grants[index].spent + amount <= self.limits[index];
        if has_credit {
            self.grants[index].spent += amount;
            self.symbol_count = self.symbol_count.wrapping_add(matches!(frame, Frame::Symbol(_)).into());
        }
        if let Frame::Control { body: Control::Status(status), .. } = frame {
            status.forwarded_count = self.symbol_count;
        }
        get_header(frame).into_iter().for_each(|header| *header = self.to_header());
        has_credit
    }

    pub fn to_header(&self) -> CreditHeader {
        CreditHeader::from_grants(self.grants)
    }
}
