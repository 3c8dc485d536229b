//! The TLS state of one non-blocking connection.
//!
//! A session never holds decrypted input, so the socket's readiness says whether there is more to
//! read, as without TLS. It can hold up to 64 KiB of encrypted output while the socket is full.

use rustls::Connection;
use std::io::{self, BufRead, ErrorKind, Write};

/// The result of [`TlsSession::write`].
#[derive(Clone, Copy, Debug)]
pub struct WriteProgress {
    /// How many bytes of the plaintext the session has taken.
    pub length: usize,
    /// Whether the socket is full. If so, write again when it is writable, even with no plaintext.
    pub is_blocked: bool,
}

/// One end of a TLS connection.
#[derive(Debug)]
pub struct TlsSession(pub(crate) Box<Connection>);

impl TlsSession {
    pub(crate) fn new(connection: Connection) -> Self {
        Self(Box::new(connection))
    }

    /// Returns whether the handshake is unfinished. Until then, follow each
    /// [`decrypt`](Self::decrypt) with a [`write`](Self::write).
    pub fn is_handshaking(&self) -> bool {
        self.0.is_handshaking()
    }

    /// Returns a key for `label` that only the two ends know, once the handshake has finished.
    pub fn export_key(&self, label: &[u8]) -> Option<[u8; 32]> {
        self.0.export_keying_material([0; 32], label, None).ok()
    }

    /// Takes all of `ciphertext` and passes the plaintext of each record that it completes to
    /// `deliver`. Returns false if the remote end has closed the session.
    pub fn decrypt(
        &mut self,
        mut ciphertext: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<bool> {
        while !ciphertext.is_empty() {
            self.0.read_tls(&mut ciphertext)?;
            let state = self.0.process_new_packets();
            let state = state.map_err(|error| io::Error::other(format!("TLS failed: {error}")))?;
            let mut reader = self.0.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                deliver(plaintext);
                let length = plaintext.len();
                reader.consume(length);
            }
            if state.peer_has_closed() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Sends earlier output and then, once the handshake has finished, `plaintext`, until `socket`
    /// would block.
    pub fn write(&mut self, mut socket: impl Write, plaintext: &[u8]) -> io::Result<WriteProgress> {
        let mut length = 0;
        loop {
            while self.0.wants_write() {
                match self.0.write_tls(&mut socket) {
                    Ok(0) => return Err(ErrorKind::WriteZero.into()),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        return Ok(WriteProgress { length, is_blocked: true });
                    }
                    Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                    _ => {}
                }
            }
            if length == plaintext.len() || self.is_handshaking() {
                return Ok(WriteProgress { length, is_blocked: false });
            }
            length += self.0.writer().write(&plaintext[length..])?;
        }
    }

    /// Makes the next write send the alert of a failure, or else `close_notify`.
    pub fn queue_close(&mut self) {
        self.0.send_close_notify();
    }

    /// Like [`queue_close`](Self::queue_close), and writes what `socket` takes at once.
    pub fn close(&mut self, socket: impl Write) {
        self.queue_close();
        // The connection is closed whatever the result.
        let _ = self.write(socket, &[]);
    }
}
