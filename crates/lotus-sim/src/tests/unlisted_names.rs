//! Requests in long names that no instrument has.

use super::fix_requests::FixConnection;
use super::logins::{Connection, GATEWAYS, run_script_with_options, run_script_with_plan};
use super::requests::set_default_limits;
use super::scenarios::{ROUND_TRIP, create_order};
use crate::plan::Plan;
use crate::simulation::{Simulation, Verdict};
use lotus_protocol::{ClientMessage, ServerMessage};
use lotus_types::{
    Instrument, Price, Quantity, RejectReason, ReportKind, Side, StatedName, Symbol,
};

/// Both have the same key.
const LISTED_NAME: &str = "XYZ 270922C03800500";
const COLLIDING_NAME: &str = "XYZ 270319P01229500";

fn format_order(name: &str) -> String {
    format!("11={}|55={name}|54=2|38=1|40=2|44=0.005", name.replace(' ', ""))
}

fn format_quote(name: &str) -> String {
    format!("117=q|293=1|294=1|296=1|302=s|295=1|299=e|55={name}|132=0.004|133=0.005")
}

/// Runs `script` while the first gateway has yet to learn of the listing of `LISTED_NAME`.
fn run_with_outdated_gateway(script: impl FnOnce(&mut Simulation, Symbol) -> Verdict) {
    let symbol = LISTED_NAME.parse().unwrap();
    let adjust_plan = |plan: &mut Plan| {
        set_default_limits(&mut plan.venue);
        plan.instruments[0] = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
    };
    let violations = run_script_with_plan(0, adjust_plan, |simulation| {
        simulation.nodes[GATEWAYS[0]].hidden_key = Some(symbol);
        script(simulation, symbol)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn repeats_the_fix_rejections_of_unlisted_names_with_those_names() {
    let script = |simulation: &mut Simulation| {
        let mut first = FixConnection::log_on(simulation, 1);
        first.send_message(simulation, "D", 2, &format_order("XC 270115C160"));
        first.send_message(simulation, "i", 3, &format_quote("XD 270115C160"));
        first.expect_message(simulation, "35=b|55=XD 270115C160")?;
        first.expect_message(simulation, "150=8|55=XC 270115C160")?;
        // These displace both names in the process, which then equals that of another gateway.
        for name in ["XC 270115C165", "XD 270115C165"] {
            Symbol::parse_untrusted(name).unwrap();
        }
        simulation.network.close(first.endpoint, simulation.now);
        simulation.run_for(ROUND_TRIP)?;

        let mut second = FixConnection::log_on(simulation, 4);

        second.expect_message(simulation, "97=Y|150=8|55=XC 270115C160")?;
        second.expect_message(simulation, "97=Y|35=b|55=XD 270115C160")
    };
    assert_eq!(run_script_with_options(0, set_default_limits, script), Vec::<String>::new());
}

#[test]
fn keeps_a_fix_request_out_of_the_book_of_another_name_that_its_gateway_lacks() {
    run_with_outdated_gateway(|simulation, _| {
        let mut connection = FixConnection::log_on(simulation, 1);

        connection.send_message(simulation, "D", 2, &format_order(COLLIDING_NAME));
        connection.send_message(simulation, "D", 3, &format_order(LISTED_NAME));
        connection.send_message(simulation, "i", 4, &format_quote(COLLIDING_NAME));

        connection.expect_message(simulation, "379=XYZ270319P01229500|380=4")?;
        connection.expect_message(simulation, "11=XYZ270922C03800500|150=0")?;
        connection.expect_message(simulation, &format!("35=b|55={COLLIDING_NAME}|368=1"))
    });
}

#[test]
fn keeps_a_native_order_out_of_the_book_of_another_name_that_its_gateway_lacks() {
    run_with_outdated_gateway(|simulation, symbol| {
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;

        for (id, name) in [(1, COLLIDING_NAME), (2, LISTED_NAME)] {
            let name_hash = StatedName::from_text(symbol, name.parse().unwrap()).hash;
            connection.send_message(simulation, &ClientMessage::NameRequest { symbol, name_hash });
            connection.send_requests(simulation, id, [(symbol, create_order(id, Side::Sell, 10))]);
        }

        let messages = connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let outcomes = messages.iter().filter_map(|message| match message {
            ServerMessage::Invalid { reason, .. } => Some(Err(*reason)),
            ServerMessage::Report(report) => match report.kind {
                ReportKind::Accepted { order_id, .. } => Some(Ok(order_id.0)),
                _ => None,
            },
            _ => None,
        });
        assert_eq!(Vec::from_iter(outcomes), [Err(RejectReason::UnknownSymbol), Ok(2)]);
        Ok(())
    });
}
