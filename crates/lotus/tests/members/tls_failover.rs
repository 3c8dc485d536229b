//! One thread's many TLS sessions lose their gateway at once.

use crate::venue::*;
use lotus_client::{Poller, SessionEvent, SessionOptions, SessionState};
use lotus_types::{Side, Timestamp};
use std::time::{Duration, Instant};

const SESSION_COUNT: usize = 600;

/// Returns the sessions in the order of their logins.
fn wait_for_logins(poller: &mut Poller<SessionState>, login_count: usize) -> Vec<usize> {
    let (start, mut indexes) = (Instant::now(), Vec::new());
    while indexes.len() < login_count {
        assert!(start.elapsed() < TIMEOUT, "{} of {login_count} logins", indexes.len());
        let handle_event = |index, _, event| {
            indexes.extend(matches!(event, SessionEvent::LoggedIn { .. }).then_some(index));
        };
        poller.poll(Duration::from_millis(10), handle_event).unwrap();
    }
    indexes
}

#[test]
fn reconnects_a_trading_session_ahead_of_the_idle_ones() {
    let venue = Venue::start_with_logins(SESSION_COUNT as u32, &[SYMBOL], |settings| {
        settings.force_tls = true;
    });
    let config = venue.cluster.get_config();
    let mut poller = Poller::with_tls(&config.get_tls_options()).unwrap();
    for index in 0..SESSION_COUNT {
        let options =
            SessionOptions::new(config.list_order_addresses(), venue.get_credentials(index));
        let (options, now) =
            (SessionOptions { first_gateway_index: 0, ..options }, poller.get_time());
        poller.add(SessionState::new(options, None, now, Timestamp(now)));
        poller.get_mut(index).connect(now);
        wait_for_logins(&mut poller, 1);
    }
    let (trader_index, now) = (SESSION_COUNT - 1, poller.get_time());
    let gateway = poller.get(trader_index).get_gateway();
    let affected_count =
        (0..SESSION_COUNT).filter(|&index| poller.get(index).get_gateway() == gateway).count();
    let node = config.nodes.iter().find(|node| node.order_address == gateway).unwrap();
    poller.get_mut(trader_index).send(now, SYMBOL, create_order(1, Side::Buy, 1, "1")).unwrap();

    venue.cluster.kill_nodes(&[node.id]).unwrap();

    let indexes = wait_for_logins(&mut poller, affected_count);
    let rank = indexes.iter().position(|&index| index == trader_index).unwrap();
    assert!(rank < SESSION_COUNT / 4, "{rank} idle sessions logged in first");
}
