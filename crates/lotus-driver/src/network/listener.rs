//! One listening socket.

use super::warning_limiter::WarningLimiter;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use lotus_runtime::{ListenerPort, Time};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// How long to wait after `accept` fails, typically because no descriptor is free.
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub(super) struct Listener {
    pub port: ListenerPort,
    socket: TcpListener,
    /// `Some` if the backlog may hold connections, none of which is older than this time.
    pub backlog_time: Option<Time>,
    retry_time: Time,
    warning_limiter: WarningLimiter,
}

impl Listener {
    /// Listens with `SO_REUSEADDR`, so that a restarted node gets its port back at once.
    pub fn bind(port: ListenerPort, registry: &Registry, token: Token) -> io::Result<Listener> {
        let mut socket = TcpListener::bind(port.get_address())?;
        rustix::net::listen(&socket, BACKLOG)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        let (retry_time, warning_limiter) = Default::default();
        Ok(Listener { port, socket, backlog_time: None, retry_time, warning_limiter })
    }

    /// Returns when `accept` should next be called, if the backlog may hold a connection.
    pub fn get_accept_time(&self) -> Option<Time> {
        (self.backlog_time.is_some() && self.port.can_accept()).then_some(self.retry_time)
    }

    /// Returns a connection, its remote address, and the earliest arrival time of its input.
    pub fn accept(&mut self, now: Time) -> Option<(TcpStream, SocketAddr, Time)> {
        self.get_accept_time().filter(|&time| time <= now)?;
        match self.socket.accept() {
            Ok((stream, address)) => return Some((stream, address, self.backlog_time?)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.backlog_time = None,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                self.retry_time = now + RETRY_DELAY;
                self.log_failure(now, format_args!("{error}"));
            }
        }
        None
    }

    /// Logs at a bounded rate.
    pub fn log_failure(&mut self, now: Time, cause: std::fmt::Arguments<'_>) {
        if self.warning_limiter.admit_warning(now) {
            tracing::warn!("cannot accept connections on {}: {cause}", self.port.get_address());
        }
    }
}
