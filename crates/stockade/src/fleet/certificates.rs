//! The fleet's certificate authorities, and `fleet issue-client`.
//!
//! Each role has its own authority, so no client certificate is valid for a server or a higher role. A server
//! certificate names only the host's address in the manifest, so no host can impersonate another.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SerialNumber, SignatureAlgorithm,
};
use serde_json::json;
use stockade_node::{TlsConfig, create_file, generate_seed};
use stockade_types::read_text_file;
use time::{Duration, OffsetDateTime};

use super::{
    ManifestOption,
    manifest::{Manifest, check_name},
    tls_files::{DENIED_KEYS_FILE, TlsMode},
};
use crate::{
    files::{create_all_or_none, lock_output_directory, update_file},
    output::OutputFormat,
    profile::Profile,
};

const CERTIFICATE_LIFETIME: Duration = Duration::days(365);
const AUTHORITY_LIFETIME: Duration = Duration::days(20 * 365);
/// A certificate is valid this long before it is issued, for hosts whose clocks are behind.
const CLOCK_TOLERANCE: Duration = Duration::days(1);
const MAX_PEM_BYTES: u64 = 1 << 20;
const P256_POINT_BYTES: usize = 65;
pub const ROLES: [&str; 4] = ["server", "write", "read", "monitor"];

struct HostPublicKey(Vec<u8>);

impl PublicKeyData for HostPublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}

