//! The results of one block, between the service and the store.
//!
//! Invariant: a failed call changes nothing, so it can be repeated.
//! Memory: [`MAX_BUFFERED_BYTES`], beyond which the results go to an unnamed file, and 80 bytes per message.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use stockade_types::{Digest, MAX_RESULT_BYTES, MerkleTree, compute_result_leaf};
use xxhash_rust::xxh3::xxh3_64;

use crate::entry::compute_row_checksum;

const MAX_BUFFERED_BYTES: usize = if cfg!(test) { 1 << 10 } else { 8 << 20 };

pub struct ResultBuffer {
    /// Of the unnamed file.
    directory: PathBuf,
    first_index: u64,
    message_ids: Vec<Digest>,
    /// Includes the results beyond the messages, which are not kept.
    result_count: usize,
    leaves: Vec<Digest>,
    /// Each result's end offset and XXH3 hash.
    rows: Vec<(u64, u64)>,
    /// The first `spilled_bytes` of the content.
    spill_file: Option<File>,
    spilled_bytes: u64,
    tail: Vec<u8>,
    max_tail_bytes: usize,
}

impl ResultBuffer {
    /// `message_ids` are those of the block, whose first message has `first_index`.
    pub fn new(data_directory: &Path, first_index: u64, message_ids: Vec<Digest>) -> Self {
        let (result_count, leaves, rows, spill_file, spilled_bytes, tail) = Default::default();
        let directory = data_directory.to_owned();
        Self {
            directory,
            first_index,
            message_ids,
            result_count,
            leaves,
            rows,
            spill_file,
            spilled_bytes,
            tail,
            max_tail_bytes: MAX_BUFFERED_BYTES,
        }
    }

    /// Lowers the size beyond which the results go to the file.
    pub(crate) fn limit_memory(self, max_bytes: usize) -> Self {
        Self { max_tail_bytes: max_bytes.min(MAX_BUFFERED_BYTES), ..self }
    }

    /// Adds the result of the next message.
    pub fn push_result(&mut self, result: &[u8]) -> io::Result<()> {
        if let Some(&message_id) = self.message_ids.get(self.result_count) {
            let result = &result[..result.len().min(MAX_RESULT_BYTES + 1)];
            if self.tail.len() + result.len() > self.max_tail_bytes {
                self.spill_tail()?;
            }
            self.tail.extend_from_slice(result);
            self.rows.push((self.get_content_bytes(), xxh3_64(result)));
            let index = self.first_index + self.result_count as u64;
            self.leaves.push(compute_result_leaf(index, message_id, result));
        }
        self.result_count += 1;
        Ok(())
    }

    pub fn get_result_count(&self) -> usize {
        self.result_count
    }

    fn spill_tail(&mut self) -> io::Result<()> {
        let file = match &self.spill_file {
            Some(file) => file,
            None => self.spill_file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        file.write_all_at(&self.tail, self.spilled_bytes)?;
        self.spilled_bytes += self.tail.len() as u64;
        self.tail.clear();
        Ok(())
    }

    pub(crate) fn get_content_bytes(&self) -> u64 {
        self.spilled_bytes + self.tail.len() as u64
    }

    /// Returns `None` unless the block has messages, and one result for each.
    pub(crate) fn compute_root(&self) -> Option<Digest> {
        (self.result_count > 0 && self.result_count == self.message_ids.len())
            .then(|| MerkleTree::from_leaves(self.leaves.clone()).get_root())
    }

    /// Writes the body of an entry with `root` at `offset`.
    pub(crate) fn write_body(&self, root: Digest, target: &File, offset: u64) -> io::Result<()> {
        if let Some(file) = &self.spill_file {
            copy_range(file, 0, self.spilled_bytes, target, offset)?;
        }
        target.write_all_at(&self.tail, offset + self.spilled_bytes)?;
        let rows = (0..).zip(&self.rows).flat_map(|(position, &(end_offset, content_hash))| {
            [end_offset, compute_row_checksum(root, position, content_hash)]
        });
        target
            .write_all_at(&Vec::from_iter(rows.flat_map(u64::to_le_bytes)), offset + self.get_content_bytes())
    }
}

pub(crate) fn copy_range(
    source: &File,
    source_offset: u64,
    size_bytes: u64,
    target: &File,
    target_offset: u64,
) -> io::Result<()> {
    const CHUNK_BYTES: u64 = 1 << 20;
    let mut chunk = Vec::new();
    for offset in (0..size_bytes).step_by(CHUNK_BYTES as usize) {
        chunk.resize(CHUNK_BYTES.min(size_bytes - offset) as usize, 0);
        source.read_exact_at(&mut chunk, source_offset + offset)?;
        target.write_all_at(&chunk, target_offset + offset)?;
    }
    Ok(())
}
