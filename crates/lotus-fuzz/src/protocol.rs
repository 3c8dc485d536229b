//! The member protocol's codec, in both directions.

use crate::samples;
use lotus_protocol::{ClientMessage, MAX_MESSAGE_LENGTH, Message, ServerMessage};

/// Decodes output of the code under test, which must consist of whole, valid messages.
pub fn decode_output<M: Message>(mut bytes: &[u8]) -> Vec<M> {
    let mut messages = Vec::new();
    while !bytes.is_empty() {
        let (message, length) = M::decode_frame(bytes).expect("valid output").expect("whole frame");
        messages.push(message);
        bytes = &bytes[length..];
    }
    messages
}

/// Every message survives a round trip and depends on exactly the bytes of its frame, and the
/// decoder waits only for a frame that is incomplete and fits in an input buffer.
fn check_messages<M: Message>(mut bytes: &[u8]) -> bool {
    loop {
        let (message, length) = match M::decode_frame(bytes) {
            Ok(Some(decoded)) => decoded,
            Ok(None) => {
                if let Some(&prefix) = bytes.first_chunk() {
                    let frame_length = usize::from(u16::from_le_bytes(prefix));
                    let is_incomplete =
                        (bytes.len() + 1..=MAX_MESSAGE_LENGTH).contains(&frame_length);
                    assert!(
                        is_incomplete,
                        "frame_length {frame_length} waits in {} bytes",
                        bytes.len()
                    );
                }
                return bytes.is_empty();
            }
            Err(_) => return false,
        };
        assert_eq!(M::decode_frame(&bytes[..length - 1]), Ok(None));
        let expected = [message];
        assert_eq!(decode_output::<M>(&bytes[..length]), expected);
        assert_eq!(decode_output::<M>(&expected[0].encode_frame()), expected);
        bytes = &bytes[length..];
    }
}

pub fn check_client_messages(bytes: &[u8]) -> bool {
    check_messages::<ClientMessage>(bytes)
}

pub fn check_server_messages(bytes: &[u8]) -> bool {
    check_messages::<ServerMessage>(bytes)
}

pub fn create_client_seeds() -> Vec<Vec<u8>> {
    let messages = [samples::list_order_requests(), samples::list_feed_requests()].concat();
    messages.iter().map(Message::encode_frame).collect()
}

pub fn create_server_seeds() -> Vec<Vec<u8>> {
    let messages = [samples::list_order_responses(), samples::list_feed_responses()].concat();
    messages.iter().map(Message::encode_frame).collect()
}
