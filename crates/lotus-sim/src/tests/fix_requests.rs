//! FIX requests that the simulated member never sends. Messages are text, with `|` as the delimiter.

use super::logins::{
    ADDED_SESSION, Connection, GATEWAYS, PARTITION_COUNT, TARGET, add_session, check_messages,
    describe_messages, run_script_with_plan,
};
use super::scenarios::{ROUND_TRIP, create_order};
use crate::clock::WALL_TIME_ORIGIN;
use crate::fault::{Fault, list_links};
use crate::network::{EndpointId, Segment, Service, get_address};
use crate::plan::SECRET;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_access::ReferenceChange;
use lotus_fix::{CompId, Link, Output, VENUE_COMP_ID};
use lotus_types::{Action, OrderId, Price, Quantity, SessionId, Side, Symbol, Timestamp};

const TERMS: &str = "54=2|40=2|44=0.005";

pub(super) struct FixConnection {
    session: SessionId,
    pub endpoint: EndpointId,
    input: String,
    /// How far its clock is ahead.
    clock_offset: u64,
}

impl FixConnection {
    /// Sends a `Logon` of session 0 as the message `number`.
    pub fn log_on(simulation: &mut Simulation, number: u32) -> Self {
        Self::log_on_with_offset(simulation, number, 0)
    }

    /// Restarts the numbers, so that the unconfirmed reports are sent again.
    fn log_on_with_reset(simulation: &mut Simulation) -> Self {
        let connection = Self::connect(simulation, 0);
        let fields = format!("98=0|108=30|141=Y|554={}", SECRET.expose_hex());
        connection.send_message(simulation, "A", 1, &fields);
        connection
    }

    fn connect(simulation: &mut Simulation, clock_offset: u64) -> Self {
        Self { clock_offset, ..Self::connect_to(simulation, GATEWAYS[0]) }
    }

    pub fn connect_to(simulation: &mut Simulation, gateway: usize) -> Self {
        let (host, address) =
            (simulation.plan.get_member_host(0), get_address(gateway, Service::Fix));
        let endpoint = simulation.network.connect(host, address, simulation.now);
        Self { session: SessionId(0), endpoint, input: String::new(), clock_offset: 0 }
    }

    fn log_on_with_offset(simulation: &mut Simulation, number: u32, clock_offset: u64) -> Self {
        let connection = Self::connect(simulation, clock_offset);
        connection.send_message(
            simulation,
            "A",
            number,
            &format!("98=0|108=30|554={}", SECRET.expose_hex()),
        );
        connection
    }

    pub fn send_message(
        &self,
        simulation: &mut Simulation,
        message_type: &str,
        number: u32,
        fields: &str,
    ) {
        let sender_id = self.session.0.to_string();
        let (mut output, ids) = (
            Output::default(),
            [sender_id.as_str(), VENUE_COMP_ID].map(|id| CompId::from(id).unwrap()),
        );
        output.wall_time = Timestamp(WALL_TIME_ORIGIN + simulation.now + self.clock_offset);
        Link::new(ids, 1, number, 30, 0).send_message(&mut output, message_type, |writer| {
            for (tag, value) in fields.split('|').filter_map(|field| field.split_once('=')) {
                writer.put_text(tag.parse().unwrap(), value);
            }
        });
        assert_eq!(
            simulation.network.send(self.endpoint, &output.bytes, simulation.now),
            output.bytes.len()
        );
    }

    /// Sends a request for an instrument of the partition `TARGET`.
    fn send_request(
        &self,
        simulation: &mut Simulation,
        message_type: &str,
        number: u32,
        fields: &str,
    ) {
        let symbol = simulation.plan.probe_symbols[usize::from(TARGET)];
        self.send_message(
            simulation,
            message_type,
            number,
            &format!("55={symbol}|{TERMS}|{fields}"),
        );
    }

    /// Waits for a `TestRequest`, and returns its id.
    pub fn receive_test_request(
        &mut self,
        simulation: &mut Simulation,
    ) -> Result<String, Vec<String>> {
        self.expect_message(simulation, "35=1")?;
        let (_, rest) = self.input.rsplit_once("|112=").expect("a TestRequest has an id");
        Ok(rest.chars().take_while(|&character| character != '|').collect())
    }

    /// Waits for a message that has all of `fields`.
    pub fn expect_message(&mut self, simulation: &mut Simulation, fields: &str) -> Verdict {
        simulation.poll_until(
            10 * ROUND_TRIP,
            MILLISECOND,
            |Simulation { network, now, .. }| {
                while let Some((_, segment)) = network.receive(self.endpoint, *now, || usize::MAX) {
                    if let Segment::Data(bytes) = segment {
                        self.input += &String::from_utf8_lossy(&bytes).replace('\x01', "|");
                    }
                }
                let has_fields = |text: &str| {
                    // The network can split a message, whose last field is the checksum.
                    text.split_once("|10=").is_some_and(|(_, checksum)| checksum.contains('|'))
                        && fields.split('|').all(|field| text.contains(&format!("|{field}|")))
                };
                let is_found = self.input.split("8=FIX.4.4").any(has_fields);
                is_found.then_some(()).ok_or(format!("expected {fields}, got {}", self.input))
            },
        )
    }
}

/// The text tells it from the 380=1 of an order whose state is not retained.
const AMBIGUOUS_CANCEL: &str = "35=j|379=c|380=1|58=OrigClOrdID (41) is ambiguous because it may be \
    that of a failed replace; cancel under the ClOrdID of the order's last report";

