//! Logins that state a first request id which their session has used.

use super::*;

const FIRST_ID: u64 = 1 << 60;
const BLOCK_LENGTH: u64 = 1 << 28;

/// Attaches a new connection, and returns which of its `request_ids` take effect.
fn send_orders(replay: &mut Replay, request_ids: &[u64]) -> Vec<bool> {
    *replay = Replay::decode_snapshot(&replay.encode_snapshot(), 1).unwrap();
    let serial = replay.ledger.applied_index + 1;
    let attach = Attach {
        session: SESSION,
        firm: FirmId(0),
        login: Login { epoch: serial, token: serial },
        policy: Default::default(),
        last_report_number: 0,
    };
    apply_commands(replay, [Command::SetRules(4), Command::Attach(GatewayId(0), attach.into())]);
    let send_order = |&request_id: &u64| {
        let mut order = create_order(replay.ledger.applied_index, Side::Buy, 1, 1);
        let Command::Request(request) = &mut order else { unreachable!() };
        (request.login_token, request.request_id) = (serial, RequestId(request_id));
        !apply_commands(replay, [order]).reports.is_empty()
    };
    request_ids.iter().map(send_order).collect()
}

#[test]
fn declines_the_ids_of_every_earlier_connection_but_not_reordered_ones() {
    let replay = &mut create_empty_book();
    let [first, second, third] = [FIRST_ID, FIRST_ID / 2, FIRST_ID * 2];
    assert_eq!(send_orders(replay, &[first + 1, first + 3, first + 2]), [true; 3]);
    assert_eq!(send_orders(replay, &[second, second + 1]), [true; 2]);
    assert_eq!(send_orders(replay, &[third + 1, third]), [true; 2]);

    let actual = send_orders(replay, &[first + 3, first + 5, first + 4, first + 1]);

    assert_eq!(actual, [false, true, true, false]);
    assert_eq!(send_orders(replay, &[first + 5, second + 1, third + 1]), [false; 3]);
}

#[test]
fn declines_used_ids_on_both_sides_of_a_block_boundary() {
    let replay = &mut create_empty_book();
    let ids = [FIRST_ID - 3, FIRST_ID + 1, FIRST_ID - 2, FIRST_ID - 1, FIRST_ID, FIRST_ID + 2];
    assert_eq!(send_orders(replay, &ids), [true; 6]);

    assert_eq!(send_orders(replay, &ids), [false; 6]);
    assert_eq!(send_orders(replay, &[FIRST_ID + 3]), [true]);
}

#[test]
fn declines_used_ids_after_their_reports_have_expired() {
    let replay = &mut create_empty_book();
    let ids = Vec::from_iter((0..300).map(|login| FIRST_ID + login * 7919 % 1009 * BLOCK_LENGTH));
    for &id in &ids {
        assert_eq!(send_orders(replay, &[id]), [true]);
        apply_commands(replay, [Command::Expire(replay.ledger.applied_index)]);
    }

    assert_eq!(send_orders(replay, &ids), [false; 300]);
    assert_eq!(send_orders(replay, &[ids[0] + 1]), [true]);
}

#[test]
#[should_panic(expected = "expired logins enlarge the snapshot")]
fn known_issue_used_request_ids_grow_forever() {
    const LOGIN_COUNT: u64 = 300;
    let replay = &mut create_empty_book();
    let [first_size, second_size] = [0, LOGIN_COUNT].map(|first_login| {
        for login in first_login..first_login + LOGIN_COUNT {
            assert_eq!(send_orders(replay, &[FIRST_ID + login * BLOCK_LENGTH]), [true]);
            let sale = create_order(replay.ledger.applied_index, Side::Sell, 1, 1);
            let Command::Request(mut request) = sale else { unreachable!() };
            request.login_token = replay.ledger.applied_index - 1;
            assert!(apply_commands(replay, [Command::Request(request)]).reports.len() > 1);
            apply_commands(replay, [Command::Expire(replay.ledger.applied_index)]);
        }
        replay.encode_snapshot().len() as u64
    });

    assert!(
        second_size < first_size + LOGIN_COUNT,
        "expired logins enlarge the snapshot from {first_size} to {second_size} bytes"
    );
}
