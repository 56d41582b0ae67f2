//! Tests of the transport over loopback sockets.

mod blocks;
mod connection;
mod delivery;
mod group;
mod live_share;
mod notices;
mod quota;
mod reordering;
mod replay;
