//! A driver that listens on a loopback port, with blocking sockets as its remote ends.

use std::io::{ErrorKind, Read};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use lotus_driver::{Driver, DriverOptions};
use lotus_runtime::{Listener, Socket, System, Waker};
use rustix::net::{AddressFamily, SocketType};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// A port that is bound but not listening. The kernel assigns it to nobody else, refuses
/// connections to it, and lets a listener with `SO_REUSEADDR` share it.
pub struct ReservedPort {
    _socket: std::os::fd::OwnedFd,
    pub address: SocketAddr,
}

impl ReservedPort {
    pub fn new() -> ReservedPort {
        let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        rustix::net::sockopt::set_socket_reuseaddr(&socket, true).unwrap();
        rustix::net::bind(&socket, &SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).unwrap();
        let address = rustix::net::getsockname(&socket).unwrap().try_into().unwrap();
        ReservedPort { _socket: socket, address }
    }
}

pub struct Fixture {
    pub driver: Driver,
    pub system: System,
    pub port: ReservedPort,
    pub listener: Listener,
}

impl Fixture {
    pub fn new() -> Fixture {
        Fixture::with_options(DriverOptions::default())
    }

    pub fn with_options(options: DriverOptions) -> Fixture {
        Fixture::with_port(options, ReservedPort::new())
    }

    pub fn with_port(options: DriverOptions, port: ReservedPort) -> Fixture {
        let mut driver = Driver::new(options).unwrap();
        let system = driver.get_runtime().get_system().clone();
        let listener = system.get_network().listen(port.address, Waker::noop());
        driver.run_iteration().unwrap();
        Fixture { driver, system, port, listener }
    }

    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut() -> bool) {
        let start = Instant::now();
        while !condition() {
            assert!(start.elapsed() < TIMEOUT, "the condition is false after {TIMEOUT:?}");
            self.driver.run_iteration().unwrap();
        }
    }

    /// Runs long enough for anything that is not being held to get through.
    pub fn run_briefly(&mut self) {
        (0..50).for_each(|_| self.driver.run_iteration().unwrap());
    }

    pub fn accept_socket(&mut self) -> Socket {
        let start = Instant::now();
        loop {
            if let Some(socket) = self.listener.accept() {
                return socket;
            }
            assert!(start.elapsed() < TIMEOUT, "no connection after {TIMEOUT:?}");
            self.driver.run_iteration().unwrap();
        }
    }

    /// Returns the remote and the local end of a new connection to the listener.
    pub fn connect_client(&mut self) -> (TcpStream, Socket) {
        let remote = TcpStream::connect(self.port.address).unwrap();
        remote.set_nodelay(true).unwrap();
        (remote, self.accept_socket())
    }

    /// Runs until `remote` has received `count` bytes or the end of the stream.
    pub fn receive_bytes(&mut self, remote: &TcpStream, count: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.run_until(|| read_available(remote, &mut bytes) || bytes.len() >= count);
        bytes
    }
}

/// Appends what `remote` has received to `bytes`, and returns whether the stream has ended.
pub fn read_available(mut remote: &TcpStream, bytes: &mut Vec<u8>) -> bool {
    remote.set_nonblocking(true).unwrap();
    let result = remote.read_to_end(bytes);
    remote.set_nonblocking(false).unwrap();
    !result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Returns whether `remote` has received neither a byte nor a close.
pub fn is_silent(remote: &TcpStream) -> bool {
    let mut bytes = Vec::new();
    !read_available(remote, &mut bytes) && bytes.is_empty()
}

pub fn write_bytes(socket: &Socket, bytes: &[u8]) {
    socket.write_with(|output| output.extend_from_slice(bytes)).unwrap();
}

pub fn read_all(socket: &Socket) -> Vec<u8> {
    let mut input = Vec::new();
    socket.read_with(|bytes| {
        input.extend_from_slice(bytes);
        bytes.len()
    });
    input
}

pub fn create_pattern(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}
