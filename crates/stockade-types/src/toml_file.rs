//! Reads and parses TOML files. Every TOML input of the project goes through these functions.
//!
//! Invariant: an error names the line, the column and the key, and never quotes a source line, because the file may
//! be a private key that was passed in place of another file.
//! Memory: `max_bytes + 1` bytes per file, also for a device or a pipe.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;

/// Size limit of configurations, member lists, manifests and scenarios.
pub const MAX_TOML_FILE_BYTES: u64 = 4 << 20;
/// A key file is this prefix and the Ed25519 seed in hex.
pub const SECRET_KEY_PREFIX: &str = "stockade-secret-key-v1:";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TomlError {
    #[error("the content includes a private key; expected TOML without secrets")]
    PrivateKey,
    #[error("TOML error at line {line}, column {column}: {description}")]
    Invalid { line: usize, column: usize, description: String },
}

#[derive(Debug, thiserror::Error)]
pub enum TomlFileError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("{path}: {cause}")]
    Parse { path: PathBuf, cause: TomlError },
}

/// Reads a UTF-8 file. Fails with [`io::ErrorKind::FileTooLarge`] if it exceeds `max_bytes`.
pub fn read_text_file(path: &Path, max_bytes: u64) -> io::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(max_bytes.saturating_add(1)).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > max_bytes {
        let description = format!("the file exceeds the limit of {max_bytes} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, description));
    }
    String::from_utf8(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.utf8_error()))
}

/// Parses `text`, which may have a byte order mark and CRLF line endings.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    toml::from_str(text).map_err(|mut error: toml::de::Error| {
        // The description of a type error contains the value.
        if text.contains(SECRET_KEY_PREFIX) {
            return TomlError::PrivateKey;
        }
        let offset = text.floor_char_boundary(error.span().map_or(0, |span| span.start));
        let preceding_lines = text[..offset].trim_start_matches('\u{feff}').split('\n');
        let (line, column) =
            preceding_lines.fold((0, 0), |(line, _), text| (line + 1, text.chars().count() + 1));
        // Without its input, the error displays the key path instead of the source line.
        error.set_input(None);
        TomlError::Invalid { line, column, description: error.to_string().trim_end().replace('\n', " ") }
    })
}

/// Reads and parses a file of at most [`MAX_TOML_FILE_BYTES`].
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, TomlFileError> {
    let text = read_text_file(path, MAX_TOML_FILE_BYTES)
        .map_err(|cause| TomlFileError::Read { path: path.into(), cause })?;
    parse_toml(&text).map_err(|cause| TomlFileError::Parse { path: path.into(), cause })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Document = BTreeMap<String, BTreeMap<String, u64>>;

    #[test]
    fn names_the_position_and_the_key_without_the_source_line() {
        for text in ["[api]\nlimit = true # secret\n", "\u{feff}[api]\r\nlimit = true # secret\r\n"] {
            assert_eq!(
                parse_toml::<Document>(text).unwrap_err().to_string(),
                "TOML error at line 2, column 9: invalid type: boolean `true`, expected u64 in `api.limit`"
            );
        }
        for text in ["-----BEGIN secret-----\nsecret=\n", "secret/secret", "é secret"] {
            let message = parse_toml::<Document>(text).unwrap_err().to_string();
            assert!(message.contains("line 1") && !message.contains("secret"), "{message}");
        }
    }

    #[test]
    fn names_a_private_key_without_its_digits() {
        let key = format!("{SECRET_KEY_PREFIX}{}", "ab".repeat(32));
        for text in [format!("{key}\n"), format!("[api]\nlimit = \"{key}\"\n")] {
            assert_eq!(parse_toml::<Document>(&text), Err(TomlError::PrivateKey));
        }
    }

    #[test]
    fn refuses_an_endless_file() {
        let message = read_toml_file::<Document>(Path::new("/dev/zero")).unwrap_err().to_string();
        assert_eq!(message, "cannot read /dev/zero: the file exceeds the limit of 4194304 bytes");
    }
}
