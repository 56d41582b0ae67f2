# Compact fields had second encodings

The `decoders` fuzz target asserts that a frame has one encoding. Three new decoders accepted a second one: a full credit header without grants, a varint whose
19th byte overflows, and a compact proposal whose header has a cut of its own, which was discarded. No decision depended on it. They are now malformed.

The `datagrams` target no longer compiled, since it includes the transport's files by path, and no check builds it.

Test: `refuses_second_encodings_of_compact_fields`.
