//! Links, and the dispatch of frames from peers.
//!
//! Invariant: a frame is blamed on its sender only if no correct member could have sent it, whatever the delay,
//! loss, reordering, pause, restart or epoch change. Frames that are merely useless are dropped without blame.

use bytes::Bytes;
use stockade_types::{Reason, ReplicaId};

use super::Replica;
use crate::{
    Output,
    peer::Link,
    wire::{Control, Frame},
};

/// A new link counts as lossy until it has carried enough frames to tell.
const UNMEASURED_LINK_DURATION: std::time::Duration = std::time::Duration::from_secs(3);

/// The outcome of handling a frame: `Err` names what its sender is blamed for.
pub(super) type Verdict = Result<(), Reason>;

impl Replica {
    pub(super) fn replace_link(&mut self, peer: ReplicaId, link_key: Option<[u8; 16]>) {
        // Credit and request ids belong to the old link, so its queued frames would be violations on the new one.
        self.outputs.retain(|output| {
            !matches!(output, Output::Send { peer: target, .. } | Output::ServeHistory { peer: target, .. } if *target == peer)
        });
        let link = link_key.map(|link_key| Box::new(Link::new(self.now.instant, link_key)));
        if std::mem::replace(&mut self.peers[peer.to_index()].link, link).is_some() {
            self.fetcher.handle_disconnected(peer);
        }
        self.catch_up.reset_link(self.now.instant, peer, link_key.is_some());
        if link_key.is_some() {
            self.fetcher.handle_connected(peer);
            self.peers[peer.to_index()].lossy_until = self.now.instant + UNMEASURED_LINK_DURATION;
        }
    }

    pub(super) fn handle_frame(&mut self, peer: ReplicaId, frame: Bytes) {
        if self.peer_set.contains(peer)
            && let Err(reason) = self.dispatch_frame(peer, frame)
        {
            self.peers[peer.to_index()].rejected_frame_count += 1;
            self.blame_member(peer, reason);
        }
    }

    fn dispatch_frame(&mut self, peer: ReplicaId, frame: Bytes) -> Verdict {
        let Some(link) = &mut self.peers[peer.to_index()].link else { return Ok(()) };
        match Frame::decode(frame).map_err(|_| Reason::MalformedFrame)? {
            Frame::Control { credit, body } => {
                link.credit.receive_header(credit, true).map_err(|_| Reason::CreditOverrun)?;
                self.handle_control(peer, credit.serial, body)
            }
            Frame::Credit(credit) => {
                link.credit.receive_header(credit, false).map_err(|_| Reason::CreditOverrun)
            }
            Frame::Batch(encoding) => self.handle_pushed_batch(peer, encoding),
            Frame::Shard(shard) => self.handle_shard(peer, shard),
            Frame::Response { request_id, body } => self.handle_response(peer, request_id, body),
            Frame::Proposal(proposal) => self.handle_proposal(peer, proposal),
        }
    }

    fn handle_control(&mut self, peer: ReplicaId, serial: u64, body: Control) -> Verdict {
        match body {
            Control::Status(status) => self.handle_status(peer, serial, status),
            Control::Request { request_id, artifact } => self.serve_request(peer, request_id, artifact),
            Control::Report(report) => self.handle_report(peer, report),
            Control::Ancestors(proposals) => self.handle_ancestors(peer, proposals),
            Control::NewView(new_view) => return self.handle_new_view(peer, &new_view),
            Control::Closing(certificate) => return self.handle_closing_certificate(peer, certificate),
            Control::Query { nonce } => self.answer_query(peer, nonce),
            Control::Service(frame) => self.catch_up.handle_frame(self.now.instant, peer, frame),
            Control::Answer { nonce, epoch, statements } => {
                self.handle_answer(peer, nonce, epoch, &statements)
            }
            Control::Record(record) => {
                // A rejected record is no offence: the sender may have judged it against another height.
                if self.charge_signature_checks(peer, 10) {
                    self.admit_record(peer, &record).ok();
                }
            }
            Control::Dissent { epoch, view, signer, vote } => {
                self.handle_dissent(peer, (epoch, view), signer, vote)
            }
        }
        Ok(())
    }

    /// Returns whether `peer`'s quota allows `count` more signature checks.
    pub(super) fn charge_signature_checks(&mut self, peer: ReplicaId, count: usize) -> bool {
        let peer = &mut self.peers[peer.to_index()];
        !peer.is_hostile && peer.signature_budget.try_consume(self.now.instant, count as u64)
    }

    /// Likewise for the frames without which a view, an epoch or a restart cannot complete.
    pub(super) fn charge_consensus_checks(&mut self, peer: ReplicaId, count: usize) -> bool {
        let peer = &mut self.peers[peer.to_index()];
        !peer.is_hostile && peer.consensus_budget.try_consume(self.now.instant, count as u64)
    }

    /// Returns whether `peer` takes part in `epoch` as this replica sees it.
    pub(super) fn is_current_member(&self, peer: ReplicaId, epoch: u64) -> bool {
        epoch == self.membership.epoch.number
            && self.is_in_newest_epoch()
            && self.membership.members.contains(peer)
    }
}
