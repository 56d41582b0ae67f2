# Corrections to the testbed's rules

An independent run of realistic workloads against `171778e` showed that the testbed reported better results than the
clients had seen. The rules were corrected before the data path was replaced, so that both paths are measured alike.
`edec5db` is the old path under the corrected rules.

| Fault | Evidence | Correction | Rejected |
|---|---|---|---|
| The worst entry replica of the attack was divided by the worst of the baseline | 1.22 reported where one entry replica had 3.07 | Each entry replica against itself, in every window | |
| The group's ratio pooled all stable times, and the time before the attack | A slow second can be 2% of a window and 0.4% of the run | One comparison per contiguous window, starting a second before the onset | A window per stage. One leader change of 350 ms is 4% of an 8 s stage, so the result would depend on the stage's length; `hostile.stage=N` measures a stage for a minute |
| Failover was free, since clients reach all replicas over loopback | A stalled entry replica looked as fast as its neighbor | The round trip between the two replicas is added to the latency | A delaying proxy and a client per entry replica. That is exact, but takes 27 × 40 connections and verifies each certificate 27 times. Charging scheduled duplicates: half of them are answered first by the second replica, which would raise the baseline's p99 and flatter the ratios |
| Receipts of old blocks ended a gap | An outage of 31 s read as 20 s | A receipt counts if it raises the height and follows the previous one, or its own submission, within 2 s | Only raising the height: a block that became final just before the outage is proved in the middle of it. The block's timestamp: clock faults distort it |
| The control omitted the hostile members for the whole run | It had no onset, and no hostile first leader | They are paused exactly during their strategies | |
| Throughput was receipts per second of completion | A short reference failed a run that saved everything | The share of the window's messages that were saved | |
| Any fault excused any demotion, and leader changes were not checked | Honest leaders were replaced in 3 of 7 workloads that passed | A fault excuses its own targets until its recovery deadline | Asserting stable leadership under attack too: a dispute may legitimately move it. The report lists the leaders instead |
| Overload had no limit on time | `busy` arrived after 9 to 18 s | 1 s until `busy`, 2 s until a receipt | |
| `false_reports` inflated its height, so peers omitted their votes and it stopped voting | With one honest member paused, nothing was saved | Inflation is a separate parameter | |
| One withheld item made a withholding run valid | In a loss-free run of `small_hosts.toml` the old path's withholders met no request at all | One item per second, or a stated number of history fetches | |
| Records were written on the client's task | Outcomes were capped near 33,000/s, which delayed `busy` by seconds | A writer thread | |

Two limits of the new rules showed at once, and both are physics. In `rolling_drain.toml` 6% of the messages enter at a
replica that is stopped on purpose, so any failover charge fails it; that scenario sets `charges_failover = false`, which
leaves it as strict as it was. After a leader's fault, its own entry goes from three one-way delays to four (1.29), so a
recovery exempts that one entry from the comparison with itself. An attack does not: colluders that depose an honest
leader are charged for it.

The checker stays independent: it follows the same rules in its own code, from the records.