fn run_scenario(script: impl FnOnce(&mut Simulation) -> Verdict) {
    let adjust_plan = |plan: &mut crate::plan::Plan| {
        super::requests::set_default_limits(&mut plan.venue);
        plan.protection.rate_limits.mass_cancel_rate = 1;
    };
    assert_eq!(run_script_with_plan(0, adjust_plan, script), Vec::<String>::new());
}

#[test]
fn throttles_all_parts_of_a_mass_cancel_or_none() {
    run_scenario(|simulation| {
        let (mut connection, symbol) =
            (FixConnection::log_on(simulation, 1), simulation.plan.probe_symbols[0]);
        connection.send_message(simulation, "q", 2, "11=a|530=7");
        connection.send_message(simulation, "q", 3, &format!("11=b|530=1|55={symbol}"));
        connection.send_message(simulation, "D", 4, &format!("11=c|55={symbol}|38=1|{TERMS}"));
        connection.expect_message(simulation, "150=0")?;

        connection.send_message(simulation, "q", 5, "11=d|530=7");
        connection.expect_message(simulation, "379=d|380=4")?;
        let delay = connection.input.rsplit("retry_after_us=").next().unwrap().split('|').next();
        simulation.run_for(delay.unwrap().parse::<u64>().unwrap() * 1000)?;
        connection.send_message(simulation, "q", 6, "11=e|530=7");

        connection.expect_message(simulation, "35=r|11=e|531=7|533=1")
    });
}

#[test]
fn accepts_a_logon_that_overtakes_the_close_of_the_previous_connection() {
    run_scenario(|simulation| {
        let mut first = FixConnection::log_on(simulation, 1);
        first.expect_message(simulation, "35=A")?;
        let mut second = FixConnection::log_on(simulation, 2);
        simulation.run_for(3 * ROUND_TRIP)?;
        first.send_request(simulation, "D", 2, "11=a|38=9");
        first.expect_message(simulation, "150=0")?;

        simulation.network.close(first.endpoint, simulation.now);

        second.expect_message(simulation, "35=A")
    });
}

#[test]
fn explains_a_logon_whose_sending_time_is_not_after_the_previous_one() {
    run_scenario(|simulation| {
        let mut first = FixConnection::log_on_with_offset(simulation, 1, 30_000 * MILLISECOND);
        first.expect_message(simulation, "35=A")?;
        simulation.network.close(first.endpoint, simulation.now);
        simulation.run_for(ROUND_TRIP)?;

        FixConnection::log_on(simulation, 2).expect_message(simulation, "35=5|34=1")
    });
}

#[test]
fn executes_a_cancel_that_fills_a_gap_after_an_idle_period() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 1);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        simulation.run_for(2000 * MILLISECOND)?;
        connection.send_message(simulation, "0", 4, "");
        connection.send_request(simulation, "F", 3, "11=b|41=a");

        connection.expect_message(simulation, "150=4|11=b")
    });
}

#[test]
fn keeps_the_label_of_a_held_order_whose_request_id_another_partition_replays() {
    run_scenario(|simulation| {
        let send_native_orders = |simulation: &mut Simulation, partition, order_count| {
            let epoch = (WALL_TIME_ORIGIN + simulation.now) / 1000;
            let mut native =
                Connection::log_in_as(simulation, SessionId(0), GATEWAYS[0], epoch, Vec::new());
            for id in 1..=order_count {
                native.send_order(simulation, partition, id);
                native.receive_messages(simulation, MILLISECOND)?;
            }
            native.close(simulation);
            simulation.run_for(ROUND_TRIP)
        };
        // Two connections' orders have this `SendingTime`, and so the same request id.
        let sending_time = simulation.now + 30 * SECOND;
        send_native_orders(simulation, 0, 300)?;
        let mut first = FixConnection::log_on(simulation, 1);
        first.expect_message(simulation, "150=0|11=300")?;
        first.clock_offset = sending_time - simulation.now;
        let fields = format!("55={}|{TERMS}|11=old|38=1", simulation.plan.probe_symbols[0]);
        first.send_message(simulation, "D", 2, &fields);
        first.expect_message(simulation, "150=0|11=old")?;
        simulation.network.close(first.endpoint, simulation.now);
        simulation.run_for(ROUND_TRIP)?;
        // The replay of `TARGET` takes longer than that of partition 0.
        send_native_orders(simulation, TARGET, 1000)?;
        let links = list_links(&GATEWAYS, &Vec::from_iter(0..GATEWAYS[0]));
        simulation.start_fault(&Fault::Delay { links, delay: 5 * MILLISECOND });

        let mut second = FixConnection::log_on_with_reset(simulation);
        second.expect_message(simulation, &format!("17={TARGET}-1-0"))?;
        second.clock_offset = sending_time - simulation.now;
        second.send_request(simulation, "D", 2, "11=new|38=1");

        second.expect_message(simulation, "150=0|11=old")?;
        second.expect_message(simulation, "150=0|11=new")
    });
}

