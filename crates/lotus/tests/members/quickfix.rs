//! Stock QuickFIX, which validates every message against its stock dictionary.

mod broken_trades;
mod failover;
mod order_states;
mod quotes;
mod refusals;

use crate::venue::*;
use lotus_testing::{Tool, get_repository_path, run_tool};
use lotus_types::{ReportKind, Side, Symbol};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Once;
use std::time::Duration;

type Fields = BTreeMap<u32, String>;

fn parse_fields(text: &str) -> Fields {
    let fields = text.split('|').filter_map(|field| field.split_once('='));
    fields.map(|(tag, value)| (tag.parse().unwrap(), value.to_owned())).collect()
}

/// The example client with the example settings, as session 0. It starts at node 0.
pub struct QuickFix(Tool);

impl QuickFix {
    pub fn log_on(venue: &Venue) -> Self {
        let mut client = Self::start(venue);
        while client.0.read_line() != "logon" {}
        client
    }

    fn start(venue: &Venue) -> Self {
        Self::start_at(venue, &venue.cluster.get_config().list_fix_addresses(), 1)
    }

    fn start_at(venue: &Venue, addresses: &[SocketAddr], heartbeat_seconds: u32) -> Self {
        Self::start_with(
            venue,
            addresses,
            ["HeartBtInt=1", &format!("HeartBtInt={heartbeat_seconds}")],
        )
    }

    /// Replaces `old_text` in the example settings.
    fn start_with(
        venue: &Venue,
        addresses: &[SocketAddr],
        [old_text, new_text]: [&str; 2],
    ) -> Self {
        static BUILD: Once = Once::new();
        let script = get_repository_path("scripts/build-quickfix-client");
        BUILD.call_once(|| _ = run_tool(&mut Command::new(script)));
        let [store, path] = ["store", "client.cfg"].map(|name| venue.directory.path().join(name));
        let example = std::fs::read_to_string(get_repository_path("examples/quickfix/client.cfg"));
        let mut settings = (example.unwrap().replace("SenderCompID=1", "SenderCompID=0"))
            .replace(old_text, new_text)
            .replace("target/quickfix/store", store.to_str().unwrap());
        let config = venue.cluster.get_config();
        if config.settings.force_tls {
            settings = (settings.replace("#Certification", "Certification"))
                .replace("cluster/tls/ca.pem", config.get_ca_file().to_str().unwrap());
        }
        for (node, address) in addresses.iter().enumerate() {
            settings =
                settings.replace(&format!("=7{node}04\n"), &format!("={}\n", address.port()));
        }
        std::fs::write(&path, settings).unwrap();
        let mut command = Command::new(get_repository_path("target/quickfix/client"));
        command.arg(path).current_dir(get_repository_path(""));
        let secret = venue.get_credentials(0).secret.expose_hex();
        Self(Tool::start(command.env("LOTUS_SECRET", secret)))
    }

    /// Returns the next application message or `Reject`.
    pub fn receive_message(&mut self) -> Fields {
        loop {
            let line = self.0.read_line();
            assert!(!line.starts_with("sent"), "QuickFIX rejected a message: {line}");
            assert!(!line.contains("ProtocolError"), "{line}");
            if let Some(message) = line.strip_prefix("received ") {
                return parse_fields(message);
            }
        }
    }

    #[track_caller]
    pub fn expect_message(&mut self, expected: &str) -> Fields {
        let actual = self.receive_message();
        let is_match =
            parse_fields(expected).iter().all(|(tag, value)| actual.get(tag) == Some(value));
        assert!(is_match, "expected {expected}, got {actual:?}");
        actual
    }

    #[track_caller]
    pub fn exchange_messages(&mut self, request: &str, expected: &str) -> Fields {
        self.0.write_line(request);
        self.expect_message(expected)
    }
}

impl Venue {
    pub fn start_without_retained_days() -> Self {
        Self::start_with(&[SYMBOL], |settings| {
            (settings.archive_directory, settings.retained_days) =
                (Some("archive".into()), Some(0));
        })
    }

