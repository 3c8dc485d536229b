//! A refused or rejected message has no effect, and the session continues.

use super::QuickFix;
use crate::venue::*;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const BUY: &str = "55=AAPL|54=1|38=9|40=2|44=100";

/// Forwards connections to `gateway`. The member's bytes wait while the returned mutex is locked.
fn start_proxy(gateway: SocketAddr) -> (SocketAddr, Arc<Mutex<()>>) {
    let (listener, gate) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<()>>::default());
    let result = (listener.local_addr().unwrap(), gate.clone());
    std::thread::spawn(move || -> io::Result<()> {
        loop {
            let (mut member, mut venue) = (listener.accept()?.0, TcpStream::connect(gateway)?);
            let (mut source, mut target) = (venue.try_clone()?, member.try_clone()?);
            std::thread::spawn(move || io::copy(&mut source, &mut target));
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = member.read(&mut buffer) {
                let _guard = gate.lock();
                venue.write_all(&buffer[..length])?;
            }
        }
    });
    result
}

#[test]
fn refuses_an_order_that_the_network_delayed_and_executes_the_cancel_after_it() {
    let order_deadline = Duration::from_millis(500);
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.order_deadline = order_deadline);
    let (address, gate) = start_proxy(venue.cluster.get_config().list_fix_addresses()[0]);
    let mut fix = QuickFix::start_at(&venue, &[address; 3], 30);
    while fix.0.read_line() != "logon" {}
    while fix.exchange_messages(&format!("35=D|11=resting|{BUY}"), "")[&35] == "j" {}

    let guard = gate.lock();
    fix.0.write_line(&format!("35=D|11=late|{BUY}"));
    fix.0.write_line("35=F|41=resting|11=cancel|55=AAPL|54=1");
    std::thread::sleep(6 * order_deadline);
    drop(guard);

    assert!(fix.expect_message("35=j|379=late|380=4")[&58].starts_with("DeadlineExpired"));
    fix.expect_message("150=4|41=resting");
    fix.exchange_messages("35=H|11=late|55=AAPL|54=1", "150=I|39=8");
}

#[test]
fn logs_on_at_once_after_the_engine_has_restarted_its_numbers_on_the_same_date() {
    check_logon_after_reset(QuickFix::start);
}

#[test]
fn repeats_a_reset_that_the_first_gateway_has_not_answered() {
    let silent_gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    check_logon_after_reset(|venue| {
        let mut addresses = venue.cluster.get_config().list_fix_addresses();
        addresses[0] = silent_gateway.local_addr().unwrap();
        QuickFix::start_at(venue, &addresses, 1)
    });
}

#[test]
fn sends_no_discarded_request_that_overlaps_the_reply_to_a_reset() {
    let venue = Venue::start();
    for round in 0..10 {
        let mut fix = QuickFix::start(&venue);
        (0..600)
            .for_each(|index| fix.0.write_line(&format!("35=H|11={round}-{index}|55=AAPL|54=1")));
        while fix.0.read_line() != "logon" {}
        fix.0.write_line(&format!("35=H|11={round}-last|55=AAPL|54=1"));
        loop {
            let line = fix.0.read_line();
            assert!(!line.contains("too low"), "{line}");
            if line.starts_with("received") && line.contains(&format!("={round}-last|")) {
                break;
            }
        }
        fix.0.wait_for_success();
        std::fs::remove_dir_all(venue.directory.path().join("store")).unwrap();
    }
}

fn check_logon_after_reset(start_client: impl FnOnce(&Venue) -> QuickFix) {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages(&format!("35=D|11=a|{BUY}|59=1"), "150=0");
    fix.0.wait_for_success();
    // QuickFIX empties its store at each StartTime.
    std::fs::remove_dir_all(venue.directory.path().join("store")).unwrap();

    let mut fix = start_client(&venue);

    loop {
        match fix.0.read_line().as_str() {
            "logon" => break,
            line => assert!(!line.contains("too low"), "{line}"),
        }
    }
    fix.exchange_messages("35=F|41=a|11=cancel|55=AAPL|54=1", "150=4");
}

#[test]
fn continues_after_malformed_messages_and_after_refused_logons() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages(&format!("35=D|11=a|{BUY}|59=1|354=5|355=café"), "150=0");
    fix.exchange_messages(&format!("35=D|11=b|{BUY}|354=4|355=café"), "35=3|371=354|373=6");
    fix.exchange_messages(&format!("35=D|11=c|{BUY}|58={}", "x".repeat(9000)), "35=3|371=9");
    fix.exchange_messages("35=H|11=b|55=AAPL|54=1", "150=I|39=8");
    fix.0.wait_for_success();

    // The file holds the next outbound and inbound numbers. Each attempt raises the first.
    let path = venue.directory.path().join("store/FIX.4.4-0-LOTUS.seqnums");
    let numbers = std::fs::read_to_string(&path).unwrap();
    let (outbound, inbound) = numbers.split_once(" :").unwrap();
    std::fs::write(path, format!("{:010} :{inbound}", outbound.parse::<u32>().unwrap() - 1))
        .unwrap();
    let mut fix = QuickFix::start(&venue);
    while !fix.0.read_line().contains("MsgSeqNum too low") {}
    while fix.0.read_line() != "logon" {}

    fix.exchange_messages("35=F|41=a|11=cancel|55=AAPL|54=1", "150=4");
}
