//! Times handshakes and records in memory, without system calls.
//!
//! Run it with `cargo bench -p lotus-tls`.

use lotus_tls::{Authority, TlsClient, TlsOptions, TlsServer, TlsSession};
use std::time::{Duration, Instant};

const HANDSHAKE_COUNT: u32 = 100;
const RECORD_COUNT: u32 = 10_000;

/// One end of a connection, with its running time and its last output.
struct Endpoint {
    session: TlsSession,
    time: Duration,
    output: Vec<u8>,
}

impl Endpoint {
    fn start(start_session: impl FnOnce() -> TlsSession) -> Self {
        let start = Instant::now();
        Self { session: start_session(), time: start.elapsed(), output: Vec::new() }
    }

    /// Decrypts `input`, which must yield `expected`, and encrypts `plaintext`.
    fn exchange_bytes(&mut self, input: &[u8], expected: &[u8], plaintext: &[u8]) {
        let (start, mut rest) = (Instant::now(), expected);
        self.session.decrypt(input, |bytes| rest = rest.strip_prefix(bytes).unwrap()).unwrap();
        assert!(rest.is_empty());
        self.output.clear();
        self.session.write(&mut self.output, plaintext).unwrap();
        self.time += start.elapsed();
    }
}

fn run_handshake(client: &TlsClient, server: &TlsServer) -> (Endpoint, Endpoint) {
    let address = ([127, 0, 0, 1], 1).into();
    let mut client = Endpoint::start(|| client.start_session(address).unwrap().unwrap());
    let mut server = Endpoint::start(|| server.start_session().unwrap());
    while server.session.is_handshaking() {
        client.exchange_bytes(&server.output, &[], &[]);
        server.exchange_bytes(&client.output, &[], &[]);
    }
    (client, server)
}

/// It is never inlined, so that Callgrind can split its counts here.
#[inline(never)]
fn print_result(name: &str, client_time: Duration, server_time: Duration) {
    println!("{name}: client {client_time:.2?}, server {server_time:.2?}");
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let root = Authority::generate("bench").unwrap();
    let authority = Authority::load(&root.certificate, &root.key).unwrap().unwrap();
    let node = authority.issue_certificate("node", &["127.0.0.1".into()]).unwrap();
    let (ca_file, node_file) = (directory.path().join("ca"), directory.path().join("node"));
    std::fs::write(&ca_file, root.certificate).unwrap();
    std::fs::write(&node_file, node.certificate + &node.key).unwrap();
    let client = TlsClient::load(&TlsOptions::with_ca_file(ca_file)).unwrap();
    let server = TlsServer::load(&node_file, &node_file).unwrap();

    for (name, count) in [("first handshake", 1), ("handshake", HANDSHAKE_COUNT)] {
        let (mut client_time, mut server_time) = (Duration::ZERO, Duration::ZERO);
        for (client, server) in (0..count).map(|_| run_handshake(&client, &server)) {
            client_time += client.time;
            server_time += server.time;
        }
        print_result(name, client_time / count, server_time / count);
    }
    let (mut client, mut server) = run_handshake(&client, &server);
    for length in [80, 1024, 16_384] {
        let message = vec![7; length];
        (client.time, server.time) = Default::default();
        for _ in 0..RECORD_COUNT {
            client.exchange_bytes(&[], &[], &message);
            server.exchange_bytes(&client.output, &message, &message);
            client.exchange_bytes(&server.output, &message, &[]);
        }
        let name = format!("{length} bytes each way");
        print_result(&name, client.time / RECORD_COUNT, server.time / RECORD_COUNT);
    }
}