    /// Removes the current day, and opens the next.
    pub fn remove_all_reports(&self) {
        self.end_and_remove_day();
        // A restart empties the memory of recent reports.
        self.cluster.stop().unwrap();
        self.cluster.start().unwrap();
        self.wait_until_replicated();
        self.run_command("admin phase continuous", 0);
    }
}

#[test]
fn writes_no_secret_to_its_message_store() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages("35=D|11=stored|55=AAPL|54=1|38=9|40=2|44=100", "150=0");

    let path = venue.directory.path().join("store/FIX.4.4-0-LOTUS.body");
    let messages = std::fs::read_to_string(path).unwrap();

    assert!(messages.contains("11=stored"));
    assert!(!messages.contains(&venue.get_credentials(0).secret.expose_hex()));
}

#[test]
fn trades_with_every_request_type() {
    let symbols = ["AAPL", "MSFT", "IBM"].map(|text| text.parse::<Symbol>().unwrap());
    let venue = Venue::start_with(&symbols, |_| {});
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 1));

    fix.exchange_messages(
        "35=D|11=first order|55=AAPL|54=1|38=100|40=2|44=101.25",
        "35=8|150=0|39=0|11=first order|37=AAPL-1|527=1|38=100|44=101.25|151=100|14=0|6=0",
    );
    submit_action(&mut seller, create_order(1, Side::Sell, 30, "101"));
    fix.expect_message("150=F|39=1|11=first order|527=3|31=101.25|32=30|151=70|14=30|851=1");
    fix.exchange_messages(
        "35=G|41=first order|11=second|55=AAPL|54=1|38=80|40=2|44=102.25",
        "150=5|39=1|11=second|41=first order|37=AAPL-1|38=80|151=50|14=30|6=101.25",
    );
    submit_action(&mut seller, create_order(2, Side::Sell, 10, "101"));
    fix.expect_message("150=F|11=second|44=102.25|31=102.25|32=10|151=40|14=40|6=101.5");
    for (request, expected) in [
        ("35=H|11=second|55=AAPL|54=1|790=s", "150=I|39=1|37=AAPL-1|151=40|14=40|6=101.5|790=s"),
        ("35=G|41=second|11=x|55=AAPL|54=1|38=9|40=2|44=1.001", "35=9|39=1|434=2|102=99|11=x"),
        ("35=D|11=second|55=AAPL|54=1|38=1|40=2|44=100", "150=8|39=8|103=6|37=NONE"),
        ("35=F|41=second|11=c|55=AAPL|54=1|38=80", "150=4|39=4|11=c|41=second|38=80|151=0|14=40"),
        ("35=F|41=second|11=d|55=AAPL|54=1|38=80", "35=9|11=d|41=second|39=4|434=1|102=0"),
        ("35=H|11=second|55=AAPL|54=1", "150=I|39=4|38=80|151=0|14=40|6=101.5"),
        ("35=D|11=e|55=NOPE|54=1|38=1|40=2|44=1", "150=8|103=1|11=e|55=NOPE"),
        ("35=q|11=f|530=1|55=NOPE", "35=r|531=0|532=1"),
        ("35=D|11=g|55=AAPL|54=1|38=1|40=3", "150=8|11=g|103=11"),
        ("35=M|66=h", "35=j|372=M|380=3"),
        ("35=D|11=7|55=AAPL|54=1|38=50|40=2|44=100|59=1|111=5", "150=0|11=7|59=1|111=5"),
        ("35=D|11=i|55=AAPL|54=2|38=1|40=2|44=100|18=6", "150=8|103=99"),
        ("35=D|11=j|55=MSFT|54=2|38=1|40=2|44=100|18=6", "150=0|18=6"),
        ("35=D|11=k|55=IBM|54=2|38=1|40=2|44=100", "150=0"),
        ("35=q|11=l|530=1|55=IBM", "150=4|11=k|58=MassCancel"),
    ] {
        fix.exchange_messages(request, expected);
    }
    fix.expect_message("35=r|11=l|530=1|531=1|533=1|55=IBM");
    fix.exchange_messages("35=q|11=m|530=7", "150=4|58=MassCancel");
    fix.expect_message("150=4|58=MassCancel");
    fix.expect_message("35=r|11=m|530=7|531=7|533=2");
    fix.exchange_messages("35=D|11=n|55=AAPL|54=1|38=5|40=1|59=3", "150=0|59=3");
    fix.expect_message("150=4|11=n|38=5|58=Unfilled");
}

