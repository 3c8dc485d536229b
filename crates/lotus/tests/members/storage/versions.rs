//! Real nodes refuse the files and peers of another release.

use crate::venue::*;
use lotus_testing::retry_until_ok;
use lotus_transport::ClusterId;
use lotus_transport::handshake::{Authenticator, DialRequest, Hello, Purpose, VersionRange};
use lotus_types::NodeId;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

fn find_hello(bytes: &[u8]) -> usize {
    memchr::memmem::find(bytes, b"LOTP").unwrap()
}

#[test]
fn exits_on_a_data_file_of_another_format_version() {
    let venue = Venue::start();
    let directory = &venue.cluster.get_config().nodes[0].data_directory;
    venue.run_command("admin add-firm 7 Seven", 0);
    retry_until_ok(|| fs::metadata(directory.join("state")));
    venue.cluster.stop_nodes(&[0]).unwrap();

    for name in ["log/manifest", "state"] {
        let path = directory.join(name);
        let original_bytes = fs::read(&path).unwrap();
        let mut bytes = original_bytes.clone();
        bytes[8] = 99;
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &bytes[..60]) as u32;
        bytes[60..64].copy_from_slice(&checksum.to_le_bytes());
        fs::write(&path, &bytes).unwrap();

        venue.cluster.start_node(0).unwrap();

        let error = retry_until_ok(|| venue.cluster.check_running(0).err().ok_or("node 0 runs"));
        assert!(error.to_string().contains(&format!("{name} has format version 99")), "{error}");
        assert_eq!(fs::read(&path).unwrap(), bytes);
        fs::write(&path, original_bytes).unwrap();
    }
    let recording = venue.directory.path().join("newer.recording");
    fs::write(&recording, b"LOTUSREC\x63").unwrap();
    let text = venue.run_operator_command(&format!("journal check {}", recording.display()), 1);
    assert!(text.contains("not a recording of format version"), "{text}");
}

#[test]
fn refuses_peers_of_another_handshake_or_protocol_version() {
    let venue = Venue::start();
    let config = venue.cluster.get_config();
    let create_hello = |digest| {
        let mut authenticator =
            Authenticator::new(ClusterId(config.cluster_id), digest, NodeId(0), &[0; 32], &[0; 32]);
        authenticator.set_versions(VersionRange { min: 98, max: 99 });
        let request = DialRequest { acceptor: NodeId(1), relay: None, purpose: Purpose::Link(1) };
        let mut bytes = Vec::new();
        authenticator.start_dialing(request, &mut bytes);
        bytes
    };
    let assert_refusal = |hello: &[u8], expected: &str| {
        let mut stream = TcpStream::connect(config.nodes[1].peer_address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(hello).unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).unwrap();
        venue.wait_for_status(|status| {
            status.nodes[1].status["membership"]["last_refusal"].to_string().contains(expected)
        });
        Hello::decode(&response[find_hello(&response)..]).unwrap()
    };

    let mut hello = create_hello([0; 32]);
    let version_offset = find_hello(&hello) + 4;
    hello[version_offset] = 99;
    let response = assert_refusal(&hello, "uses format version 99");
    let hello = create_hello(response.identity.configuration_digest);
    assert_refusal(&hello, "supports protocol versions 98 to 99");
}

#[test]
fn refuses_a_logon_of_another_fix_version() {
    let venue = Venue::start();
    let body = "35=A|34=1|49=0|52=20270101-00:00:00|56=LOTUS|98=0|108=30|";
    let message = format!("8=FIX.4.2|9={}|{body}", body.len()).replace('|', "\x01");
    let checksum = message.bytes().fold(0, u8::wrapping_add);
    let mut stream =
        TcpStream::connect(venue.cluster.get_config().list_fix_addresses()[0]).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();

    stream.write_all(format!("{message}10={checksum:03}\x01").as_bytes()).unwrap();

    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.contains("BeginString must be FIX.4.4"), "{response}");
}
