//! The names in the results directory, and the file operations that make it durable.

use std::{
    fs::{self, File},
    io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use stockade_types::HeightRanges;

const SEGMENT_SUFFIX: &str = ".results";
const WITHDRAWAL_SUFFIX: &str = ".withdrawn";

pub fn get_segment_path(directory: &Path, first_height: u64) -> PathBuf {
    directory.join(format!("{first_height:020}{SEGMENT_SUFFIX}"))
}

pub fn get_withdrawal_path(directory: &Path, heights: &RangeInclusive<u64>) -> PathBuf {
    directory.join(format!("{}-{}{WITHDRAWAL_SUFFIX}", heights.start(), heights.end()))
}

/// Returns the first heights of the segments in ascending order, and the withdrawn heights. A missing directory is empty.
pub fn list_files(directory: &Path) -> io::Result<(Vec<u64>, HeightRanges)> {
    let (mut first_heights, mut withdrawn) = (Vec::new(), HeightRanges::default());
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((first_heights, withdrawn)),
        result => result?,
    };
    let parse_withdrawal = |name: &str| {
        let (first, last) = name.strip_suffix(WITHDRAWAL_SUFFIX)?.split_once('-')?;
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    for entry in entries {
        let name = entry?.file_name();
        let name = name.to_string_lossy();
        first_heights.extend(name.strip_suffix(SEGMENT_SUFFIX).and_then(|height| height.parse::<u64>().ok()));
        parse_withdrawal(&name).into_iter().for_each(|heights| withdrawn.insert_range(heights));
    }
    first_heights.sort_unstable();
    Ok((first_heights, withdrawn))
}

/// Creates an empty file whose name is durable, and its directory if that is missing.
pub fn create_file(directory: &Path, path: &Path) -> io::Result<File> {
    match fs::create_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        result => result?,
    }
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
