//! Client messages and their identifiers.
//!
//! Encoding: nonce length (1 byte), nonce, `expires_at_ms` (8 bytes), payload length (4 bytes), payload.
//! The id hashes the group id and that encoding, so nobody can occupy the id of another message.

use bytes::{Buf, BufMut, Bytes};

use crate::{Digest, bulk_hash::hash_inputs};

const ID_DOMAIN: &str = "stockade/message";

pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;
pub const MAX_NONCE_BYTES: usize = 32;
/// Size of the largest encoded message.
pub const MAX_MESSAGE_BYTES: usize = 1 + MAX_NONCE_BYTES + 8 + 4 + MAX_PAYLOAD_BYTES;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("payload of {0} bytes exceeds the limit of {MAX_PAYLOAD_BYTES} bytes")]
    PayloadTooLarge(usize),
    #[error("nonce of {0} bytes exceeds the limit of {MAX_NONCE_BYTES} bytes")]
    NonceTooLarge(usize),
    #[error("message encoding is truncated")]
    Truncated,
}

/// A well-formed message with its computed id. Cloning does not copy the payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    id: Digest,
    expires_at_ms: u64,
    encoding: Bytes,
}

/// A well-formed message whose id is not computed yet. See [`Message::from_unhashed`].
#[derive(Debug)]
pub struct UnhashedMessage {
    expires_at_ms: u64,
    encoding: Bytes,
}

impl UnhashedMessage {
    pub fn new(nonce: &[u8], expires_at_ms: u64, payload: &[u8]) -> Result<Self, MessageError> {
        check_lengths(nonce.len(), payload.len())?;
        let mut encoding = Vec::with_capacity(13 + nonce.len() + payload.len());
        encoding.put_u8(nonce.len() as u8);
        encoding.put_slice(nonce);
        encoding.put_u64_le(expires_at_ms);
        encoding.put_u32_le(payload.len() as u32);
        encoding.put_slice(payload);
        Ok(Self { expires_at_ms, encoding: encoding.into() })
    }

    pub(crate) fn split_from(buffer: &mut Bytes) -> Result<Self, MessageError> {
        let (expires_at_ms, length) = read_message_prefix(buffer)?;
        Ok(Self { expires_at_ms, encoding: buffer.split_to(length) })
    }

    fn into_message(self, group_id: Digest) -> Message {
        let Self { expires_at_ms, encoding } = self;
        Message { id: Digest::of_parts(ID_DOMAIN, [&group_id.0[..], &encoding]), expires_at_ms, encoding }
    }
}

impl Message {
    pub fn new(
        group_id: Digest,
        nonce: &[u8],
        expires_at_ms: u64,
        payload: &[u8],
    ) -> Result<Self, MessageError> {
        Ok(UnhashedMessage::new(nonce, expires_at_ms, payload)?.into_message(group_id))
    }

    /// Removes one encoded message from the front of `buffer`.
    pub fn split_from(group_id: Digest, buffer: &mut Bytes) -> Result<Self, MessageError> {
        Ok(UnhashedMessage::split_from(buffer)?.into_message(group_id))
    }

    /// Computes the ids of many messages together, which is nearly twice as fast as one by one.
    pub fn from_unhashed(group_id: Digest, messages: Vec<UnhashedMessage>) -> Vec<Self> {
        let inputs: Vec<_> = messages.iter().map(|message| [&message.encoding[..], &[]]).collect();
        let ids = hash_inputs(ID_DOMAIN, &group_id.0, &inputs);
        (messages.into_iter().zip(ids))
            .map(|(UnhashedMessage { expires_at_ms, encoding }, id)| Self { id, expires_at_ms, encoding })
            .collect()
    }

    pub fn get_id(&self) -> Digest {
        self.id
    }

    pub fn get_expiry_ms(&self) -> u64 {
        self.expires_at_ms
    }

    pub fn get_encoding(&self) -> &Bytes {
        &self.encoding
    }

    pub fn get_nonce(&self) -> &[u8] {
        &self.encoding[1..=usize::from(self.encoding[0])]
    }

    pub fn get_payload(&self) -> Bytes {
        self.encoding.slice(13 + usize::from(self.encoding[0])..)
    }
}

/// Returns the expiry and the encoded length of the message at the front of `buffer`, without hashing it.
pub fn read_message_prefix(mut buffer: &[u8]) -> Result<(u64, usize), MessageError> {
    let nonce_length = usize::from(buffer.try_get_u8().map_err(|_| MessageError::Truncated)?);
    buffer = buffer.get(nonce_length..).filter(|rest| rest.len() >= 12).ok_or(MessageError::Truncated)?;
    let (expires_at_ms, payload_length) = (buffer.get_u64_le(), buffer.get_u32_le() as usize);
    check_lengths(nonce_length, payload_length)?;
    if buffer.len() < payload_length {
        return Err(MessageError::Truncated);
    }
    Ok((expires_at_ms, 13 + nonce_length + payload_length))
}

fn check_lengths(nonce_length: usize, payload_length: usize) -> Result<(), MessageError> {
    if nonce_length > MAX_NONCE_BYTES {
        return Err(MessageError::NonceTooLarge(nonce_length));
    }
    if payload_length > MAX_PAYLOAD_BYTES {
        return Err(MessageError::PayloadTooLarge(payload_length));
    }
    Ok(())
}