#[test]
fn cancels_an_order_by_a_replace_that_was_refused_after_a_logon() {
    run_scenario(|simulation| {
        let mut first = FixConnection::log_on(simulation, 1);
        first.send_request(simulation, "D", 2, "11=a|38=9");
        first.expect_message(simulation, "150=0")?;
        simulation.network.close(first.endpoint, simulation.now);
        simulation.run_for(ROUND_TRIP)?;

        let mut second = FixConnection::log_on(simulation, 4);
        second.send_message(simulation, "4", 1, "123=Y|36=3");
        second.send_request(simulation, "G", 3, "11=b|41=a|38=8");
        second.expect_message(simulation, "379=b|380=4")?;
        second.send_request(simulation, "F", 5, "11=c|41=b");

        second.expect_message(simulation, "150=4|11=c|41=a")
    });
}

/// The message type that makes another session buy one share instead.
const OTHER_FIRMS_ORDER: &str = "";

/// Sends `requests` from message 2 on, resends the last but one after a new logon, and
/// expects the response `expected` to a cancel of `b`.
fn cancel_after_resend(requests: &[(&str, &str)], is_lost: bool, expected: &str) {
    run_scenario(|simulation| {
        let symbol = simulation.plan.probe_symbols[usize::from(TARGET)];
        let (first, resent_number) = (FixConnection::log_on(simulation, 1), requests.len() as u32);
        let format_fields = |fields: &str| {
            let order_type = if fields.contains("|40=") { "" } else { "|40=2" };
            format!("55={symbol}{order_type}|38=1|{fields}")
        };
        for (number, &(message_type, fields)) in (2..).zip(requests) {
            match is_lost && number == resent_number {
                true => first.send_message(simulation, "0", number, ""),
                false if message_type == OTHER_FIRMS_ORDER => {
                    first.send_message(simulation, "0", number, "");
                    let epoch = (WALL_TIME_ORIGIN + simulation.now) / 1000;
                    let session = SessionId(simulation.plan.member_count as u32 + 1);
                    let other =
                        Connection::log_in_as(simulation, session, GATEWAYS[0], epoch, Vec::new());
                    simulation.run_for(2 * ROUND_TRIP)?;
                    other.send_action(simulation, TARGET, 1, create_order(1, Side::Buy, 1));
                }
                false => {
                    first.send_message(simulation, message_type, number, &format_fields(fields))
                }
            }
            simulation.run_for(ROUND_TRIP)?;
        }
        simulation.network.close(first.endpoint, simulation.now);
        simulation.run_for(ROUND_TRIP)?;

        let logon_number = requests.len() as u32 + 2;
        let mut second = FixConnection::log_on(simulation, logon_number);
        second.send_message(simulation, "4", 1, &format!("123=Y|36={resent_number}"));
        let fields = format_fields(requests[resent_number as usize - 2].1);
        second.send_message(simulation, "G", resent_number, &fields);
        second.send_message(
            simulation,
            "4",
            resent_number + 1,
            &format!("123=Y|36={}", logon_number + 1),
        );
        // A replayed report with the same ids prevents a refusal.
        let is_reused = requests.iter().filter(|request| request.0 == "G").count() > 1;
        let loss = if is_reused { "379=b|380=0" } else { "379=b|380=4" };
        second.expect_message(simulation, if is_lost { loss } else { "35=9|11=b" })?;
        simulation.run_for(ROUND_TRIP)?;
        second.send_request(simulation, "F", logon_number + 1, "11=c|41=b");

        second.expect_message(simulation, expected)?;
        if expected != AMBIGUOUS_CANCEL {
            return Ok(());
        }
        // A further failed replace inherits the ambiguity, and neither cancel has removed the order.
        second.send_request(simulation, "G", logon_number + 2, "11=d|41=b|38=8");
        second.send_request(simulation, "F", logon_number + 3, "11=e|41=d");
        second.expect_message(simulation, &expected.replace("379=c", "379=e"))?;
        second.send_request(simulation, "F", logon_number + 4, "11=f|41=a");
        second.expect_message(simulation, "150=4|11=f|41=a")
    });
}

#[test]
fn cancels_no_other_order_after_a_resent_replace_onto_an_id_that_was_then_filled() {
    let requests = [
        ("D", "11=a|54=2|44=0.005"),
        ("D", "11=b|54=2|44=0.004"),
        ("G", "11=b|41=a|54=2|44=0.006"),
        ("D", "11=i|54=1|44=0.004|59=3"),
    ];
    for is_lost in [false, true] {
        cancel_after_resend(&requests, is_lost, "35=9|11=c|39=2");
    }
}

#[test]
fn cancels_no_other_order_after_a_resent_replace_onto_the_id_of_a_stop_that_was_then_filled() {
    let requests = [
        ("D", "11=a|54=2|44=0.009"),
        ("D", "11=m|54=2|44=0.004"),
        ("D", "11=b|54=1|44=0.005|40=4|99=0.004"),
        ("D", "11=n|54=2|44=0.005"),
        ("G", "11=b|41=a|54=2|44=0.008"),
        ("D", "11=i|54=1|44=0.004|59=3"),
    ];
    for is_lost in [false, true] {
        cancel_after_resend(&requests, is_lost, "35=9|11=c|39=2");
    }
}

