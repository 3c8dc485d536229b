//! Mass quotes and their protection, natively and over FIX.

use crate::common::run_lotus;
use crate::fix::RawSession;
use crate::venue::*;
use lotus_client::{Client, Credentials, Outcome, SessionEvent};
use lotus_testing::{TIMEOUT, retry_until_ok};
use lotus_types::*;

/// The first two are one product, and the third is in another partition.
const NAMES: [&str; 3] = ["AAPL 270115C150", "AAPL 270115P150", "S2"];

fn start_venue() -> (Venue, [Symbol; 3]) {
    let symbols = NAMES.map(|name| name.parse::<Symbol>().unwrap());
    let partitions = symbols.map(|symbol| symbol.get_partition(PARTITION_COUNT));
    assert!(partitions[0] == partitions[1] && partitions[0] != partitions[2], "{partitions:?}");
    (Venue::start_with(&symbols, |_| {}), symbols)
}

fn create_entry(symbol: Symbol, [bid, offer]: [&str; 2], quantity: u64) -> QuoteEntry {
    let [bid_price, offer_price] = [bid, offer].map(|text| Price::parse_decimal(text).unwrap());
    let (bid_quantity, offer_quantity) = (Quantity(quantity), Quantity(quantity));
    QuoteEntry { symbol, bid_price, bid_quantity, offer_price, offer_quantity }
}

/// Sends the `entries` of one partition until they are applied, and returns the reports before the outcome.
fn submit_quotes(client: &mut Client, entries: &[QuoteEntry]) -> Vec<ReportKind> {
    retry_until_ok(|| match client.submit_quotes(entries, TIMEOUT).unwrap() {
        Outcome::Report(_) => Ok(()),
        outcome => Err(format!("{entries:?} got {outcome:?}")),
    });
    let events = std::iter::from_fn(|| client.receive(std::time::Duration::ZERO).unwrap());
    let get_kind = |event| match event {
        SessionEvent::Report { report, .. } => Some(report.kind),
        _ => None,
    };
    events.filter_map(get_kind).collect()
}

fn submit_request(client: &mut Client, symbol: Symbol, action: Action) -> ReportKind {
    retry_until_ok(|| match client.submit(symbol, action, TIMEOUT).unwrap() {
        Outcome::Report(report) => Ok(report.kind),
        outcome => Err(format!("{action:?} got {outcome:?}")),
    })
}

#[test]
fn breaks_the_trade_of_a_replaced_quote_and_exports_what_the_quotes_did() {
    let (venue, [symbol, ..]) = start_venue();
    let [mut maker, mut taker] = [0, 1].map(|session| venue.connect_client(session, 0));
    submit_quotes(&mut maker, &[create_entry(symbol, ["99", "101"], 10)]);
    submit_request(&mut taker, symbol, create_order(1, Side::Buy, 4, "101"));

    let reports = submit_quotes(&mut maker, &[create_entry(symbol, ["102", "103"], 10)]);
    venue.run_operator_command(&format!("admin break-trade {} 4", symbol.format_key()), 0);

    let (reason, canceled_quantity) = (CancelReason::QuoteUpdate, Quantity(6));
    assert!(
        matches!(reports[..], [
            ReportKind::Executed { order_id: OrderId::OFFER_QUOTE, .. },
            ReportKind::Canceled { reason: actual, canceled_quantity: quantity, .. },
        ] if (actual, quantity) == (reason, canceled_quantity)),
        "{reports:?}"
    );
    let ReportKind::TradeBroken(broken) = receive_report(&mut maker).kind else { panic!() };
    assert_eq!((broken.is_canceled, broken.remaining_quantity), (true, canceled_quantity));
    venue.cluster.stop().unwrap();
    let export = run_lotus("journal export --kind commands", venue.directory.path(), 0);
    let actions = Vec::from_iter(export.lines().skip(1).filter_map(|row| row.split(',').nth(3)));
    assert_eq!(
        actions,
        ["mass_quote", "new", "new", "new", "mass_quote", "cancel", "new", "replace"]
    );
}

