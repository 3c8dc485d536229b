//! A non-blocking TCP connection with the buffers for partial reads and writes.

use lotus_tls::TlsSession;
use mio::net::TcpStream;
use socket2::{Domain, Socket, Type};
use std::{
    io::{self, ErrorKind, Read, Write},
    net::SocketAddr,
};

/// Whether a socket may have more input after a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadStatus {
    Drained,
    MoreInput,
    Closed,
}

#[derive(Debug)]
pub(crate) enum Encryption {
    None,
    Tls(TlsSession),
    /// Another thread has the session. Nothing is read or written until [`BufferedSocket::resume`].
    Suspended,
}

/// The most input of one handshake step on another thread.
const HANDSHAKE_READ_LENGTH: usize = 16 << 10;

/// Both buffers are empty and unallocated unless a message is split or the kernel's buffer is full.
#[derive(Debug)]
pub(crate) struct BufferedSocket {
    pub stream: TcpStream,
    encryption: Encryption,
    /// The start of an incomplete message.
    input: Vec<u8>,
    output: Vec<u8>,
    /// Length of the prefix of `output` that has been written.
    written_length: usize,
    is_established: bool,
}

impl BufferedSocket {
    /// Starts connecting. `connection_number` selects the source address of loopback connections.
    pub fn connect(
        address: SocketAddr,
        encryption: Encryption,
        connection_number: u64,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        // Avoids the pacing of BBR, where that is the default. A failure only costs that time.
        #[cfg(target_os = "linux")]
        let _ = socket.set_tcp_congestion(b"reno");
        if address.is_ipv4() && address.ip().is_loopback() {
            bind_loopback_source(&socket, connection_number)?;
        }
        if let Err(error) = socket.connect(&address.into())
            && error.raw_os_error() != Some(libc::EINPROGRESS)
        {
            return Err(error);
        }
        Ok(Self {
            stream: TcpStream::from_std(socket.into()),
            encryption,
            input: Vec::new(),
            output: Vec::new(),
            written_length: 0,
            is_established: false,
        })
    }

    pub fn is_handshaking(&self) -> bool {
        matches!(&self.encryption, Encryption::Tls(session) if session.is_handshaking())
    }

    /// Returns whether the socket was created suspended, and has had no writable event yet.
    pub fn needs_session(&self) -> bool {
        !self.is_established && matches!(self.encryption, Encryption::Suspended)
    }

    /// Reads once if a handshake is unfinished. If there is input, returns it with the session, and
    /// suspends the socket. A failure is left for [`read`](Self::read) to report.
    pub fn suspend_handshake(&mut self, scratch: &mut [u8]) -> Option<(TlsSession, Vec<u8>)> {
        let buffer = self.is_handshaking().then(|| &mut scratch[..HANDSHAKE_READ_LENGTH])?;
        let (length, _) = read_available(&self.stream, buffer).ok().filter(|read| read.0 > 0)?;
        match std::mem::replace(&mut self.encryption, Encryption::Suspended) {
            Encryption::Tls(session) => Some((session, buffer[..length].to_vec())),
            other => unreachable!("{other:?} is in a handshake"),
        }
    }

    /// Continues with `session`. The next input is appended to `plaintext`.
    pub fn resume(&mut self, session: TlsSession, plaintext: Vec<u8>) -> io::Result<()> {
        (self.encryption, self.input) = (Encryption::Tls(session), plaintext);
        self.handle_writable()
    }

