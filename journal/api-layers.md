# Layers of the API

Fifteen files of the API formed one import cycle. Each added methods to one `Api` struct, whose definition imported them all. Submissions imported the JSON encoder, request bodies imported a constant of submissions,
and reads took the lock of the table of waiters to learn the delivered height.

Moving the files into directories would have kept the cycle through `Api`. So each operation is now a struct with only its own dependencies, and `Api` merely holds them.
`LogProgress` has all that a read knows about the source of its blocks: the head, the barrier and the lease. A lookup gets the pending messages through a trait of two methods.
A process without submissions can therefore reuse `reads/`, and must replace only `LogProgress`. A trait for that was not added, because it would have one implementation.

The error type, the configuration and the sizes behind the memory bound are in the lowest layer, since quotas return errors and the bound depends on the sizes.
The node depended on the client crate only for the generated code, which is now `stockade-proto`; `stockade_client::proto` still names it.

The move changed no test beyond its imports. It was expected to delete 150 lines, and added 525: imports, module headers and constructors.
