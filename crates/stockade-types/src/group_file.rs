//! The group file: the trust anchor of replicas and clients, as TOML.
//!
//! Invariant: a parsed file holds a valid epoch 0 whose digest is the stated `group_id`, and later epochs that
//! each carry the certificate of their predecessor. An edit of epoch 0 is therefore reported instead of silently
//! defining another group.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Epoch, EpochChain, EpochChainError, EpochError, EpochProof, TomlError, encode, parse_toml,
    read_text_file,
};

/// Size limit of a group file: about 6,000 epochs of 40 members.
pub const MAX_GROUP_FILE_BYTES: u64 = 64 << 20;

const HEADER_COMMENT: &str = "\
# Stockade group file. It holds no secret; every replica and client needs a copy.
# Do not edit it: group_id is the digest of [genesis], and the group certifies each later epoch.
";

#[derive(Clone, Debug)]
pub struct GroupFile {
    pub epochs: EpochChain,
}

#[derive(Debug, thiserror::Error)]
pub enum GroupFileError {
    #[error("cannot read group file {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("group file {path}: {cause}")]
    Invalid { path: PathBuf, cause: Box<GroupFileError> },
    #[error(transparent)]
    Syntax(#[from] TomlError),
    #[error("[genesis]: {0}")]
    Genesis(EpochError),
    #[error("group_id {stated} is not the digest {computed} of [genesis]; the file was edited or damaged")]
    GroupIdMismatch { stated: Digest, computed: Digest },
    #[error("proof of epoch {number} is not the encoding of a proof of that epoch")]
    MalformedProof { number: u64 },
    #[error("proof of epoch {number}: {cause}")]
    InvalidProof { number: u64, cause: EpochChainError },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    group_id: Digest,
    genesis: Epoch,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    epochs: Vec<LaterEpoch>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LaterEpoch {
    number: u64,
    /// Borsh encoding of an [`EpochProof`].
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

impl GroupFile {
    /// Reads and verifies the file at `path`.
    pub fn read_from(path: &Path) -> Result<Self, GroupFileError> {
        let text = read_text_file(path, MAX_GROUP_FILE_BYTES)
            .map_err(|cause| GroupFileError::Read { path: path.into(), cause })?;
        Self::from_toml(&text)
            .map_err(|cause| GroupFileError::Invalid { path: path.into(), cause: cause.into() })
    }

    pub fn from_toml(text: &str) -> Result<Self, GroupFileError> {
        let document: Document = parse_toml(text)?;
        let mut epochs = EpochChain::from_genesis(document.genesis).map_err(GroupFileError::Genesis)?;
        let (stated, computed) = (document.group_id, epochs.get_group_id());
        if stated != computed {
            return Err(GroupFileError::GroupIdMismatch { stated, computed });
        }
        for LaterEpoch { number, proof } in document.epochs {
            let proof =
                borsh::from_slice::<EpochProof>(&proof).ok().filter(|proof| proof.epoch.number == number);
            let proof = Arc::new(proof.ok_or(GroupFileError::MalformedProof { number })?);
            epochs.append_proof(proof).map_err(|cause| GroupFileError::InvalidProof { number, cause })?;
        }
        Ok(Self { epochs })
    }

    pub fn to_toml(&self) -> String {
        let proofs = self.epochs.get_proofs().iter();
        let document = Document {
            group_id: self.epochs.get_group_id(),
            genesis: self.epochs.get_genesis().epoch.clone(),
            epochs: proofs
                .map(|proof| LaterEpoch { number: proof.epoch.number, proof: encode(proof) })
                .collect(),
        };
        let body = toml::to_string(&document).expect("TOML represents every field of a valid epoch");
        format!("{HEADER_COMMENT}\n{body}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestGroup;

    fn create_file_with_two_epochs() -> GroupFile {
        let group = TestGroup::new(4);
        let group_id = group.epochs.get_group_id();
        let epoch = Epoch { number: 1, previous: group_id, ..group.membership.epoch.clone() };
        let mut epochs = group.epochs.clone();
        epochs.append_proof(Arc::new(group.create_epoch_proof(epoch))).unwrap();
        GroupFile { epochs }
    }

    #[test]
    fn round_trips_with_byte_order_mark_and_crlf() {
        let file = create_file_with_two_epochs();
        let text = format!("\u{feff}{}", file.to_toml().replace('\n', "\r\n"));
        let parsed = GroupFile::from_toml(&text).unwrap();
        assert_eq!(parsed.epochs.get_group_id(), file.epochs.get_group_id());
        assert_eq!(parsed.epochs.get_proofs(), file.epochs.get_proofs());
    }

    #[test]
    fn refuses_a_key_file_without_printing_it() {
        let text = format!("stockade-secret-key-v1:{}\n", "ab".repeat(32));
        let error = GroupFile::from_toml(&text).unwrap_err();
        let output = format!("{error} {error:?}");
        assert!(output.contains("private key") && !output.contains("abab"), "{output}");
    }

    #[test]
    fn refuses_a_file_above_the_size_limit() {
        let error = GroupFile::read_from(Path::new("/dev/zero")).unwrap_err().to_string();
        assert!(error.contains("exceeds the limit of 67108864 bytes"), "{error}");
    }

    #[test]
    fn names_the_cause_of_each_edit() {
        let text = create_file_with_two_epochs().to_toml();
        for (original, replacement, expected) in [
            ("127.0.0.1:2001", "127.0.0.1:2009", "was edited"),
            ("block_interval_ms", "block_intervall_ms", "block_intervall_ms"),
            ("number = 1", "number = 2", "proof of epoch 2"),
            ("format_version = 1", "format_version = 9", "format_version 9"),
        ] {
            let error = GroupFile::from_toml(&text.replace(original, replacement)).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
