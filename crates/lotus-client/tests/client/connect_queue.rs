//! The order in which a poller with TLS opens connections, and the timers of the waiting sessions.
//!
//! The sessions are prepared in virtual time from 0, so all their timers are due in the poller.

use crate::harness::*;
use crate::sockets::{TIMEOUT, create_options};
use lotus_client::*;
use lotus_types::{Action, OrderId, Side};
use std::{net::TcpListener, time::Duration};

const SESSION_COUNT: usize = 8;
const CANCEL: Action = Action::Cancel { order_id: OrderId(1), side: Side::Buy };

struct Fixture {
    poller: Poller<SessionState>,
    /// They never answer.
    gateways: [TcpListener; 2],
}

impl Fixture {
    /// The poller paces its connections as for TLS, which its loopback connections do not use.
    fn new(name: &str) -> Self {
        let ca_path = format!("{}/{name}-ca.pem", env!("CARGO_TARGET_TMPDIR"));
        let authority = lotus_tls::Authority::generate("test").unwrap();
        std::fs::write(&ca_path, authority.certificate).unwrap();
        let tls = TlsOptions { scope: TlsScope::BeyondLoopback, ca_file: Some(ca_path.into()) };
        let gateways = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        Self { poller: Poller::with_tls(&tls).unwrap(), gateways }
    }

    /// Returns a session that has lost gateway 0, and will try gateway 1.
    fn create_disconnected_session(&self) -> Harness<SessionState> {
        let addresses = self.gateways.each_ref().map(|gateway| gateway.local_addr().unwrap());
        let mut session = Harness::start_session(create_options(&addresses), None);
        session.deliver(create_login_accepted(0));
        session.close();
        session
    }

    fn poll_once(&mut self) -> Vec<SessionEvent> {
        let mut events = Vec::new();
        self.poller.poll(Duration::ZERO, |_, _, event| events.push(event)).unwrap();
        self.poller.flush();
        events
    }

    fn is_waiting(&self, index: usize) -> bool {
        self.poller.get(index).get_reconnect_priority().is_some()
    }
}

#[test]
fn refuses_the_expired_orders_of_sessions_that_wait_to_connect() {
    let mut fixture = Fixture::new("held-orders");
    for _ in 0..SESSION_COUNT {
        let mut session = fixture.create_disconnected_session();
        session.send_order(0);
        fixture.poller.add(session.machine);
    }

    let events = fixture.poll_once();

    let refusals = events.iter().filter(|event| matches!(event, SessionEvent::Refused { .. }));
    assert_eq!(refusals.count(), SESSION_COUNT);
}

#[test]
fn connects_the_busiest_session_first_although_it_has_used_up_its_failover_attempts() {
    let mut fixture = Fixture::new("busiest-session");
    let idle_index = fixture.poller.add(fixture.create_disconnected_session().machine);
    let mut busiest = fixture.create_disconnected_session();
    while busiest.machine.send(busiest.now, get_symbol(0), ORDER).is_ok() {
        busiest.wait_for_login();
        busiest.close();
    }
    (0..100).for_each(|_| _ = busiest.machine.send(busiest.now, get_symbol(0), ORDER));
    let busiest_index = fixture.poller.add(busiest.machine);
    for _ in 0..SESSION_COUNT {
        let mut session = fixture.create_disconnected_session().machine;
        let hold_time = fixture.poller.get_time() + TIMEOUT.as_nanos() as u64;
        session.send(hold_time, get_symbol(0), CANCEL).unwrap();
        fixture.poller.add(session);
    }

    let mut actual_order = Vec::new();
    for _ in 0..=SESSION_COUNT {
        fixture.poll_once();
        let is_new = |index: &_| !fixture.is_waiting(*index) && !actual_order.contains(index);
        actual_order.extend((idle_index..SESSION_COUNT + 2).find(is_new));
    }

    assert_eq!(actual_order, Vec::from_iter(busiest_index..=busiest_index + SESSION_COUNT));
}

#[test]
fn returns_a_session_to_its_first_gateway_only_after_the_disconnected_ones_have_connected() {
    let mut fixture = Fixture::new("return-moves");
    let mut moved = fixture.create_disconnected_session();
    moved.wait_for_login();
    moved.deliver(create_login_accepted(0));
    fixture.poller.add(moved.machine);
    for _ in 0..SESSION_COUNT {
        fixture.poller.add(fixture.create_disconnected_session().machine);
    }
    fixture.gateways[0].set_nonblocking(true).unwrap();
    let deadline = fixture.poller.get_time() + TIMEOUT.as_nanos() as u64;

    while fixture.gateways[0].accept().is_err() {
        assert!(fixture.poller.get_time() < deadline, "the session did not try to return");
        fixture.poll_once();
    }

    assert!((1..=SESSION_COUNT).all(|index| !fixture.is_waiting(index)));
}
