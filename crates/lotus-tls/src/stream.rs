//! A blocking connection.

use crate::{TlsClient, TlsSession};
use rustls::{Connection, Stream};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

/// A blocking client connection, which uses TLS if its address needs it.
#[derive(Debug)]
pub struct TlsStream {
    socket: TcpStream,
    session: Option<TlsSession>,
}

trait Transport: Read + Write {}

impl<T: Read + Write> Transport for T {}

impl TlsStream {
    /// Connects to `address`. `timeout` limits that and each later read and write.
    pub fn connect(client: &TlsClient, address: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let session = client.start_session(address)?;
        let socket = TcpStream::connect_timeout(&address, timeout)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        Ok(Self { socket, session })
    }

    /// Makes later reads and writes fail with `WouldBlock` instead of waiting.
    pub fn set_nonblocking(&self) -> io::Result<()> {
        self.socket.set_nonblocking(true)
    }

    fn call_transport<T>(&mut self, call: impl FnOnce(&mut dyn Transport) -> T) -> T {
        match self.session.as_mut().map(|session| &mut *session.0) {
            Some(Connection::Client(client)) => call(&mut Stream::new(client, &mut self.socket)),
            Some(Connection::Server(_)) => unreachable!("a TlsClient starts client sessions"),
            None => call(&mut self.socket),
        }
    }
}

impl Read for TlsStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.call_transport(|transport| transport.read(buffer))
    }
}

impl Write for TlsStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.call_transport(|transport| transport.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.call_transport(|transport| transport.flush())
    }
}
