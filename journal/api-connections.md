# Ten thousand connections

## Problem

A model tester filled a replica with 768 idle keep-alive clients. New submissions, `/metrics` and `/v1/status` then got 429. gRPC was worse: each connection was charged its
receive window of 64 KiB, so 460 fitted, and the libraries connect to every member. A connection whose streams did not fit was closed, with all its replies.

## Options

| Question | Option | Outcome |
|---|---|---|
| The window | Charge it in advance, as before | 12,288 connections would declare 768 MiB more, for memory that is almost never used |
| | Charge bytes from their arrival until the handlers have run (chosen) | An idle connection costs nothing. The windows no longer bound memory, so every call has 1 MiB, and the pool of 16 large windows is gone |
| Streams that do not fit | Close the connection, as before | Loses replies |
| | Refuse, and read only frames whose entries fit (chosen) | Admitted requests leave one entry for a refusal, so a pause cannot deadlock them |
| Timers | Two per connection and second, as before | 20,000 wake-ups a second, each of which polls hyper. By arithmetic; not measured |
| | One sweep every 250 ms (chosen) | It wakes only the connections that are due |
| At the limit | Refuse the new connection | Idle clients exclude active ones, the more so with an idle timeout of 620 s |
| | Displace an idle one (chosen) | The victim takes a slot of the refused connections, so the excess stays bounded, and a request that crosses the GOAWAY gets `busy` |
| Idle HTTP/1 connections | Take the socket back from hyper | Would save most of their memory, but not that of gRPC. Not built |

Monitoring has a quota of its own per client, so a scrape from the load's address is served too.

## Defaults that a limit rested on

| Default | Effect | Now |
|---|---|---|
| h2 allows small DATA frames worth half the connection window, and never refunds those of a refused request | **About 130 refused calls closed a tonic client's connection** | The largest window, and a GOAWAY after 2¹⁹ resets |
| h2 allows 1,024 resets for protocol errors, which include late frames of forgotten streams | The same, under a long overload | Unlimited, and charged |
| h2 retains 2,048 reset streams for 5 s | Over 1 MB per connection was not charged | Charged |
| The standard library's listen queue of 128 | Reconnecting clients wait for retransmissions | `max_connections` |
| An idle timeout of 60 s | Equal to that of common load balancers | 620 s; `send_timeout_ms` keeps the 60 s for unread responses |
| No TCP keepalive; 64 KiB of unsent TLS records | | 60 s; 16 KiB |

The first was a wrong guess at first: a test of 10,000 concurrent calls failed with `Cancelled`, which looked like a closure, but was tonic failing its queued calls at a graceful GOAWAY.
Postponing the GOAWAY during a burst then revealed `too_many_data_frames`. A graceful GOAWAY can still cross queued calls. The replica never sees those, and tonic does not repeat them.

## Result

One debug replica with 5,000 open submission streams and 5,000 HTTP/1 clients that submit at once grew by 255 MiB, and refused nothing. The declared bound is 49 KiB each.

The six attacks of [api-memory](api-memory.md), with 500 connections for 30 s each, now raise the peak RSS by 20 to 55 MiB, in one run of a release build.

**Cost.** The declared memory of 40 members rose from 1,056 to 1,619 MiB. A full table of connections alone exceeds the target of 256 MiB of RSS.
A tight `max_memory_bytes` lowers `max_connections` instead of failing the start.
