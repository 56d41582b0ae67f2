# Model check of the voting rules

## Problem

The rules differ from textbook PBFT: blocks are pipelined, a voter can switch chains within a view, commit votes cover
ancestors, and a closing block can be proposed again. They had been reviewed only on paper, and random simulation rarely
builds the messages that a careful Byzantine leader would.

## Options

A model with explicit messages in stateright was not built. With three views it has to keep every vote and report ever
sent, and the reductions below leave only a depth-first search of 20 lines for a library to supply.

- The Byzantine member leads every view and signs everything, so a certificate is two honest votes and there is no
  network state. An honest leader's behavior is a subset of this.
- Views run in order, because a step depends only on statements of its own and earlier views. Between views only each
  member's highest certificate, the certificates that can still start a view, and the final block remain.
- One epoch is searched. Each possible base of the next must extend every final block, which carries over by induction.
- Honest members are interchangeable, and so are the two ordinary children of a block until one has a vote.

The gain of each reduction was not measured separately. Commit certificates are modelled exactly. Letting any ancestor of
a prepared block serve as an anchor would be simpler, but by inspection it is unsafe: a voter without an anchor could
adopt a block below the final one. The real rule survives that case only because the two honest members who commit-voted
already have a higher anchor.

## Results

One core of an AMD EPYC on a loaded machine; no violation at any bound.

| Views | Height | States | Time |
|---|---|---|---|
| 1 | 3 | 250,652 | 1.0 s |
| 2 | 2 | 240,304 | 1.0 s |
| 3 | 2 | 8,973,231 | 37 s |
| 1 | 4 | 12,510,417 | 83 s |
| 2 | 3 | 47,278,584 | 312 s |
| 4 | 2 | 317,741,000 | 1,974 s |

Three views at height 3 were not attempted.

| Weakening | Views, height | States until the counterexample |
|---|---|---|
| Two votes make a certificate | 2, 2 | 26 |
| A closing block has a child | 2, 2 | 2,287 |
| A prepare does not move the anchor | 2, 2 | 4,282 |
| A commit is not recorded | 2, 2 | 15,826 |
| Two reports start a view | 2, 2 | 17,029 |
| The view change is not checked | 2, 2 | 17,029 |
| A member votes after losing its disk | 2, 2 | 17,757 |
| The next epoch starts on a prepared block | 2, 2 | 18,910 |
| A lower certificate replaces the anchor | 1, 3 | 86,540 |
| Reports rank by height first | 3, 2 | 2,311,972 |

The last two pass at two views and height 2, so that bound alone would have accepted two unsafe rules.

## Not covered

Liveness, data availability, and groups other than four. The replica also replaces an anchor by a final block that is not
lower. For a block of the same or an earlier view the model includes that; a block that became final in a later view and
arrives by state sync is covered only by the simulator.
