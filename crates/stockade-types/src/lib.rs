//! Identifiers, signed statements, encodings and receipt verification. No I/O.
//!
//! Everything that is hashed, signed, stored or sent is encoded with [Borsh](https://borsh.io), hashed with
//! SHA-256 and signed with Ed25519 under the ZIP-215 validity rule.

mod address;
mod batch;
mod block;
mod certificate;
mod complaint;
mod crypto;
mod epoch;
mod epoch_chain;
mod evidence;
mod group_file;
mod ids;
mod log;
mod membership;
mod merkle;
mod message;
mod multiproof;
mod proof;
mod receipt;
mod record;
pub mod testing;
mod time;

pub use address::*;
pub use batch::*;
pub use block::*;
pub use certificate::*;
pub use complaint::*;
pub use crypto::*;
pub use epoch::*;
pub use epoch_chain::*;
pub use evidence::*;
pub use group_file::*;
pub use ids::*;
pub use log::*;
pub use membership::*;
pub use merkle::*;
pub use message::*;
pub use multiproof::*;
pub use proof::*;
pub use receipt::*;
pub use record::*;
pub use time::*;

/// Version of every hashed, signed and transmitted format.
pub const FORMAT_VERSION: u16 = 1;

/// Returns the Borsh encoding of `value`.
pub fn encode<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec does not fail")
}
