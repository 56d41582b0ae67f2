# Services on different SQLite versions

**Problem.** Fifteen tests of `stockade-service` failed on SQLite 3.54, and only the README asked for one version on all members.

## The fifteen tests

Ten builds from 3.39.4 to 3.54.1 were probed. All fifteen failures come from two changes between 3.43.0 and 3.44.2. The earlier rows now read `ADD COLUMN ... TEXT DEFAULT TRUE` as text, and a STRICT table refuses a default of another type.
Eleven tests build rows that newer versions cannot create, and are skipped there. Four use only valid defaults there. A new test restores a snapshot with such rows on every version.

The suite passes on 3.39.4, 3.40.1, 3.43.0 and 3.54.1. On 3.44.2 three tests fail in statements that this version alone refuses: `RAISE` in a `CHECK`, and a `NOT NULL` default of type `ANY`.

The probe also showed what no library can normalize:

| Expression | 3.42.0 | 3.43.0 |
|---|---|---|
| `round(2.675, 2)` | 2.68 | 2.67 |
| `sum` of 1e16, 1.0 and -1e16 | 0.0 | 1.0 |

The first guess was that comparing digests and results suffices. It does not: queries are never compared, so two members on each version give two answers that each have `f + 1` votes.

## Options

| Option | Why not |
|---|---|
| Put the version into the digest | Changes the digest of every stored database, and a rolling upgrade of the library diverges |
| Bundle one SQLite | Services catch the exceptions of `sqlite3`, which another binding does not raise |
| Refuse a version other than the stored one | Misses new members, and forbids every upgrade |
| Compare only major and minor | Patch releases fix wrong answers, so they change answers |
| **State the version beside the digest** | Chosen. A service that states none is not compared |

A service is `diverged` while its version is not the one that [a quorum had last](bugs/echoed-runtime-stops-services.md). It continues without a reset once a quorum agrees.

A database also stores its version and digest. A start with another version checks the indexes and the digest. With real builds, 3.54.1 opened an ordinary database of 3.40.1, and refused one with a corrupt index and one whose values it read differently.