#[test]
fn triggers_a_short_stop_and_applies_a_minimum_quantity_and_self_trade_groups() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    let stop = "54=5|38=4|40=4|44=99|99=100|528=A";
    for (request, expected) in [
        (&*format!("35=D|11=a|55=AAPL|{stop}|2362=1"), &*format!("150=0|{stop}")),
        ("35=H|11=a|55=AAPL|54=5", &format!("150=I|636=N|{stop}")),
        ("35=G|41=a|11=x|55=AAPL|54=5|38=9|40=2|44=99", "35=9|39=0|434=2"),
        ("35=D|11=x|55=AAPL|54=6|38=9|40=2|44=99|110=5", "150=8|54=6|103=11"),
        ("35=D|11=b|55=AAPL|54=1|38=9|40=2|44=100|2362=2", "150=0|11=b"),
        ("35=D|11=c|55=AAPL|54=2|38=20|40=1|59=3|110=10|2362=1", "150=0|110=10"),
    ] {
        fix.exchange_messages(request, expected);
    }
    fix.expect_message("150=4|11=c|14=0|58=Unfilled");

    fix.exchange_messages("35=D|11=d|55=AAPL|54=6|38=2|40=1|110=2|2362=1", "150=0|54=6");

    fix.expect_message("150=F|11=b|32=2");
    fix.expect_message("150=F|11=d|54=6|39=2");
    fix.expect_message(&format!("150=D|11=a|39=0|378=8|636=Y|{stop}"));
    fix.expect_message("150=F|11=b|32=4");
    fix.expect_message(&format!("150=F|11=a|39=2|31=100|{stop}"));
    fix.exchange_messages("35=H|11=a|55=AAPL|54=5", "150=I|39=2|54=5");
    fix.exchange_messages("35=H|11=d|55=AAPL|54=2", "150=I|39=2|54=6");
    fix.exchange_messages("35=D|11=e|55=AAPL|54=2|38=1|40=2|44=100|2362=2|2964=2", "150=0");
    fix.expect_message("150=4|11=b|58=SelfTrade");
}

#[test]
fn trades_at_the_open_and_the_close_and_repeats_an_expire_date() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    let (bid, date) = ("55=AAPL|54=1|38=9|40=2|44=90", "59=6|432=21000131");
    for (request, expected) in [
        (format!("35=D|11=x|{bid}|59=2"), "150=8|103=4"),
        (format!("35=D|11=x|{bid}|59=6"), "150=8|103=11"),
        (format!("35=D|11=x|{bid}|432=21000131"), "150=8|103=11"),
        (format!("35=D|11=a|{bid}|{date}"), &format!("150=0|{date}")),
        (format!("35=G|41=a|11=x|{bid}|59=6|432=21000201"), "35=9|39=0"),
        (format!("35=G|41=a|11=b|{bid}|{date}"), &format!("150=5|{date}")),
        ("35=H|11=b|55=AAPL|54=1".into(), &format!("150=I|{date}")),
    ] {
        fix.exchange_messages(&request, expected);
    }
    venue.run_steps(&[("admin reference-price AAPL 100", 0, ""), ("admin phase pre-open", 0, "")]);
    for (name, terms) in [
        ("c", "54=1|38=5|40=1|59=2"),
        ("d", "54=2|38=3|40=2|44=100|59=2"),
        ("e", "54=1|38=2|40=1|59=7"),
        ("f", "54=2|38=2|40=1|59=7"),
    ] {
        fix.exchange_messages(
            &format!("35=D|11={name}|55=AAPL|{terms}"),
            &format!("150=0|{terms}"),
        );
    }

    venue.run_command("admin phase continuous", 0);
    fix.expect_message("150=F|11=c|39=1|31=100|32=3|40=1|59=2");
    fix.expect_message("150=F|11=d|39=2");
    fix.expect_message("150=C|11=c|39=C|14=3");
    venue.run_steps(&[("admin phase closing-auction", 0, ""), ("admin phase closed", 0, "")]);
    fix.expect_message("150=F|11=e|39=2|31=100|59=7");
    fix.expect_message("150=F|11=f|39=2|31=100");
}