#[test]
fn quotes_protects_and_cancels_over_fix() {
    let (venue, symbols) = start_venue();
    let (mut maker, mut taker) =
        (RawSession::log_on(&venue, 0, [0, 0], 1), venue.connect_client(1, 0));
    let [call, put, other] = NAMES;
    let format_entry = |name, bid| format!("299=e|55={name}|132={bid}|133=101|134=10|135=10");
    let entries = [(call, "99"), (put, "99.00001"), (other, "99"), ("UNLISTED", "0")]
        .map(|(name, bid)| format_entry(name, bid));

    maker.send("a", &format!("649=limits|55={call}|20001=60000|20002=1"));
    maker.expect_messages(&["35=A", "35=AI|649=limits|117=0|297=0"]);
    maker.send("i", &format!("117=q1|296=1|302=s|295=4|{}", entries.join("|")));
    let get_partition = |name: &str| name.parse::<Symbol>().unwrap().get_partition(PARTITION_COUNT);
    let partitions = std::collections::BTreeSet::from([call, other, "UNLISTED"].map(get_partition));
    let put_rejection = format!("35=b|117=q1|297=5|55={put}|134=0|368=8");
    let mut expected = vec![
        &put_rejection,
        "35=b|117=q1|297=5|55=UNLISTED|134=0|368=1",
        "35=b|117=q1|297=5|55=UNLISTED|135=0|368=1",
    ];
    expected.extend(partitions.iter().map(|_| "35=b|117=q1|297=10"));
    maker.expect_messages(&expected);
    maker.expect_messages(&["35=b|117=q1|297=0"]);

    submit_request(&mut taker, symbols[0], create_order(1, Side::Buy, 4, "101"));
    maker.expect_messages(&[
        &format!("150=F|55={call}|54=2|32=4|151=6"),
        &format!("150=4|55={call}|54=1|58=QuoteProtection"),
        &format!("150=4|55={call}|54=2|58=QuoteProtection"),
        &format!("150=4|55={put}|54=2|58=QuoteProtection"),
    ]);
    let trigger = maker.receive_message().unwrap();
    assert!(trigger.contains("|35=AI|") && trigger.contains("|297=6|"), "{trigger}");
    let trigger_id = trigger.split('|').find(|field| field.starts_with("117=")).unwrap();
    maker.send("a", &format!("649=reset|55={put}|{trigger_id}"));
    maker.expect_messages(&["35=AI|649=reset|117=0|297=0"]);

    maker.send("i", &format!("117=q2|296=1|302=s|295=2|{}", entries[0]));
    maker.expect_messages(&["35=3|371=295"]);
    maker.send("Z", "117=z|298=4");
    maker.expect_messages(&[&format!("150=4|55={other}|54=1"), &format!("150=4|55={other}|54=2")]);
    maker.expect_messages(&["35=b|117=z|297=4"]);
}

#[test]
fn rejects_each_side_of_a_fix_mass_quote_without_the_trade_role() {
    let (venue, _) = start_venue();
    venue.run_operator_command("admin set-roles 0 risk", 0);
    let mut maker = RawSession::log_on(&venue, 0, [0, 0], 1);

    maker.send("i", "117=q|296=1|302=s|295=1|299=e|55=S2|132=99|133=101|134=10|135=10");

    maker.expect_messages(&["35=A", "35=b|297=5|134=0|368=9", "35=b|297=5|135=0|368=9"]);
    maker.expect_messages(&["35=b|117=q|297=0"]);
}

#[test]
fn quotes_and_resets_the_protection_from_the_command_line() {
    let venue = Venue::start();
    venue.run_steps(&[
        ("order quote-protection AAPL --window-ms 60000 --max-quantity 5", 0, "not triggered"),
        ("order quote AAPL 10 99.001 101 10", 3, "bid quote rejected: the price"),
        ("order quote AAPL 10 99 101 10", 0, "1 entries, 0 sides rejected"),
        ("order mass-cancel --quotes --side buy", 0, "1 orders canceled"),
        ("order new buy AAPL 5 101 --session 1", 0, "accepted"),
        ("order quote AAPL 10 99 101 10", 3, "needs a reset"),
        ("order quote-protection AAPL --reset 1", 3, "trigger id"),
    ]);
    let state = venue.run_command("order quote-protection AAPL", 0);
    let trigger_id = state.split("trigger id ").nth(1).unwrap().split(';').next().unwrap();

    venue.run_steps(&[
        (&format!("order quote-protection AAPL --reset {trigger_id}"), 0, "not triggered"),
        ("order quote AAPL 10 99 101 10", 0, "0 sides rejected"),
    ]);
}

#[test]
fn traces_a_quote_that_has_no_report() {
    let venue = Venue::start();
    let [bid, offer] =
        [OrderId::BID_QUOTE, OrderId::OFFER_QUOTE].map(|id| format!("admin trace {id}"));
    venue.run_steps(&[
        ("order quote AAPL 10 99 101 10", 0, "0 sides rejected"),
        (&bid, 0, "session 0: open"),
        ("order new buy AAPL 5 101 --session 1", 0, "accepted"),
        ("order quote AAPL 0 99 102 10", 0, "0 sides rejected"),
        (&offer, 0, "session 0: canceled"),
        (&offer, 0, "session 0: open"),
    ]);
    assert!(!venue.run_operator_command(&bid, 1).contains("session 0: open"));
}

