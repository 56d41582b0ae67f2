# Commit votes through the leader

## Problem

A block cost each member two sends and two receives per peer: the slice with the prepare, and the commit vote. A one-core host with members of groups of 27 and 40
made 1,100 of each per second at 120 ms. It pays 200 to 300 µs per receive and 50 to 130 µs per send, and nearly nothing per byte.
