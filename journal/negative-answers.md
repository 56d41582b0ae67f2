# Answers without a proof

## Problem

A client verifies receipts and pages, but `expired`, `invalid`, `busy`, `pruned`, `unknown` and the end of the log are
claims. Both libraries believed them from `f + 1` members of the newest epoch that they knew. Going through each claim
gave these executions. Each has a test that fails on 171778e.

| Execution | Result before | Rule now |
|---|---|---|
| One replaced and one current member of four are hostile, and the group file is old | A false `expired` | A quorum must show no later epoch, and claims count within one epoch |
| The reachable members of an old file all refuse | No receipt arrives, so the Rust client never learned the new epoch | Failures at `f + 1` members start a check |
| `f` members lie and one correct member lags by a block | A saved message is unknown, or the log ends early | A quorum, and never below a verified block |
| One member says `pruned` during an outage (Rust); `f + 1` say it and another has the data (Python) | `Pruned` | Ask everyone, and need a quorum |
| A receipt is lost, and `f + 1` others say `invalid` (both) or `busy` (Python) | A saved message is reported as refused | No rejection after an attempt that may be admitted |
| `f` members always say `busy`, and one lane is really full | `Busy`, while `2f` have room | Busy only when no member is left to try |
| A replica proves old empty blocks to a Rust subscriber, one per second | It withholds the log for as long as it has such blocks | Only a recent block counts as progress |
| A replica returns one message per page, slowly (Python) | It holds the whole read | Each page is from another replica |

## Choices

**The epoch check.** Asking `f + 1` members has the same flaw as the claim: both attackers say that nothing is newer.
A quorum leaves room for one correct member, but that one may lag, so the check waits 0.4 s for the rest. That is the
price of a silent member: with one of four paused, a read at the end of the log took 405 ms. An epoch number inside each
refusal was rejected, since a hostile member chooses it. No rule helps a file whose reachable members are all hostile.
Service results would have paid for the check on most calls, so a verified block of the last 2 s replaces it for
answers that are not final; a result took 3 to 11 ms, also with the paused member.

**A quorum for absence.** The cost is 27 calls instead of 14 at n = 40, and no negative answer while the group cannot
save anyway.

**Rejections after a lost reply.** The client retries every second until it has the receipt or `expired`. A hostile
replica that holds an invalid message can so delay its error until the expiry. Returning `invalid` at once was
rejected, because callers act on it by sending the payload again in a new message.

**Subscriptions.** The old rule compared the advance of block time with the wait, which needs no clock, but lets a
replica keep any initial lag. Polling other members for their head needs no clock either, but keeps every subscriber
connected to all members. Clients already need a clock for expiries, so the Rust client took the Python client's rule.
A subscriber that is catching up changes replicas every 3 s, which also bounds a replica that trickles old pages.

**Service answers.** The first version treated a refused query like `pruned` and waited for every member, so one
paused member cost 3.4 s for each missing key. The members outside a refusing quorum are fewer than `f + 1` and cannot
answer, so the round now ends there.
