//! The kernel's settings of the API's sockets.
//!
//! The buffers keep the kernel's automatic sizes, which grow only while a connection transfers data quickly.

use std::{io, time::Duration};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};

/// Without this limit the kernel accepts data in bursts of up to a megabyte, between which a slow reader appears idle.
#[cfg(target_os = "linux")]
const MAX_SOCKET_UNSENT_BYTES: u32 = 32 << 10;
/// HTTP/1 has no ping. The first probe precedes the shortest common timeout of a NAT or a load balancer, which is 240 s,
/// and a client that has vanished is closed after 90 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10))
    .with_retries(3);

/// Lets all clients reconnect at once, as after a restart. The standard library's queue holds 128, and the kernel lowers
/// this one to `net.core.somaxconn`.
pub fn configure_listener(
    listener: std::net::TcpListener,
    max_connections: usize,
) -> io::Result<TcpListener> {
    const MIN_BACKLOG: usize = 1024;
    SockRef::from(&listener).listen(i32::try_from(max_connections.max(MIN_BACKLOG)).unwrap_or(i32::MAX))?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

/// Fails only for a socket that is already closed.
pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_notsent_lowat(MAX_SOCKET_UNSENT_BYTES)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)?;
    socket.set_nodelay(true)
}
