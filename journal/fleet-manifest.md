# Setting up a fleet from a manifest

## Problem

60 groups of 13 to 40 members need about 1,600 keys, configurations and units, which took over 5,000 manual steps, with
TLS left to the operator. A change of one host needed a proposal and a quorum of approvals in each of its groups.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where keys are made | Centrally, in one step: one machine would hold a quorum of every group | On each host, at the price of a second command per host |
| Ports | `base_port` plus the group's index: inserting a group would move running ones | The host picks its lowest unused port and publishes it with the key. One number serves UDP and TCP |
| TLS | Self-signed host certificates in one bundle: a trust anchor can issue for any name, so one host could be `f + 1` witnesses | One authority per role signs the hosts' public keys, with the address from the manifest |
| Changes | Passing 60 proposal ids to every host | Each host computes the difference between the manifest and the newest epoch, and approves proposals with exactly those changes |
| A voting data directory | Whenever it is missing: a restored key would vote with an empty memory | Only while the marker that `keygen` wrote exists |

Hosts that approve at once each make a proposal. Each then approves every equal proposal that it sees after its own is in
the log, so the first one collects all approvals. A declarative change has one danger: an outdated manifest would bring
back a convicted member or a retired key with an unrelated change. A key from an earlier epoch is therefore refused.

## Leader order

The estimate follows the four hops, and waits for a quorum at the last two. The first version ranked leaders by the time
within which a quorum of entry replicas has its receipt, so that `f` liars could not move it. On seven members along a
line, that statistic ignored the far end, which is what sets p99. The ranking now uses the worst entry replica, names it,
and offers `--exclude`. A link counts with the larger of its two ends' reports; two colluders can still fake the link
between themselves.

## Scale

With 60 groups of 13 to 40 members on 100 hosts, a debug build took 0.2 s for one host's `keygen`, 2.3 s for `create` and
0.7 s for one host's `apply`. The units pass `systemd-analyze verify`, but have not run under systemd. The disk estimate's
116 bytes per message come from 40,000 messages of 512 B at n = 13, which grew the log by 629 bytes each.

## The units under `systemd-analyze`

`systemd-analyze verify` (252) accepts the generated units. It showed three faults:

- systemd ignores a limit that it cannot parse, so `MemoryMax = "2GB"` would have had no effect. The manifest now checks each value.
- A command outside systemd's fixed search path fails its unit, but the target that wants it starts, so `apply --start` reported
  success. It now starts each unit by name.
- The service's unit had almost no sandbox. It now has those of the replica's directives that an interpreter tolerates.

The units have not run under systemd: `systemd --user` refuses to start on a machine that was not booted with it. As a
substitute, `strace` showed that a loaded replica's 75 system calls are all in `@system-service`.
