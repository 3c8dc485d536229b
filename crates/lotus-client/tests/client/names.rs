//! The lookup of long names.

use crate::harness::*;
use lotus_client::NameLookup;
use lotus_protocol::ServerMessage;
use lotus_types::{RequestId, Symbol};

#[test]
fn asks_again_for_a_name_after_an_empty_answer() {
    let (mut session, symbol) = (Harness::log_in(), Symbol([0x80, 1, 2, 3, 4, 5, 6, 7]));
    session.deliver(ServerMessage::InstrumentName { symbol, name: String::new() });

    let actual = [999, 1].map(|elapsed_ms| {
        session.now += elapsed_ms * MILLISECOND;
        session.deliver(ServerMessage::Pending { request_id: RequestId(1) });
        session.machine.needs_name(symbol)
    });

    assert_eq!(actual, [false, true]);
}
