//! A client that trusts no single replica, and an open-loop load generator.
//!
//! ```no_run
//! # async fn save() -> Result<(), Box<dyn std::error::Error>> {
//! use stockade_client::{Client, ClientConfig, SubmitOptions};
//! use stockade_types::GroupFile;
//!
//! let group = GroupFile::read_from("group.toml".as_ref())?;
//! let client = Client::new(group.epochs, ClientConfig::default());
//! let message = client.create_message(b"hello")?;
//! let saved = client.submit_message(message, SubmitOptions::default()).await?;
//!
//! let mut subscription = client.subscribe(saved.index);
//! assert_eq!(subscription.receive_messages().await?[0].message.get_payload(), "hello");
//! # Ok(()) }
//! ```

#![warn(missing_docs)]

mod activity;
mod block_clock;
mod block_stream;
mod channel;
mod client;
mod config;
mod connections;
mod copies;
mod delay_line;
mod dispatcher;
mod entries;
mod epochs;
mod error;
mod failure;
mod follower_answers;
mod group;
mod history_check;
mod linger;
mod link;
mod link_queue;
mod links;
pub mod load;
mod log_message;
mod log_position;
mod mutex;
mod pending;
mod proven_result;
mod query;
mod reads;
mod recovered_chain;
mod refusals;
mod replication;
mod result_splits;
mod results;
mod retired_keys;
mod service;
mod signed_answers;
mod silent_followers;
mod status;
mod submission;
mod subscription;
#[cfg(feature = "testing")]
pub mod testing;
mod uploads;
mod window;

pub use block_stream::{BlockStream, VerifiedBlock};
pub use client::Client;
pub use config::ClientConfig;
pub use error::{ClientError, Rejection};
pub use failure::{FailureKind, Failures, ReplicaFailure};
pub use log_message::LogMessage;
pub use proto::ErrorCode;
pub use proven_result::ProvenResult;
pub use reads::Lookup;
pub use replication::{Inventory, LogEnd};
pub use service::QueryResult;
pub use status::{MemberState, MemberStatus, ReplicaRole, ReplicaStatus};
pub use stockade_proto as proto;
pub use submission::{SavedMessage, SubmitOptions, SubmitOutcome};
pub use subscription::Subscription;
pub use tonic::transport::{Certificate as TlsCertificate, ClientTlsConfig, Identity as TlsIdentity};
