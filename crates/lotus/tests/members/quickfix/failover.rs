//! Gateways that never answer a connection attempt.

use super::QuickFix;
use crate::venue::*;
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

/// Logs on although the first address is that of a listener which accepts nothing.
fn log_on_behind_silent_gateway(uses_tls: bool, drops_syn: bool) {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.force_tls = uses_tls);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut addresses = venue.cluster.get_config().list_fix_addresses();
    addresses[0] = listener.local_addr().unwrap();
    // The kernel drops a SYN while the backlog is full.
    let connect = || TcpStream::connect_timeout(&addresses[0], Duration::from_millis(500)).ok();
    while drops_syn && connect().is_some() {}

    let mut fix = QuickFix::start_at(&venue, &addresses, 1);

    let start_time = Instant::now();
    while fix.0.read_line() != "logon" {}
    // The kernel ends an attempt after two minutes.
    assert!(start_time.elapsed() < Duration::from_secs(60), "{:?}", start_time.elapsed());
    fix.exchange_messages("35=D|11=a|55=AAPL|54=1|38=9|40=2|44=100", "150=0");
}

#[test]
fn leaves_a_gateway_that_does_not_answer_the_tls_handshake() {
    log_on_behind_silent_gateway(true, false);
}

#[test]
fn leaves_a_gateway_that_does_not_answer_the_syn() {
    log_on_behind_silent_gateway(false, true);
}

#[test]
fn leaves_a_tls_gateway_that_does_not_answer_the_syn() {
    log_on_behind_silent_gateway(true, true);
}