#[test]
fn repeats_the_account_and_terms_of_an_order_and_rejects_a_change_of_its_terms() {
    let venue = Venue::start();
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 1));
    let (order, terms) = ("55=AAPL|54=1|38=50|40=2|44=100", "1=desk 7|40=2|59=1|111=5");
    fix.exchange_messages(&format!("35=D|11=a|{order}|{terms}"), &format!("150=0|{terms}"));

    for change in ["59=0", "111=10", "18=6"] {
        let replace = format!("35=G|41=a|11=b|{order}|{change}");
        let rejection = fix.exchange_messages(&replace, "35=9|39=0|1=desk 7");
        assert!(rejection[&58].starts_with("InvalidOptions"), "{rejection:?}");
    }
    fix.exchange_messages(&format!("35=G|41=a|11=b|{order}|{terms}"), &format!("150=5|{terms}"));
    fix.exchange_messages(&format!("35=G|41=b|11=c|{order}"), &format!("150=5|{terms}"));
    submit_action(&mut seller, create_order(1, Side::Sell, 1, "100"));
    fix.expect_message(&format!("150=F|{terms}"));
    fix.exchange_messages("35=F|41=c|11=d|55=AAPL|54=1", &format!("150=4|{terms}"));
}

#[test]
fn resumes_after_a_logout_without_duplicates_and_refuses_the_orders_sent_meanwhile() {
    let venue = Venue::start();
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 1));
    fix.exchange_messages("35=D|11=resting|55=AAPL|54=1|38=9|40=2|44=100|59=1", "150=0");
    fix.0.write_line("logout");
    while fix.0.read_line() != "logout" {}

    submit_action(&mut seller, create_order(1, Side::Sell, 4, "100"));
    // QuickFIX numbers and stores this order, and resends it after the next logon.
    fix.0.write_line("35=D|11=stale|55=AAPL|54=1|38=1|40=2|44=100");
    fix.0.write_line("logon");

    fix.expect_message("150=F|11=resting|14=4|151=5|97=Y");
    fix.expect_message("35=j|379=stale|372=D|380=4");
    fix.exchange_messages("35=H|11=stale|55=AAPL|54=1", "150=I|39=8");
}

#[test]
fn sends_confirmed_reports_again_to_a_member_that_lost_them() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    let report = fix.exchange_messages("35=D|11=a|55=AAPL|54=1|38=9|40=2|44=100|59=1", "150=0");
    fix.0.wait_for_success();

    // The file holds the next outbound and inbound numbers.
    let path = venue.directory.path().join("store/FIX.4.4-0-LOTUS.seqnums");
    let numbers = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, format!("{}: 0000000001", numbers.split(':').next().unwrap())).unwrap();

    QuickFix::log_on(&venue).expect_message(&format!("150=0|11=a|97=Y|17={}", report[&17]));
}

#[test]
fn trades_and_changes_gateway_over_tls() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.force_tls = true);
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 2));
    fix.exchange_messages("35=D|11=a|55=AAPL|54=1|38=9|40=2|44=100|59=1", "150=0");

    venue.cluster.kill_nodes(&[0]).unwrap();
    submit_action(&mut seller, create_order(1, Side::Sell, 9, "100"));

    let mut account = Account::default();
    account.receive_until(&mut fix, 1);
    assert!(account.filled_ids.contains("a"));
}

