# The declared memory omitted the decoding buffers

A body is decoded into a buffer whose size is a power of two. The assembler keeps the newest one, and each of the four early bodies keeps its own with a list of batches.
The declared sum counted only the four bodies' lengths. It now counts five buffers and lists, which adds 14.4 MiB with the default parameters.

Tests: `declared_source_bytes_cover_every_layout`, `default_configuration_of_40_members_declares_1640_mib`.
