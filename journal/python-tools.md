# The Python checker and client

All figures are from one 32-core machine with a load average of 40 to 65, so they are upper bounds on cost.

## Checker: what the documents got wrong

The checker was written from `docs/` without reading the Rust source. `protocol.md` was sufficient: all signature,
receipt and evidence vectors and the first real records verified at the first attempt. The gaps were in the records:

- The first rule for promise 5 required a busy reply for each unsaved message. It reported 6,638 violations in an overload
  of four replicas. In one run, 3,571 messages ended as `busy` with no reply and 122 with one: the client does not send while
  earlier busy replies are in force. Each of those messages was within 0.1 s of a message with a real reply. The rule now
  requires such a reply within 5 s, and counts the two kinds separately.
- Overload phases are not in `faults`, so a recovery after an overload was not compared. The reference is now the first
  window, whatever ends it. The same run then failed promise 2 with a ratio of 30.4, as it did in the testbed's own check
  (the scenario allowed only 3 s for recovery).

A pass must not be vacuous, so a verdict can be `not_exercised`, and a run that the report marks invalid cannot establish
promise 2.

## Checker: cost

Certificates of one block differ between entry replicas but share their signatures, so each distinct signature is verified
once. Histories are compared as byte strings with the longest, and only that one is checked per message. Synthetic records of
40 replicas, 240,000 messages and 72,000 proofs with 27 signatures each (96,000 distinct; 821 MB) take 15.5 s and 313 MiB
on one core. Neither measure was timed by itself.

## ZIP 215 in Python

libsodium rejects some signatures that the replicas accept. A client that used it alone would let one faulty signer make
valid certificates unusable. Both packages try libsodium first and evaluate the cofactored equation on a rejection: the
checker with integer arithmetic, the client with libsodium's group operations. The two share no code.

## Client: the cost of one submission

Four replicas on loopback, 512 B messages, a block interval of 40 ms. The first version sent everything through
`SubmitStream`. One message cost 5.9 to 6.5 ms of CPU, over 200 times the cost of a message in a chunk. The bare gRPC calls
showed where it went:

| Call | CPU per call |
|---|---|
| Bidirectional stream | 5.0 to 5.9 ms |
| Server stream | 3.6 to 3.9 ms |
| Unary future | 2.8 to 2.9 ms |
| Blocking unary | 1.6 to 1.9 ms |

The first attempt of a single small message is now a blocking unary call with `hedge_delay_s` as its deadline, and streams
handle every retry. Latency is one block interval in all variants.

| Change (three alternating runs) | Before | After |
|---|---|---|
| Unary first attempt: CPU per `submit_message` | 5.9 to 6.5 ms | 2.6 ms |
| One `urandom` call and one expiry per chunk: CPU per message of 50,000 | 27 to 33 µs | 24 to 27 µs |
| The same: messages per second | 30,600 to 38,500 | 40,800 to 44,800 |

Reads cost 7 to 9 µs of CPU per message (67,000 to 133,000 messages/s), 1.8 ms for a single message, and reach 247 MB/s
with 2 MiB messages. Submitting 2 MiB messages reaches 28 MB/s, near the group's default capacity of 32 MB/s. What remains
is interpreter time per message. A certificate is verified once per result and not cached; that cost grows with the quorum,
and was measured only with four replicas.
