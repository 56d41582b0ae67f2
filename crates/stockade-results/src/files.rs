//! The names in the results directory, and the file operations that make it durable.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{create_private_directory, encode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A record's size and checksum.
pub const RECORD_PREFIX_BYTES: usize = 12;

/// The files that are named by their first height.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    Appended,
    Inserted,
    Certificates,
    Roots,
    Statements,
}

impl FileKind {
    fn get_suffix(self) -> &'static str {
        match self {
            Self::Appended => ".results",
            Self::Inserted => ".inserted",
            Self::Certificates => ".certificates",
            Self::Roots => ".roots",
            Self::Statements => ".statements",
        }
    }
}

pub fn get_path(directory: &Path, kind: FileKind, first_height: u64) -> PathBuf {
    directory.join(format!("{first_height:020}{}", kind.get_suffix()))
}

/// Returns the names that end with `suffix`, without it. A missing directory is empty.
pub fn list_stems(directory: &Path, suffix: &str) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut stems = Vec::new();
    for entry in entries {
        stems.extend(entry?.file_name().to_string_lossy().strip_suffix(suffix).map(str::to_owned));
    }
    Ok(stems)
}

/// Returns the first heights of the files of `kind`, in ascending order.
pub fn list_heights(directory: &Path, kind: FileKind) -> io::Result<Vec<u64>> {
    let stems = list_stems(directory, kind.get_suffix())?;
    let mut first_heights = Vec::from_iter(stems.iter().filter_map(|stem| stem.parse::<u64>().ok()));
    first_heights.sort_unstable();
    Ok(first_heights)
}

/// Returns the size of the encoded `value`, its checksum under `key`, and the encoding.
pub fn encode_record(value: &impl BorshSerialize, key: u64) -> Vec<u8> {
    let content = encode(value);
    [encode(&(content.len() as u32, xxh3_64_with_seed(&content, key))), content].concat()
}

/// Returns the value of the record at the start of `bytes` and the record's size, if it is intact.
pub fn decode_record<T: BorshDeserialize>(mut bytes: &[u8], key: u64) -> Option<(T, usize)> {
    let (size_bytes, checksum) = <(u32, u64)>::deserialize(&mut bytes).ok()?;
    let content =
        bytes.get(..size_bytes as usize).filter(|content| xxh3_64_with_seed(content, key) == checksum)?;
    Some((borsh::from_slice(content).ok()?, RECORD_PREFIX_BYTES + content.len()))
}

/// Returns whether `bytes` are empty, or what a reader sees of a record that is still being appended.
pub fn is_partial_record(mut bytes: &[u8], key: u64) -> bool {
    // A complete record whose size is damaged still has its checksum.
    <(u32, u64)>::deserialize(&mut bytes).map_or(true, |(size_bytes, checksum)| {
        bytes.len() < size_bytes as usize && xxh3_64_with_seed(bytes, key) != checksum
    })
}

/// Returns `error` with the name of the file that it concerns.
pub fn add_path(error: &io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub fn delete_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Creates an empty file whose name is durable, and its directory if that is missing.
pub fn create_file(directory: &Path, path: &Path) -> io::Result<File> {
    create_private_directory(directory)?;
    let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
    sync_names(directory).map(|()| file)
}

/// Makes the names in `directory` durable, and its own.
pub fn sync_names(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()?;
    File::open(directory.join(".."))?.sync_all()
}

pub fn sync_file(file: &File, _path: &Path) -> io::Result<()> {
    #[cfg(test)]
    return crate::tests::record_sync(file, _path);
    #[cfg(not(test))]
    file.sync_data()
}