#[test]
fn cancels_no_order_that_another_login_has_entered_under_the_old_id_of_a_resent_replace() {
    for is_lost in [false, true] {
        run_scenario(|simulation| {
            let (first, replace) = (FixConnection::log_on(simulation, 1), "11=8|41=7|38=0");
            first.send_request(simulation, "D", 2, "11=7|38=9");
            first.send_request(simulation, if is_lost { "0" } else { "G" }, 3, replace);
            simulation.run_for(2 * ROUND_TRIP)?;
            let epoch = (WALL_TIME_ORIGIN + simulation.now) / 1000;
            let native =
                Connection::log_in_as(simulation, SessionId(0), GATEWAYS[1], epoch, Vec::new());
            simulation.run_for(2 * ROUND_TRIP)?;
            let cancel = Action::Cancel { order_id: OrderId(7), side: Side::Sell };
            native.send_action(simulation, TARGET, 1, cancel);
            native.send_action(simulation, TARGET, 2, create_order(7, Side::Buy, 5));
            simulation.run_for(2 * ROUND_TRIP)?;

            let mut second = FixConnection::log_on(simulation, 4);
            second.send_message(simulation, "4", 1, "123=Y|36=3");
            second.send_request(simulation, "G", 3, replace);
            second.expect_message(simulation, "150=0|11=7|54=1")?;
            simulation.run_for(2 * ROUND_TRIP)?;
            second.send_request(simulation, "F", 5, "11=c|41=8");

            second.expect_message(simulation, AMBIGUOUS_CANCEL)
        });
    }
}

#[test]
fn gives_no_order_status_for_the_cancel_of_a_replace_whose_gateway_stored_no_last_checkpoint() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 1);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        connection.send_request(simulation, "G", 3, "11=b|41=a|38=0");
        connection.expect_message(simulation, "35=9|11=b")?;
        simulation.start_fault(&super::scenarios::create_kill(&[GATEWAYS[0]]));
        simulation.run_for(SECOND)?;

        let mut connection = FixConnection::connect_to(simulation, GATEWAYS[1]);
        let fields = format!("98=0|108=30|141=Y|554={}", SECRET.expose_hex());
        connection.send_message(simulation, "A", 1, &fields);
        connection.expect_message(simulation, "35=9|11=b")?;
        connection.send_request(simulation, "F", 2, "11=c|41=b");

        connection.expect_message(simulation, "35=j|379=c|380=1")
    });
}

#[test]
fn cancels_the_order_of_a_resent_replace_whose_ids_earlier_orders_have_had() {
    let requests = [
        ("D", "11=a|54=2|44=0.005"),
        ("G", "11=b|41=a|54=2|44=0.006"),
        ("F", "11=x|41=b|54=2"),
        ("D", "11=a|54=2|44=0.005"),
        ("G", "11=b|41=a|54=1|44=0.006"),
        ("0", ""),
    ];
    for is_lost in [false, true] {
        cancel_after_resend(&requests, is_lost, "150=4|11=c|41=a");
    }
}

/// The order `b` is filled before the failed replace reuses its id.
fn cancel_after_resend_onto_filled_id(taker_type: &str, is_lost: bool, expected: &str) {
    let requests = [
        ("D", "11=a|54=2|44=0.005"),
        ("D", "11=b|54=2|44=0.004"),
        (taker_type, "11=i|54=1|44=0.004|59=3"),
        ("G", "11=b|41=a|54=1|44=0.006"),
        ("0", ""),
    ];
    cancel_after_resend(&requests, is_lost, expected);
}

#[test]
fn cancels_the_order_of_a_rejected_and_resent_replace_onto_the_id_of_a_filled_order() {
    cancel_after_resend_onto_filled_id("D", false, "150=4|11=c|41=a");
}

#[test]
fn rejects_a_cancel_as_ambiguous_if_a_fill_of_its_id_may_precede_a_lost_replace() {
    cancel_after_resend_onto_filled_id(OTHER_FIRMS_ORDER, true, AMBIGUOUS_CANCEL);
}

#[test]
fn cancels_the_order_of_a_lost_replace_onto_an_id_that_an_earlier_request_has_filled() {
    cancel_after_resend_onto_filled_id("D", true, "150=4|11=c|41=a");
}

#[test]
fn describes_no_other_order_when_it_rejects_a_request_for_a_forgotten_duplicated_id() {
    for (message_type, fields) in [("F", "11=c|41=b"), ("G", "11=c|41=b|38=1"), ("H", "11=b")] {
        run_scenario(|simulation| {
            let (mut connection, symbol) = (
                FixConnection::log_on(simulation, 1),
                simulation.plan.probe_symbols[usize::from(TARGET)],
            );
            let terms = format!("55={symbol}|40=2|44=0.004|38=1");
            connection.send_request(simulation, "D", 2, "11=a|38=9");
            connection.send_message(simulation, "D", 3, &format!("11=b|54=2|{terms}"));
            connection.send_request(simulation, "G", 4, "11=b|41=a|38=8");
            // The first fills `b`, and the others displace it from the session's recent orders.
            for number in 5..305 {
                let fields = format!("11=i{number}|54=1|59=3|{terms}");
                connection.send_message(simulation, "D", number, &fields);
                connection.input.clear();
                connection.expect_message(simulation, &format!("11=i{number}|151=0"))?;
            }

            connection.send_request(simulation, message_type, 305, fields);

            connection.expect_message(simulation, "35=j|380=1")
        });
    }
}

