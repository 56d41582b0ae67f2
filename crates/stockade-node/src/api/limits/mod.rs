//! What a client may do and hold: roles, quotas, and the bodies and connections that are charged to them.

mod body;
mod budget;
mod config;
mod connection;
mod error;
mod eviction;
mod frames;
mod identity;
mod metered_stream;
mod quota;
mod role;
mod sizes;
mod stream_table;
mod tls;
mod unread_frames;
mod unsent;
mod usage;

pub use body::{ActiveRequest, BodyMeter, MessageReader, RequestBody, ResponseBody};
pub use budget::{Budget, Charge};
pub use config::{ApiConfig, ServeError, TlsConfig};
pub use connection::{Connection, Phase};
pub(crate) use error::ApiError;
pub use identity::{ClientKey, ClientPolicy};
pub use metered_stream::{MAX_PENDING_RESET_STREAMS, MeteredStream};
pub use quota::{ClientQuota, Quotas};
pub use role::ClientRole;
pub use sizes::{
    BUFFER_BYTES, MAX_CONCURRENT_STREAMS, MAX_SHARED_PAGE_BYTES, MAX_SHARED_PAGES, QUERY_CHARGE_BYTES,
    STREAM_WINDOW_BYTES, WAITER_PERCENT,
};
pub use tls::{TlsContext, UpstreamTlsConfig, find_common_name, find_earliest_expiry_ms};
pub use usage::{ClientLoad, Demand, HeaviestClients};
