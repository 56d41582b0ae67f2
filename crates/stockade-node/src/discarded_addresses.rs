//! The peer addresses that only the epochs that a recovery discarded had. The replica sends its recovery prompt to them.

use std::{io, path::Path};

use stockade_types::{MAX_MEMBERS, MAX_NAME_BYTES, read_text_file};

/// In a data directory, it lists at most [`MAX_MEMBERS`] addresses, one per line and newest first.
pub const DISCARDED_ADDRESSES_FILE: &str = "discarded-addresses";

/// Returns no address if `data_directory` lacks the file.
pub fn read_discarded_addresses(data_directory: &Path) -> io::Result<Vec<String>> {
    let max_bytes = (MAX_MEMBERS * (MAX_NAME_BYTES + 1)) as u64;
    match read_text_file(&data_directory.join(DISCARDED_ADDRESSES_FILE), max_bytes) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(result?.lines().take(MAX_MEMBERS).map(Into::into).collect()),
    }
}
