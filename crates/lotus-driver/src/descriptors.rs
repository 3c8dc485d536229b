//! The process's budget of file descriptors.

use std::os::fd::AsFd;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const MAX_DESCRIPTORS: u64 = 1 << 19;
const MAX_RESERVED_DESCRIPTORS: u64 = 1024;

/// Returns how many descriptors are kept free of client connections, for journal files, peers and
/// the admin API.
pub fn count_reserved_descriptors() -> usize {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    MAX_RESERVED_DESCRIPTORS.min(limit / 4) as usize
}

/// Raises the soft descriptor limit as far as the hard limit permits, and returns how many
/// connections fit in it. `descriptor` is any open descriptor.
pub(crate) fn prepare_descriptor_table(descriptor: impl AsFd) -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let cap_limit = |limit: Option<u64>| limit.unwrap_or(u64::MAX).min(MAX_DESCRIPTORS);
    let (mut limit, target) = (cap_limit(current), cap_limit(maximum));
    if limit < target {
        match setrlimit(Resource::Nofile, Rlimit { current: Some(target), maximum }) {
            Ok(()) => limit = target,
            Err(error) => tracing::warn!(limit, target, %error, "cannot raise the open file limit"),
        }
    }
    // Linux doubles the table on demand and, in a process with threads, waits for an RCU grace
    // period each time. Growing it now keeps those stalls out of `accept`.
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(descriptor, limit as i32 - 1) {
        tracing::debug!(%error, "cannot grow the descriptor table");
    }
    (limit as usize).saturating_sub(count_reserved_descriptors())
}

/// Gives a registered socket a number above those of client connections, if one is free.
///
/// Linux closes the descriptors of a killed process from the highest down. Peers then learn of the
/// death at once, and not after thousands of clients (`journal/failover-time.md`).
#[cold]
pub(crate) fn raise_descriptor(socket: &mut mio::net::TcpStream) {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(MAX_DESCRIPTORS);
    let lowest_number = limit.saturating_sub(count_reserved_descriptors() as u64 / 2);
    if cfg!(target_os = "linux")
        && let Ok(duplicate) = rustix::io::fcntl_dupfd_cloexec(&*socket, lowest_number as i32)
    {
        // The registration belongs to the open file description and survives; see epoll(7).
        *socket = duplicate.into();
    }
}
