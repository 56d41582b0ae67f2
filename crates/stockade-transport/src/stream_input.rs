//! Turns the stream data of one link into frames.
//!
//! Invariant: quinn holds no stream data between two reads of a socket. Data behind a gap or an exhausted quota waits
//! in a [`Reassembler`], and the link's receive window shrinks by as much. Memory: [`get_max_held_bytes`],
//! [`get_max_run_count`] and [`get_max_buffered_bytes`].

use std::time::Instant;

use quinn_proto::{Connection, Dir, ReadError, StreamId, VarInt};

use crate::{
    Event, Limits, MAX_URGENT_FRAME_BYTES,
    context::{Account, Context},
    link_error::{LinkError, check_limit},
    reassembly::Reassembler,
    stream::{FrameReader, STREAM_CHANNELS, STREAM_COUNT},
};

/// Largest chunk between two quota checks, apart from the remainder of a frame: at most 1,024 frames.
const MAX_CHUNK_BYTES: usize = 4096;

/// Returns the most bytes that a link's incomplete frames and unread data may hold together.
///
/// A sender starts frames of at most `max_frame_bytes` together on the non-urgent streams, and one on each urgent
/// stream. The rest is unread data, or data that overtakes a lost packet.
pub(crate) fn get_max_buffered_bytes(limits: &Limits) -> usize {
    limits.max_frame_bytes + 2 * MAX_URGENT_FRAME_BYTES + get_max_held_bytes(limits)
}

/// quinn returns the credit of one read of the socket before the window can shrink.
pub(crate) fn get_max_held_bytes(limits: &Limits) -> usize {
    limits.window_bytes + 128 * 1024
}

/// Allows a run for every packet of a window, even if packets are less than half full.
pub(crate) fn get_max_run_count(limits: &Limits) -> usize {
    limits.window_bytes / 512
}

#[derive(Default)]
struct InputStream {
    reassembler: Reassembler,
    reader: FrameReader,
}

#[derive(Default)]
pub(crate) struct StreamInput {
    streams: [InputStream; STREAM_COUNT],
    /// Bit `i` is set while stream `i` may have data that is next in order.
    readable_mask: u8,
    /// By how much the receive window is reduced.
    withheld_bytes: usize,
}

impl StreamInput {
    pub fn has_unread_data(&self) -> bool {
        self.readable_mask != 0
    }

    /// Returns the stream data that waits behind a gap or an exhausted quota.
    pub fn get_held_bytes(&self) -> usize {
        self.withheld_bytes
    }

    /// `None` stands for all streams.
    pub fn set_readable(&mut self, stream_index: Option<usize>) {
        self.readable_mask |= stream_index.map_or((1 << STREAM_COUNT) - 1, |index| 1 << index);
    }

    /// Emits frames as far as the read quota allows, and returns the bytes that it took from `connection`.
    pub fn read_frames(
        &mut self,
        connection: &mut Connection,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<usize, LinkError> {
        if self.readable_mask == 0 {
            return Ok(0);
        }
        let mut size_bytes = 0;
        for stream_index in 0..STREAM_COUNT {
            if self.readable_mask >> stream_index & 1 == 1 {
                size_bytes += self.read_stream(stream_index, connection, account, context, now)?;
            }
        }
        let limits = &context.limits;
        let sum = |get_value: fn(&InputStream) -> usize| self.streams.iter().map(get_value).sum::<usize>();
        let partial_bytes = sum(|stream| stream.reader.get_partial_bytes());
        let held_bytes = sum(|stream| stream.reassembler.get_held_bytes());
        let run_count = sum(|stream| stream.reassembler.get_run_count());
        check_limit(
            "bytes of incomplete frames",
            partial_bytes + held_bytes,
            get_max_buffered_bytes(limits),
        )?;
        check_limit("bytes of unread stream data", held_bytes, get_max_held_bytes(limits))?;
        check_limit("gaps in the streams", run_count, get_max_run_count(limits))?;
        if std::mem::replace(&mut self.withheld_bytes, held_bytes) != held_bytes {
            connection
                .set_receive_window(VarInt::from_u32(limits.window_bytes.saturating_sub(held_bytes) as u32));
        }
        Ok(size_bytes)
    }

    fn read_stream(
        &mut self,
        stream_index: usize,
        connection: &mut Connection,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<usize, LinkError> {
        let channel = STREAM_CHANNELS[stream_index];
        let max_frame_bytes = context.limits.get_max_frame_bytes(channel);
        let InputStream { reassembler, reader } = &mut self.streams[stream_index];
        let mut consume_chunk = |mut input: &[u8], reader: &mut FrameReader, account: &mut Account| {
            account.read_quota.refund_payload(input.len());
            while let Some(bytes) = reader.read_frame(&mut input, max_frame_bytes)? {
                account.read_quota.charge_frame();
                context.events.push_back(Event::Frame { peer: account.id, channel, bytes });
            }
            Ok::<(), LinkError>(())
        };
        let get_chunk_bytes = |reader: &FrameReader| MAX_CHUNK_BYTES.max(reader.get_missing_bytes());
        let mut stream =
            connection.recv_stream(StreamId::new(!connection.side(), Dir::Uni, stream_index as u64));
        // Dropping `chunks` returns the flow-control credit.
        let mut chunks = stream.read(false).map_err(|_| LinkError::StreamClosed(channel))?;
        let mut size_bytes = 0;
        loop {
            let chunk = match chunks.next(get_chunk_bytes(reader)) {
                Ok(Some(chunk)) => chunk,
                Err(ReadError::Blocked) => break,
                Ok(None) | Err(ReadError::Reset(_)) => return Err(LinkError::StreamClosed(channel)),
            };
            size_bytes += chunk.bytes.len();
            if account.read_quota.admits_frames(now)
                && reassembler.try_skip_chunk(chunk.offset, chunk.bytes.len())
            {
                consume_chunk(&chunk.bytes, reader, account)?;
            } else {
                reassembler.insert_chunk(chunk.offset, &chunk.bytes);
            }
        }
        while account.read_quota.admits_frames(now) {
            let Some(chunk) = reassembler.take_chunk(get_chunk_bytes(reader)) else {
                self.readable_mask &= !(1 << stream_index);
                break;
            };
            consume_chunk(&chunk, reader, account)?;
        }
        Ok(size_bytes)
    }
}
