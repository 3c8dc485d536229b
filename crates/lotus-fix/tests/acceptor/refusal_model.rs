//! Random histories of one session, whose refusals are checked against its journal.

use crate::fixture::*;
use lotus_fix::LabeledRequest;
use lotus_types::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use std::collections::{BTreeMap, BTreeSet};

const SEED_COUNT: u64 = 1000;
const CONNECTION_COUNT: usize = 12;

#[derive(Clone, Default)]
struct Engine {
    last_number: u32,
    /// The `ClOrdID` and `SendingTime` of each order, by `MsgSeqNum`.
    orders: BTreeMap<u32, (String, String)>,
    clock_offset_ms: i64,
    has_whole_seconds: bool,
}

struct Model {
    seed: u64,
    random: Pcg32,
    gateway: Gateway,
    engine: Engine,
    /// Without a standby, the engine's clock does not step and no report is removed.
    standby: Option<Engine>,
    /// The executed orders. The report of each has its index plus 1 as its number.
    journal: Vec<LabeledRequest>,
    expired_count: u64,
    order_count: u32,
    resent_ids: BTreeSet<String>,
    refused_ids: BTreeSet<String>,
    reported_ids: BTreeSet<String>,
    test_request_id: Option<String>,
}

fn find_field<'a>(message: &'a str, tag: &str) -> Option<&'a str> {
    message.split('|').find_map(|field| field.strip_prefix(tag)?.strip_prefix('='))
}

impl Model {
    fn run_history(seed: u64, has_standby: bool) -> Self {
        let mut random = Pcg32::seed_from_u64(seed);
        let clock_offset_ms = random.random_range(-100_000..100_000);
        let engine = Engine { last_number: 1, clock_offset_ms, ..Engine::default() };
        let mut model = Self {
            seed,
            random,
            gateway: Gateway::start(),
            standby: has_standby.then(|| engine.clone()),
            engine,
            journal: Vec::new(),
            expired_count: 0,
            order_count: 0,
            resent_ids: BTreeSet::new(),
            refused_ids: BTreeSet::new(),
            reported_ids: BTreeSet::new(),
            test_request_id: None,
        };
        // Every clock is then past the `SendingTime` of the first `Logon`.
        model.advance_time(100_000);
        for _ in 0..CONNECTION_COUNT {
            model.inject_faults();
            model.run_connection();
        }
        model
    }

    fn inject_faults(&mut self) {
        let Self { random, engine, standby: Some(standby), .. } = self else { return };
        if random.random_bool(0.3) {
            standby.last_number = engine.last_number;
            standby.orders = engine.orders.clone();
            standby.orders.retain(|_, _| random.random_bool(0.5));
        }
        if random.random_bool(0.6) {
            std::mem::swap(engine, standby);
        }
        engine.has_whole_seconds = random.random_bool(0.2);
        if random.random_bool(0.1) {
            self.expired_count =
                random.random_range(self.expired_count..=self.journal.len() as u64);
        }
    }

    fn advance_time(&mut self, milliseconds: u64) {
        let output = &mut self.gateway.context.output;
        output.now += milliseconds * MILLISECOND;
        output.wall_time.0 += milliseconds * MILLISECOND;
    }

    /// Returns a `SendingTime`, after a random delay and possibly a step of the engine's clock.
    fn read_clock(&mut self) -> String {
        let delay_ms = self.random.random_range(1..50);
        self.advance_time(delay_ms);
        if self.standby.is_some() && self.random.random_bool(0.05) {
            self.engine.clock_offset_ms = self.random.random_range(-100_000..100_000);
        }
        let wall_time_ms = (self.gateway.context.output.wall_time.0 / MILLISECOND) as i64;
        let time_ms = wall_time_ms + self.engine.clock_offset_ms;
        let (seconds, fraction) = (time_ms / 1000, time_ms % 1000);
        let (hour, minute) = (seconds / 3600 % 24, seconds / 60 % 60);
        let text = format!("20270115-{hour:02}:{minute:02}:{:02}", seconds % 60);
        if self.engine.has_whole_seconds { text } else { format!("{text}.{fraction:03}") }
    }

    fn take_number(&mut self) -> u32 {
        self.engine.last_number += 1;
        self.engine.last_number
    }

    fn send_message(&mut self, fields: &str) {
        if self.gateway.acceptor.is_some() {
            self.gateway.send(fields);
            self.check_messages();
        }
    }

