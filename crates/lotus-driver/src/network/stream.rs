//! A TCP stream, with its TLS session and its datagram path if it has them.

use std::io::{self, ErrorKind, Read, Write};

use lotus_runtime::Time;
use lotus_tls::TlsSession;
use mio::net::TcpStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};

use super::dual_path::DualPath;

/// The most plaintext in one TLS record.
const TLS_RECORD_SIZE: usize = 16 << 10;

pub(super) struct Stream {
    pub socket: TcpStream,
    pub session: Option<TlsSession>,
    /// `Some` between nodes.
    pub dual_path: Option<Box<DualPath>>,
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
            match recv(&self.socket, &mut *buffer, RecvFlags::empty()).map(|(count, _)| count) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => break result?,
            }
        };
        let mut decrypt = |bytes: &[u8]| decrypt_input(&mut self.session, bytes, &mut deliver);
        match &mut self.dual_path {
            Some(path) => path.handle_tcp_input(&self.socket, &buffer[..count], decrypt)?,
            None => decrypt(&buffer[..count])?,
        }
        Ok(count)
    }

    /// Asks the kernel whether a read would make progress.
    #[cold]
    pub fn has_input(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }

    /// Passes the plaintext that `datagram` completes to `deliver`.
    pub fn handle_datagram(
        &mut self,
        datagram: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let Some(path) = &mut self.dual_path else { return Ok(()) };
        path.update_key(self.session.as_ref());
        path.handle_datagram(datagram, |bytes| {
            decrypt_input(&mut self.session, bytes, &mut deliver)
        })
    }

    /// Returns when [`send`](Self::send) must be called next, even without output.
    pub fn get_timeout(&self) -> Option<Time> {
        self.dual_path.as_ref()?.get_timeout()
    }

    /// Returns how many of `bytes` are done with, and sets `is_full` if the kernel refused some.
    /// A failure also raises an event. Reading reports it, after the remaining input.
    pub fn send(&mut self, bytes: &[u8], is_full: &mut bool, now: Time) -> usize {
        let session = self.session.as_mut();
        let result = match &mut self.dual_path {
            _ if *is_full => Ok(0),
            Some(path) => {
                path.update_key(session.as_deref());
                send_output(path.get_writer(&self.socket, now), session, bytes, is_full)
            }
            None => send_output(&self.socket, session, bytes, is_full),
        };
        result.unwrap_or(bytes.len())
    }

    /// Ends the TLS session and discards input: closing a socket with unread input resets it,
    /// which can discard its last output.
    pub fn prepare_close(&mut self, buffer: &mut [u8]) {
        self.session.iter_mut().for_each(TlsSession::queue_close);
        self.send(&[], &mut false, Time::MAX);
        // The connection is closed whatever the result.
        let _ = self.socket.read(buffer);
    }
}

/// The end of the TLS session is an error.
#[inline]
fn decrypt_input(
    session: &mut Option<TlsSession>,
    bytes: &[u8],
    mut deliver: impl FnMut(&[u8]),
) -> io::Result<()> {
    let Some(session) = session else {
        deliver(bytes);
        return Ok(());
    };
    if session.decrypt(bytes, deliver)? { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
}

fn send_output(
    mut writer: impl Write,
    session: Option<&mut TlsSession>,
    bytes: &[u8],
    is_full: &mut bool,
) -> io::Result<usize> {
    let mut sent_count = 0;
    if let Some(session) = session {
        let progress = session.write(&mut writer, bytes)?;
        (sent_count, *is_full) = (progress.length, progress.is_blocked);
    } else {
        while sent_count < bytes.len() && !*is_full {
            match writer.write(&bytes[sent_count..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => *is_full = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => sent_count += result?,
            }
        }
    }
    match writer.flush() {
        Err(error) if error.kind() == ErrorKind::WouldBlock => *is_full = true,
        result => result?,
    }
    Ok(sent_count)
}
