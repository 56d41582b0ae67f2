//! The commit slots at the start of each segment: the signing state and the synced length.
//!
//! Syncs alternate between two slots, so a torn sync leaves the previous commit intact. A slot holds two copies in
//! different pages, so damage to one copy loses nothing. The slots share a file with the records, so one
//! `fdatasync` can cover both. An erased record then looks like an unwritten one, so the records get their own
//! `fdatasync` first unless the previous commit can take over the new signing state.
//! Invariant: recovery passes over a commit only on evidence that its sync never completed, namely a sector that
//! still has its previous content. Every slot sector has its own checksum and sequence number for that purpose.

use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{SigningState, encode, is_bug_planted};

use crate::{
    StorageError,
    disk::{AttachedFile, Disk, PAGE_BYTES, SECTOR_BYTES},
};

/// A sector holds a checksum (8 bytes), the sequence number (4 bytes), the commit's page count (1 byte) and data.
const SECTOR_DATA_BYTES: usize = SECTOR_BYTES - 13;
const SECTORS_PER_PAGE: usize = PAGE_BYTES / SECTOR_BYTES;
const PAGE_DATA_BYTES: usize = SECTORS_PER_PAGE * SECTOR_DATA_BYTES;
const MAX_PAGES_PER_COPY: usize = 3;
const SLOT_BYTES: usize = 2 * MAX_PAGES_PER_COPY * PAGE_BYTES;
pub const COMMIT_AREA_BYTES: usize = 2 * SLOT_BYTES;
/// The sequence number of the first commit after [`encode_commit_area`].
pub const FIRST_SEQUENCE: u32 = 2;
/// Written at the synced length once a sync has completed, and overwritten by the next record.
pub const COMPLETION_MARKER: [u8; 16] = [0xFF; 16];
const _: () = assert!(stockade_types::MAX_MEMBERS * 65 + 1024 < MAX_PAGES_PER_COPY * PAGE_DATA_BYTES);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// The length that was durable before this commit was written.
    pub previous_length: u64,
    /// Length of the segment, commit area included. Anything beyond it is a torn tail.
    pub synced_length: u64,
    /// Sectors between the two lengths whose written content is blank, such as payloads of zeros.
    pub blank_sector_count: u64,
    pub signing_state: Option<SigningState>,
}

impl Commit {
    /// Returns whether a recovery that passes over the commit after this one still returns its `next_state`.
    pub fn can_take_over(&self, next_state: &SigningState) -> bool {
        let mut state = self.signing_state.clone();
        keep_last_prepare(&mut state, Some(next_state));
        state.as_ref() == Some(next_state)
    }
}

/// Counts the sectors that are entirely zero. Losing one of those changes nothing, and losing any other raises the count.
pub fn count_blank_sectors(bytes: &[u8]) -> u64 {
    bytes.chunks_exact(SECTOR_BYTES).filter(|sector| is_blank(sector)).count() as u64
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

pub fn get_slot_offset(sequence: u32) -> u64 {
    u64::from(sequence % 2) * SLOT_BYTES as u64
}

/// Returns the offset in a slot of one copy of a sector. Pages of the two copies alternate.
fn get_sector_offset(sector_index: usize, copy_index: usize) -> usize {
    (sector_index / SECTORS_PER_PAGE * 2 + copy_index) * PAGE_BYTES
        + sector_index % SECTORS_PER_PAGE * SECTOR_BYTES
}

/// Encodes both copies of `commit` for the segment at position `base`, in at least `min_page_count` pages each.
pub fn encode_slot(
    disk: &Disk,
    base: u64,
    sequence: u32,
    commit: &Commit,
    min_page_count: usize,
) -> Result<Vec<u8>, StorageError> {
    let mut data = encode(commit);
    let page_count = data.len().div_ceil(PAGE_DATA_BYTES).max(min_page_count);
    if page_count > MAX_PAGES_PER_COPY {
        let limit_bytes = MAX_PAGES_PER_COPY * PAGE_DATA_BYTES;
        return Err(StorageError::TooLarge { kind: "signing state", size_bytes: data.len(), limit_bytes });
    }
    data.resize(page_count * PAGE_DATA_BYTES, 0);
    let mut slot = vec![0; 2 * page_count * PAGE_BYTES];
    for (sector_index, sector_data) in data.chunks(SECTOR_DATA_BYTES).enumerate() {
        for offset in [0, 1].map(|copy_index| get_sector_offset(sector_index, copy_index)) {
            let sector = &mut slot[offset..][..SECTOR_BYTES];
            sector[8..12].copy_from_slice(&sequence.to_le_bytes());
            sector[12] = page_count as u8;
            sector[13..].copy_from_slice(sector_data);
            disk.seal_unit(base + get_slot_offset(sequence) + offset as u64, sector);
        }
    }
    Ok(slot)
}

/// Returns the commit area of a new segment, in which every sector is valid.
pub fn encode_commit_area(disk: &Disk, base: u64, commit: &Commit) -> Result<Vec<u8>, StorageError> {
    let encode_full_slot = |sequence| encode_slot(disk, base, sequence, commit, MAX_PAGES_PER_COPY);
    Ok([encode_full_slot(0)?, encode_full_slot(1)?].concat())
}

#[derive(Clone, Copy)]
struct Sector<'a> {
    sequence: u32,
    page_count: usize,
    data: &'a [u8],
}

/// The intact copies of each sector of a slot.
struct Slot<'a>(Vec<Vec<Sector<'a>>>);