    fn send_session_message(&mut self, fields: &str) {
        let (number, time) = (self.take_number(), self.read_clock());
        self.send_message(&format!("{fields}|34={number}|52={time}"));
    }

    fn find_report_number(&self, id: &str) -> Option<u64> {
        let index = self.journal.iter().position(|request| &request.label.client_order_id == id);
        index.map(|index| index as u64 + 1)
    }

    fn is_executed(&self, id: &str) -> bool {
        self.find_report_number(id).is_some()
    }

    fn check_messages(&mut self) {
        for message in self.gateway.take_messages() {
            let (seed, id) = (self.seed, find_field(&message, "379").unwrap_or(""));
            match (find_field(&message, "35"), find_field(&message, "380")) {
                (Some("1"), _) => {
                    self.test_request_id = find_field(&message, "112").map(Into::into)
                }
                (Some("8"), _) => {
                    self.reported_ids.extend(find_field(&message, "11").map(Into::into))
                }
                (_, Some("4")) => {
                    assert!(!self.is_executed(id), "seed {seed}: refused the executed order {id}");
                    self.refused_ids.insert(id.to_owned());
                }
                (_, Some(_)) => {
                    assert!(self.standby.is_some(), "seed {seed}: no refusal of {id}");
                    self.check_dropped_copy(
                        id,
                        &find_field(&message, "58").unwrap().replace("; ", "|"),
                    );
                }
                _ => {}
            }
        }
    }

    /// An executed order's report must be among the cited ones, and be delivered or named as skipped.
    fn check_dropped_copy(&self, id: &str, values: &str) {
        let Some(number) = self.find_report_number(id) else { return };
        let last_number: u64 = find_field(values, "last_report").unwrap().parse().unwrap();
        let is_skipped = find_field(values, "skipped").is_some_and(|range| {
            let (first, last) = range.split_once('-').unwrap();
            (first.parse().unwrap()..=last.parse().unwrap()).contains(&number)
        });
        let is_true = number <= last_number && (is_skipped || self.reported_ids.contains(id));
        assert!(is_true, "seed {}: {id} has report {number}, but got {values}", self.seed);
    }

    fn run_connection(&mut self) {
        let is_reset = self.random.random_bool(0.25);
        if is_reset {
            (self.engine.last_number, self.engine.orders) = Default::default();
        }
        let (number, time) = (self.take_number(), self.read_clock());
        let reset_flag = if is_reset { "Y" } else { "N" };
        (self.gateway.acceptor, self.test_request_id) = (None, None);
        self.gateway.log_on(&format!("34={number}|52={time}|141={reset_flag}"));
        if self.gateway.acceptor.is_none() {
            return self.check_messages();
        }
        let messages = self.gateway.take_messages();
        let first_missing = messages.iter().find_map(|text| find_field(text, "7")?.parse().ok());
        let is_replay_first = self.random.random_bool(0.5);
        if is_replay_first {
            self.replay_reports();
        }
        self.resend_orders(first_missing.unwrap_or(number)..number);
        if !is_replay_first {
            self.replay_reports();
        }
        for _ in 0..self.random.random_range(0..8) {
            match self.random.random_bool(0.25) {
                true => self.confirm_position(),
                false => self.enter_order(true),
            }
        }
        if self.random.random_bool(0.2) {
            self.send_session_message("35=5");
            self.confirm_position();
        }
        for _ in 0..self.random.random_range(0..3) {
            self.enter_order(false);
        }
        if self.standby.is_some() {
            self.lose_report_and_copy();
        }
    }

    /// Loses the report of an executed order, and the copy of any order under a new number.
    fn lose_report_and_copy(&mut self) {
        let reported_ids = self.reported_ids.clone();
        self.enter_order(true);
        self.reported_ids = reported_ids;
        let index = self.random.random_range(0..self.engine.orders.len());
        let (original, number) =
            (self.engine.orders.values().nth(index).cloned(), self.take_number());
        self.engine.orders.insert(number, original.unwrap());
    }

