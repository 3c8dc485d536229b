//! The lookup of long names.

use crate::harness::*;
use lotus_client::NameLookup;
use lotus_protocol::{ClientMessage, ServerMessage};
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

#[test]
fn states_a_long_name_on_each_connection_until_the_venue_answers_with_the_same() {
    let (name, other_name) = ("XYZ 270319P01229500", "XYZ 270922C03800500");
    let (mut session, symbol) = (Harness::log_in(), name.parse().unwrap());

    let actual = ["", other_name, name, name].map(|answer| {
        (0..2).for_each(|_| _ = session.machine.send(session.now, symbol, ORDER).unwrap());
        session.execute_commands();
        let is_statement =
            |message: &_| matches!(message, ClientMessage::NameRequest { name_hash: 1.., .. });
        let index = session.take_messages().iter().rposition(is_statement);
        session.deliver(ServerMessage::InstrumentName { symbol, name: answer.to_owned() });
        session.close();
        session.wait_for_login();
        session.deliver(create_login_accepted(session.now));
        index
    });

    assert_eq!(actual, [Some(0), Some(0), Some(0), None]);
    assert_eq!(symbol.to_string(), name);
}