#[test]
fn keeps_the_client_order_id_through_a_native_replace_that_keeps_the_order_id() {
    run_scenario(|simulation| {
        let mut first = FixConnection::log_on(simulation, 1);
        first.send_request(simulation, "D", 2, "11=a|38=9");
        first.expect_message(simulation, "150=0|11=a")?;
        let epoch = (WALL_TIME_ORIGIN + simulation.now) / 1000;
        let native =
            Connection::log_in_as(simulation, SessionId(0), GATEWAYS[1], epoch, Vec::new());
        simulation.run_for(2 * ROUND_TRIP)?;
        let order_id = OrderId::from_client_order_id("a");
        let replace = Action::create_replace(order_id, Side::Sell, Price(50), Quantity(8));

        native.send_action(simulation, TARGET, 1, replace);
        simulation.run_for(ROUND_TRIP)?;

        FixConnection::log_on_with_reset(simulation).expect_message(simulation, "150=5|11=a|41=a")
    });
}

#[test]
fn rejects_a_replace_that_keeps_the_client_order_id() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 1);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        connection.send_request(simulation, "G", 3, "11=a|41=a|38=8");

        connection.expect_message(simulation, "35=9|11=a|39=0|102=6")?;
        connection.send_request(simulation, "G", 4, "11=a|41=a|38=0");

        connection.expect_message(simulation, "35=9|11=a|39=0|102=99")
    });
}

#[test]
fn reports_the_live_order_when_it_rejects_a_replace_of_a_failed_replace() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 1);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        connection.send_request(simulation, "G", 3, "11=b|41=a|38=0");
        connection.send_request(simulation, "G", 4, "11=c|41=b|38=8");

        connection.expect_message(simulation, "35=9|11=c|39=0")
    });
}

#[test]
fn gives_no_order_status_for_the_cancel_of_a_replace_that_has_failed_on_an_earlier_connection() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 1);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        connection.send_request(simulation, "G", 3, "11=b|41=a|38=0");
        connection.send_request(simulation, "F", 4, "11=x|41=y");
        connection.expect_message(simulation, "35=9|11=x|39=8")?;
        simulation.run_for(SECOND)?;
        let id = connection.receive_test_request(simulation)?;
        connection.send_message(simulation, "0", 5, &format!("112={id}"));
        connection.send_message(simulation, "5", 6, "");
        connection.expect_message(simulation, "35=5")?;
        simulation.run_for(ROUND_TRIP)?;

        let mut connection = FixConnection::log_on(simulation, 7);
        connection.send_request(simulation, "F", 8, "11=c|41=b");

        connection.expect_message(simulation, "35=j|379=c|380=1")
    });
}

#[test]
fn cancels_an_order_behind_a_pipelined_replace_with_an_unsupported_field() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 1);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        connection.send_request(simulation, "G", 3, "11=b|41=a|38=8|99=1");
        connection.send_request(simulation, "G", 4, "11=c|41=b|38=8|110=5");
        connection.send_request(simulation, "F", 5, "11=d|41=c");

        let text = "InvalidOptions: tag 99 or its value is not supported";
        connection.expect_message(simulation, &format!("35=9|11=b|39=0|58={text}"))?;
        connection.expect_message(simulation, "35=9|11=c|39=0")?;
        connection.expect_message(simulation, "150=4|11=d|41=a|38=9")
    });
}

#[test]
fn takes_the_session_from_a_login_with_a_faster_clock_only_after_the_member_has_answered() {
    run_scenario(|simulation| {
        let mut native = Connection::log_in(simulation, GATEWAYS[1], 1);
        native.receive_messages(simulation, 2 * ROUND_TRIP)?;
        FixConnection::log_on(simulation, 1).expect_message(simulation, "35=5")?;
        simulation.run_for(ROUND_TRIP)?;

        let mut connection = FixConnection::log_on(simulation, 2);
        connection.expect_message(simulation, "35=1|112=Logon")?;
        check_messages(
            &describe_messages(&native.receive_messages(simulation, 5 * ROUND_TRIP)?),
            &[],
        )?;
        connection.send_message(simulation, "0", 3, "112=Logon");
        connection.send_request(simulation, "D", 4, "11=a|38=9");

        connection.expect_message(simulation, "150=0|11=a")
    });
}

#[test]
fn keeps_the_session_when_a_displaced_program_with_a_faster_clock_reconnects() {
    run_scenario(|simulation| {
        Connection::log_in(simulation, GATEWAYS[1], 1)
            .receive_messages(simulation, 2 * ROUND_TRIP)?;
        FixConnection::log_on(simulation, 1).expect_message(simulation, "35=5")?;
        simulation.run_for(ROUND_TRIP)?;
        let mut connection = FixConnection::log_on(simulation, 2);
        connection.expect_message(simulation, "35=1|112=Logon")?;
        connection.send_message(simulation, "0", 3, "112=Logon");
        simulation.run_for(2 * ROUND_TRIP)?;

        Connection::log_in(simulation, GATEWAYS[1], 10)
            .receive_messages(simulation, 2 * ROUND_TRIP)?;

        connection.send_request(simulation, "D", 4, "11=a|38=9");
        connection.expect_message(simulation, "150=0|11=a")
    });
}

