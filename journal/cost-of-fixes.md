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
