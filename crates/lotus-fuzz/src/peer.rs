//! The peer transport: framing, the handshake and heartbeats.

use lotus_transport::handshake::{
    Authenticator, DialRequest, Handshake, MAX_HANDSHAKE_FRAME_LENGTH, Purpose,
};
use lotus_transport::wire::{
    Echo, Frame, FrameKind, Heartbeat, MAX_FRAME_LENGTH, decode_frame, encode_frame,
};
use lotus_transport::{ClusterId, fuzzing};
use lotus_types::NodeId;

/// Returns the valid frames at the start of `bytes`, each of which must encode to its own bytes.
fn split_frames(mut bytes: &[u8], limit: usize) -> Vec<Frame<'_>> {
    let mut frames = Vec::new();
    while let Ok(Some(frame)) = decode_frame(bytes, limit) {
        assert!(frame.payload.len() <= limit, "{frame:?} exceeds the limit of {limit}");
        let mut encoded = Vec::new();
        encode_frame(&mut encoded, frame.kind, |output| output.extend_from_slice(frame.payload));
        assert_eq!(decode_frame(&bytes[..encoded.len() - 1], limit), Ok(None));
        bytes = bytes.strip_prefix(&encoded[..]).expect("a frame encodes to its own bytes");
        frames.push(frame);
    }
    frames
}

/// Heartbeats survive a round trip, and no timestamp overflows an estimator.
pub fn check_frames(input: &[u8]) -> bool {
    let frames = split_frames(input, MAX_FRAME_LENGTH);
    let mut heartbeats = Vec::new();
    let is_valid = frames.iter().all(|frame| match frame.kind {
        FrameKind::Heartbeat => {
            Heartbeat::decode(frame.payload).map(|heartbeat| heartbeats.push(heartbeat)).is_ok()
        }
        _ => true,
    });
    for heartbeat in &heartbeats {
        let mut encoded = Vec::new();
        heartbeat.encode(&mut encoded);
        let payload = split_frames(&encoded, MAX_FRAME_LENGTH)[0].payload;
        assert_eq!(Heartbeat::decode(payload).as_ref(), Ok(heartbeat));
    }
    fuzzing::check_heartbeat_times(&heartbeats);
    is_valid && !frames.is_empty()
}

pub fn create_frame_seeds() -> Vec<Vec<u8>> {
    let mut heartbeats = Vec::new();
    for send_time in [1_000_000, u64::MAX] {
        let echo = Some(Echo { send_time: 900_000, receive_time: send_time - 1 });
        let claims = [(0, 1), (3, 2)].into_iter().collect();
        Heartbeat { send_time, echo, claims, ..Heartbeat::default() }.encode(&mut heartbeats);
    }
    vec![heartbeats]
}

/// Returns the dialer's and the acceptor's end, each with its output so far. Nonces are constant.
fn start_handshakes() -> [(Handshake, Vec<u8>); 2] {
    let create_authenticator = |node: u8| {
        Authenticator::new(ClusterId([1; 16]), [2; 32], NodeId(node.into()), &[3; 32], &[node; 32])
    };
    let request =
        DialRequest { acceptor: NodeId(1), relay: Some(NodeId(2)), purpose: Purpose::Link(7) };
    let mut hello = Vec::new();
    let dialer = create_authenticator(0).start_dialing(request, &mut hello);
    [(dialer, hello), (create_authenticator(1).start_accepting(), Vec::new())]
}

/// Returns whether `input` authenticates the remote end.
fn run_handshake((handshake, output): &mut (Handshake, Vec<u8>), input: &[u8]) -> bool {
    let frames = split_frames(input, MAX_HANDSHAKE_FRAME_LENGTH).into_iter();
    frames
        .map_while(|frame| handshake.handle_frame(frame, output).ok())
        .any(|hello| hello.is_some())
}

/// Runs a genuine handshake and returns both ends.
fn complete_handshakes() -> [(Handshake, Vec<u8>); 2] {
    let [mut dialer, mut acceptor] = start_handshakes();
    let hello_length = dialer.1.len();
    assert!(!run_handshake(&mut acceptor, &dialer.1));
    assert!(run_handshake(&mut dialer, &acceptor.1));
    assert!(run_handshake(&mut acceptor, &dialer.1[hello_length..]));
    [dialer, acceptor]
}

/// Only the hello for which a holder of the secret computed a proof is ever authenticated.
pub fn check_handshake(input: &[u8]) -> bool {
    start_handshakes().into_iter().enumerate().any(|(index, mut end)| {
        let is_authenticated = run_handshake(&mut end, input);
        if is_authenticated {
            assert_eq!(end.0.get_remote_hello(), complete_handshakes()[index].0.get_remote_hello());
        }
        is_authenticated
    })
}

pub fn create_handshake_seeds() -> Vec<Vec<u8>> {
    complete_handshakes().map(|(_, output)| output).into()
}
