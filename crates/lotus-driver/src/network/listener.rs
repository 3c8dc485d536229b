//! One listening socket, which several drivers of the process can share.
//!
//! Each of them is told of a new connection, and one with the fewest connections accepts it. The
//! others take over only after [`MAX_DEFERRAL`], so a stalled driver blocks no login. At the
//! process's connection limit, one with the most evictable connections accepts instead, because a
//! driver can close only its own.

use super::budget::ConnectionCounts;
use super::warning_limiter::WarningLimiter;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use lotus_runtime::{ListenerPort, Time};
use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// How long to wait after `accept` fails, typically because no descriptor is free.
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// How often a driver checks a backlog that it leaves to others, and for how long at most.
const DEFERRAL_INTERVAL: Duration = Duration::from_micros(200);
const MAX_DEFERRAL: Duration = Duration::from_millis(20);
/// A driver may exceed the fewest connections by this fraction, so that all accept in a login storm.
const IMBALANCE_DIVISOR: usize = 16;

struct SharedSocket {
    socket: TcpListener,
    /// The connection counts of the drivers that listen.
    drivers: Mutex<Vec<Arc<ConnectionCounts>>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The listening sockets of the shards' drivers.
#[derive(Clone, Default)]
pub(crate) struct ListenerTable(Arc<Mutex<BTreeMap<SocketAddr, Weak<SharedSocket>>>>);

impl ListenerTable {
    /// Listens with `SO_REUSEADDR`, so that a restarted node gets its port back at once.
    fn get_or_bind_socket(&self, address: SocketAddr) -> io::Result<Arc<SharedSocket>> {
        let mut sockets = lock_mutex(&self.0);
        if let Some(shared) = sockets.get(&address).and_then(Weak::upgrade) {
            return Ok(shared);
        }
        let socket = TcpListener::bind(address)?;
        rustix::net::listen(&socket, BACKLOG)?;
        let shared = Arc::new(SharedSocket { socket, drivers: Mutex::default() });
        sockets.insert(address, Arc::downgrade(&shared));
        Ok(shared)
    }
}

pub(super) struct Listener {
    pub port: ListenerPort,
    /// `None` only during the drop.
    shared: Option<Arc<SharedSocket>>,
    table: ListenerTable,
    registry: Registry,
    counts: Arc<ConnectionCounts>,
    /// `Some` if the backlog may hold connections, none of which is older than this time.
    pub backlog_time: Option<Time>,
    /// Since when this driver has left the backlog to others, and their fewest connections then.
    deferral: Option<(Time, usize)>,
    retry_time: Time,
    warning_limiter: WarningLimiter,
}

impl Listener {
    pub fn bind(
        port: ListenerPort,
        (table, counts): (&ListenerTable, &Arc<ConnectionCounts>),
        registry: &Registry,
        token: Token,
    ) -> io::Result<Listener> {
        let (shared, registry) =
            (table.get_or_bind_socket(port.get_address())?, registry.try_clone()?);
        if lock_mutex(&shared.drivers).iter().any(|other| Arc::ptr_eq(other, counts)) {
            return Err(rustix::io::Errno::ADDRINUSE.into());
        }
        registry.register(&mut SourceFd(&shared.socket.as_raw_fd()), token, Interest::READABLE)?;
        lock_mutex(&shared.drivers).push(counts.clone());
        Ok(Listener {
            port,
            shared: Some(shared),
            table: table.clone(),
            registry,
            counts: counts.clone(),
            backlog_time: None,
            deferral: None,
            retry_time: Time::ZERO,
            warning_limiter: WarningLimiter::default(),
        })
    }

    /// Returns how many drivers share the socket.
    pub fn count_drivers(&self) -> usize {
        self.shared.as_ref().map_or(1, |shared| lock_mutex(&shared.drivers).len())
    }

    /// Returns when `accept` should next be called, if the backlog may hold a connection.
    pub fn get_accept_time(&self) -> Option<Time> {
        (self.backlog_time.is_some() && self.port.can_accept()).then_some(self.retry_time)
    }

    /// Returns whether another driver should accept the next connection. Unless `is_at_limit`, that
    /// ends once none with fewer connections has accepted any for [`MAX_DEFERRAL`].
    fn should_defer(&mut self, is_at_limit: bool, now: Time) -> Option<bool> {
        let drivers = lock_mutex(&self.shared.as_ref()?.drivers);
        let others = drivers.iter().filter(|other| !Arc::ptr_eq(other, &self.counts));
        if is_at_limit {
            let max_count = others.map(|other| other.get_evictable_count()).max()?;
            return Some(max_count > self.counts.get_evictable_count());
        }
        let min_count = others.map(|other| other.get_open_count()).min()?;
        if self.counts.get_open_count() <= min_count + min_count / IMBALANCE_DIVISOR {
            self.deferral = None;
            return Some(false);
        }
        self.deferral.take_if(|&mut (_, previous_count)| previous_count < min_count);
        Some(now < self.deferral.get_or_insert((now, min_count)).0 + MAX_DEFERRAL)
    }

    /// Returns a connection, its remote address, and the earliest arrival time of its input.
    pub fn accept(
        &mut self,
        is_at_limit: bool,
        now: Time,
    ) -> Option<(TcpStream, SocketAddr, Time)> {
        self.get_accept_time().filter(|&time| time <= now)?;
        let should_defer = self.should_defer(is_at_limit, now) == Some(true);
        let socket = &self.shared.as_ref()?.socket;
        let result = if !should_defer {
            socket.accept()
        } else if poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&Timespec::default()))
            == Ok(0)
        {
            Err(ErrorKind::WouldBlock.into())
        } else {
            self.retry_time = now + DEFERRAL_INTERVAL;
            return None;
        };
        match result {
            Ok((stream, address)) => return Some((stream, address, self.backlog_time?)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                (self.backlog_time, self.deferral) = (None, None)
            }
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

impl Drop for Listener {
    /// The last driver closes the socket under the table's lock, so that another can bind it at once.
    fn drop(&mut self) {
        let _sockets = lock_mutex(&self.table.0);
        let Some(shared) = self.shared.take() else { return };
        lock_mutex(&shared.drivers).retain(|other| !Arc::ptr_eq(other, &self.counts));
        // A stale registration only causes needless events.
        let _ = self.registry.deregister(&mut SourceFd(&shared.socket.as_raw_fd()));
    }
}
