//! The replica server: configuration, the event loop that drives the protocol, storage threads and the API.
//!
//! To embed a replica in your own program, implement [`Application`] and call [`run_service`]. This service counts
//! the group's messages:
//!
//! ```
//! use std::{io::{Cursor, Read}, sync::{Arc, Mutex}};
//!
//! use stockade_node::{Application, NodeConfig, ServiceBlock, ServiceError, ServiceHandle, run_service};
//!
//! /// The applied height and the count, which change together.
//! #[derive(Default)]
//! struct Counter(Mutex<(u64, u64)>);
//!
//! impl Application for Counter {
//!     fn get_applied_height(&self) -> Result<u64, ServiceError> {
//!         Ok(self.0.lock().unwrap().0)
//!     }
//!
//!     fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
//!         let mut state = self.0.lock().unwrap();
//!         *state = (block.height, state.1 + block.messages.len() as u64);
//!         Ok(())
//!     }
//!
//!     fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
//!         Ok(Box::new(Cursor::new(self.0.lock().unwrap().1.to_le_bytes())))
//!     }
//!
//!     fn restore_snapshot(&self, height: u64, _size_bytes: u64, snapshot: &mut dyn Read) -> Result<(), ServiceError> {
//!         let mut count = [0; 8];
//!         snapshot.read_exact(&mut count)?;
//!         *self.0.lock().unwrap() = (height, u64::from_le_bytes(count));
//!         Ok(())
//!     }
//! }
//!
//! # let directory = tempfile::tempdir()?;
//! # let address: std::net::SocketAddr = "127.0.0.1:0".parse()?;
//! # let replicas = (0..4).map(|index| stockade_node::LocalReplicaSpec {
//! #     key: stockade_types::SecretKey::from_seed([index; 32]),
//! #     peer_listen_address: address,
//! #     peer_address: format!("127.0.0.1:{}", 18_990 + u16::from(index)),
//! #     api_address: ([127, 0, 0, 1], 18_990 + u16::from(index)).into(),
//! # });
//! # let mut group = stockade_node::LocalGroup::new("example".into(), Default::default(), Vec::new(), replicas.collect())?;
//! # group.configs[0].api_listen_address = address;
//! # let config_path = group.write_to(directory.path())?.remove(0);
//! // `stockade init` and `stockade replica init` write this file.
//! let config = NodeConfig::read_from(&config_path)?;
//! let handle = ServiceHandle::default();
//! # handle.stop_node();
//! // Returns on SIGTERM, on SIGINT, or when another thread calls `handle.stop_node()`.
//! run_service(&config, Arc::new(Counter::default()), &handle)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod admin;
mod api;
mod config;
mod descriptors;
mod disk_inspector;
mod drain_report;
mod driver;
mod error;
mod event;
mod event_loop_load;
mod follower;
mod group_file_monitor;
mod handle;
mod health;
mod health_monitor;
mod history_server;
mod identity;
mod latency;
mod memory;
mod mutex;
mod node;
mod node_status;
mod notifier;
mod problem;
mod queue_charge;
mod service;
mod setup;
mod status_log;

pub use admin::{AdminRequest, call_admin_socket};
pub use api::{
    ApiConfig, ClientLoad, ClientPolicy, HeaviestClients, ServeError, TlsConfig, UpstreamTlsConfig,
};
pub use config::{ConfigError, NodeConfig, TransportOverrides, merge_tables};
pub use drain_report::{BlockHolding, DrainReport, HeldHistory};
pub use error::{ABANDONED_FILE, NodeError};
pub use event::{Event, EventKind};
pub use event_loop_load::EventLoopLoad;
pub use follower::{FollowerConfig, FollowerSettings, run_follower};
pub(crate) use handle::{DriverHandle, EventReceiver, NodeEvent, NodeHandle, Submission, SubmitError};
pub use identity::{IdentityError, generate_seed, load_identity, read_key_file, read_stored_membership};
pub use memory::MemoryBudget;
pub use node::{run_node, run_service, run_wrapped_service};
pub(crate) use node_status::NodeStatus;
pub use problem::{Cause, Problem};
pub use service::{
    Application, ArtifactError, ArtifactEvent, ArtifactKind, ArtifactPriority, ArtifactSubscription,
    ArtifactVerdict, BlockOutcome, Bytes, Digest, HeldResults, MAX_QUERY_BYTES, MAX_QUERY_RESULT_BYTES,
    MAX_RESULT_BYTES, Membership, Message, QueryError, ReplicaId, ServiceBlock, ServiceConfig, ServiceError,
    ServiceHandle, ServiceSetupError, ServiceState, ServiceStatus, SlotId, SnapshotConfig,
    mark_service_unchecked,
};
pub use setup::{
    GroupSpec, LocalGroup, LocalReplicaSpec, MemberSpec, SetupError, create_file, initialize_data_directory,
    initialize_replica, write_group_file, write_key_file,
};

/// The release and the commit of this build, such as `0.1.0 (5bb0153)`.
pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("STOCKADE_REVISION"), ")");