#[test]
fn takes_the_session_from_a_login_with_a_faster_clock_at_its_own_gateway() {
    run_scenario(|simulation| {
        let mut native = Connection::log_in(simulation, GATEWAYS[0], 1);
        native.receive_messages(simulation, 2 * ROUND_TRIP)?;
        FixConnection::log_on(simulation, 1).expect_message(simulation, "35=5")?;
        simulation.run_for(ROUND_TRIP)?;

        let mut connection = FixConnection::log_on(simulation, 2);
        connection.expect_message(simulation, "35=1|112=Logon")?;
        check_messages(&describe_messages(&native.receive_messages(simulation, ROUND_TRIP)?), &[])?;
        connection.send_message(simulation, "0", 3, "112=Logon");
        connection.send_request(simulation, "D", 4, "11=a|38=9");

        connection.expect_message(simulation, "150=0|11=a")?;
        check_messages(
            &describe_messages(&native.receive_messages(simulation, 0)?),
            &["Superseded"],
        )
    });
}

#[test]
fn revokes_a_logon_that_waits_behind_a_native_connection() {
    for is_native_closed in [false, true] {
        run_scenario(|simulation| {
            add_session(simulation)?;
            let epoch = (WALL_TIME_ORIGIN + 3600 * SECOND) / 1000;
            let mut native =
                Connection::log_in_as(simulation, ADDED_SESSION, GATEWAYS[0], epoch, Vec::new());
            native.receive_messages(simulation, 2 * ROUND_TRIP)?;
            let log_on = |simulation: &mut Simulation, number| {
                let connection = FixConnection {
                    session: ADDED_SESSION,
                    ..FixConnection::connect(simulation, 0)
                };
                let fields = format!("98=0|108=30|554={}", SECRET.expose_hex());
                connection.send_message(simulation, "A", number, &fields);
                connection
            };
            log_on(simulation, 1).expect_message(simulation, "35=5")?;
            simulation.run_for(ROUND_TRIP)?;
            let mut connection = log_on(simulation, 2);
            connection.expect_message(simulation, "35=1|112=Logon")?;
            if is_native_closed {
                native.close(simulation);
                simulation.run_for(ROUND_TRIP)?;
            }

            let revocation = ReferenceChange::SetSecret(ADDED_SESSION, None);
            assert!(simulation.change_reference(0, revocation));

            connection.expect_message(simulation, "35=5")?;
            assert!(connection.input.contains("58=Revoked"), "{}", connection.input);
            Ok(())
        });
    }
}

#[test]
fn follows_a_failed_replace_to_a_native_order_with_a_high_id() {
    let name = (1 << 63) + 5;
    let cases = ["rejected", "resent", "retried", "live FIX order", "ended FIX order"];
    for (case, interval) in cases.into_iter().flat_map(|case| [(case, 0), (case, ROUND_TRIP)]) {
        run_scenario(|simulation| {
            let mut native = Connection::log_in_as(
                simulation,
                SessionId(0),
                GATEWAYS[0],
                (WALL_TIME_ORIGIN + simulation.now) / 1000,
                Vec::new(),
            );
            native.send_action(simulation, TARGET, 1, create_order(name, Side::Sell, 10));
            check_messages(
                &describe_messages(&native.receive_messages(simulation, ROUND_TRIP)?).split_off(1),
                &["Report 1"],
            )?;
            native.close(simulation);
            let logon_number = if case == "resent" { 3 } else { 1 };
            let mut connection = FixConnection::log_on(simulation, logon_number);
            connection.expect_message(simulation, "35=A")?;
            simulation.run_for(2 * ROUND_TRIP)?;
            if case == "resent" {
                connection.send_message(simulation, "4", 1, "123=Y|36=2");
            }
            let has_fix_order = case.ends_with("FIX order");
            let mut requests =
                Vec::from_iter(has_fix_order.then(|| ("D", format!("11={name}|38=7"))));
            // A replace cannot change the time in force.
            requests.push(("G", format!("11=B|41={name}|38=10|59=1")));
            requests.extend((case == "ended FIX order").then(|| ("F", format!("11=X|41={name}"))));
            requests.push(("G", "11=C|41=B|38=10".to_owned()));
            requests.extend((case == "retried").then(|| ("G", format!("11=B|41={name}|38=10"))));
            requests.push(("F", "11=D|41=C".to_owned()));

            let numbers = (2..).filter(|&number| number != logon_number);
            for (number, (message_type, fields)) in numbers.zip(requests) {
                connection.send_request(simulation, message_type, number, &fields);
                simulation.run_for(interval)?;
            }

            match case {
                "ended FIX order" => connection.expect_message(simulation, "35=9|11=D"),
                "live FIX order" => connection.expect_message(simulation, "150=4|11=D|38=7"),
                _ => connection.expect_message(simulation, "150=4|11=D|38=10"),
            }
        });
    }
}

fn list_added_instrument(simulation: &mut Simulation) {
    let instrument = lotus_types::Instrument {
        symbol: "ADDED".parse().unwrap(),
        tick_size: lotus_types::Price(1),
        lot_size: lotus_types::Quantity(1),
    };
    assert!(simulation.change_reference(0, ReferenceChange::ListInstrument(instrument)));
}

