//! Adverts, hedged requests and quotas. The crate performs no I/O and knows nothing of consensus.

mod adverts;
mod credit;
mod fetcher;
mod token_bucket;

pub use adverts::*;
pub use credit::*;
pub use fetcher::*;
pub use token_bucket::*;
