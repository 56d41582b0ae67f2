# Service-defined artifacts

Problem: a service needs to exchange unordered data of up to 2 MB, such as signature shares. A hostile member must
not be able to fill memory, displace others' artifacts or delay votes, and hedging needs more than one holder. The
options below were compared on paper; only the last was built.

## Who may write a slot

- Only the origin serves its artifacts. It is the simplest, but there is nobody to hedge to.
- The origin signs (slot, version, digest) and everybody relays. That costs a signature check per artifact and
  member, needs versions that survive a restart, and needs signed retractions that are kept indefinitely.
- Chosen: the authenticated link says what a slot holds, and relays only add holders. Without an advert from the
  origin, `f + 1` equal relay adverts stand in for it.

If relays repeated what they had learned from relays, `f + 1` of them would keep a retracted artifact alive forever.
A replica therefore relays only while the origin itself advertises the artifact to it. The price of having no
signatures is that a hostile origin can show different artifacts to different members without leaving a proof.

## Overwriting faster than a round trip

A request names a digest. If the origin overwrote the slot every 50 ms on a 100 ms link, every request would be
refused, and the refusals would lower a correct holder's rank. The origin therefore answers with whatever the slot
holds now. A relay must answer with the requested digest, and is blamed otherwise.

## Sharing the fetcher

The fetcher's budgets are per urgency. Thirteen hostile origins that each advertise 2 MB and withhold it would occupy
26 MB, three times the budget that batches use. Artifacts are therefore never blocking, and only high-priority ones
up to 64 KiB are early; the others are background traffic. An origin has at most eight needs per urgency.

Each artifact causes a relay advert from every member to every member. Those wait up to 100 ms to share a packet,
while an origin's own adverts go out at once, at most every 20 ms.

## Measured

Thirteen replicas on loopback of a busy 32-core machine, default caps, 39 publications; time until the last member's
service has the artifact: `cargo test --release -p stockade-key-value -- --ignored --nocapture artifact`.

| Size | Median | Maximum |
|---|---|---|
| 1 KiB | 3.9 ms | 13.9 ms |
| 2 MiB | 222 ms | 553 ms |

The floor for 2 MiB is 201 ms: twelve copies through the origin's 125 MB/s uplink cap. An artifact is one response, so
at 40 members that floor is 650 ms, less whatever hedged requests take from relays. Fetching chunks from relays would
lower it, at the cost of a round trip for a chunk list. Nothing was measured with added delay or loss.

## An unreachable origin

A member that was cut off from an origin got 28 of 54 artifacts, although all others relayed them. Relays advertise nothing
during an overwrite, so the target fell back to the origin's advert from before the cut. The fetch for it counted the
disconnected origin as a holder, and blocked the slot for 10 s. The target now stays at the accepted artifact, and only
connected members are holders. In `withholding_artifacts.toml` at seven members and 100 messages/s, the all-honest p99 is
397 ms (one run on an overloaded machine). Until a dead link times out after 5 s, the origin's old advert still prevails.