pub fn read_pem(path: &Path) -> anyhow::Result<String> {
    let text =
        read_text_file(path, MAX_PEM_BYTES).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// The fields that identify a certificate. Text around its PEM block is no part of them.
#[derive(PartialEq)]
struct CertificateIdentity {
    subject: String,
    issuer: String,
    public_key: Vec<u8>,
}

fn read_certificate_identity(path: &Path) -> anyhow::Result<CertificateIdentity> {
    let text = Vec::from_iter(read_pem(path)?.lines().map(|line| line.trim().to_owned())).join("\n");
    let describe_failure = || format!("{} is not a PEM certificate", path.display());
    let (_, pem) = x509_parser::pem::parse_x509_pem(text.as_bytes()).ok().with_context(describe_failure)?;
    let certificate = pem.parse_x509().ok().with_context(describe_failure)?;
    Ok(CertificateIdentity {
        subject: certificate.subject().to_string(),
        issuer: certificate.issuer().to_string(),
        public_key: certificate.public_key().subject_public_key.data.to_vec(),
    })
}

pub fn read_or_generate_key(path: &Path) -> anyhow::Result<KeyPair> {
    if !path.exists() {
        create_file(path, 0o600, &KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?.serialize_pem())?;
    }
    KeyPair::from_pem_and_sign_algo(&read_pem(path)?, &PKCS_ECDSA_P256_SHA256)
        .map_err(|_| anyhow::anyhow!("{} is not a P-256 private key in PKCS #8 PEM", path.display()))
}

fn create_parameters(
    common_name: &str,
    addresses: Vec<String>,
    lifetime: Duration,
) -> anyhow::Result<CertificateParams> {
    let (mut parameters, now) = (CertificateParams::new(addresses)?, OffsetDateTime::now_utc());
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.serial_number = Some(SerialNumber::from_slice(&generate_seed()[..16]));
    parameters.not_before = now - CLOCK_TOLERANCE;
    parameters.not_after = now + lifetime;
    Ok(parameters)
}

pub fn get_authority_path(manifest: &Manifest, role: &str) -> PathBuf {
    manifest.directory.join(format!("certificates/{role}-ca.pem"))
}

/// `usage` is `server` or `client`.
pub fn get_certificate_path(manifest: &Manifest, host_name: &str, usage: &str) -> PathBuf {
    manifest.directory.join(format!("certificates/{host_name}.{usage}.pem"))
}

pub fn get_denied_keys_path(manifest: &Manifest) -> PathBuf {
    manifest.directory.join("certificates").join(DENIED_KEYS_FILE)
}

fn format_public_key(key: Vec<u8>) -> String {
    let encoded = BASE64_STANDARD.encode(HostPublicKey(key).subject_public_key_info());
    let (first_line, second_line) = encoded.split_at(encoded.len().min(64));
    format!("-----BEGIN PUBLIC KEY-----\n{first_line}\n{second_line}\n-----END PUBLIC KEY-----\n")
}

/// Adds the key of each host that has a file in `hosts/` and has left the manifest, and the former key of each rebuilt
/// host, and removes the keys of the manifest's hosts. Call it before the certificates with former keys are replaced.
fn update_denied_keys(manifest: &Manifest) -> anyhow::Result<()> {
    let path = get_denied_keys_path(manifest);
    let mut text = match path.try_exists()? {
        true => TlsConfig::read_denied_keys_file(&path)?.replace('\r', ""),
        false => String::new(),
    };
    let mut blocks = BTreeMap::new();
    for entry in manifest.directory.join("hosts").read_dir()? {
        let Some(name) =
            entry?.file_name().to_str().and_then(|name| Some(name.strip_suffix(".toml")?.to_owned()))
        else {
            continue;
        };
        if let Ok(certificate) = read_certificate_identity(&get_certificate_path(manifest, &name, "client")) {
            blocks.entry(format_public_key(certificate.public_key)).or_insert(true);
        }
        let block = format_public_key(manifest.read_host_file(&name)?.tls_public_key);
        // A renamed host has its key in two files.
        *blocks.entry(block).or_insert(true) &= !manifest.hosts.contains_key(&name);
    }
    for (block, is_denied) in blocks {
        match (is_denied, text.contains(&block)) {
            (true, false) => text.insert_str(0, &block),
            (false, true) => text = text.replace(&block, ""),
            _ => {}
        }
    }
    update_file(&path, &text).map(drop)
}

struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// Opens the authority of `role` in `directory`. A fleet that has none yet gets a new one.
    fn open(manifest: &Manifest, directory: &Path, role: &str) -> anyhow::Result<Self> {
        manifest.check_private_directory("--authority-directory", directory)?;
        let (key_path, certificate_path) =
            (directory.join(format!("{role}.key")), directory.join(format!("{role}.pem")));
        let published_path = get_authority_path(manifest, role);
        if published_path.exists() {
            let published = read_certificate_identity(&published_path)?;
            ensure!(
                key_path.exists()
                    && read_certificate_identity(&certificate_path).is_ok_and(|own| own == published),
                "--authority-directory {} does not hold the authority of {}",
                directory.display(),
                published_path.display()
            );
        }
        let key = read_or_generate_key(&key_path)?;
        let mut parameters =
            create_parameters(&format!("Stockade {role} authority"), Vec::new(), AUTHORITY_LIFETIME)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        if !certificate_path.exists() {
            create_file(&certificate_path, 0o644, &parameters.self_signed(&key)?.pem())?;
        }
        if !published_path.exists() {
            update_file(&published_path, &read_pem(&certificate_path)?)?;
        }
        Ok(Self(Issuer::new(parameters, key)))
    }

    /// Returns a server certificate if there is an `address`, and otherwise a client certificate.
    fn issue_certificate(
        &self,
        name: &str,
        address: Option<&str>,
        key: &impl PublicKeyData,
    ) -> anyhow::Result<String> {
        let mut parameters =
            create_parameters(name, Vec::from_iter(address.map(Into::into)), CERTIFICATE_LIFETIME)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![match address {
            Some(_) => ExtendedKeyUsagePurpose::ServerAuth,
            None => ExtendedKeyUsagePurpose::ClientAuth,
        }];
        Ok(parameters.signed_by(key, &self.0)?.pem())
    }
}

/// Issues or renews the certificates of `host_names`. A host's own commands submit approvals, so they have the write role.
pub fn issue_host_certificates(
    manifest: &Manifest,
    directory: &Path,
    host_names: &[&str],
) -> anyhow::Result<()> {
    let [server, write, read, monitor] = ROLES.map(|role| Authority::open(manifest, directory, role));
    let (server, write, ..) = (server?, write?, read?, monitor?);
    let read_key = |name: &&str| {
        let key = HostPublicKey(manifest.read_host_file(name)?.tls_public_key);
        ensure!(key.0.len() == P256_POINT_BYTES, "tls_public_key in hosts/{name}.toml is not a P-256 point");
        Ok(key)
    };
    let keys = host_names.iter().map(read_key).collect::<anyhow::Result<Vec<_>>>()?;
    update_denied_keys(manifest)?;
    for (&name, key) in host_names.iter().zip(keys) {
        let certificate = server.issue_certificate(name, Some(&manifest.get_host(name)?.address), &key)?;
        update_file(&get_certificate_path(manifest, name, "server"), &certificate)?;
        update_file(
            &get_certificate_path(manifest, name, "client"),
            &write.issue_certificate(name, None, &key)?,
        )?;
    }
    Ok(())
}

