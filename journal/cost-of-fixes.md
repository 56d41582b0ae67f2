# What the fixes of losses and halts cost

`5aad8ef5` against `0b23896e`, on an otherwise idle machine with 32 AMD EPYC cores, in three alternating runs. The later fixes of regressions are not included, and no fix was measured by itself.

```sh
stockade-testbed run scenarios/NAME.toml --runs baseline --set duration_s=32
```

| Scenario | Measure | `0b23896e` | `5aad8ef5` |
|---|---|---|---|
| `wan40` | p99 in ms | 270.3, 270.3, 268.3 | 270.3, 268.3, 270.3 |
| | Cores per replica | 0.159, 0.160, 0.141 | 0.159, 0.148, 0.157 |
| | Peak RSS in MiB | 80, 80, 81 | 80, 79, 79 |
| `results40` | p99 in ms | 274.4\*, 276.5\*, 272.4 | 280.6\*, 270.3, 272.4\* |
| | Result after its receipt, p99 in ms | 110\*, 110\*, 109 | 109\*, 107, 109\* |
| | Cores per replica | 0.210\*, 0.217\*, 0.201 | 0.221\*, 0.199, 0.214\* |
| | Peak RSS in MiB | 92\*, 92\*, 95 | 97\*, 99, 97\* |

\* Invalid, at a CPU pressure of 25.1 to 26.5% against the limit of 25%.

Latency and CPU do not differ beyond the runs' spread. A replica with a service has about 5 MiB more, which fits the larger table of recent signatures.
The costs outside these conditions are with their fixes: [the services' shares](service-shares.md), [the restore check](restore-check.md), and [filling a gap](racing-the-pruning.md).

## With the changes for full hosts and deferred sealing

`15280f0e` against `0b23896e`, in the same way. The machine's hypervisor was busy during the newer build's runs, which also included the attacks below. All six runs of `wan40` were valid.

| `wan40` | `0b23896e` | `15280f0e` |
|---|---|---|
| p50 in ms | 247, 247, 246 | 247, 246, 248 |
| p99 in ms | 268, 279, 279 | 268, 268, 305 |
| Cores per replica | 0.157, 0.155, 0.152 | 0.159, 0.150, 0.159 |
| Peak RSS in MiB | 78, 79, 80 | 79, 80, 82 |

The medians do not differ beyond the spread; the worst p99 exceeds the scenario's limit of 300 ms. The attacks on 40 members ran only with the newer build, and saved every message without a leader change.
**None of them passed,** and only one run was valid:

| Scenario | Worst entry replica's ratio | At `e6738e14` |
|---|---|---|
| `filler` | 1.30; 1.25, invalid | 1.23 |
| `advert_flood` | 1.28, invalid | 1.13 |
| `withholding` | 2.15, invalid | 1.03 |
| `equivocation` | 1.18, invalid, with a slow baseline | 1.43 |

A further comparison had `900c968f`, and all of its runs were valid. The ratio of 2.15 did not recur.

| Three alternating runs | `0b23896e` | `900c968f` |
|---|---|---|
| `withholding` for 37 s: the worst entry replica's ratio to the time before the attack | 1.05, 1.04, 1.03 | 1.03, 1.03, 1.04 |
| `saturation13`: saved of 400,000 messages/s | 283,024; 376,402; 386,208 | 351,765; 392,049; 370,697 |
| Its peak RSS in MiB | 348, 423, 409 | 381, 396, 738, which is not explained |

## With the followers' reconciler, the digests of results and signed answers

`c38830c9` against `0b23896e`, in three alternating runs each on 32 idle cores. All were valid but the release's third of `overload_at_defaults`.

| | `0b23896e` | `c38830c9` |
|---|---|---|
| `wan40` for 25 s: p99 in ms | 268, 268, 268 | 268, 268, 268 |
| Cores per replica | 0.149, 0.147, 0.146 | 0.154, 0.153, 0.155 |
| `filler` with 13 members for 30 s: the worst entry replica's ratio | 1.076, 1.076, 1.100 | 1.080, 1.092, 1.092 |
| `overload_at_defaults`: saved/s in the overload | 72,923; 72,492; 72,738 | 72,908; 72,442; 72,589 |
| Its recovery in s | 3, 2, 3 | 3, 3, 2 |
| Its cores per replica | 0.459, 0.437, 0.434 | 0.482, 0.471, 0.484 |
| `saturation13`: saved of 400,000 messages/s, which fails in every run | 261,439; 386,943; 387,586 | 338,190; 367,682; 386,229 |
| Its peak RSS in MiB | 341, 371, 416 | 396, 616, 412 |

The round's fixes together cost 5% more CPU at the reference load, and 10% in an overload. Neither that nor the peak of 616 MiB is traced. None of these runs has a service.
On four shared cores, in invalid runs, `overload_at_defaults` saved 14,000 to 20,000 messages/s against the release's 52,000 to 55,000. The idle machine does not test that.
