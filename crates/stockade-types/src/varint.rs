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
    let value = unsigned_varint::io::read_u128(reader).map_err(Into::<io::Error>::into)?;
    let create_error =
        |_| io::Error::new(io::ErrorKind::InvalidData, format!("varint {value} exceeds its field"));
    T::try_from(value).map_err(create_error)
}