/// Write a client's key, certificate and profile
///
/// Repeat it with the same arguments to renew the certificate, which keeps the key.
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade fleet issue-client --manifest fleet/fleet.toml --authority-directory private \\
    --name alice --role write --output-directory alice
  stockade status --profile alice/profile.toml --group fleet/groups/*.toml")]
pub struct IssueClientArguments {
    #[command(flatten)]
    manifest: ManifestOption,
    /// The directory that `fleet create` used
    #[arg(long, value_name = "DIR")]
    authority_directory: PathBuf,
    /// The certificate's common name
    #[arg(long)]
    name: String,
    /// monitor reads status and metrics, read also reads messages, and write also submits them
    #[arg(long, value_parser = ["monitor", "read", "write"])]
    role: String,
    /// Receives client.key, client.pem, server-ca.pem and profile.toml
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run_issue_client(arguments: IssueClientArguments) -> anyhow::Result<()> {
    let IssueClientArguments { name, role, output_directory, .. } = &arguments;
    let manifest = Manifest::read_from(&arguments.manifest.manifest)?;
    ensure!(
        manifest.tls == TlsMode::Mutual,
        "clients need a certificate only if the manifest has tls = \"mutual\""
    );
    check_name(name).context("--name")?;
    manifest.check_private_directory("--output-directory", output_directory)?;
    let server_authority =
        read_pem(&get_authority_path(&manifest, "server")).context("run `stockade fleet create` first")?;
    let authority = Authority::open(&manifest, &arguments.authority_directory, role)?;
    let _lock = lock_output_directory(output_directory, 0o700)?;
    let [key_path, certificate_path] = ["client.key", "client.pem"].map(|name| output_directory.join(name));
    let is_renewal = key_path.exists() && certificate_path.exists();
    let key = match is_renewal {
        true => read_or_generate_key(&key_path)?,
        false => KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?,
    };
    let denied_keys_path = get_denied_keys_path(&manifest);
    ensure!(
        !is_renewal || !TlsConfig::is_key_denied(&denied_keys_path, key.public_key_raw())?,
        "{} is denied in {}; use an empty --output-directory for a new key",
        key_path.display(),
        denied_keys_path.display()
    );
    let certificate = authority.issue_certificate(name, None, &key)?;
    let profile = Profile {
        group: None,
        tls_ca_file: Some("server-ca.pem".into()),
        tls_certificate_file: Some("client.pem".into()),
        tls_key_file: Some("client.key".into()),
    };
    let files = [
        ("client.key", 0o600, key.serialize_pem()),
        ("client.pem", 0o644, certificate.clone()),
        ("server-ca.pem", 0o644, server_authority),
        ("profile.toml", 0o644, toml::to_string(&profile)?),
    ];
    let files = files.map(|(name, mode, text)| (output_directory.join(name), mode, text));
    if is_renewal {
        let expected = CertificateIdentity {
            subject: format!("CN={name}"),
            issuer: read_certificate_identity(&get_authority_path(&manifest, role))?.subject,
            public_key: key.public_key_raw().into(),
        };
        ensure!(
            read_certificate_identity(&certificate_path)? == expected
                && read_certificate_identity(&output_directory.join("server-ca.pem"))?
                    == read_certificate_identity(&get_authority_path(&manifest, "server"))?,
            "{} already exists, and is not this fleet's {role} certificate of {name}",
            certificate_path.display()
        );
        update_file(&certificate_path, &certificate)?;
    } else {
        create_all_or_none(&files.each_ref().map(|file| file.0.clone()), || {
            Ok(files.iter().try_for_each(|(path, mode, text)| create_file(path, *mode, text))?)
        })?;
    }
    let profile_path = output_directory.join("profile.toml").display().to_string();
    arguments.format.print_result(
        &json!({"name": name, "role": role, "profile": profile_path}),
        format_args!(
            "Issued a {role} certificate to {name} for {} days; use it with --profile {profile_path}",
            CERTIFICATE_LIFETIME.whole_days()
        ),
    )
}
