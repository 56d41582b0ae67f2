//! In-memory connections, which let a test run the client on Tokio's paused clock. With a socket, that clock would
//! advance while the kernel delivers a packet.
//!
//! The client opens such a connection for every address that [`MemoryListener::get_address`] returns.

use std::{
    future::{Ready, ready},
    io,
    sync::Mutex,
};

use hyper_util::rt::TokioIo;
use tokio::{io::DuplexStream, sync::mpsc};
use tokio_stream::{Stream, StreamExt, wrappers::UnboundedReceiverStream};
use tonic::transport::Uri;
use tower::util::ServiceFn;

use crate::mutex::lock;

const ADDRESS_PREFIX: &str = "in-memory.invalid:";
/// Per direction. It equals Linux's default limit on the send buffer of a TCP socket.
const BUFFER_BYTES: usize = 4 << 20;

/// Indexed by port. Ports are never reused.
static LISTENERS: Mutex<Vec<mpsc::UnboundedSender<DuplexStream>>> = Mutex::new(Vec::new());

/// Accepts in-memory connections. Once it is dropped, its address refuses them.
pub struct MemoryListener {
    port: usize,
    connections: mpsc::UnboundedReceiver<DuplexStream>,
}

impl MemoryListener {
    /// Listens at a new address.
    pub fn bind_address() -> Self {
        let ((sender, connections), mut listeners) = (mpsc::unbounded_channel(), lock(&LISTENERS));
        listeners.push(sender);
        Self { port: listeners.len() - 1, connections }
    }

    /// Returns a value for [`crate::ClientConfig::api_addresses`].
    pub fn get_address(&self) -> String {
        format!("{ADDRESS_PREFIX}{}", self.port)
    }

    /// Makes the address refuse connections until [`Self::resume_listening`].
    pub fn stop_listening(&mut self) {
        self.connections.close();
    }

    /// Accepts connections again.
    pub fn resume_listening(&mut self) {
        (lock(&LISTENERS)[self.port], self.connections) = mpsc::unbounded_channel();
    }

    /// Waits for the next connection. Panics after [`Self::stop_listening`].
    pub async fn accept_connection(&mut self) -> DuplexStream {
        self.connections.recv().await.expect("the listener has not stopped")
    }

    /// Returns the connections as a stream, for a gRPC server.
    pub fn into_stream(self) -> impl Stream<Item = io::Result<DuplexStream>> {
        UnboundedReceiverStream::new(self.connections).map(Ok)
    }
}

pub(crate) fn is_memory_address(address: &str) -> bool {
    address.starts_with(ADDRESS_PREFIX)
}

pub(crate) fn create_connector(
    address: String,
) -> ServiceFn<impl FnMut(Uri) -> Ready<io::Result<TokioIo<DuplexStream>>>> {
    tower::service_fn(move |_| ready(open_memory_connection(&address).map(TokioIo::new)))
}

/// Connects to the [`MemoryListener`] at `address`.
pub fn open_memory_connection(address: &str) -> io::Result<DuplexStream> {
    let port = address.strip_prefix(ADDRESS_PREFIX).and_then(|port| port.parse::<usize>().ok());
    let (client_end, server_end) = tokio::io::duplex(BUFFER_BYTES);
    port.and_then(|port| lock(&LISTENERS).get(port)?.send(server_end).ok())
        .ok_or(io::ErrorKind::ConnectionRefused)?;
    Ok(client_end)
}