#[test]
fn never_denies_an_order_because_the_gateway_lacks_its_listing() {
    run_scenario(|simulation| {
        // This delays the merge of the records that the gateway misses.
        let queue = lotus_runtime::JobQueue::Rebuild(u16::MAX);
        simulation.nodes[GATEWAYS[0]].occupy_job_queue(queue, simulation.now, 10 * SECOND);
        let pause = Fault::Pause { nodes: vec![GATEWAYS[0]] };
        simulation.start_fault(&pause);
        super::control_log::write_many_records(simulation, 4)?;
        list_added_instrument(simulation);
        simulation.run_for(SECOND)?;
        simulation.end_fault(&pause);
        simulation.run_for(3 * SECOND)?;
        let mut first = FixConnection::log_on(simulation, 1);
        first.send_message(simulation, "D", 2, &format!("11=a|55=ADDED|38=1|{TERMS}"));
        first.expect_message(simulation, "150=0|11=a")?;
        simulation.network.close(first.endpoint, simulation.now);
        simulation.run_for(ROUND_TRIP)?;

        let mut second = FixConnection::log_on(simulation, 7);
        second.send_message(simulation, "4", 1, "123=Y|36=3");
        for (message_type, number, fields) in [
            ("F", 3, "11=b|41=a|55=ADDED|54=2"),
            ("q", 4, "11=c|530=1|55=ADDED"),
            ("AF", 5, "584=d|585=1|55=ADDED"),
            ("G", 6, &format!("11=e|41=a|55=ADDED|38=2|{TERMS}")),
        ] {
            second.send_message(simulation, message_type, number, fields);
        }

        let expect_refusal = |id| second.expect_message(simulation, &format!("379={id}|380=4"));
        ["b", "c", "d", "e"].into_iter().try_for_each(expect_refusal)
    });
}

#[test]
fn reads_the_reply_to_a_test_request_before_it_times_out_after_a_pause() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::connect(simulation, 0);
        connection.send_message(
            simulation,
            "A",
            1,
            &format!("98=0|108=1|554={}", SECRET.expose_hex()),
        );
        simulation.run_for(1200 * MILLISECOND)?;
        connection.expect_message(simulation, "35=1|112=Idle")?;
        let pause = Fault::Pause { nodes: vec![GATEWAYS[0]] };
        simulation.start_fault(&pause);
        connection.send_message(simulation, "0", 2, "112=Idle");
        simulation.run_for(1500 * MILLISECOND)?;
        simulation.end_fault(&pause);

        simulation.run_for(ROUND_TRIP)?;
        connection.send_message(simulation, "1", 3, "112=a");
        let result = connection.expect_message(simulation, "35=0|112=a");
        assert!(!connection.input.contains("IdleTimeout"), "{}", connection.input);
        result
    });
}

#[test]
fn repeats_the_rejection_of_an_unlisted_symbol_under_its_id_although_it_is_listed_meanwhile() {
    let requests = [
        ("D", "11=a|38=1", "150=8|11=a|103=1", "17="),
        ("F", "11=b|41=a", "35=9|11=b|39=8", "198="),
        ("G", "11=b|41=a|38=1", "35=j|379=b|380=1", "58="),
        ("H", "11=a", "150=I|11=a|39=8", "198="),
        ("q", "11=b|530=1", "35=r|531=0|532=1", "37="),
        ("AF", "584=b|585=1", "35=j|379=b|380=2", "58="),
    ];
    for (message_type, fields, rejection, id_prefix) in requests {
        run_scenario(|simulation| {
            let terms = if matches!(message_type, "q" | "AF") { "" } else { TERMS };
            let request = format!("{fields}|55=ADDED|{terms}");
            let mut first = FixConnection::log_on(simulation, 1);
            first.send_message(simulation, message_type, 2, &request);
            first.expect_message(simulation, rejection)?;
            let id = first.input.split('|').find(|field| field.starts_with(id_prefix)).unwrap();
            let partition = "ADDED".parse::<Symbol>().unwrap().get_partition(PARTITION_COUNT);
            let expected = format!("{}-1-0", partition.0);
            assert!(id.split(['=', ';']).any(|value| value == expected), "{id} lacks {expected}");
            simulation.network.close(first.endpoint, simulation.now);
            list_added_instrument(simulation);
            simulation.run_for(3 * ROUND_TRIP)?;

            let mut second = FixConnection::log_on(simulation, 3);
            second.send_message(simulation, "4", 1, "123=Y|36=2");
            second.send_message(simulation, message_type, 2, &request);
            second.send_message(simulation, "1", 4, "112=ReplayComplete");

            second.expect_message(simulation, "35=0|112=ReplayComplete")?;
            assert!(!second.input.contains("|380=4|"), "{}", second.input);
            second.expect_message(simulation, &format!("{rejection}|{id}"))
        });
    }
}

#[test]
fn refuses_a_resent_request_without_a_report_even_in_an_unlisted_symbol() {
    run_scenario(|simulation| {
        let mut connection = FixConnection::log_on(simulation, 3);
        connection.send_message(simulation, "4", 1, "123=Y|36=2");
        connection.send_message(simulation, "D", 2, &format!("11=a|55=NOSUCH|38=1|{TERMS}"));

        connection.expect_message(simulation, "379=a|380=4")
    });
}

#[test]
fn answers_a_live_reset_whose_sending_time_is_not_later_with_a_logout() {
    run_scenario(|simulation| {
        let logon_time = simulation.now + 3 * SECOND;
        let mut connection = FixConnection::log_on_with_offset(simulation, 1, 3 * SECOND);
        connection.expect_message(simulation, "35=A")?;

        connection.clock_offset = logon_time - simulation.now;
        let fields = format!("98=0|108=30|141=Y|554={}", SECRET.expose_hex());
        connection.send_message(simulation, "A", 1, &fields);

        let text = "InvalidEpoch: SendingTime (52) is 0 ms before that of the previous Logon";
        connection.expect_message(simulation, &format!("35=5|58={text}"))
    });
}

