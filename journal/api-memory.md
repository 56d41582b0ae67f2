# Memory that API clients can cause

## Problem

The API charged request and response bodies, and assumed a constant per connection for the rest. A client that opened
500 HTTP/2 connections and read nothing took gigabytes. Reading hyper and h2 for the whole kind gave these sources:

| Source | Remedy |
|---|---|
| A refused request kept a task, a response and a forced charge to the shared budget | It is refused inside the service call, and charged only as a stream |
| h2 keeps a response until the socket takes it, also for streams that it answers itself or that the client resets, and its tables never shrink | The connection pays for its peak number of streams, counted from frame headers |
| Status and metrics were built without room in the unsent budget | Every read checks it |
| One byte of HPACK decodes to about 100 bytes, and h2 decodes all that it can read before it hands over a request | 128 KiB per poll; handlers keep a copy of two headers |
| An unread DATA frame pins its read buffer, whatever else was in it | Bytes that arrive while a request body is unread are charged |
| Queued refusals of a stream, and unary requests that wait for a read, were not charged | They are |

## Options

- **A low `max_concurrent_streams`** needs no accounting, but 768 connections leave about 8 streams each. One channel would
  carry 27 unary calls a second at 300 ms, and a ninth subscription would hang. Rejected on this arithmetic.
- **Counting requests in the service** misses the streams that h2 never hands over, and those whose handler has ended.
- **Reading the 9-byte frame headers in both directions** (chosen) sees every stream and decodes nothing. Beyond the budget
  the connection is closed, since a refusal would be one more response to hold.

## Measurements

Growth of peak RSS in MiB, with 500 connections from one address for 30 s, reconnecting when closed. Release builds, one
run each: `cargo test --release -p stockade --test processes no_http2 -- --ignored --nocapture`.

| The client sends, and reads nothing | `171778e` | Now |
|---|---|---|
| `/metrics` requests, granting no window | 2,659 | 77 |
| The same with a full window, until the socket blocks | 7,454 | 64 |
| Requests that it resets in the next round | 2,480 | 69 |
| Requests with 250 indexed headers | 8,132 | 84 |
| Batches of 4,096 invalid submissions | 102 | 52 |
| 260-byte DATA frames between ignored 16 kB frames | 1,028 | 44 |

The first attack peaked at 84 MiB of RSS after about four minutes. The remedies were not measured one by one.

## Sharing the limits

Each client could take half of a limit, so two addresses took all of it. A dynamic threshold (a client may take what is
still free) only raises that to the logarithm of the limit, about ten addresses for connections. A quarter is now reserved
for clients below 1/64 of the limit, which takes 18 addresses to exhaust. Two large clients can still keep a third from
uploading more than 512 KiB, for as long as they renew their uploads.

Uploads were charged as their bytes arrived, so concurrent large ones all reached the limit halfway and all failed. They
now reserve their declared length first. JSON submissions of 2 MiB saved in 6 s at n = 4, one run each, with the new data
path in the second row:

| | 4 callers | 100 callers |
|---|---|---|
| `171778e` | 24 | 2 |
| Now | 28 | 25 |
