# A gRPC connection deadlocked while one of two submission streams was not read

Found by a model tester, with grpcio's defaults. After 15 MiB on the other stream both hung, also once the client read.

**Cause.** While any request body was unread, all input of the connection stayed charged. At the limit the replica stopped reading, and so never saw the window update that would have ended the state.

**Fix.** Only the input around the unread streams' DATA frames stays charged. hyper tells no handler its stream id, so the streams with the largest backlogs stand for the unread ones, and a frame counts until a window of its stream has followed it.
An unread stream can still pin the whole limit, with a few hundred frames between other traffic. After a pause of `request_timeout_ms`, its body is dropped and it ends with `busy` after its results; the connection continues.

Rejected: always reading the frames of other types, since they are behind DATA frames in the same byte stream; and a count of untaken frames times the buffer size, which overcharges small batches a hundredfold.

**Cost.** One map entry per stream. A stream of very small batches beside bulk traffic can be taken for the unread one, which then ends early.

**Tests.** `stream_uploads_beyond_the_limit_beside_an_unread_stream`, `unread_stream_that_pins_the_limit_is_ended_alone`.
