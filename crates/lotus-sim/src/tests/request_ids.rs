//! The request ids that a gateway issues and accepts.

use super::logins::*;
use super::scenarios::ROUND_TRIP;
use crate::simulation::Simulation;
use lotus_protocol::{FIRST_REQUEST_ID_RANGE, MAX_REQUEST_ID_STEP, ServerMessage};

/// Logs in with new ids, and returns the first one as a script counts it.
fn log_in_with_new_ids(
    simulation: &mut Simulation,
    serial: u64,
) -> Result<(Connection, u64), Vec<String>> {
    let mut connection = Connection::log_in_at_id(simulation, GATEWAYS[1], serial, None);
    let messages = connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
    let ServerMessage::LoginAccepted { first_request_id, .. } = messages[0] else {
        panic!("the login was answered with {messages:?}")
    };
    Ok((connection, first_request_id.0 - BASE_REQUEST_ID))
}

#[test]
fn accepts_only_ids_that_rise_from_the_issued_one_in_bounded_steps() {
    run_login_scenario(|simulation| {
        let (mut connection, first_id) = log_in_with_new_ids(simulation, 1)?;
        let last_id = first_id + MAX_REQUEST_ID_STEP;

        for (partition, id, outcome) in [
            (0, first_id - 1, "Invalid"),
            (0, u64::MAX - BASE_REQUEST_ID, "Invalid"),
            (0, first_id, "Report"),
            (1, first_id, "Invalid"),
            (1, last_id + 1, "Invalid"),
            (1, last_id, "Report"),
            (2, last_id - 1, "Invalid"),
        ] {
            connection.send_order(simulation, partition, id);
            let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
            check_messages(&messages, &[&format!("{outcome} {id}")])?;
        }
        Ok(())
    });
}

#[test]
fn declines_an_id_of_an_earlier_login_in_every_partition_before_and_after_its_attach() {
    for (partition, delay) in [(0, 0), (TARGET, 0), (0, 2 * ROUND_TRIP), (TARGET, 2 * ROUND_TRIP)] {
        run_login_scenario(|simulation| {
            let (first, id) = log_in_with_new_ids(simulation, 1)?;
            first.send_order(simulation, TARGET, id);
            simulation.run_for(ROUND_TRIP)?;

            for (serial, next_id) in [(2, None), (3, Some(BASE_REQUEST_ID + id + 1))] {
                let mut second = Connection::log_in_at_id(simulation, GATEWAYS[0], serial, next_id);
                second.receive_messages(simulation, delay)?;
                second.send_order(simulation, partition, id);

                let messages = describe_messages(&second.receive_messages(simulation, ROUND_TRIP)?);
                assert!(messages.contains(&format!("Invalid {id}")), "{messages:?}");
            }
            Ok(())
        });
    }
}

#[test]
fn declines_a_used_id_that_a_login_states_as_its_next() {
    for delay in [0, 2 * ROUND_TRIP] {
        run_login_scenario(|simulation| {
            let mut used_ids = Vec::new();
            for serial in 1..=2 {
                let (connection, id) = log_in_with_new_ids(simulation, serial)?;
                connection.send_order(simulation, TARGET, id);
                simulation.run_for(ROUND_TRIP)?;
                used_ids.push(id);
            }

            for (id, serial) in used_ids.into_iter().zip(3..) {
                let next_id = Some(BASE_REQUEST_ID + id);
                let mut next = Connection::log_in_at_id(simulation, GATEWAYS[0], serial, next_id);
                let mut messages = next.receive_messages(simulation, delay)?;
                (id..id + 2).for_each(|id| next.send_order(simulation, TARGET, id));
                messages.extend(next.receive_messages(simulation, 3 * ROUND_TRIP)?);

                let mut actual = describe_messages(&messages);
                actual.retain(|text| [id, id + 1].iter().any(|id| text.ends_with(&id.to_string())));
                actual.sort();
                let expected =
                    [format!("Invalid {id}"), format!("Report {id}"), format!("Report {}", id + 1)];
                check_messages(&actual, &expected.each_ref().map(String::as_str))?;
            }
            Ok(())
        });
    }
}

#[test]
fn enters_orders_with_lower_ids_after_a_login_has_used_the_highest() {
    run_login_scenario(|simulation| {
        let highest_id = FIRST_REQUEST_ID_RANGE.end - 1;
        let mut first = Connection::log_in_at_id(simulation, GATEWAYS[0], 1, Some(highest_id));
        first.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let (mut connection, mut id) = (first, highest_id - BASE_REQUEST_ID);

        for serial in 2..6 {
            connection.send_order(simulation, TARGET, id);
            let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
            check_messages(&messages, &[&format!("Report {id}")])?;
            (connection, id) = log_in_with_new_ids(simulation, serial)?;
        }
        Ok(())
    });
}

#[test]
fn refuses_a_login_that_continues_ids_which_no_gateway_issues() {
    run_login_scenario(|simulation| {
        for next_id in [1, crate::clock::WALL_TIME_ORIGIN / 1000, 1 << 63, u64::MAX] {
            let mut connection =
                Connection::log_in_at_id(simulation, GATEWAYS[0], 1, Some(next_id));
            let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
            check_messages(&messages, &["ProtocolError"])?;
        }
        Ok(())
    });
}