    fn replay_reports(&mut self) {
        if self.gateway.acceptor.is_none() {
            return;
        }
        let expired_count = self.expired_count;
        if self.gateway.get_report_number() < expired_count {
            let last = self.journal.iter().max_by_key(|request| request.min_request_id);
            let last_request =
                last.filter(|_| !expired_count.is_multiple_of(4)).map(describe_last_request);
            self.gateway.run(|acceptor, context| {
                acceptor.handle_expiry(context, PartitionId(0), expired_count, last_request);
                Ok(())
            });
        }
        for index in self.gateway.get_report_number()..self.journal.len() as u64 {
            self.gateway.accept_order(&self.journal[index as usize], index + 1);
        }
        self.gateway.complete_replay(self.journal.len() as u64);
        self.check_messages();
    }

    fn resend_orders(&mut self, numbers: std::ops::Range<u32>) {
        let fills_all_gaps = self.random.random_bool(0.2);
        for number in numbers {
            let time = self.read_clock();
            let order = self.engine.orders.get(&number).filter(|_| !fills_all_gaps).cloned();
            let fields = match order {
                Some((id, original_time)) => {
                    self.resent_ids.insert(id.clone());
                    // A `SendingTime` before the original one would end the connection.
                    let time = time.max(original_time.clone());
                    format!("{}|52={time}|122={original_time}", create_order(number, &id))
                }
                None => format!("35=4|34={number}|123=Y|36={}|52={time}|122={time}", number + 1),
            };
            self.send_message(&format!("{fields}|43=Y"));
        }
    }

    fn enter_order(&mut self, is_delivered: bool) {
        self.order_count += 1;
        let (id, number) = (format!("o{}", self.order_count), self.take_number());
        let time = self.read_clock();
        self.engine.orders.insert(number, (id.clone(), time.clone()));
        if !is_delivered {
            return;
        }
        self.send_message(&format!("{}|52={time}", create_order(number, &id)));
        for mut request in self.gateway.take_requests() {
            if self.random.random_bool(0.2) {
                // The gateway has not journaled it by its deadline.
                let refusal = (RefuseReason::DeadlineExpired, 0);
                self.gateway.run(|acceptor, context| {
                    acceptor.handle_refusal(context, &request.label, refusal);
                    Ok(())
                });
                self.gateway.take_messages();
                continue;
            }
            let last_id = self.journal.last().map_or(0, |last| last.min_request_id.0);
            request.min_request_id.0 = request.min_request_id.0.max(last_id + 1);
            self.journal.push(request);
            self.gateway.accept_order(&request, self.journal.len() as u64);
        }
        self.check_messages();
    }

    /// Waits for a `TestRequest` and answers it, possibly after a further order.
    fn confirm_position(&mut self) {
        if self.gateway.acceptor.is_none() {
            return;
        }
        self.advance_time(1100);
        self.gateway.advance_time(0);
        self.check_messages();
        if self.random.random_bool(0.3) {
            self.enter_order(true);
        }
        if let Some(id) = self.test_request_id.take() {
            self.send_session_message(&format!("35=0|112={id}"));
        }
    }
}

#[test]
fn refuses_no_executed_order_of_two_engines() {
    let count_refusals = |seed| Model::run_history(seed, true).refused_ids.len() as u64;
    assert!((0..SEED_COUNT).map(count_refusals).sum::<u64>() > SEED_COUNT);
}

#[test]
fn refuses_every_lost_order_that_a_single_engine_resends() {
    for seed in 0..SEED_COUNT {
        let model = Model::run_history(seed, false);
        let lost_ids = model.resent_ids.iter().filter(|id| !model.is_executed(id));
        assert!(lost_ids.eq(&model.refused_ids), "seed {seed}");
    }
}

#[test]
fn refuses_no_order_from_before_an_upgrade_after_a_restart_by_a_slower_clock() {
    let (mut gateway, time) = (Gateway::start(), "20270115-08:00:05.000");
    // Release 0.2.0 has confirmed order 2 and its report, on the present day.
    let checkpoint = (4_u32, 20_833_u64, vec![0_u64], (3_u32, 3_u32, vec![1_u64]));
    gateway.checkpoint = postcard::to_stdvec(&checkpoint).unwrap();
    gateway.log_on("34=1|141=Y");
    gateway.log_on(&format!("34=3|52={time}"));
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.send(&format!("{}|52={time}|43=Y|122={time}", create_order(2, "a")));

    gateway.expect_messages(&["379=a|380=0"]);
}