#[test]
fn gives_each_partition_of_one_native_message_the_next_request_id() {
    use lotus_protocol::{ClientMessage, Message, ServerMessage};
    use std::io::{Read, Write};
    let (venue, symbols) = start_venue();
    let Credentials { session, secret } = venue.get_credentials(0);
    let address = venue.create_session_options(0, 0).gateways[0];
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    // Returns the next `count` outcomes or login replies.
    let mut exchange = |message: ClientMessage, count| {
        stream.write_all(&message.encode_frame()).unwrap();
        let messages = std::iter::repeat_with(|| {
            let mut frame = vec![0; 2];
            stream.read_exact(&mut frame).unwrap();
            frame.resize(u16::from_le_bytes([frame[0], frame[1]]).into(), 0);
            stream.read_exact(&mut frame[2..]).unwrap();
            ServerMessage::decode(&frame).unwrap().unwrap().0
        });
        let describe = |message| match message {
            ServerMessage::LoginAccepted { first_request_id: id, .. } => {
                Some((id.0, String::new()))
            }
            ServerMessage::Invalid { request_id, reason } => {
                Some((request_id.0, reason.to_string()))
            }
            ServerMessage::Refused { request_id, .. } => Some((request_id.0, "refused".to_owned())),
            ServerMessage::Report(it) => Some((it.kind.get_request_id()?.0, it.symbol.to_string())),
            _ => None,
        };
        std::collections::BTreeMap::from_iter(messages.filter_map(describe).take(count))
    };
    let login = ClientMessage::Login {
        protocol_version: lotus_protocol::PROTOCOL_VERSION,
        session,
        secret,
        login_epoch: 1,
        cancel_on_disconnect: false,
        is_auxiliary: false,
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        skips_replay: true,
        site_token: Default::default(),
        partitions: Vec::new(),
    };
    let mut next_id = exchange(login, 1).into_keys().next().unwrap();
    let mut check_outcomes = |create_message: &dyn Fn(RequestId) -> ClientMessage,
                              expected: &[String]| {
        retry_until_ok(|| {
            let actual = exchange(create_message(RequestId(next_id)), expected.len());
            let expected =
                std::collections::BTreeMap::from_iter((next_id..).zip(expected.to_vec()));
            next_id += expected.len() as u64;
            if actual.values().any(|text| text == "refused") {
                return Err(format!("{actual:?}"));
            }
            assert_eq!(actual, expected);
            Ok(())
        })
    };
    let entries = symbols.map(|symbol| create_entry(symbol, ["99", "101"], 10));
    let create_quote = |count| {
        let entries = Vec::from_iter(entries.into_iter().cycle().take(count));
        move |request_id| ClientMessage::MassQuote {
            request_id,
            expiry: 0,
            entries: entries.clone(),
        }
    };
    let mut wildcards =
        [0, 2].map(|index| format!("*{}", symbols[index].get_partition(PARTITION_COUNT)));
    wildcards.sort();

    check_outcomes(&create_quote(257), &["a mass quote must have 1 to 256 entries".to_owned()]);
    check_outcomes(&create_quote(256), &wildcards);
    let create_cancel = |request_id| ClientMessage::QuoteCancel { request_id };
    check_outcomes(&create_cancel, &["*0", "*1", "*2"].map(str::to_owned));
}

#[test]
fn rejects_a_side_within_the_credit_limit_only_as_retryable_and_then_accepts_it() {
    let (venue, [symbol, ..]) = start_venue();
    venue.run_command("admin set-limits 1 --max-traded-notional 3000", 0);
    let mut maker = venue.connect_client(1, 0);
    // Each side exceeds the partition's third of the limit.
    let entry = create_entry(symbol, ["10", "11"], 120);

    retry_until_ok(|| {
        let reports = submit_quotes(&mut maker, &[entry]);
        let reasons = Vec::from_iter(reports.iter().filter_map(|report| match *report {
            ReportKind::QuoteRejected { reason, .. } => Some(reason),
            _ => None,
        }));
        assert!(reasons.iter().all(|it| *it == RejectReason::InsufficientCredit), "{reasons:?}");
        reasons.is_empty().then_some(()).ok_or("a side lacks credit")
    });
}
