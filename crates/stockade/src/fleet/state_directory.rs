//! A host's private files: one directory per replica, and the TLS files that they share.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::{DirBuilderExt, PermissionsExt, lchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use nix::unistd::{User, geteuid};
use stockade_storage::FileId;
use stockade_types::PublicKey;

use super::{
    certificates::read_or_generate_key,
    manifest::{Instance, Manifest},
    tls_files::{TLS_DIRECTORY, TLS_KEY_FILE, TlsMode, create_tls_options},
};
use crate::client::TlsOptions;

/// Holds a public key from its creation until its data directory is initialized. Any other key may have voted, so it
/// never gets a new voting data directory. The file also states its own identity, since a restored copy shows nothing.
pub const UNUSED_KEY_MARKER: &str = "key-is-unused";

/// Returns the content of the existing marker at `path`, if it is the original one of `public_key`.
pub fn format_unused_key_marker(path: &Path, public_key: PublicKey) -> anyhow::Result<String> {
    Ok(format!("{public_key} {}", FileId::read_from(path)?))
}

pub struct StateDirectory {
    pub path: PathBuf,
    owner: User,
    _lock: fs::File,
}

impl StateDirectory {
    /// Creates the directory if it is missing, and waits until no other command uses it. Refuses another host's.
    pub fn open(manifest: &Manifest, host_name: &str) -> anyhow::Result<Self> {
        manifest.get_host(host_name)?;
        let (path, user) = (manifest.get_state_directory(host_name), &manifest.user);
        manifest.check_private_directory("state_directory", &path)?;
        let owner = User::from_name(user)?.with_context(|| {
            format!("the manifest's user {user:?} does not exist; create it with `useradd --system`")
        })?;
        ensure!(
            geteuid().is_root() || geteuid() == owner.uid,
            "run this command as root or as user {user:?}"
        );
        let create_directory = || {
            if !path.exists() {
                fs::create_dir_all(&path)?;
                // It belongs to whoever runs this command, and the replicas must enter it whatever the umask is.
                fs::set_permissions(&path, fs::Permissions::from_mode(0o755))?;
            }
            path.canonicalize()
        };
        let path = create_directory().with_context(|| format!("state_directory {}", path.display()))?;
        let lock = fs::File::open(&path).and_then(|directory| directory.lock().map(|()| directory));
        let lock = lock.with_context(|| format!("cannot lock state_directory {}", path.display()))?;
        let state = Self { path, owner, _lock: lock };
        state.check_host(manifest, host_name)?;
        Ok(state)
    }

    /// The TLS key identifies a host, since each host has one whatever its groups are.
    fn check_host(&self, manifest: &Manifest, host_name: &str) -> anyhow::Result<()> {
        let key_path = self.get_tls_path().join(TLS_KEY_FILE);
        if !key_path.try_exists()? {
            return Ok(());
        }
        let key = read_or_generate_key(&key_path)?;
        let has_key = |name: &str| {
            manifest.read_host_file(name).is_ok_and(|file| file.tls_public_key == key.public_key_raw())
        };
        if let Some(other) = manifest.hosts.keys().find(|name| *name != host_name && has_key(name)) {
            bail!(
                "--host is {host_name}, but state_directory {} holds the keys that hosts/{other}.toml publishes",
                self.path.display()
            );
        }
        Ok(())
    }

    pub fn get_instance_path(&self, instance: &Instance) -> PathBuf {
        self.path.join(&instance.name)
    }

    /// Returns the names of the instances that have a configuration, whether or not the manifest lists them.
    pub fn list_installed_instances(&self) -> anyhow::Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for entry in self.path.read_dir()? {
            names.extend(entry?.file_name().into_string());
        }
        names.retain(|name| self.path.join(name).join("config.toml").exists());
        Ok(names)
    }

    pub fn get_tls_path(&self) -> PathBuf {
        self.path.join(TLS_DIRECTORY)
    }

    /// Returns `options` if the manifest leaves TLS to the operator.
    pub fn select_tls_options(&self, mode: TlsMode, options: TlsOptions) -> TlsOptions {
        if mode == TlsMode::Manual { options } else { create_tls_options(mode, &self.get_tls_path()) }
    }

    /// Creates a subdirectory that only the manifest's user can enter.
    pub fn create_subdirectory(&self, path: &Path) -> anyhow::Result<()> {
        let created = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
        created.with_context(|| format!("cannot create {}", path.display()))?;
        self.assign_owner(path)
    }

    /// Gives a file that this process has written to the manifest's user. It follows no symbolic link.
    pub fn assign_owner(&self, path: &Path) -> anyhow::Result<()> {
        if geteuid().is_root() {
            lchown(path, Some(self.owner.uid.as_raw()), Some(self.owner.gid.as_raw()))
                .with_context(|| format!("cannot change the owner of {}", path.display()))?;
        }
        Ok(())
    }

    /// Like [`Self::assign_owner`], for a new directory and its content.
    pub fn assign_tree_owner(&self, path: &Path) -> anyhow::Result<()> {
        if path.symlink_metadata()?.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| self.assign_tree_owner(&entry?.path()))?;
        }
        self.assign_owner(path)
    }

    pub fn create_unused_key_marker(&self, path: &Path, public_key: PublicKey) -> anyhow::Result<()> {
        self.update_file(path, "")?;
        let text = format_unused_key_marker(path, public_key)?;
        let written = fs::write(path, text + "\n").and_then(|()| fs::File::open(path)?.sync_all());
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes a file unless it already has this content, and returns whether it did.
    pub fn update_file(&self, path: &Path, text: &str) -> anyhow::Result<bool> {
        let is_changed = crate::files::update_file(path, text)?;
        self.assign_owner(path)?;
        Ok(is_changed)
    }
}
