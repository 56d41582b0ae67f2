//! The framing of a backup's description and of a plan: a digest, a format version and the Borsh encoding.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, encode};

use crate::{RecoveryError, error::IoContext};

/// The name of a document in errors, which is also the domain of its digest, and its format version.
pub type DocumentFormat = (&'static str, u16);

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

pub fn write_document(
    path: &Path,
    (kind, version): DocumentFormat,
    value: &impl BorshSerialize,
) -> Result<(), RecoveryError> {
    let content = encode(&(version, value));
    replace_file(path, &mut Digest::of_parts(kind, [&content[..]]).0.chain(&content[..]))
}

pub fn read_document<T: BorshDeserialize>(
    path: &Path,
    (kind, version): DocumentFormat,
) -> Result<T, RecoveryError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_DOCUMENT_BYTES).read_to_end(&mut bytes))
        .add_context("read", path)?;
    let content = (bytes.split_first_chunk())
        .filter(|&(digest, content)| *digest == Digest::of_parts(kind, [content]).0);
    match content.map(|(_, content)| borsh::from_slice::<(u16, T)>(content)) {
        Some(Ok((actual_version, value))) if actual_version == version => Ok(value),
        _ => Err(RecoveryError::MalformedDocument { path: path.to_owned(), kind, version }),
    }
}