#[test]
fn shows_no_report_to_a_connection_whose_login_was_revoked_while_its_gateway_was_paused() {
    run_scenario(|simulation| {
        add_session(simulation)?;
        let mut connection = FixConnection::connect(simulation, 0);
        connection.session = ADDED_SESSION;
        let fields = format!("98=0|108=30|554={}", SECRET.expose_hex());
        connection.send_message(simulation, "A", 1, &fields);
        connection.send_request(simulation, "D", 2, "11=a|38=9");
        connection.expect_message(simulation, "150=0|11=a")?;
        // The gateway merges the records that it misses only after it has reached the leaders.
        let queue = lotus_runtime::JobQueue::Rebuild(u16::MAX);
        simulation.nodes[GATEWAYS[0]].occupy_job_queue(queue, simulation.now, 6 * SECOND);
        let pause = Fault::Pause { nodes: vec![GATEWAYS[0]] };
        simulation.start_fault(&pause);
        super::control_log::write_many_records(simulation, 4)?;
        assert!(simulation.change_reference(0, ReferenceChange::SetSecret(ADDED_SESSION, None)));
        simulation.run_for(SECOND)?;

        simulation.end_fault(&pause);

        simulation.run_for(8 * SECOND)?;
        let _ = connection.expect_message(simulation, "35=5");
        assert!(!connection.input.contains("|150=4|"), "{}", connection.input);
        Ok(())
    });
}

/// Fails to rename the order `a` to `b`, resets the numbers twice, and cancels `b`. If
/// `is_duplicate`, another order has that id until it is filled during the first reset. If
/// `is_pipelined`, the cancel directly follows the second `Logon`.
fn cancel_after_live_reset(is_duplicate: bool, is_pipelined: bool, expected: &str) {
    run_scenario(|simulation| {
        let epoch = (WALL_TIME_ORIGIN + simulation.now) / 1000;
        let session = SessionId(simulation.plan.member_count as u32 + 1);
        let buyer = Connection::log_in_as(simulation, session, GATEWAYS[0], epoch, Vec::new());
        let mut connection = FixConnection::log_on(simulation, 1);
        let first_id = if is_duplicate { "b" } else { "x" };
        connection.send_request(simulation, "D", 2, &format!("11={first_id}|38=9"));
        connection.send_request(simulation, "D", 3, "11=a|38=9");
        connection.send_request(simulation, "G", 4, "11=b|41=a|38=9|99=1");
        connection.expect_message(simulation, "35=9|11=b")?;
        for is_first in [true, false] {
            let fields = format!("98=0|108=30|141=Y|554={}", SECRET.expose_hex());
            connection.send_message(simulation, "A", 1, &fields);
            if is_first {
                buyer.send_action(simulation, TARGET, 1, create_order(1, Side::Buy, 9));
            }
            if is_pipelined && !is_first {
                break;
            }
            connection.input.clear();
            connection.expect_message(simulation, "35=A|141=Y")?;
        }
        if !is_pipelined {
            connection.expect_message(simulation, &format!("150=F|11={first_id}|97=Y"))?;
        }

        connection.send_request(simulation, "F", 2, "11=c|41=b");

        connection.expect_message(simulation, expected)
    });
}

#[test]
fn cancels_an_order_by_the_id_of_a_replace_that_failed_before_a_live_reset() {
    cancel_after_live_reset(false, false, "150=4|11=c|41=a");
}

#[test]
fn cancels_no_other_order_by_the_id_of_one_that_is_filled_during_a_live_reset() {
    cancel_after_live_reset(true, false, "35=9|11=c|39=2");
    cancel_after_live_reset(true, true, "379=c|380=4");
}

#[test]
fn keeps_no_alias_across_a_live_reset_after_another_engine_has_held_the_session() {
    run_scenario(|simulation| {
        let mut first = FixConnection::log_on(simulation, 1);
        first.send_request(simulation, "D", 2, "11=a|38=9");
        first.send_request(simulation, "G", 3, "11=b|41=a|38=9|99=1");
        first.expect_message(simulation, "35=9|11=b")?;
        simulation.run_for(100 * MILLISECOND)?;
        let pause = Fault::Pause { nodes: vec![GATEWAYS[0]] };
        simulation.start_fault(&pause);
        let reset = format!("98=0|108=30|141=Y|554={}", SECRET.expose_hex());
        let mut second = FixConnection::connect_to(simulation, GATEWAYS[1]);
        second.send_message(simulation, "A", 1, &reset);
        second.expect_message(simulation, "35=8|11=a|97=Y")?;
        second.send_request(simulation, "G", 2, "11=a2|41=a|38=9");
        second.send_request(simulation, "D", 3, "11=a|38=7");
        second.expect_message(simulation, "150=0|11=a|38=7")?;
        simulation.run_for(1200 * MILLISECOND)?;
        let id = second.receive_test_request(simulation)?;
        second.send_message(simulation, "0", 4, &format!("112={id}"));
        simulation.run_for(ROUND_TRIP)?;
        first.send_message(simulation, "A", 1, &reset);
        simulation.end_fault(&pause);
        first.expect_message(simulation, "35=A|141=Y")?;
        simulation.run_for(100 * MILLISECOND)?;

        first.send_request(simulation, "F", 2, "11=c|41=b");

        first.expect_message(simulation, "379=c|380=1")
    });
}