impl<'a> Slot<'a> {
    fn parse(disk: &Disk, position: u64, bytes: &'a [u8]) -> Self {
        let parse_sector = |offset: usize| {
            let content = disk.verify_unit(position + offset as u64, &bytes[offset..][..SECTOR_BYTES])?;
            let (sequence, rest) = content.split_first_chunk()?;
            Some(Sector {
                sequence: u32::from_le_bytes(*sequence),
                page_count: rest[0].into(),
                data: &rest[1..],
            })
        };
        let parse_copies = |index| {
            (0..2).filter_map(|copy_index| parse_sector(get_sector_offset(index, copy_index))).collect()
        };
        Self((0..MAX_PAGES_PER_COPY * SECTORS_PER_PAGE).map(parse_copies).collect())
    }

    fn get_newest_sequence(&self) -> Option<u32> {
        self.0.iter().flatten().map(|sector| sector.sequence).max()
    }

    /// Returns the sectors that the commit with `sequence` overwrote, or would have overwritten for certain.
    fn get_sectors(&self, sequence: u32) -> impl Iterator<Item = &Vec<Sector<'a>>> {
        let any_sector = self.0.iter().flatten().find(|sector| sector.sequence == sequence);
        self.0.iter().take(any_sector.map_or(1, |sector| sector.page_count) * SECTORS_PER_PAGE)
    }

    fn is_incomplete(&self, sequence: u32) -> bool {
        self.get_sectors(sequence).flatten().any(|sector| sector.sequence < sequence)
    }

    fn decode_commit(&self, sequence: u32) -> Option<Commit> {
        let find_data = |copies: &Vec<Sector<'a>>| {
            copies.iter().find(|sector| sector.sequence == sequence).map(|sector| sector.data)
        };
        let data = self.get_sectors(sequence).map(find_data).collect::<Option<Vec<_>>>()?.concat();
        // Storage versions 1 and 2 end the signing state before its reservations, which are thus read as zero.
        Commit::deserialize_reader(&mut data.as_slice().chain(&[0; 2 * size_of::<u64>()][..])).ok()
    }
}

/// Returns the commit of the last completed sync, or a later commit. `None` if damage has made it unreadable.
pub fn recover_commit(disk: &Disk, file: &AttachedFile, base: u64) -> Option<Commit> {
    let mut area = vec![0; COMMIT_AREA_BYTES];
    disk.read_lossy(file, &mut area, 0);
    let slots = [0, SLOT_BYTES].map(|offset| Slot::parse(disk, base + offset as u64, &area[offset..]));
    let sequence = slots.iter().filter_map(Slot::get_newest_sequence).max()?;
    let (slot, other_slot) = (&slots[sequence as usize % 2], &slots[1 - sequence as usize % 2]);
    if !other_slot.is_incomplete(sequence + 1) {
        return None;
    }
    let previous_commit = other_slot.decode_commit(sequence.saturating_sub(1));
    match slot.decode_commit(sequence) {
        Some(commit) if has_unwritten_records(disk, file, &commit) => {
            let Some(mut previous) = previous_commit else { return Some(commit) };
            if !is_bug_planted("torn_sync_forgets_reservation") {
                keep_last_prepare(&mut previous.signing_state, commit.signing_state.as_ref());
            }
            Some(previous)
        }
        Some(commit) => Some(commit),
        None => previous_commit.filter(|_| slot.is_incomplete(sequence)),
    }
}

/// Damage to a completed sync can look like unwritten records, and a second prepare for its height would then prove a fault of
/// the replica. Unlike a certificate or a lane tip, a prepare or a reservation promises no stored record, so `previous` can
/// take it over.
fn keep_last_prepare(previous: &mut Option<SigningState>, torn: Option<&SigningState>) {
    let Some((state, torn)) = previous.as_mut().zip(torn) else { return };
    if state.rejoin_nonce != torn.rejoin_nonce {
        return;
    }
    if state.incarnation == torn.incarnation {
        state.reserved_sequence = state.reserved_sequence.max(torn.reserved_sequence);
    }
    if let Some(block) = torn.last_prepare.filter(|block| block.epoch == state.epoch) {
        state.view = state.view.max(block.view);
        (state.last_prepare, state.reserved_height) =
            (state.last_prepare, state.reserved_height).max((Some(block), torn.reserved_height));
    }
}

/// Returns whether the commit reached the disk before its records did, so that the previous commit is the one to
/// continue from. If storage version 1 wrote it, its signing state may name an own batch that exists nowhere.
fn has_unwritten_records(disk: &Disk, file: &AttachedFile, commit: &Commit) -> bool {
    const CHUNK_BYTES: usize = 1 << 20;
    let mut bytes = vec![0; COMPLETION_MARKER.len()];
    disk.read_lossy(file, &mut bytes, commit.synced_length);
    if !is_blank(&bytes) {
        return false;
    }
    // The first record replaces the previous sync's marker, and no record header equals it.
    let mut first_sector = [0; SECTOR_BYTES];
    disk.read_lossy(file, &mut first_sector, commit.previous_length);
    if first_sector.strip_prefix(&COMPLETION_MARKER).is_some_and(is_blank) {
        return true;
    }
    let blank_sector_counts =
        (commit.previous_length..commit.synced_length).step_by(CHUNK_BYTES).map(|offset| {
            bytes.resize(CHUNK_BYTES.min((commit.synced_length - offset) as usize), 0);
            disk.read_lossy(file, &mut bytes, offset);
            count_blank_sectors(&bytes)
        });
    blank_sector_counts.sum::<u64>() > commit.blank_sector_count
}
