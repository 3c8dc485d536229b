//! A member whose codec a third party's compiler has generated from the schema.

use crate::venue::*;
use lotus_sbe_check::generated::{accepted::Accepted, executed::Executed, logout::Logout, types};
use lotus_sbe_check::generated::{
    login::LoginBuilder, login_accepted::LoginAccepted, logout_request::LogoutRequestBuilder,
};
use lotus_sbe_check::generated::{message_header::MessageHeader, new_order::NewOrderBuilder};
use lotus_types::Side;
use std::io::{Read, Write};
use std::net::TcpStream;

/// A connection that keeps the frames of both directions.
struct Member {
    stream: TcpStream,
    frames: Vec<Vec<u8>>,
}

impl Member {
    fn send_message(&mut self, mut message: Vec<u8>) {
        // `sbe_gen` does not read the schema's `id` attribute, and writes 0.
        message[4..6].copy_from_slice(&lotus_protocol::SCHEMA_ID.to_le_bytes());
        let frame = [&(message.len() as u16 + 2).to_le_bytes()[..], &message].concat();
        self.stream.write_all(&frame).unwrap();
        self.frames.push(frame);
    }

    /// Returns the body of the next message with `template_id`.
    fn receive_body(&mut self, template_id: u16) -> Vec<u8> {
        loop {
            let mut frame = vec![0; 2];
            self.stream.read_exact(&mut frame).unwrap();
            frame.resize(u16::from_le_bytes([frame[0], frame[1]]).into(), 0);
            self.stream.read_exact(&mut frame[2..]).unwrap();
            self.frames.push(frame.clone());
            let (header, body) = MessageHeader::parse_prefix(&frame[2..]).unwrap();
            if header.template_id == template_id {
                return body.to_vec();
            }
        }
    }
}

#[test]
fn independently_generated_codec_logs_in_and_trades() {
    let venue = Venue::start();
    let mut maker = venue.connect_client(0, 0);
    submit_action(&mut maker, create_order(1, Side::Sell, 100, "10.00"));
    let stream = TcpStream::connect(venue.cluster.get_config().nodes[0].order_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut member = Member { stream, frames: Vec::new() };

    let mut login = LoginBuilder::new();
    login.protocol_version(3).session(1).secret(venue.get_credentials(1).secret.0).login_epoch(1);
    login.partitions(|group| _ = group.entry(|entry| _ = entry.partition(2))).unwrap();
    member.send_message(login.finish_with_header());
    let body = member.receive_body(LoginAccepted::TEMPLATE_ID);
    let request_id = LoginAccepted::parse_prefix(&body).unwrap().0.first_request_id.get();
    let mut order = NewOrderBuilder::new();
    order.request_id(request_id).symbol(SYMBOL.0).order_id(9).price(100_500.into()).quantity(30);
    order.side(types::Side::BUY).time_in_force(types::TimeInForce::DAY);
    member.send_message(order.finish_with_header());

    let body = member.receive_body(Accepted::TEMPLATE_ID);
    let (accepted, _) = Accepted::parse_prefix(&body).unwrap();
    assert_eq!([accepted.request_id, accepted.order_id, accepted.price], [request_id, 9, 100_500]);
    let body = member.receive_body(Executed::TEMPLATE_ID);
    let (executed, _) = Executed::parse_prefix(&body).unwrap();
    assert_eq!([executed.price, executed.quantity, executed.open_quantity], [100_000, 30, 0]);
    assert_eq!((executed.symbol, executed.liquidity), (SYMBOL.0, types::Liquidity::TAKER));
    member.send_message(LogoutRequestBuilder::new().finish_with_header());
    let body = member.receive_body(Logout::TEMPLATE_ID);
    assert_eq!(Logout::parse_prefix(&body).unwrap().0.reason, types::LogoutReason::REQUESTED);
    assert!(lotus_sbe_check::compare_decoders(&member.frames) >= 8);
}
