//! A non-blocking TCP connection, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use mio::net::TcpStream;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore};

pub fn load_tls_config(ca_path: &Path) -> anyhow::Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(ca_path)? {
        roots.add(certificate?)?;
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
}

pub struct Stream {
    pub socket: TcpStream,
    tls: Option<ClientConnection>,
    is_loopback: bool,
}

impl Stream {
    pub fn connect(address: SocketAddr, tls: Option<&Arc<ClientConfig>>) -> io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        let tls = tls.map(|config| ClientConnection::new(Arc::clone(config), address.ip().into()));
        let tls = tls.transpose().map_err(io::Error::other)?;
        Ok(Self { socket, tls, is_loopback: address.ip().is_loopback() })
    }

    /// Fails with `WouldBlock` only once the socket has no input.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        while tls.wants_read() && tls.read_tls(&mut self.socket)? > 0 {
            tls.process_new_packets()
                .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        }
        tls.reader().read(buffer)
    }

    /// Removes from `output` the bytes that the connection accepts.
    pub fn write(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        match &mut self.tls {
            None if output.is_empty() => {}
            None => drop(output.drain(..self.socket.write(output)?)),
            Some(tls) => {
                output.drain(..tls.writer().write(output)?);
                while tls.wants_write() {
                    tls.write_tls(&mut self.socket)?;
                }
            }
        }
        Ok(())
    }

    /// Whether every written byte is known to be at the peer. On loopback, that holds for the
    /// bytes that have left the send buffer.
    pub fn has_output_arrived(&self) -> bool {
        self.is_loopback
            && self.tls.as_ref().is_none_or(|tls| !tls.wants_write())
            && is_send_buffer_empty(&self.socket)
    }
}

#[allow(unsafe_code)]
fn is_send_buffer_empty(stream: &TcpStream) -> bool {
    let mut unsent_byte_count: libc::c_int = 0;
    // SAFETY: the descriptor is open, and SIOCOUTQNSD writes one int through the pointer.
    let status =
        unsafe { libc::ioctl(stream.as_raw_fd(), libc::SIOCOUTQNSD as _, &mut unsent_byte_count) };
    status == 0 && unsent_byte_count == 0
}
