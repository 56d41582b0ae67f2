//! Adverts, hedged requests and quotas. The crate performs no I/O and knows nothing of consensus.

mod fetcher;
mod token_bucket;

pub use fetcher::*;
pub use token_bucket::*;
