# The signing reservation under real power cuts

## Question for real hosts

A replica sends batches, proposals and prepares [before their sync](signing-reservation.md). On one machine, a power loss is the testbed's own model
of which writes survive. Does a real kernel and file system, whose unsynced writes are dropped, leave a state in which a start loses a receipt,
signs twice, or needs an operator? Four hosts are the fewest on which one cut is `f` members.

## Method

`scenarios/power_cuts.toml` at `17af7aa5`: one replica on each of four one-core virtual machines, in two sites 30 ms apart, with 4,000 messages/s.
A cut kills a host's processes without closing their connections, and drops the unsynced writes of its data directory. The command was repeated 0.5 or 3 s later.
The clients' receipts were kept on another file system, which loses nothing, so the audit covers the last ones before each cut. The cuts were drawn at random, 3 to 12 s apart.

A fast disk leaves little time between a signature and its sync, so the second run capped each disk at 300 operations a second, about 30 ms per sync.

## Result

| | Fast disks | Slow disks |
|---|---|---|
| Cuts of one host; of two; of all four | 14; 4; 3 | 6; 6; 7 |
| Receipts that the audit of the four logs found lost or reordered | 0 | 0 |
| Members that were sanctioned, or needed an operator | 0 | 0 |
| Longest gap in receipts, including the time without power | 2.4 s | 3.2 s |
| Messages that were refused or timed out, of about a million | 42 | 8,879 |
| p99 from 30 s after the faults, against that before them | 1.18; **1.27** at one entry | **3.07** |

**The reservation held in 40 cuts. Both runs missed the bound on p99 after the recovery,** and the second was invalid: its busiest host lost 64% of its time to the hypervisor,
and its generator ran 375 ms late. The other three hosts' p99 was at its earlier level there. In the first run the hosts lost up to 12%; its miss was not traced.
The reference of both ratios is only the 5 s before the first cut.