#[test]
fn refuses_no_order_whose_report_a_second_engine_has_confirmed_before_an_upgrade() {
    let mut gateway = Gateway::start();
    // Under release 0.2.0, the standby has confirmed the report of the primary's message 3.
    let checkpoint = (4_u32, 20_833_u64, vec![0_u64], (3_u32, 3_u32, vec![1_u64]));
    gateway.checkpoint = postcard::to_stdvec(&checkpoint).unwrap();
    gateway.log_on("34=4|52=20270115-08:00:05.000");
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.resend(&create_order(3, "a"));

    gateway.expect_messages(&["379=a|380=0"]);
}

/// Logs on from `checkpoint`, which confirms report 1, and resends the lost order 3 from `time`.
fn resend_after_upgrade(checkpoint: &impl serde::Serialize, time: &str, expected: &str) {
    let (mut gateway, logon_time) = (Gateway::start(), "52=20270115-08:05:00.000");
    gateway.checkpoint = postcard::to_stdvec(checkpoint).unwrap();
    gateway.log_on("34=3");
    gateway.context.output.wall_time.0 += 300_000 * MILLISECOND;
    gateway.log_on(&format!("34=4|{logon_time}"));
    assert_eq!(gateway.get_report_number(), 1);
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.send(&format!("{}|{logon_time}|43=Y|122=20270115-{time}", create_order(3, "a")));

    gateway.expect_messages(&[&format!("379=a|{expected}")]);
}

#[test]
fn refuses_a_lost_order_after_an_upgrade_unless_format_2_can_have_confirmed_it() {
    let checkpoint = (4_u32, 20_833_u64, vec![0_u64], (3_u32, 3_u32, vec![1_u64]));

    resend_after_upgrade(&checkpoint, "08:04:00.000", &format_dropped_copy(1, "; skipped=1-1"));
    resend_after_upgrade(&checkpoint, "08:04:00.001", "380=4");
}

#[test]
fn keeps_the_bounds_of_a_format_3_checkpoint() {
    let get_time = |second: u64| (1_800_000_000 + second) * 1_000_000;
    for (number, time, expected) in [
        (2_u32, "08:00:01.000", format_dropped_copy(1, "; skipped=1-1")),
        (2, "08:00:02.000", format_dropped_copy(1, "")),
        (3, "08:00:02.001", format_dropped_copy(1, "")),
        (2, "08:00:02.001", "380=4".to_owned()),
    ] {
        let numbers = (4_u32, 20_833_u64, vec![0_u64], (3_u32, 3_u32, vec![1_u64]));
        let bounds = [(0, 0), (0, 0), (get_time(1), u32::MAX), (get_time(2), number)];
        let epochs = (get_time(0) - 1, 1_u32, bounds, 0_u64);
        let (message_order, recent_orders) = ((1_u32, 3_u32, 0_u64), vec![(9_u64, get_time(2))]);

        resend_after_upgrade(&(numbers, epochs, message_order, recent_orders), time, &expected);
    }
}

#[test]
fn refuses_a_copy_from_the_second_of_a_reset_unless_a_request_of_that_second_has_a_report() {
    let reset_time = "20270115-08:00:01";
    for (order_time, is_confirmed, expected) in [
        ("20270115-08:00:00", false, "380=4"),
        ("20270115-08:00:00", true, "380=4"),
        (reset_time, false, "380=0"),
        (reset_time, true, "380=0"),
    ] {
        let mut gateway = Gateway::start();
        gateway.send("35=0|34=2");
        gateway.send(&format!("{}|52={order_time}", create_order(3, "a")));
        let request = gateway.take_requests()[0];
        if is_confirmed {
            gateway.accept_order(&request, 1);
            gateway.confirm_position(4);
        }
        gateway.log_on(&format!("34=1|141=Y|52={reset_time}"));
        gateway.take_messages();

        // The copy is either a resend of a garbled order, or the executed one under a new number.
        let name = if order_time == reset_time { "a" } else { "b" };
        gateway.send(&format!("{}|52={reset_time}|43=Y|122={reset_time}", create_order(2, name)));
        if !is_confirmed {
            gateway.accept_order(&request, 1);
        }
        gateway.complete_replay(1);

        let messages = gateway.take_messages();
        let outcomes = Vec::from_iter(messages.iter().filter(|text| text.contains("|35=j|")));
        assert!(matches!(outcomes[..], [text] if text.contains(expected)), "{messages:?}");
        assert_eq!(gateway.take_requests(), []);
    }
}
