//! This test lowers the descriptor limit of its process, so it has a binary of its own.

#[expect(dead_code, reason = "the fixture is shared with the other tests")]
#[path = "driver/fixture.rs"]
mod fixture;

use std::io::Write;
use std::net::TcpStream;

use fixture::Fixture;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn listener_recovers_from_descriptor_exhaustion_while_connections_keep_working() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let set_limit = |limit| setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum });
    set_limit(64).unwrap();
    let mut fixture = Fixture::new();
    assert!(getrlimit(Resource::Nofile).current > Some(64), "the driver raises the limit");
    let (mut remote, socket) = fixture.connect_client();
    let _waiting = TcpStream::connect(fixture.port.address).unwrap();
    // Only the standard streams fit, so no descriptor that a starting thread closes can be reused.
    set_limit(3).unwrap();

    remote.write_all(b"x").unwrap();
    fixture.run_until(|| socket.get_input_length() == 1);
    fixture.run_briefly();
    assert!(fixture.listener.accept().is_none());

    set_limit(64).unwrap();
    assert!(fixture.accept_socket().is_connected());
}
