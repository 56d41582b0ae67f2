//! Unsigned LEB128 for the fields of a frame whose size matters. Use it with Borsh's `serialize_with` and
//! `deserialize_with`. Decoding refuses an encoding that is longer than necessary.

use std::io;

pub fn write_varint<T: Copy + Into<u128>>(value: &T, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(unsigned_varint::encode::u128(
        (*value).into(),
        &mut unsigned_varint::encode::u128_buffer(),
    ))
}

pub fn read_varint<T: TryFrom<u128>>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut encoding = unsigned_varint::encode::u128_buffer();
    for index in 0..encoding.len() {
        reader.read_exact(&mut encoding[index..=index])?;
        if unsigned_varint::decode::is_last(encoding[index]) {
            break;
        }
    }
    // The decoder discards the bits of the last byte that exceed 128.
    if let [.., last_byte @ 4..=u8::MAX] = encoding {
        let message = format!("a varint with the last byte {last_byte:#x} exceeds 128 bits");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let (value, _) = unsigned_varint::decode::u128(&encoding)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    let create_error =
        |_| io::Error::new(io::ErrorKind::InvalidData, format!("varint {value} exceeds its field"));
    T::try_from(value).map_err(create_error)
}
