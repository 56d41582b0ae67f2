# Sanctions as a function of the log

## Problem

The complaint threshold `c` is `f` colluders plus one honest member. Every rule therefore has to survive colluders that
sign anything, postdate it, and replay any honest record at any later time. The options below were compared on paper,
except where a number is given.

## Binding evidence to a member

| Option | Outcome |
|---|---|
| Match evidence by replica id | Old proofs convict the next holder of the id, and a reinstated member. |
| Match by public key | A reinstated member keeps its key, and an equivocator can have signed any number of further pairs, so remembering the used proofs does not help. |
| A separate "evidence valid from epoch" per member | Works for votes. A batch statement names an incarnation and no epoch, so old batch proofs would pass. |
| Every reinstatement starts a new incarnation (chosen) | One comparison, `evidence epoch >= incarnation`, covers votes, batches and complaints, and an offline verifier can make it from the epoch chain. |

The cost: a member's own rejoin also ends its incarnation, so it escapes evidence that is not yet in the log. Convicting
across a rejoin would hit exactly the honest replica that noticed its stale disk and did the right thing.

## When a demotion ends

The first design was `decision time + 20 s`, doubled for each demotion. It has two faults:

1. A member that is cut off for five minutes is demoted again and again, and the backoff keeps it demoted for minutes after
   the heal. Complaints in the last 10 s of a demotion now extend it without counting as a repeat.
2. Colluders can hold one honest complaint for its 15 s lifetime and then complete the threshold, which makes 35 s. The
   demotion now ends 20 s after the oldest of the `c` newest observations. One of those is honest, so delay, postdating and
   replay gain nothing, and no table of used complaints is needed.

Complaints about a demoted member are redundant before those last 10 s. With 13 of 40 silent, that bounds the traffic
to one record per pair and 10 s, or 35 records a second; a test asserts the bound. One complaint that names a set of
members would make it 13 times less. It was not built, because each certificate would then carry accusations of others.

## Limit on disconnections

A first sketch disconnected every convicted member. Two stale disks in a group of four would then stop the log that a
reinstatement needs. At most `f` members are disconnected; further convictions are recorded and wait.

## Cost

Release build, one core of a shared 32-core machine, one run. The tallies held complaints of `f` accusers about every
member, in both classes. Spam is four complaints with invalid signatures per hostile lane in each 25 ms block.

| Members | Tallied complaints | Encoded state | Empty block | Block with one complaint, state shared with a reader | 10 s of spam from `f` lanes |
|---|---|---|---|---|---|
| 4 | 6 | 729 B | 6 ns | 43 µs | 1,600 records, 6 ms |
| 40 | 1,014 | 95 KB | 6 ns | 46 µs | 20,800 records, 81 ms |
| 128 | 10,668 | 994 KB | 6 ns | 83 µs | 67,200 records, 260 ms |

A complaint costs about one signature check. The per-lane budget holds spam at 40 members to 0.8% of a core; checking all
20,800 records at about 40 µs each would take ten times that. Polling an idle outbox takes 32 ns.

## Tests

Nineteen checks were removed from the code one at a time. The first 35 tests missed seven of them, including the signature
checks of proofs, rejoin requests and approvals, and the rule in item 2 above. Four more tests now catch those seven.
