//! A TCP stream, with its TLS session if it has one.

use std::io::{self, ErrorKind, Read, Write};

use lotus_tls::TlsSession;
use mio::net::TcpStream;

/// The most plaintext in one TLS record.
const TLS_RECORD_SIZE: usize = 16 << 10;

pub(super) struct Stream {
    pub socket: TcpStream,
    pub session: Option<TlsSession>,
}

impl Stream {
    /// Returns how many bytes to read for a process that accepts `input_capacity`, which is not 0.
    /// Only a whole record can be decrypted, so smaller reads would only add system calls.
    pub fn get_read_size(&self, input_capacity: usize) -> usize {
        if self.session.is_some() { input_capacity.max(TLS_RECORD_SIZE) } else { input_capacity }
    }

    /// Reads once into `buffer` and passes the plaintext to `deliver`. Returns the number of bytes
    /// that the kernel had, which can be 0. The end of the stream is an error.
    #[inline]
    pub fn read(&mut self, buffer: &mut [u8], mut deliver: impl FnMut(&[u8])) -> io::Result<usize> {
        let count = loop {
            match self.socket.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => break result?,
            }
        };
        let mut is_open = count > 0;
        match &mut self.session {
            Some(session) => is_open &= session.decrypt(&buffer[..count], deliver)?,
            None => deliver(&buffer[..count]),
        }
        if is_open { Ok(count) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }

    /// Returns how many of `bytes` are done with, and sets `is_full` if the kernel refused some.
    /// A failure also raises an event. Reading reports it, after the remaining input.
    pub fn send(&mut self, bytes: &[u8], is_full: &mut bool) -> usize {
        if let (Some(session), false) = (&mut self.session, *is_full) {
            let Ok(progress) = session.write(&self.socket, bytes) else { return bytes.len() };
            *is_full = progress.is_blocked;
            return progress.length;
        }
        let mut sent_count = 0;
        while sent_count < bytes.len() && !*is_full {
            match self.socket.write(&bytes[sent_count..]) {
                Ok(count) => sent_count += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => *is_full = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => return bytes.len(),
            }
        }
        sent_count
    }

    /// Ends the TLS session and discards input: closing a socket with unread input resets it,
    /// which can discard its last output.
    pub fn prepare_close(&mut self, buffer: &mut [u8]) {
        if let Some(session) = &mut self.session {
            session.close(&self.socket);
        }
        // The connection is closed whatever the result.
        let _ = self.socket.read(buffer);
    }
}
