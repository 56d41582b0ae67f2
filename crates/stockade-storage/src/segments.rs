//! The table of segment files, and reads from them.
//!
//! Invariant: a segment's name holds its first position, and a segment ends where its successor starts. Bytes
//! beyond that end, such as a torn tail, are therefore unreachable.
//! Memory: 16 bytes per segment, and [`MAX_OPEN_SEGMENTS`] descriptors.

use std::{
    collections::VecDeque,
    fs::{self, File},
    num::NonZeroU64,
    ops::{ControlFlow, Range},
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

use crate::{
    StorageError,
    commit::{self, Commit},
    disk::{self, AttachedFile, Disk},
    error::IoContext,
    manifest::Manifest,
    record::{self, Location, RecordKind},
    rewrites::Rewrites,
    segment_name::{Segment, parse_segment_names},
};

pub const MAX_OPEN_SEGMENTS: usize = 16;
/// The largest unit of the page cache on x86-64.
const MAX_FOLIO_BYTES: u64 = 2 << 20;

#[derive(Default)]
struct Table {
    /// In ascending order.
    segments: Vec<Segment>,
    /// Position after the last written record.
    end_position: u64,
    /// The positions between the first and the last segment whose files are deleted.
    deleted_bytes: u64,
    /// In the order of opening.
    open_files: VecDeque<(Segment, Arc<AttachedFile>)>,
}

pub struct Segments {
    disk: Arc<Disk>,
    directory: PathBuf,
    table: Mutex<Table>,
    pub rewrites: Mutex<Rewrites>,
}

impl Segments {
    pub fn open(disk: Arc<Disk>, directory_name: &str) -> Result<Self, StorageError> {
        let directory = disk.directory.join(directory_name);
        let segments = parse_segment_names(disk::list_files(&directory)?);
        Ok(Self {
            disk,
            directory,
            table: Mutex::new(Table { segments, ..Table::default() }),
            rewrites: Mutex::default(),
        })
    }

    pub fn get_path(&self, segment: Segment) -> PathBuf {
        self.directory.join(segment.get_file_name())
    }

    pub fn list_segments(&self) -> Vec<Segment> {
        self.table.lock().segments.clone()
    }

    pub fn get_newest_segment(&self) -> Option<Segment> {
        self.table.lock().segments.last().copied()
    }

    /// Returns the segment to which the final block at `height` was first appended.
    pub fn find_segment(&self, height: u64) -> Option<Segment> {
        self.table.lock().segments.iter().rfind(|segment| segment.previous_height < height).copied()
    }

    /// Returns the base of [`Self::find_segment`], or 0.
    pub fn find_base(&self, height: u64) -> u64 {
        self.find_segment(height).map_or(0, |segment| segment.base)
    }

    /// Adds a durably created segment, and truncates its predecessor, which must already be synced.
    pub fn add_segment(&self, segment: Segment) -> Result<(), StorageError> {
        let previous = self.table.lock().segments.last().copied();
        // The truncation also tells recovery that a successor exists.
        if let Some(previous) = previous {
            let path = self.get_path(previous);
            let open_file = || File::options().write(true).open(&path).add_context("open", &path);
            let file = self.disk.retry_while_exhausted(open_file)?;
            file.set_len(segment.base - previous.base).add_context("truncate", &path)?;
        }
        self.table.lock().segments.push(segment);
        Ok(())
    }

    /// Returns the file length of `segment` and the commit that is on the disk, unless both copies are damaged.
    pub fn recover_commit(&self, segment: Segment) -> Result<(u64, Option<Commit>), StorageError> {
        let input = self.open_segment(segment)?;
        disk::reload_file(&input.file, &input.path)?;
        let file_length = input.file.metadata().add_context("inspect", &input.path)?.len();
        Ok((file_length, commit::recover_commit(&self.disk, &input, segment.base)))
    }

    pub fn get_end_position(&self) -> u64 {
        self.table.lock().end_position
    }

    pub fn set_end_position(&self, position: u64) {
        self.table.lock().end_position = position;
    }

    pub fn get_used_bytes(&self) -> u64 {
        let table = self.table.lock();
        table
            .segments
            .first()
            .map_or(0, |first| table.end_position.saturating_sub(first.base + table.deleted_bytes))
    }

    /// Updates the used bytes of a log whose segments are deleted in any order.
    pub fn measure_deleted_bytes(&self) {
        let measure_bytes = |&[segment, next]: &[Segment; 2]| {
            let file_length = fs::metadata(self.get_path(segment)).map_or(0, |metadata| metadata.len());
            (next.base - segment.base).saturating_sub(file_length)
        };
        let deleted_bytes = self.list_segments().array_windows().map(measure_bytes).sum();
        self.table.lock().deleted_bytes = deleted_bytes;
    }

    /// Returns the number of segments that end at or before `position`.
    pub fn count_segments_below(&self, position: u64) -> usize {
        self.table.lock().segments.partition_point(|segment| segment.base <= position).saturating_sub(1)
    }

    /// Like [`Self::remove_segments`], for the first `segment_count` segments.
    pub fn remove_oldest_segments(&self, segment_count: usize) -> Vec<PathBuf> {
        let first_kept = self.table.lock().segments.get(segment_count).copied();
        self.remove_segments(|segment| first_kept.is_none_or(|first_kept| segment < first_kept))
    }

    /// Removes the segments for which `is_unused` holds from the table, and returns their files for the caller to delete.
    pub fn remove_segments(&self, is_unused: impl Fn(Segment) -> bool) -> Vec<PathBuf> {
        let mut table = self.table.lock();
        table.open_files.retain(|&(segment, _)| !is_unused(segment));
        table
            .segments
            .extract_if(.., |segment| is_unused(*segment))
            .map(|segment| self.get_path(segment))
            .collect()
    }

    pub fn open_segment(&self, segment: Segment) -> Result<Arc<AttachedFile>, StorageError> {
        if let Some((_, file)) = self.table.lock().open_files.iter().rfind(|(other, _)| *other == segment) {
            return Ok(file.clone());
        }
        let path = self.get_path(segment);
        let file = self.disk.retry_while_exhausted(|| File::open(&path).add_context("open", &path))?;
        let file = Arc::new(AttachedFile::new(file, path)?);
        let mut table = self.table.lock();
        if table.open_files.len() == MAX_OPEN_SEGMENTS {
            table.open_files.pop_front();
        }
        // A segment that was deleted meanwhile is not cached, since the earlier log can reuse its name.
        if table.segments.contains(&segment) {
            table.open_files.push_back((segment, file.clone()));
        }
        Ok(file)
    }

    /// Returns the segment that contains `position`, and the position of its end.
    fn locate_position(&self, position: u64) -> Option<(Segment, u64)> {
        let table = self.table.lock();
        let next_index = table.segments.partition_point(|segment| segment.base <= position);
        let end_position = table.segments.get(next_index).map_or(table.end_position, |next| next.base);
        Some((table.segments[next_index.checked_sub(1)?], end_position))
    }

    pub fn contains_position(&self, position: u64) -> bool {
        self.locate_position(position).is_some_and(|(_, end_position)| position < end_position)
    }

    /// Removes the clean pages of `positions` from the page cache. A failure only leaves them cached.
    pub fn drop_cached_pages(&self, mut positions: Range<u64>) {
        while let Some((segment, end_position)) = self.locate_position(positions.start)
            && positions.start < end_position.min(positions.end)
            && let Ok(input) = self.open_segment(segment)
        {
            // The kernel skips a folio that the range covers only in part, so the next range must cover it again.
            let offset = (positions.start - segment.base) / MAX_FOLIO_BYTES * MAX_FOLIO_BYTES;
            let length = NonZeroU64::new(positions.end - segment.base - offset);
            let _ = fadvise(&input.file, offset, length, Advice::DontNeed);
            positions.start = end_position;
        }
    }

    /// Like [`Self::try_read_record`], but a failed read is recorded in the disk and returns `None`.
    pub fn read_record(&self, location: Location, kind: RecordKind) -> Option<Bytes> {
        let error = match self.try_read_record(location, kind) {
            Ok(body) => return body,
            Err(error) => error,
        };
        let Some((segment, _)) = self.locate_position(location.position) else {
            return self.disk.record_read(Err(error));
        };
        let offset = location.position - segment.base;
        self.disk.record_range_error(
            error,
            &self.get_path(segment),
            offset..offset + u64::from(location.length),
        );
        None
    }

    /// Returns the body of the record at `location`, or `None` if it is damaged, deleted or of another kind.
    pub fn try_read_record(
        &self,
        location: Location,
        kind: RecordKind,
    ) -> Result<Option<Bytes>, StorageError> {
        let record = self.read_unverified_record(location)?;
        Ok(record.and_then(|record| record::verify_record(&self.disk, location.position, kind, record)))
    }

    /// Returns the bytes at `location`, or `None` if they are deleted.
    pub fn read_unverified_record(&self, location: Location) -> Result<Option<Bytes>, StorageError> {
        let Some((segment, _)) = (self.locate_position(location.position))
            .filter(|_| {
                location.length as usize <= record::RECORD_HEADER_BYTES + record::MAX_RECORD_BODY_BYTES
            })
            .filter(|&(_, end_position)| {
                location.position.saturating_add(u64::from(location.length)) <= end_position
            })
        else {
            return Ok(None);
        };
        let input = match self.open_segment(segment) {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        let mut record = vec![0; location.length as usize];
        if !disk::read_exact(&input.file, &input.path, &mut record, location.position - segment.base)? {
            return Ok(None);
        }
        Ok(Some(record.into()))
    }

    /// Returns the manifest at the start of `segment`, or `None` if both of its copies are damaged.
    pub fn read_manifest(&self, segment: Segment) -> Result<Option<Manifest>, StorageError> {
        self.decode_manifest(segment, Manifest::from_bytes)
    }

    /// Like [`Self::read_manifest`], for a manifest that `decode` reads.
    pub fn decode_manifest<T>(
        &self,
        segment: Segment,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Option<T>, StorageError> {
        let mut manifest = None;
        self.scan_segment(segment, |_, kind, body| {
            manifest = (kind == RecordKind::Manifest).then(|| decode(body)).flatten();
            ControlFlow::Break(())
        })?;
        Ok(manifest)
    }

    /// Visits the intact records of `segment` in order.
    pub fn scan_segment(
        &self,
        segment: Segment,
        visit: impl FnMut(Location, RecordKind, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let input = self.open_segment(segment)?;
        let file_length = input.file.metadata().add_context("inspect", &input.path)?.len();
        let end_position = self.locate_position(segment.base).map_or(0, |(_, end_position)| end_position);
        let length = end_position.saturating_sub(segment.base).min(file_length);
        record::scan_records(&self.disk, &input, segment.base, length, visit);
        Ok(())
    }
}
