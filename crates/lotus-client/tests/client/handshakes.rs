//! TLS handshakes of a poller that has enough machines to run them on other threads.

use crate::harness::*;
use crate::sockets::{TIMEOUT, create_options};
use lotus_client::*;
use lotus_protocol::Message;
use lotus_tls::{Authority, TlsServer};
use std::io::{self, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::{fs, thread};

const SESSION_COUNT: usize = 130;

/// Returns the paths of a new authority's certificate, and of a node's certificate and key.
fn create_certificates(name: &str) -> [String; 2] {
    let root = Authority::generate(name).unwrap();
    let authority = Authority::load(&root.certificate, &root.key).unwrap().unwrap();
    let node = authority.issue_certificate("node", &["127.0.0.1".into()]).unwrap();
    [("ca", root.certificate), ("node", node.certificate + &node.key)].map(|(kind, text)| {
        let path = format!("{}/{name}-{kind}.pem", env!("CARGO_TARGET_TMPDIR"));
        fs::write(&path, text).unwrap();
        path
    })
}

/// Answers the first plaintext with `LoginAccepted`.
fn serve_connection(mut stream: TcpStream, server: &TlsServer) -> io::Result<()> {
    let (mut session, mut buffer) = (server.start_session()?, [0; 4096]);
    let mut reply = create_login_accepted(0).encode_frame();
    while let length @ 1.. = stream.read(&mut buffer)? {
        let mut output = Vec::new();
        session.decrypt(&buffer[..length], |_| output.append(&mut reply))?;
        session.write(&stream, &output)?;
    }
    Ok(())
}

fn start_gateway(node_path: &str) -> SocketAddr {
    let server = TlsServer::load(node_path.as_ref(), node_path.as_ref()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().take(SESSION_COUNT) {
            let server = server.clone();
            thread::spawn(move || serve_connection(stream?, &server));
        }
    });
    address
}

#[test]
fn logs_in_only_at_the_gateway_whose_certificate_it_trusts() {
    let [ca_path, trusted_path] = create_certificates("trusted");
    let [_, foreign_path] = create_certificates("foreign");
    let gateways = [foreign_path, trusted_path].map(|path| start_gateway(&path));
    let mut poller = Poller::with_tls(&TlsOptions::with_ca_file(ca_path)).unwrap();
    let now = poller.get_time();
    for _ in 0..SESSION_COUNT {
        poller.add(SessionState::new(create_options(&gateways), None, now, WALL_TIME));
    }
    (0..SESSION_COUNT).for_each(|index| poller.get_mut(index).connect(now));

    let mut actual_gateways = Vec::new();
    while actual_gateways.len() < SESSION_COUNT {
        assert!(poller.get_time() < now + TIMEOUT.as_nanos() as u64, "{actual_gateways:?}");
        let handle_event = |_, _, event| {
            if let SessionEvent::LoggedIn { gateway, .. } = event {
                actual_gateways.push(gateway);
            }
        };
        poller.poll(TIMEOUT, handle_event).unwrap();
    }

    assert_eq!(actual_gateways, [gateways[1]; SESSION_COUNT]);
    let (address, error) = poller.get_last_error().unwrap();
    assert!(*address == gateways[0] && error.to_string().contains("certificate"), "{error}");
}
