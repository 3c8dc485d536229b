//! The measurements of `lotus doctor`.

use lotus_journal::{FileSystem, OpenMode, OsFileSystem};
use rand::{RngCore, SeedableRng};
use serde::Serialize;
use std::fmt;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

const BLOCK_LENGTH: usize = 4096;
const BLOCK_COUNT: usize = 1024;
const MAX_SAMPLE_COUNT: usize = 1_000_000;
const LOOPBACK_SAMPLE_COUNT: usize = 5_000;
/// Few enough that a node which is trading is not disturbed.
const CONNECTION_COUNT: usize = 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize)]
pub struct Latency {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub sample_count: usize,
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, sample_count } = self;
        write!(formatter, "p50 {p50_ms:.3} ms, p99 {p99_ms:.3} ms ({sample_count} samples)")
    }
}

/// Times `operation` at least once, until `duration` has passed or `max_count` is reached.
fn measure_latency(
    duration: Duration,
    max_count: usize,
    mut operation: impl FnMut(usize) -> io::Result<()>,
) -> io::Result<Latency> {
    let (start, mut samples) = (Instant::now(), Vec::new());
    while samples.is_empty() || (samples.len() < max_count && start.elapsed() < duration) {
        let operation_start = Instant::now();
        operation(samples.len())?;
        samples.push(operation_start.elapsed());
    }
    samples.sort_unstable();
    let sample_count = samples.len();
    let [p50_ms, p99_ms] = [50, 99]
        .map(|percent| samples[(sample_count * percent).div_ceil(100) - 1].as_nanos() as f64 / 1e6);
    Ok(Latency { p50_ms, p99_ms, sample_count })
}

/// Overwrites blocks of a temporary file in `directory` durably, as the write-ahead log does.
pub fn measure_sync(directory: &Path, duration: Duration) -> io::Result<Latency> {
    // Some virtual disks skip blocks of zeros.
    let mut contents = vec![0; BLOCK_COUNT * BLOCK_LENGTH];
    rand_pcg::Pcg64::seed_from_u64(0).fill_bytes(&mut contents);
    let mut temporary = tempfile::Builder::new().prefix(".lotus-doctor-").tempfile_in(directory)?;
    temporary.write_all(&contents)?;
    temporary.as_file().sync_all()?;
    let file = OsFileSystem.open_file(temporary.path(), OpenMode::Direct)?;
    // Unlinking now leaves no file behind after an interrupt.
    temporary.close()?;
    let block = &contents[contents.as_ptr().align_offset(BLOCK_LENGTH)..][..BLOCK_LENGTH];
    measure_latency(duration, MAX_SAMPLE_COUNT, |index| {
        let offset = (index % BLOCK_COUNT * BLOCK_LENGTH) as u64;
        file.write_at(block, offset)?;
        file.sync_range(offset, BLOCK_LENGTH as u64)
    })
}

/// Returns whether `directory` is on tmpfs or ramfs. The magic numbers are those of statfs(2).
pub fn is_in_memory(directory: &Path) -> io::Result<bool> {
    Ok([0x0102_1994, 0x8584_58f6].contains(&(rustix::fs::statfs(directory)?.f_type as u32)))
}

/// Exchanges small messages with another thread over TCP.
pub fn measure_loopback(duration: Duration) -> io::Result<Latency> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    let (server, _) = listener.accept()?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    // The thread ends when `client` is dropped.
    std::thread::spawn(move || io::copy(&mut &server, &mut &server));
    let mut message = [0; 64];
    measure_latency(duration, LOOPBACK_SAMPLE_COUNT, |_| {
        client.write_all(&message)?;
        client.read_exact(&mut message)
    })
}

/// Times TCP handshakes with `address`, each of which is one network round trip.
pub fn measure_handshake(address: SocketAddr, duration: Duration) -> io::Result<Latency> {
    measure_latency(duration, CONNECTION_COUNT, |_| {
        TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).map(drop)
    })
}