#[test]
fn refuses_a_certificate_that_does_not_name_the_configured_host() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.force_tls = true);
    let addresses = venue.cluster.get_config().list_fix_addresses();

    let mut fix = QuickFix::start_with(&venue, &addresses, ["127.0.0.1", "localhost"]);

    let mut lines = std::iter::repeat_with(|| fix.0.read_line());
    assert_eq!(
        lines.find(|line| line == "logon" || line.starts_with("invalid")).unwrap(),
        "invalid certificate: hostname mismatch"
    );
}

#[test]
fn uses_tls_if_only_the_session_section_names_the_authority() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.force_tls = true);
    let line = "#CertificationAuthoritiesFile=cluster/tls/ca.pem\n";
    let texts = [format!("{line}\n[SESSION]\n"), format!("[SESSION]\n{line}")];
    let addresses = venue.cluster.get_config().list_fix_addresses();

    let mut fix = QuickFix::start_with(&venue, &addresses, [&texts[0], &texts[1]]);

    assert!((0..20).any(|_| fix.0.read_line() == "logon"));
}

#[test]
fn logs_out_a_revoked_login_cancels_its_orders_and_refuses_its_next_logon() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages("35=D|11=a|55=AAPL|54=1|38=9|40=2|44=100|59=1", "150=0");

    venue.run_command("admin revoke-login 0", 0);

    for expected in ["|58=Revoked", "|58=BadCredentials"] {
        let mut lines = std::iter::repeat_with(|| fix.0.read_line());
        let actual = lines.find(|line| line.contains("|35=5|") || line == "logon").unwrap();
        assert!(actual.contains(expected), "expected {expected}, got {actual}");
    }
    venue.assert_output("admin mass-cancel --symbol AAPL", 0, "Canceled 0 orders");
}

#[test]
fn resumes_from_a_position_that_is_older_than_the_retained_history() {
    let venue = Venue::start_without_retained_days();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages("35=D|11=resting|55=AAPL|54=1|38=9|40=2|44=100|59=1", "150=0");
    fix.0.wait_for_success();
    submit_action(&mut venue.connect_client(1, 1), create_order(1, Side::Sell, 3, "100"));
    venue.remove_all_reports();
    submit_action(&mut venue.connect_client(2, 1), create_order(1, Side::Sell, 4, "100"));

    let mut fix = QuickFix::log_on(&venue);

    fix.expect_message("35=B|148=Reports expired");
    fix.expect_message("150=F|97=Y|11=resting|32=4|14=7|151=2");
    fix.exchange_messages("35=F|41=resting|11=c|55=AAPL|54=1", "150=4|41=resting|14=7");
    fix.0.wait_for_success();
    // The notice is not repeated.
    QuickFix::log_on(&venue).exchange_messages("35=H|11=resting|55=AAPL|54=1", "150=I|39=4|14=7");
}

/// What a trading application knows once it has dropped the duplicates.
#[derive(Default)]
struct Account {
    reports: BTreeMap<String, Fields>,
    filled_ids: BTreeSet<String>,
    refused_ids: BTreeSet<String>,
}

impl Account {
    fn receive_until(&mut self, fix: &mut QuickFix, outcome_count: usize) {
        while self.filled_ids.len() + self.refused_ids.len() < outcome_count {
            let mut message = fix.receive_message();
            if message[&35] == "j" {
                assert_eq!(message[&380], "4");
                self.refused_ids.insert(message[&379].clone());
                continue;
            }
            let is_resend = message.contains_key(&97);
            message.retain(|tag, _| ![9, 10, 34, 43, 52, 97, 122].contains(tag));
            match self.reports.insert(message[&17].clone(), message.clone()) {
                Some(first) => assert!(is_resend && first == message, "{first:?}, {message:?}"),
                None if message[&150] == "F" => {
                    assert!(self.filled_ids.insert(message[&11].clone()), "twice: {message:?}");
                }
                None => assert_eq!(message[&150], "0", "{message:?}"),
            }
        }
    }
}