    /// Writes `bytes` with one system call, and buffers what the kernel does not take.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let is_writable = self.is_established && self.output.is_empty();
        let length = if is_writable {
            write_available(&self.stream, &mut self.encryption, bytes)?
        } else {
            0
        };
        self.output.extend_from_slice(&bytes[length..]);
        Ok(())
    }

    /// Writes buffered output after a writable event.
    pub fn handle_writable(&mut self) -> io::Result<()> {
        self.is_established = true;
        self.written_length += write_available(
            &self.stream,
            &mut self.encryption,
            &self.output[self.written_length..],
        )?;
        if self.written_length > self.output.len() / 2 {
            self.output = self.output.split_off(std::mem::take(&mut self.written_length));
        }
        Ok(())
    }

    /// Reads once into `scratch`, which is several times longer than any message or TLS record, and
    /// passes the unconsumed input to `consume`, which returns the length that it used.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        consume: impl FnOnce(&[u8]) -> usize,
    ) -> io::Result<ReadStatus> {
        let start = self.input.len();
        let (end, status) = match &mut self.encryption {
            Encryption::Suspended => return Ok(ReadStatus::Drained),
            Encryption::None => {
                let (length, status) = read_available(&self.stream, &mut scratch[start..])?;
                (start + length, status)
            }
            Encryption::Tls(session) => {
                let (plaintext, ciphertext) = scratch.split_at_mut(scratch.len() / 3 * 2);
                let (length, status) = read_available(&self.stream, ciphertext)?;
                let (was_handshaking, mut end) = (session.is_handshaking(), start);
                let result = session.decrypt(&ciphertext[..length], |bytes| {
                    plaintext[end..][..bytes.len()].copy_from_slice(bytes);
                    end += bytes.len();
                });
                let is_open = result.inspect_err(|_| session.close(&self.stream))?;
                if was_handshaking {
                    self.handle_writable()?;
                }
                (end, if is_open { status } else { ReadStatus::Closed })
            }
        };
        if end > start {
            scratch[..start].copy_from_slice(&self.input);
            let consumed_length = consume(&scratch[..end]);
            self.input = scratch[consumed_length..end].to_vec();
        }
        Ok(status)
    }
}

/// Reads once, and returns the length read.
fn read_available(mut stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, ReadStatus)> {
    match stream.read(buffer) {
        Ok(0) => Ok((0, ReadStatus::Closed)),
        // A short read has emptied a stream socket (epoll(7)), which saves the read that would block.
        Ok(length) if length < buffer.len() => Ok((length, ReadStatus::Drained)),
        Ok(length) => Ok((length, ReadStatus::MoreInput)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok((0, ReadStatus::Drained)),
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok((0, ReadStatus::MoreInput)),
        Err(error) => Err(error),
    }
}

/// Writes until `bytes` is exhausted or the socket would block, and returns the length written.
fn write_available(
    mut stream: &TcpStream,
    encryption: &mut Encryption,
    bytes: &[u8],
) -> io::Result<usize> {
    match encryption {
        Encryption::Tls(session) => return Ok(session.write(stream, bytes)?.length),
        Encryption::Suspended => return Ok(0),
        Encryption::None => {}
    }
    let mut length = 0;
    while length < bytes.len() {
        match stream.write(&bytes[length..]) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(written_length) => length += written_length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(length)
}

/// Spreads loopback connections over 64 source addresses, because one address has only about
/// 28,000 ephemeral ports for each destination.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "socket2 has no wrapper for IP_BIND_ADDRESS_NO_PORT")]
fn bind_loopback_source(socket: &Socket, connection_number: u64) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    // Without this option `bind` would reserve a port at once, for all destinations (ip(7)).
    let enabled: libc::c_int = 1;
    // SAFETY: the descriptor is open, and the pointer and length describe `enabled`, which outlives
    // the call.
    let status = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_IP,
            libc::IP_BIND_ADDRESS_NO_PORT,
            (&raw const enabled).cast(),
            size_of_val(&enabled) as libc::socklen_t,
        )
    };
    if status != 0 {
        // Some sandboxed kernels lack the option; the default source address still works there.
        return Ok(());
    }
    socket.bind(&SocketAddr::from(([127, 0, 0, 1 + (connection_number % 64) as u8], 0)).into())
}

/// Other systems route only 127.0.0.1 by default.
#[cfg(not(target_os = "linux"))]
fn bind_loopback_source(_socket: &Socket, _connection_number: u64) -> io::Result<()> {
    Ok(())
}
