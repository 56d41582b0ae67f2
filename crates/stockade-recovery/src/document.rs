//! The framing of a backup's description and of a plan: a digest, a format version and the Borsh encoding.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, encode};

use crate::{RecoveryError, error::IoContext};

const DOCUMENT_FORMAT_VERSION: u16 = 1;
/// Covers the unfinalized blocks of a plan several times.
const MAX_DOCUMENT_BYTES: u64 = 512 << 20;

/// Creates or replaces the file at `path` atomically and durably. Only its owner can access it.
pub fn replace_file(path: &Path, content: &mut impl Read) -> Result<(), RecoveryError> {
    let mut write_file = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        io::copy(content, file.as_file_mut())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_file().add_context("write", path)
}

/// `kind` names the document in errors, and is the domain of its digest.
pub fn write_document(
    path: &Path,
    kind: &'static str,
    value: &impl BorshSerialize,
) -> Result<(), RecoveryError> {
    let content = encode(&(DOCUMENT_FORMAT_VERSION, value));
    replace_file(path, &mut Digest::of_parts(kind, [&content[..]]).0.chain(&content[..]))
}

pub fn read_document<T: BorshDeserialize>(path: &Path, kind: &'static str) -> Result<T, RecoveryError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_DOCUMENT_BYTES).read_to_end(&mut bytes))
        .add_context("read", path)?;
    let content = (bytes.split_first_chunk())
        .filter(|&(digest, content)| *digest == Digest::of_parts(kind, [content]).0);
    match content.map(|(_, content)| borsh::from_slice(content)) {
        Some(Ok((DOCUMENT_FORMAT_VERSION, value))) => Ok(value),
        _ => Err(RecoveryError::MalformedDocument { path: path.to_owned(), kind }),
    }
}
