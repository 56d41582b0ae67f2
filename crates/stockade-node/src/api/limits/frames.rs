//! Finds the HTTP/2 frame headers in a byte stream, without decoding any payload. No I/O.
//!
//! Memory: one header.

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const FRAME_HEADER_BYTES: usize = 9;
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
const END_STREAM_FLAG: u8 = 1;
const PADDED_FLAG: u8 = 8;
const MAX_PADDING_BYTES: usize = 256;

pub struct FrameHeader {
    pub kind: u8,
    flags: u8,
    pub stream_id: u32,
    pub payload_bytes: usize,
}

impl FrameHeader {
    /// Returns a lower bound of a DATA frame's bytes without its padding.
    pub fn get_min_data_bytes(&self) -> usize {
        self.payload_bytes.saturating_sub(if self.flags & PADDED_FLAG == 0 { 0 } else { MAX_PADDING_BYTES })
    }

    /// Returns whether the sender has no further frame for the stream.
    pub fn is_last(&self) -> bool {
        self.kind == RST_STREAM || (matches!(self.kind, DATA | HEADERS) && self.flags & END_STREAM_FLAG != 0)
    }
}

/// Scans one direction of a connection.
#[derive(Default)]
pub struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    remaining_payload_bytes: usize,
}

impl FrameScanner {
    /// Advances `bytes` past the next header, or to its end.
    pub fn find_header(&mut self, bytes: &mut &[u8]) -> Option<FrameHeader> {
        let skipped_count = self.remaining_payload_bytes.min(bytes.len());
        self.remaining_payload_bytes -= skipped_count;
        let copied_count = (FRAME_HEADER_BYTES - self.header_length).min(bytes.len() - skipped_count);
        self.header[self.header_length..][..copied_count]
            .copy_from_slice(&bytes[skipped_count..][..copied_count]);
        *bytes = &bytes[skipped_count + copied_count..];
        self.header_length += copied_count;
        if self.header_length < FRAME_HEADER_BYTES {
            return None;
        }
        let [high, middle, low, kind, flags, id @ ..] = self.header;
        let payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        self.header_length = 0;
        self.remaining_payload_bytes = payload_bytes;
        Some(FrameHeader { kind, flags, stream_id: u32::from_be_bytes(id) & (u32::MAX >> 1), payload_bytes })
    }

    /// Returns the length of a read that completes the current frame, and at most `header_count` further headers.
    pub fn limit_read_bytes(&self, header_count: usize) -> usize {
        self.remaining_payload_bytes + header_count * FRAME_HEADER_BYTES
    }
}
