//! The FIX port: framing, the session layer and the translation of requests, across reconnects.

use crate::chunks::{create_step, join_chunks, split_steps};
use lotus_fix::{
    Acceptor, AcceptorContext, Effect, Frame, Logon, Message, StoredState, split_frame,
};
use lotus_types::{PartitionId, RefuseReason, Timestamp};

/// Without this bit, a payload is the body of a message, and gets a valid length and checksum.
const RAW: u8 = 1;
const RECONNECT: u8 = 1 << 1;
const ADVANCE_TIME: u8 = 1 << 2;
const COMPLETE_REPLAY: u8 = 1 << 3;
const HEADER: &str = "49=1|56=LOTUS|52=20270115-08:00:00.000|";

#[derive(Default)]
struct Gateway {
    context: AcceptorContext,
    acceptor: Option<Acceptor>,
    checkpoint: Vec<u8>,
    /// The number of the connection's `Logon`, or of its last submitted request.
    last_number: u32,
    has_request: bool,
}

impl Gateway {
    fn handle_message(&mut self, message: &Message) {
        let output = &mut self.context.output;
        let (now, stored) = (
            output.now,
            StoredState { checkpoint: &self.checkpoint, login_epoch: output.wall_time.0 / 1000 },
        );
        match &mut self.acceptor {
            Some(acceptor) => {
                let mut result = acceptor.handle_message(&mut self.context, message, now);
                while result.is_ok() && acceptor.has_ready_message() {
                    result = acceptor.handle_ready_message(&mut self.context);
                }
                if result.is_err() {
                    self.close_connection();
                }
            }
            None => match Logon::decode(message, now, output.wall_time)
                .and_then(|mut logon| logon.check(stored).map(|()| logon))
            {
                Ok(logon) => {
                    self.acceptor = Some(Acceptor::new(logon, stored, 1, output).unwrap());
                    self.last_number = message.get_number().unwrap();
                }
                Err(error) => Logon::refuse(output, message, format_args!("{error:?}")),
            },
        }
        self.poll_acceptor();
    }

    fn poll_acceptor(&mut self) {
        let (Some(acceptor), context) = (&mut self.acceptor, &mut self.context) else { return };
        while let Some(effect) = context.effects.pop_front() {
            let Effect::Submit(request) = effect else { continue };
            let number = request.label.message_number;
            assert!(number > self.last_number, "submitted {number} after {}", self.last_number);
            (self.last_number, self.has_request) = (number, true);
            acceptor.handle_refusal(context, &request.label, (RefuseReason::Overloaded, 1));
        }
        let mut result =
            acceptor.poll(context, None).map(|time| assert!(time > context.output.now));
        if let Some(checkpoint) = acceptor.take_checkpoint() {
            self.checkpoint = checkpoint;
            result = result.and_then(|()| acceptor.handle_checkpoint_stored(context));
        }
        if result.is_err() {
            self.close_connection();
        }
    }

    fn close_connection(&mut self) {
        self.context.effects.clear();
        let output = &mut self.context.output;
        if let Some(checkpoint) =
            self.acceptor.take().and_then(|old| old.close(output, Some("end")))
        {
            self.checkpoint = checkpoint;
        }
    }
}

fn create_frame(body: &[u8]) -> Vec<u8> {
    let mut frame = [format!("8=FIX.4.4\x019={}\x01", body.len()).as_bytes(), body].concat();
    let checksum = frame.iter().fold(0_u8, |sum, &byte| sum.wrapping_add(byte));
    frame.extend(format!("10={checksum:03}\x01").bytes());
    frame
}

/// Whatever a member sends, every response is a valid frame, no timer is due at once, and requests
/// are submitted in order, once, and only from after the `Logon`. Returns whether one was.
pub fn check_session(input: &[u8]) -> bool {
    let (mut gateway, mut unread) = (Gateway::default(), Vec::new());
    gateway.context.output.wall_time = Timestamp(1_800_000_000_000_000_000);
    for (operation, payload) in split_steps(input) {
        if operation & RECONNECT != 0 {
            (gateway.acceptor, unread) = (None, Vec::new());
        }
        gateway.context.output.now += if operation & ADVANCE_TIME != 0 { 1_000_000_000 } else { 1 };
        unread.extend(if operation & RAW != 0 { payload.to_vec() } else { create_frame(payload) });
        let mut offset = 0;
        loop {
            offset += match split_frame(&unread[offset..]) {
                Frame::Incomplete => break,
                Frame::Garbled(length) => length,
                Frame::TooLong => unread.len() - offset,
                Frame::Message(message) => {
                    gateway.handle_message(&message);
                    message.get_bytes().len()
                }
            };
        }
        unread.drain(..offset);
        if let Some(acceptor) =
            gateway.acceptor.as_mut().filter(|_| operation & COMPLETE_REPLAY != 0)
        {
            acceptor.handle_replay_complete(&mut gateway.context, PartitionId(0), 0);
        }
        gateway.poll_acceptor();
        let mut output = &std::mem::take(&mut gateway.context.output.bytes)[..];
        while !output.is_empty() {
            let Frame::Message(message) = split_frame(output) else { panic!("sent {output:?}") };
            assert_eq!(message.check_syntax(), Ok(()), "sent {output:?}");
            output = &output[message.get_bytes().len()..];
        }
    }
    gateway.has_request
}

/// Sends every message type, with a gap, and recovers on a second connection.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let logon = format!("98=0|108=2|554={}|", "ab".repeat(32));
    let order = "11=a|55=AAPL|54=1|38=100|40=2|44=1.25|59=1|18=6|111=10|";
    let resent_order = format!("43=Y|122=20270115-08:00:00|{order}");
    let steps = [
        (0, "A", 1, logon.as_str()),
        (0, "D", 2, order),
        (0, "G", 4, "11=b|41=a|55=AAPL|54=1|38=50|40=2|44=1.5|"),
        (0, "4", 3, "123=Y|36=4|"),
        (ADVANCE_TIME, "F", 5, "11=c|41=b|55=AAPL|54=1|"),
        (0, "H", 6, "11=b|55=AAPL|54=1|790=s|"),
        (0, "q", 7, "11=d|530=7|"),
        (0, "2", 8, "7=1|16=0|"),
        (0, "1", 9, "112=ReplayComplete|"),
        (RECONNECT, "A", 10, &format!("{logon}789=3|")),
        (COMPLETE_REPLAY, "D", 2, &resent_order),
        (0, "0", 11, "112=7|"),
        (0, "5", 12, ""),
    ]
    .map(|(operation, kind, number, fields)| {
        let body = format!("35={kind}|34={number}|{HEADER}{fields}").replace('|', "\x01");
        create_step(operation, body.as_bytes())
    });
    vec![join_chunks(&steps), join_chunks(&steps[..4])]
}
