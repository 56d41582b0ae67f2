# Commit votes through the leader

## Problem

A block cost each member two sends and two receives per peer: the slice with the prepare, and the commit vote. A one-core host with members of groups of 27 and 40
made 1,100 of each per second at 120 ms. It pays 200 to 300 µs per receive and 50 to 130 µs per send. While `f` members do not vote, every block waits for the fullest such host.

## Design

| Host | Receives commit votes | Sends its commit vote at once |
|---|---|---|
| Without a queue | At once | To the leader, and to the hosts of this row |
| Full, and exempt or with a queue of 40 ms in the last 30 s | With the next slice, and the leader's certificate at once | The same |
| Overloaded: that, and it requests over 120 ms | The same | To the leader |

The leader sends its certificate to all only while every quorum of recent voters has an overloaded host, so `f` false claims change only the claimers' links.
Every vote still reaches every member with the next slice. A leader that withholds certificates therefore costs an interval, and no timer is needed.
Its own sends stay at two per peer and block, since the certificate replaces its commit vote. The deadline of a batch grows by half a round trip, at most an interval, only for members that wait for it.

A status with both votes does not fit beside a symbol. It takes two more packets of the same send, as many as the separate vote took.

## Options

On 50 one-core hosts, one run each on the same hosts, whose worst had 40 to 55% steal time. Two runs of one build differed by a factor of two at p99, so only the stages' means are comparable.

| Pattern, ms | All honest: p50, p99 | Its commit stage | p99: three failures, filler, silent | Leader changes |
|---|---|---|---|---|
| `0b23896e` | 248, 1,004 | 57 | 3,719, 1,221, 1,081 | 3 |
| Every commit vote of a paced group waits for the next slice | 300, 1,090 | 109 | 1,016, 999, 1,663 | 0 |
| The leader collects every commit vote of a paced group | 259, 569 | 71 | 987, 1,139, 913 | 0 |
| That, with exempt relays that get one status per three blocks | 309, 578 | 87 | 1,475, 1,335, 2,884 | 1 |
| That collector with exempt relays and the new rules for leaders, twice | 336 to 340; 598, 1,073 | 91 | 3,523, 1,761, 1,122; 1,827, 1,343, 844 | |

With the collector, the busiest hosts made 410 to 500 sends per second. Their tunnel fell only from 27 to 22% of the core, since about 13 points depend on packets and bytes.

`full_hosts.toml` in the simulator, with 13 members and one seed, before any other change:

| Pattern | All honest: p50, p99; the slowest host's receives/s and queue | Three failures: p50; share saved |
|---|---|---|
| All to all | 227, 430; 326 and 846 ms | 8,469; 0.51 |
| Next slice | 223, 375; 303 and 716 ms | 4,633; 0.80 |
| Collector | 218, 358; 235 and 37 ms | 572; 0.91 |

Who uses the collector, with exempt relays and the pace that follows a queue. Cells are p50 / p99, and the lighter hosts have 30, 45 and 55 links:

| Who | All honest | Three failures | Lighter: all honest | Three failures |
|---|---|---|---|---|
| Every member of a paced group | 233 / 385 | 412 / 885 | 161 / 297 | 350 / 627 |
| Full hosts, in both directions | 245 / 379 | 419 / 766 | 182 / 297 | 352 / 618 |
| Full hosts, only for receiving | 208 / 381 | 422 / 967 | 172 / 303 | 346 / 700 |
| **That, and overloaded ones for sending** | 216 / 383 | 419 / 836 | 171 / 299 | 294 / 545 |

The price of the choice is that only an overloaded host, or one among users of the collector, makes one send per peer and block.

**The queue of 40 ms** was added last, since most real one-core hosts count as full without falling behind, and the collector then only delays their receipts and loads the leader. That gain was not measured:
in the simulator the queue at the load's start sets the flag for the whole all-honest run. It costs at an attack's onset. With two seeds, p99 under the three failures rose from 803 to 1,311 ms and from 553 to 639, and was unchanged on the lighter hosts.

## What failed

- **The guess that the pace would fall in return.** `3fd9671b` used the collector whenever the hosts set the pace. The simulated interval then shortened, but on real hosts steal time keeps the waiting share high at
  any interval. All messages paid the hop, and the leader's host became the fullest.
- **Waiting for the next slice** costs an interval less a hop. The skeleton had hidden that behind 40 ms blocks, which these hosts do not sustain.
- **One status per three blocks to exempt relays,** with the prepare certificate from the leader. It cut their receives from 140 to 85 per second in simulation, but added a second hop to every block that needs them: p50 under the
  failures rose from 326 to 388 ms, and p99 from 512 to 573. Their real hosts stayed 97% busy, with steal time and an adversary's process. It was not merged, so **the goal of 300 sends per second is missed.**
  A nearby member instead of the leader could forward the prepares without that hop; that was not built.
- **A heartbeat of one and a half intervals,** with the link's timeouts longer by as much. The heartbeat of 165 ms that remains doubles the sends again above that interval. With the longer one, the needed host of the
  `overloaded_hosts` tests carried the whole load at cost factors of 55 and 65, within 0.75 and 1.3 s, where it now finalizes three quarters at 55, within 3.5 s. From 72 on, the throttle then oscillated between
  30 and 100% of the load, with up to 4.5 s. That was not traced, so it was not merged. An echo that is held longer would also need a correction for the read lease's tolerance of clock rates.

A collector in each region would avoid the hop. By calculation the four regions lose only 5 to 25 ms through a central or eastern leader, so it was not built.
