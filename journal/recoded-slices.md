# Serving members that the leader starves

Figures are as in [leader-allowances.md](leader-allowances.md).

## Problem

A leader and its colluders can certify blocks that `f` honest members do not get. Those fetched every body, and were too few to replace the leader: 2.31 / 5.10.

They cannot decode from the other members' slices. At `n = 13` a body needs 7 of 12. The leader gives the four victims none, and three colluders forward none to them, which leaves five.
A code that five slices restore would cost every group half as much bandwidth again, also without an attack.

## Options

| Option | Outcome |
|---|---|
| Request each body at once (before) | A round trip, more when colluders ignore the request |
| Request bodies ahead, by height | Not built. While the leader is idle, honest holders would count as stalling |
| Two chosen holders push whole bodies | Not built. It depends on the choice, and at `n = 40` needs about 4.5 MB/s per holder, which is its whole response quota |
| Every holder sends a slice of a second coding, which any `q - f` restore (chosen) | No choice and no timer. The slices arrive with the commit votes |

The holders must code equal bytes, and a leader can give them different signatures or padding. So they code a canonical body without signatures, and relay the signed proposal separately.

## Results

| Attack | Before | After |
|---|---|---|
| No proposals or slices for `f` members | 2.31 / 5.10 | 1.13 / 1.14. Real, one run each: **1.22 / 1.32** and **1.31 / 1.32** |
| The leader chooses who decodes | 1.04 / 1.12 (40 s) | 1.01 / 1.03. Real: 1.04 / 1.07 |
| The same with a rotating victim | 1.03 / 1.08, and the leader was replaced | 1.01 / 1.05 |
| The same a fifth of the time | 1.13 / 1.19 | 1.01 / 1.04 |
| With inconsistent commitments | 1.04 / 1.09 (40 s) | 1.01 / 1.02. Real: 1.01 / 1.10 |

Requests per run fell from over 11,000 to about 100. In the first row the victims still lose the leader's cadence, about 30 ms, and the onset delays half a second of their messages.

What was corrected on the way:

| Fault | Change |
|---|---|
| Counting only requested bodies left the onset at 700 ms: 2.06 at the victim | Lacking proposals count too: 1.16 |
| A leader that denied one block in 17 never triggered it: 2.1 | A second episode of requests keeps the member starved for 30 s. Any two requests would also have caught members that are just starting |

## Costs

- `f` members that merely claim to be starved raise every honest member's bytes 1.57 times. Their response quotas bound that.
- Recoding stops under a heavy load, where it would add to the loss that caused it. A hostile leader can use that: 2.6 with its own large messages and abstaining colluders.
- A host that is short of CPU loses symbols by itself, and recoded slices add to its load. A limit on its own processing delay did not prevent that: on 1,000 hosts, saturated ones that returned from a partition stayed saturated.
- A member that gets the leader's prepare vote but no proposal still requests each proposal, although it is relayed.
