//! Key files, and the check that a configuration, its key and its group file belong together.
//!
//! Invariant: no error or log line contains any part of a key file.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_types::{
    Digest, EpochChain, GroupFile, GroupFileError, Membership, PublicKey, ReplicaId, SECRET_KEY_PREFIX,
    SecretKey,
};

use crate::NodeConfig;

const MAX_KEY_FILE_BYTES: u64 = 1024;

#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    #[error("cannot read key file {path}: {cause}")]
    ReadKey { path: PathBuf, cause: io::Error },
    #[error("key file {path} has mode {mode:o}, so other users can access it; run `chmod 600 {path}`")]
    KeyPermissions { path: PathBuf, mode: u32 },
    #[error(
        "key file {path} is not `{SECRET_KEY_PREFIX}` followed by 64 hex digits, as `stockade keygen` writes it"
    )]
    MalformedKey { path: PathBuf },
    #[error(transparent)]
    GroupFile(#[from] GroupFileError),
    #[error(
        "group file {path} describes another group: its group_id is {found}, but the configuration has {expected}"
    )]
    OtherGroup { path: PathBuf, found: Digest, expected: Digest },
    #[error(
        "key file {path} has public key {public_key}, which the group file does not list for replica {replica}; \
         if the group has since added this key, run `stockade group update`"
    )]
    WrongKey { path: PathBuf, public_key: PublicKey, replica: ReplicaId },
}

/// Returns 32 bytes from the operating system's random number generator.
pub fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system provides random bytes");
    seed
}

pub(crate) fn encode_key(key: &SecretKey) -> String {
    format!("{SECRET_KEY_PREFIX}{}\n", hex::encode(key.to_seed()))
}

/// Reads a key file that only its owner can access.
pub fn read_key_file(path: &Path) -> Result<SecretKey, IdentityError> {
    let to_error = |cause| IdentityError::ReadKey { path: path.into(), cause };
    let (file, mut text) = (File::open(path).map_err(to_error)?, String::new());
    let mode = file.metadata().map_err(to_error)?.permissions().mode() & 0o777;
    file.take(MAX_KEY_FILE_BYTES).read_to_string(&mut text).map_err(to_error)?;
    let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(SECRET_KEY_PREFIX);
    let seed = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    let key = SecretKey::from_seed(seed.ok_or(IdentityError::MalformedKey { path: path.into() })?);
    if mode & 0o077 != 0 {
        return Err(IdentityError::KeyPermissions { path: path.into(), mode });
    }
    Ok(key)
}

/// Reads the key and the group file of `config`, and checks that some epoch lists the key for `config.replica`.
pub fn load_identity(config: &NodeConfig) -> Result<(SecretKey, EpochChain), IdentityError> {
    let (key, epochs) = read_key_and_group(config)?;
    check_member_key(config, &key, &epochs)?;
    Ok((key, epochs))
}

pub(crate) fn read_key_and_group(config: &NodeConfig) -> Result<(SecretKey, EpochChain), IdentityError> {
    let epochs = GroupFile::read_from(&config.group_file)?.epochs;
    let (found, expected) = (epochs.get_group_id(), config.group_id);
    if found != expected {
        return Err(IdentityError::OtherGroup { path: config.group_file.clone(), found, expected });
    }
    Ok((read_key_file(&config.key_file)?, epochs))
}

pub(crate) fn check_member_key(
    config: &NodeConfig,
    key: &SecretKey,
    epochs: &EpochChain,
) -> Result<(), IdentityError> {
    let (public_key, replica) = (key.get_public_key(), config.replica);
    let is_learner = config.is_learner && !epochs.get_newest().members.contains(replica);
    if is_learner || epochs.has_member_key(replica, public_key) {
        return Ok(());
    }
    Err(IdentityError::WrongKey { path: config.key_file.clone(), public_key, replica })
}

/// Returns the newest successor of `known` in the data directory, which is not changed and may be in use. Returns `known`
/// if there is none, or if the directory is missing or unreadable.
pub fn read_stored_membership(config: &NodeConfig, known: &Arc<Membership>) -> Arc<Membership> {
    let proofs =
        stockade_storage::read_epoch_proofs(&config.data_directory, known.group_id).unwrap_or_default();
    proofs.iter().fold(known.clone(), |membership, proof| {
        let is_next = proof.epoch.previous == membership.epoch_digest;
        let successor = is_next.then(|| Membership::new(known.group_id, proof.epoch.clone()));
        successor.and_then(Result::ok).map_or(membership, Arc::new)
    })
}
