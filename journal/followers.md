# Followers

## Problem

Every subscriber cost a member its cores, and 2,000 of them raised the writers' p99 6.6 times in `96fea77`. History survived pruning only at an archive, which had to be a member.
A service outside the group had to build its own storage on a subscription. A copy without a key solves all three, if it cannot be made to state anything false.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What it copies | Headers and batches, which it executes with the members' `Ledger` | Pages of messages. They lack the batches, so the directory would need its own format, and a member could not restore a backup of it |
| Transport | One stream, with one proof per 32 blocks | A long poll per block, which costs a round trip and a certificate check each |
| Schema | `replication.proto`, whose items are the Borsh encodings that the log stores | Protobuf copies of every type, which would be a second format to verify |
| Results | The members' `ResultReconciler`, with its requests tunnelled through `GetResultPart` | A copier of proven pages. It would have repeated the signing after a change of keys, the scrub and the retries |
| Followers in the client | Replica ids from 128 upward, which no quorum counts | A second client with its own verification |
| Owner of the directory | The key `0xff…ff` | Zeros, which a backup has, so that a follower would have written into one |

`Follower` implements `Protocol`, so storage, the read API and the service host run unchanged on top of it. The block stream is verified in `stockade-client`.

## Negative answers

A follower cannot pass on its upstream's word that the log ends, nor know that a recovery has abandoned its blocks. It therefore asks a quorum every 1.5 s and before a negative answer, with the
client's own check for the end of the log. Concurrent readers share a round. That round gives the read lease, and nothing is copied without a recent one, because retired keys could certify anything.
The price is that every follower of a chain needs a route to the members. A signed statement of the end of the log could be relayed instead, but it would be a new signed format.

## What failed

- The keys for result proofs were updated with the next confirmation, not with the block that retires a key. A mock upstream with one hostile and one retired key had a result accepted in that interval of up to 1.5 s.
- A follower's own service stored results that nobody compared, and a read without `proofs=true` served them. They now need a proof, and `f + 1` signatures of other results stop the service.
- No digest covers where a lane's range starts, so an upstream could prepend batches of an earlier block, and the execution would differ from the summary. The follower checks each lane's sequence first, and blames the upstream.
- A follower with `retention_s` whose disk filled within 512 blocks of its last checkpoint stayed `disk_full` after every block had expired, because only a new block caused a checkpoint. A model tester found it with
  `max_disk_bytes` of 32 MiB. Low space now causes one.
- That checkpoint still replayed from the oldest message that was unexpired at the follower's head, whose time had stopped. A disk that one message lifetime filled stayed full for ever.
  Dropping those entries would be wrong, since the next blocks are as old as the head and can repeat a message. A member's snapshot would do, but a group without an interval takes none.
  Once the group's time has passed every expiry, the follower now writes a checkpoint that contains its table, 29 bytes per message, as a restored snapshot does. The table has no owner or
  exact expiry per entry, so it writes equivalent ones; nobody signs these bytes.
- In a group without a service, a read of a result waited 10 s and failed as `unavailable`, or as `pruned` for an older block. Empty claims cannot tell that from services that are down, so each member's
  inventory now states the indexes without results. It takes a quorum, because archives may run no service and then `f + 1` would not exclude a proof.
- One failed fetch made a follower answer `pruned` for a block that was 64 blocks old, although the members had its results and were only down. A model tester's record of client calls showed it.
  The inventory now states how far the service has got, and only a quorum that has passed the message, with no claim beside it, makes the answer `pruned`.
- A follower that could store no result reported no problem. It is now `degraded` by the results that `f + 1` members or an upstream claim. Every gap between its stored results would have been simpler,
  but a service may omit results, and a group that gained them in an upgrade has none for its first blocks.
- A follower that missed the change of every member's address never asked its upstream for epochs, because it copies nothing without a confirmation. Epoch proofs need none. It also reads a changed group file, as a member does.
- A second Prometheus job broke the guide's step that appended the TLS settings to the file. The guide's test now checks both jobs.

## Measurements

[The manual](../docs/followers.md#speed) has the figures. The replay was not tuned: one task verifies the stream, and the event loop executes it.

## Not done

A follower takes no snapshots, so a service whose blocks it has pruned depends on those of the members. It compares no state digests, and serves no artifacts.
