//! Identifies one file of a log.

use crate::disk;

const EXTENSION: &str = ".segment";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    /// Position of the first byte.
    pub base: u64,
    /// The greatest height in the preceding segments. In the earlier log, a height above those of its records.
    pub previous_height: u64,
}

impl Segment {
    pub fn get_file_name(self) -> String {
        format!("{:020}-{}{EXTENSION}", self.base, self.previous_height)
    }
}

/// Returns the segments among the file `names`, in ascending order.
pub fn parse_segment_names(names: impl IntoIterator<Item = String>) -> Vec<Segment> {
    let numbers = names.into_iter().filter_map(|name| disk::parse_file_name(&name, EXTENSION));
    let mut segments: Vec<_> =
        numbers.map(|[base, previous_height]| Segment { base, previous_height }).collect();
    segments.sort_unstable();
    segments
}
