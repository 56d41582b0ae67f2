//! View-change reports, and the message with which a leader starts its view.
//!
//! Invariant: a prepared block that ranks at least as high as a quorum's reports for a view extends every block that
//! an earlier view made final, because that quorum shares an honest member with the block's commit quorum.
//! Memory: two reports per member.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    BlockRef, CertificateError, Membership, PrepareCertificate, ReplicaId, Signature, Statement,
    is_bug_planted,
};

/// "I vote in no view below `view`, and `prepared` is my highest available prepare certificate."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportStatement {
    pub epoch: u64,
    pub view: u64,
    pub prepared: Option<BlockRef>,
}

impl Statement for ReportStatement {
    const DOMAIN: &'static str = "stockade/report";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub epoch: u64,
    pub view: u64,
    pub prepared: Option<Arc<PrepareCertificate>>,
    pub signature: Signature,
}

impl Report {
    pub fn to_statement(&self) -> ReportStatement {
        let prepared = self.prepared.as_ref().map(|certificate| certificate.block);
        ReportStatement { epoch: self.epoch, view: self.view, prepared }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewView {
    pub view: u64,
    pub epoch: u64,
    /// The signer, its highest prepared block and its signature of the [`ReportStatement`].
    pub reports: Vec<(ReplicaId, Option<BlockRef>, Signature)>,
    /// Ranks at least as high as every report. The view's blocks extend it, or the epoch's base if it is `None`.
    pub prepared: Option<Arc<PrepareCertificate>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewChangeError {
    #[error("the certificate ranks below a report, or is not from a view below {0}")]
    WrongCertificate(u64),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

impl NewView {
    pub fn verify(&self, membership: &Membership) -> Result<(), ViewChangeError> {
        let (epoch, view) = (self.epoch, self.view);
        let highest = self.prepared.as_ref().map(|certificate| certificate.block);
        if self.reports.iter().any(|report| report.1 > highest && !is_bug_planted("anchor_below_reports"))
            || highest.is_some_and(|block| block.view >= view)
        {
            return Err(ViewChangeError::WrongCertificate(view));
        }
        let signed_bytes: Vec<_> = (self.reports.iter())
            .map(|&(_, prepared, _)| {
                ReportStatement { epoch, view, prepared }.to_signed_bytes(membership.signing_id)
            })
            .collect();
        let checks: Vec<_> = self
            .reports
            .iter()
            .zip(&signed_bytes)
            .map(|(report, bytes)| (report.0, bytes.as_slice(), report.2))
            .collect();
        if !is_bug_planted("view_start_without_quorum") {
            membership.verify_quorum(epoch, &checks)?;
        }
        let prepared = self.prepared.as_ref().filter(|_| !is_bug_planted("unverified_anchor_certificate"));
        Ok(prepared.map_or(Ok(()), |certificate| certificate.verify(membership))?)
    }
}

/// Holds each member's newest report. Signatures are verified once the replica leads the report's view.
#[derive(Debug, Default)]
pub(crate) struct ReportCollector {
    unverified: BTreeMap<ReplicaId, Report>,
    /// The reports of the view that is being collected. Each has a valid signature and certificate.
    verified: BTreeMap<ReplicaId, Report>,
}

impl ReportCollector {
    pub fn insert_report(&mut self, signer: ReplicaId, report: Report) {
        self.unverified.insert(signer, report);
    }

    /// Ends the view that was being collected.
    pub fn discard_verified(&mut self) {
        self.verified.clear();
    }

    /// Verifies the new reports for `view`. Returns `None` if there was none, and otherwise the senders of invalid ones.
    pub fn verify_reports(&mut self, view: u64, membership: &Membership) -> Option<Vec<ReplicaId>> {
        let mut forgers = None;
        for (signer, mut report) in self.unverified.extract_if(.., |_, report| report.view <= view) {
            if report.view < view || self.verified.contains_key(&signer) {
                continue;
            }
            let statement = report.to_statement();
            let twin =
                self.verified.values().find(|known| known.to_statement().prepared == statement.prepared);
            let is_valid = statement.epoch == membership.epoch.number
                && statement.prepared.is_none_or(|block| block.view < view)
                && membership.verify_statement(signer, &statement, &report.signature)
                && (twin.is_some()
                    || report.prepared.as_ref().is_none_or(|prepared| prepared.verify(membership).is_ok()));
            report.prepared = twin.map_or(report.prepared, |twin| twin.prepared.clone());
            forgers.get_or_insert_with(Vec::new).extend((!is_valid).then_some(signer));
            if is_valid {
                self.verified.insert(signer, report);
            }
        }
        forgers
    }

    pub fn list_reported_blocks(&self) -> impl Iterator<Item = (ReplicaId, Option<BlockRef>)> {
        self.verified.iter().map(|(&signer, report)| (signer, report.to_statement().prepared))
    }

    /// Returns the distinct reported blocks that rank at least as high as `quorum` reports, highest first.
    pub fn list_anchors(&self, quorum: usize) -> Vec<Option<BlockRef>> {
        let mut blocks: Vec<_> = self.list_reported_blocks().map(|(_, block)| block).collect();
        blocks.sort_unstable();
        let mut anchors: Vec<_> = blocks.into_iter().skip(quorum - 1).rev().collect();
        anchors.dedup();
        anchors
    }

    /// Returns the start of a view with `anchor`, which must be one of [`Self::list_anchors`].
    pub fn form_new_view(&self, anchor: Option<BlockRef>) -> Option<NewView> {
        let highest = self.verified.values().find(|report| report.to_statement().prepared == anchor)?;
        let reports = self
            .verified
            .iter()
            .map(|(&signer, report)| (signer, report.to_statement().prepared, report.signature));
        Some(NewView {
            view: highest.view,
            epoch: highest.epoch,
            reports: reports.filter(|report| report.1 <= anchor).collect(),
            prepared: highest.prepared.clone(),
        })
    }
}
