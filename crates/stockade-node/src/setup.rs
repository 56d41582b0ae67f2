//! Creates key files, group files and replica directories.
//!
//! Invariant: nothing here overwrites a file, so a repeated command destroys no key and no signing state.

use std::{
    fs,
    io::{self, Write},
    net::SocketAddr,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
};

use stockade_storage::{EMBEDDED_SERVICE_FILE, StorageError};
use stockade_types::{
    Digest, Epoch, EpochChain, EpochError, GroupFile, Member, Parameters, PublicKey, ReplicaId,
    ReplicaIdError, SecretKey, is_advertisable,
};

use crate::{ConfigError, IdentityError, NodeConfig, generate_seed, identity::encode_key, load_identity};

/// In a data directory, it shows that a replica has started there.
const STARTED_FILE: &str = "started";

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("{0} already exists, and is not overwritten")]
    Exists(PathBuf),
    #[error("cannot create {path}: {cause}")]
    Create { path: PathBuf, cause: io::Error },
    #[error(
        "{name} {address:?} of replica {replica} is not host:port with a routable host and a nonzero port"
    )]
    InvalidAddress { name: &'static str, address: String, replica: ReplicaId },
    #[error("{name} {address:?} of replica {replica} is also the address of another member")]
    DuplicateAddress { name: &'static str, address: String, replica: ReplicaId },
    #[error(transparent)]
    ReplicaId(#[from] ReplicaIdError),
    #[error(transparent)]
    Epoch(#[from] EpochError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Identity(#[from] IdentityError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl SetupError {
    pub fn is_already_initialized(&self) -> bool {
        matches!(self, Self::Storage(StorageError::AlreadyInitialized { .. }))
    }
}

/// The public description of a new group. A member's replica id is its index in `members`.
#[derive(Clone, Debug, Default)]
pub struct GroupSpec {
    pub name: String,
    pub parameters: Parameters,
    /// If empty, the members lead in the order of their ids.
    pub leader_order: Vec<ReplicaId>,
    pub members: Vec<MemberSpec>,
}

#[derive(Clone, Debug, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSpec {
    pub public_key: PublicKey,
    pub peer_address: String,
    pub api_address: String,
}

impl GroupSpec {
    /// Returns the group file of a new group. Each call gives another group id.
    pub fn create_group_file(self) -> Result<GroupFile, SetupError> {
        let mut members: Vec<Member> = Vec::new();
        for (index, MemberSpec { public_key, peer_address, api_address }) in
            self.members.into_iter().enumerate()
        {
            let replica = ReplicaId::try_from(index as u64)?;
            for (name, address, is_duplicate) in [
                (
                    "peer_address",
                    &peer_address,
                    members.iter().any(|other| other.peer_address == peer_address),
                ),
                ("api_address", &api_address, members.iter().any(|other| other.api_address == api_address)),
            ] {
                if !is_advertisable(address) {
                    return Err(SetupError::InvalidAddress { name, address: address.clone(), replica });
                }
                if is_duplicate {
                    return Err(SetupError::DuplicateAddress { name, address: address.clone(), replica });
                }
            }
            members.push(Member {
                replica,
                public_key,
                peer_address,
                api_address,
                incarnation: 0,
                rejoin_nonce: None,
            });
        }
        let mut leader_order = self.leader_order;
        if leader_order.is_empty() {
            leader_order.extend(members.iter().map(|member| member.replica));
        }
        let genesis = Epoch {
            format_version: self.parameters.get_min_epoch_version(),
            name: self.name,
            number: 0,
            previous: Digest(generate_seed()),
            leader_order,
            parameters: self.parameters,
            members,
            kept_blocks: Vec::new(),
        };
        genesis.check_key_orders(0)?;
        Ok(GroupFile { epochs: EpochChain::from_genesis(genesis)? })
    }
}

/// Writes and syncs a file that must not exist yet. After a failure or a power loss it is complete or absent.
pub fn create_file(path: &Path, mode: u32, text: &str) -> Result<(), SetupError> {
    let write_file = || {
        // A directory that is created for a private file is private too.
        let directory_mode = if mode & 0o077 == 0 { 0o700 } else { 0o755 };
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let new_directory_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(directory_mode).create(directory)?;
        let mut file =
            tempfile::Builder::new().permissions(fs::Permissions::from_mode(mode)).tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        let mut changed_directories = directory.ancestors().take(new_directory_count + 1);
        changed_directories.try_for_each(|ancestor| fs::File::open(ancestor)?.sync_all())
    };
    write_file().map_err(|cause| match path.exists() && cause.kind() == io::ErrorKind::AlreadyExists {
        true => SetupError::Exists(path.into()),
        false => SetupError::Create { path: path.into(), cause },
    })
}

/// Returns whether this call durably created [`STARTED_FILE`]. After an I/O error it is `false`, which is always safe.
pub(crate) fn record_first_start(data_directory: &Path) -> bool {
    let path = data_directory.join(STARTED_FILE);
    !path.exists() && create_file(&path, 0o600, "").is_ok()
}

/// Creates or deletes [`EMBEDDED_SERVICE_FILE`]. Only `recovery apply` reads it, so a failure does not prevent a start.
pub(crate) fn record_embedded_service(data_directory: &Path, is_embedded: bool) {
    let path = data_directory.join(EMBEDDED_SERVICE_FILE);
    let error = match (is_embedded, path.exists()) {
        (true, false) => create_file(&path, 0o600, "").err().map(|error| error.to_string()),
        (false, true) => fs::remove_file(&path).err().map(|error| error.to_string()),
        _ => None,
    };
    if let Some(error) = error {
        tracing::warn!(error, path = %path.display(), "cannot record whether the service is embedded");
    }
}

pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<(), SetupError> {
    create_file(path, 0o600, &encode_key(key))
}

pub fn write_group_file(path: &Path, group_file: &GroupFile) -> Result<(), SetupError> {
    create_file(path, 0o644, &group_file.to_toml())
}

/// Creates a voting data directory and writes `config` to `config_path`. The key and group files must exist.
pub fn initialize_replica(config_path: &Path, config: &NodeConfig) -> Result<(), SetupError> {
    config.validate()?;
    if config_path.exists() {
        return Err(SetupError::Exists(config_path.into()));
    }
    initialize_data_directory(&config.clone().resolve_paths(config_path))?;
    create_file(config_path, 0o644, &config.to_toml()?)
}

/// Creates a voting data directory. Fails if it already has a log. The paths of `config` must be resolved.
pub fn initialize_data_directory(config: &NodeConfig) -> Result<(), SetupError> {
    let (key, _) = load_identity(config)?;
    Ok(stockade_storage::initialize(&config.to_storage_config(key.get_public_key()))?)
}

/// One replica of a [`LocalGroup`].
#[derive(Clone, Debug)]
pub struct LocalReplicaSpec {
    pub key: SecretKey,
    pub peer_listen_address: SocketAddr,
    /// Advertised `host:port`, such as that of a link emulator.
    pub peer_address: String,
    /// Both listened on and advertised.
    pub api_address: SocketAddr,
}

/// A group whose keys are all on one machine. Change `configs` as needed, then call [`Self::write_to`].
#[derive(Clone, Debug)]
pub struct LocalGroup {
    pub group_file: GroupFile,
    pub keys: Vec<SecretKey>,
    pub configs: Vec<NodeConfig>,
}

impl LocalGroup {
    pub fn new(
        name: String,
        parameters: Parameters,
        leader_order: Vec<ReplicaId>,
        replicas: Vec<LocalReplicaSpec>,
    ) -> Result<Self, SetupError> {
        let members = replicas.iter().map(|replica| MemberSpec {
            public_key: replica.key.get_public_key(),
            peer_address: replica.peer_address.clone(),
            api_address: replica.api_address.to_string(),
        });
        let group_file =
            GroupSpec { name, parameters, leader_order, members: members.collect() }.create_group_file()?;
        let group_id = group_file.epochs.get_group_id();
        let configs = replicas.iter().enumerate().map(|(index, replica)| {
            NodeConfig::new(
                group_id,
                ReplicaId::from_index(index),
                replica.peer_listen_address,
                replica.api_address,
            )
        });
        Ok(Self {
            configs: configs.collect(),
            keys: replicas.into_iter().map(|replica| replica.key).collect(),
            group_file,
        })
    }

    /// Writes `group.toml`, and `replica-K/` with `config.toml`, `replica.key` and `data/`. Returns the path of
    /// each `config.toml`.
    pub fn write_to(&self, output_directory: &Path) -> Result<Vec<PathBuf>, SetupError> {
        self.configs.iter().try_for_each(NodeConfig::validate)?;
        write_group_file(&output_directory.join("group.toml"), &self.group_file)?;
        let write_replica = |(key, config): (&SecretKey, &NodeConfig)| {
            let directory = output_directory.join(format!("replica-{}", config.replica));
            write_key_file(&directory.join(&config.key_file), key)?;
            let config_path = directory.join("config.toml");
            initialize_replica(&config_path, config).map(|()| config_path)
        };
        self.keys.iter().zip(&self.configs).map(write_replica).collect()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_one_start_of_a_data_directory_is_the_first() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!([(); 2].map(|()| super::record_first_start(directory.path())), [true, false]);
    }
}
