//! View-change reports, and the message with which a leader starts its view.
//!
//! Invariant: the highest prepared block among a quorum's reports for a view extends every block that an earlier
//! view made final, because that quorum shares an honest member with the block's commit quorum.
//! Memory: one report per member and one certificate.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    BlockRef, CertificateError, Membership, PrepareCertificate, ReplicaId, Signature, Statement,
};

/// "I vote in no view below `view`, and `prepared` is my highest prepare certificate."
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
        if self.reports.iter().any(|report| report.1 > highest)
            || highest.is_some_and(|block| block.view >= view)
        {
            return Err(ViewChangeError::WrongCertificate(view));
        }
        let signed_bytes: Vec<_> = (self.reports.iter())
            .map(|&(_, prepared, _)| {
                ReportStatement { epoch, view, prepared }.to_signed_bytes(membership.group_id)
            })
            .collect();
        let checks: Vec<_> = self
            .reports
            .iter()
            .zip(&signed_bytes)
            .map(|(report, bytes)| (report.0, bytes.as_slice(), report.2))
            .collect();
        membership.verify_quorum(epoch, &checks)?;
        Ok(self.prepared.as_ref().map_or(Ok(()), |certificate| certificate.verify(membership))?)
    }
}

/// Holds each member's newest report. Signatures are verified once the replica leads the report's view.
#[derive(Debug, Default)]
pub struct ReportCollector {
    unverified: BTreeMap<ReplicaId, Report>,
    /// The verified reports of the view that is being collected.
    collected: Option<NewView>,
}

impl ReportCollector {
    pub fn insert_report(&mut self, signer: ReplicaId, report: Report) {
        self.unverified.insert(signer, report);
    }

    /// Returns the start of `view` once a quorum has reported. Adds the senders of invalid reports to `forgers`.
    pub fn form_new_view(
        &mut self,
        view: u64,
        membership: &Membership,
        forgers: &mut Vec<ReplicaId>,
    ) -> Option<NewView> {
        let epoch = membership.epoch.number;
        self.collected.take_if(|collected| collected.view != view);
        let collected =
            self.collected.get_or_insert(NewView { view, epoch, reports: Vec::new(), prepared: None });
        for (signer, report) in self.unverified.extract_if(.., |_, report| report.view <= view) {
            if report.view < view || collected.reports.iter().any(|known| known.0 == signer) {
                continue;
            }
            let statement = report.to_statement();
            let is_highest =
                statement.prepared > collected.prepared.as_ref().map(|certificate| certificate.block);
            let higher_certificate = report.prepared.filter(|_| is_highest);
            if statement.epoch != epoch
                || statement.prepared.is_some_and(|block| block.view >= view)
                || !membership.verify_statement(signer, &statement, &report.signature)
                || higher_certificate
                    .as_ref()
                    .is_some_and(|certificate| certificate.verify(membership).is_err())
            {
                forgers.push(signer);
                continue;
            }
            collected.prepared = higher_certificate.or(collected.prepared.take());
            collected.reports.push((signer, statement.prepared, report.signature));
        }
        self.collected.take_if(|collected| collected.reports.len() >= membership.thresholds.quorum)
    }
}
