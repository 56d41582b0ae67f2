//! Why a receipt or a block proof is invalid.

use crate::{CertificateError, Digest, FORMAT_VERSION};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("receipt format_version {0} is not {FORMAT_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the summaries do not form a chain that ends at the certificate's summary")]
    BrokenSummaryChain,
    #[error("the Merkle path does not prove message_id {message_id} at index {index}")]
    InvalidPath { message_id: Digest, index: u64 },
    #[error("certificate is for epoch {epoch}, but the newest known epoch is {newest_known}")]
    UnknownEpoch { epoch: u64, newest_known: u64 },
    #[error("certificate height {height} is outside epoch {epoch}")]
    HeightOutsideEpoch { height: u64, epoch: u64 },
    #[error("the block at height {height} is not an ancestor of the block that closed epoch {epoch}")]
    AbandonedBlock { height: u64, epoch: u64 },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}
