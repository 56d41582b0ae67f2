# Detecting a file copy of a data directory

## Problem

A starting replica asks `q - 1` members for its newest signatures. If `f` of them conceal one, a replica on an old copy
contradicts itself and is removed. The simulator showed this for a leader's proposal. Copying a directory back is an
ordinary operator's mistake, and the documentation only warned of it.

## Options

| Option | Result |
|---|---|
| A new incarnation at every start | Needs a quorum without the member, so a restart of `f + 1` members halts the group. Each also costs an epoch |
| The identity of one stable file | `rsync` into the existing directory replaces only the changed files, and leaves that one |
| The device number too | It can change at boot |
| The inode number and birth time of each segment, in its own manifest | Chosen |

A rolled-back device and an overwrite in place keep both values. They remain in the threat model, with a test.

## How long a directory counts as a copy

The first write on a copy creates a segment whose manifest matches, so the finding must be stored. Clearing it by a message
from the replica needs a new output, and a write that a crash can separate from the vote. Instead the manifest stores a
digest of the copied incarnation and lane tips. The directory counts as a copy while its signing state has that digest,
which ends with the first signed batch.

Initialization, backups and imports store no file identity, so a new or restored directory can be copied to its host.

## A whole group on copies

Nobody could adopt a rejoin, so a member uses its copied state if `f + 1` others state copies too. With `f`, which is where
a rejoin becomes impossible, hostile members alone could enable it. Exactly `f + 1` copies therefore halt the group until
an operator runs `replica adopt-directory`.

Three details came from reasoning about the order of starts:

- A member keeps stating its copy until one of its batches is final. If it stopped when it accepted its own, the first to
  resume would leave the others one statement short. If it never stopped, a moved group would exempt every later copy.
- The statement is in the answer to the start's query, not in the status, so it costs no bytes in normal operation. A waiting
  member repeats the query, since a peer can be moved later.
- The rejoin nonce is stored only once a quorum of others votes. A group that is moved directly after a recovery has no
  incarnation yet, and a nonce would end its right to vote.
