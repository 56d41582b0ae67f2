"""Protobuf fields by number, as in proto/stockade/v1, so that the check needs no generated code of the libraries."""


def encode_varint(value):
    encoding = bytearray()
    while value > 127:
        encoding.append(value & 127 | 128)
        value >>= 7
    return bytes(encoding) + bytes([value])


def encode_fields(*fields):
    """Encodes (field number, int or bytes) pairs as Protobuf. A value of None is omitted."""
    parts = []
    for number, value in fields:
        if isinstance(value, int):
            parts += [encode_varint(number << 3), encode_varint(value)]
        elif value is not None:
            parts += [encode_varint(number << 3 | 2), encode_varint(len(value)), value]
    return b"".join(parts)


def decode_varint(encoding, offset):
    value = shift = 0
    while True:
        byte = encoding[offset]
        offset += 1
        value |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            return value, offset


def decode_packed(encodings):
    encoding, values, offset = b"".join(encodings), [], 0
    while offset < len(encoding):
        value, offset = decode_varint(encoding, offset)
        values.append(value)
    return values


class Fields(dict):
    """A decoded Protobuf message: field number to list of values."""

    def __init__(self, encoding):
        offset = 0
        while offset < len(encoding):
            key, offset = decode_varint(encoding, offset)
            value, offset = decode_varint(encoding, offset)
            if key & 7 == 2:
                value, offset = encoding[offset : offset + value], offset + value
            self.setdefault(key >> 3, []).append(value)

    def get_integer(self, number):
        return self.get(number, [0])[-1]

    def get_bytes(self, number):
        return self.get(number, [b""])[-1]