/// The venue repeats at most 1,024 reports under their own numbers.
#[test]
fn resends_three_thousand_reports_in_order_at_the_same_gateway_and_at_another() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.disable_protection());
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 2));
    for id in 0..30 {
        let order = format!("35=D|11={id}|55=AAPL|54=1|38=100|40=2|44=100|111=1");
        fix.exchange_messages(&order, "150=0");
    }
    // One order gets at most 2,000 fills.
    for order_id in [1, 2] {
        submit_action(&mut seller, create_order(order_id, Side::Sell, 1500, "100"));
    }
    let fills = Vec::from_iter((0..3000).map(|_| fix.expect_message("150=F")));

    for is_killed in [false, true] {
        if is_killed {
            venue.cluster.kill_nodes(&[0]).unwrap();
            while fix.0.read_line() != "logout" {}
        }
        fix.0.write_line(&format!("expect {}", fills[0][&34]));

        let messages = std::iter::repeat_with(|| fix.receive_message());
        let copies = messages.filter(|message| message[&150] == "F");
        for (expected, actual) in fills.iter().zip(copies) {
            assert_eq!(actual[&97], "Y");
            for tag in [11, 14, 17, 527] {
                assert_eq!(actual[&tag], expected[&tag], "{actual:?} differs from {expected:?}");
            }
        }
        fix.0.write_line(&format!("35=H|11=0|55=AAPL|54=1|790={is_killed}"));
        while fix.expect_message("150=I")[&790] != is_killed.to_string() {}
    }
}

/// Every order trades at once, so the venue keeps no id that could reveal a second copy. `fail`
/// stops node 0 while orders are in flight, and `recover` runs after the session has moved.
fn trade_through_failure(fail: impl FnOnce(&Venue), recover: impl FnOnce(&Venue)) {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.cancel_on_disconnect = false);
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 2));
    submit_action(&mut seller, create_order(1, Side::Sell, 1000, "100"));
    let mut account = Account::default();
    let send_orders = |fix: &mut QuickFix, ids: std::ops::Range<u32>| {
        ids.for_each(|id| {
            fix.0.write_line(&format!("35=D|11=o{id}|55=AAPL|54=1|38=1|40=2|44=100"))
        });
    };
    fix.0.write_line("35=D|11=resting|55=AAPL|54=1|38=1|40=2|44=99");
    send_orders(&mut fix, 0..200);
    account.receive_until(&mut fix, 20);

    fail(&venue);
    send_orders(&mut fix, 200..250);
    submit_action(&mut seller, create_order(2, Side::Sell, 1, "99"));
    account.receive_until(&mut fix, 251);
    recover(&venue);
    send_orders(&mut fix, 250..260);
    account.receive_until(&mut fix, 261);

    let Account { filled_ids, refused_ids, .. } = &account;
    assert!(filled_ids.is_disjoint(refused_ids));
    assert!(filled_ids.contains("resting") && filled_ids.contains("o259"), "{refused_ids:?}");
    assert!(refused_ids.contains("o200"));
    let cancel =
        lotus_types::Action::Cancel { order_id: lotus_types::OrderId(1), side: Side::Sell };
    let ReportKind::Canceled { executed_quantity, .. } = submit_action(&mut seller, cancel).kind
    else {
        panic!("the seller's order is not live");
    };
    assert_eq!(executed_quantity.0 + 1, filled_ids.len() as u64);
}

#[test]
fn sees_every_fill_and_enters_no_order_twice_when_its_gateway_is_killed() {
    trade_through_failure(|venue| venue.cluster.kill_nodes(&[0]).unwrap(), |_| {});
}

/// The originals wait in the paused gateway's socket while their resends are refused elsewhere.
#[test]
fn voids_the_originals_that_a_resend_has_overtaken() {
    let resume = |venue: &Venue| {
        venue.cluster.resume_nodes(&[0]).unwrap();
        venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
        std::thread::sleep(Duration::from_millis(200));
    };
    trade_through_failure(|venue| venue.cluster.pause_nodes(&[0]).unwrap(), resume);
}
