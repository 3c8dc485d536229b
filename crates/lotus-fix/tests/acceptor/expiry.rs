//! The age of an order, on a member's clock that differs from the gateway's.

use crate::fixture::*;
use lotus_fix::{FormatValue, ValueBuffer};
use lotus_types::Timestamp;

struct Member {
    gateway: Gateway,
    next_number: u32,
    /// How far its clock is behind.
    skew_ms: i64,
    has_fractions: bool,
}

impl Member {
    fn log_on(skew_ms: i64, has_fractions: bool) -> Self {
        let mut member = Self { gateway: Gateway::start(), next_number: 2, skew_ms, has_fractions };
        // `SendingTime` must be later than that of the first `Logon`.
        member.advance_time(if has_fractions { 1 } else { 1001 });
        member.gateway.log_on(&format!("34=1|141=Y|52={}", member.format_time(0)));
        member.gateway.take_messages();
        member
    }

    fn advance_time(&mut self, milliseconds: u64) {
        let output = &mut self.gateway.context.output;
        output.now += milliseconds * MILLISECOND;
        output.wall_time.0 += milliseconds * MILLISECOND;
    }

    fn format_time(&self, delay_ms: i64) -> String {
        let offset = -(self.skew_ms + delay_ms) * MILLISECOND as i64;
        let mut buffer = ValueBuffer::new();
        Timestamp(self.gateway.context.output.wall_time.0.strict_add_signed(offset))
            .format_value(&mut buffer);
        buffer.truncate(if self.has_fractions { 21 } else { 17 });
        String::from_utf8(buffer.to_vec()).unwrap()
    }

    fn send_delayed(&mut self, fields: &str, delay_ms: i64) {
        self.gateway.send(&format!(
            "{fields}|34={}|52={}",
            self.next_number,
            self.format_time(delay_ms)
        ));
        self.next_number += 1;
    }

    /// Returns the age in milliseconds that the gateway gives an order.
    fn measure_age(&mut self, delay_ms: i64) -> u64 {
        self.send_delayed("35=D|11=a|55=AAPL|54=1|38=1|40=1", delay_ms);
        let send_time = self.gateway.take_requests()[0].send_time;
        (self.gateway.context.output.now - send_time) / MILLISECOND
    }

    fn answer_probe(&mut self, delay_ms: i64) {
        let text = self.gateway.take_messages().concat();
        let id = text.split('|').find(|field| field.starts_with("112=Clock-")).unwrap();
        self.advance_time(delay_ms as u64);
        self.send_delayed(&format!("35=0|{id}"), delay_ms);
    }
}

#[test]
fn measures_the_delay_of_an_order_whatever_the_skew() {
    for skew_ms in [-110_000, 0, 110_000] {
        let mut member = Member::log_on(skew_ms, true);
        member.advance_time(10_000);

        // The resolution and 10 s of possible drift take 3 ms.
        assert_eq!([7000, 0, 7000].map(|delay_ms| member.measure_age(delay_ms)), [6997, 0, 6999]);
    }
}

#[test]
fn allows_one_second_for_a_sending_time_without_a_fraction() {
    let mut member = Member::log_on(0, false);
    member.advance_time(4998);

    assert_eq!([0, 3000].map(|delay_ms| member.measure_age(delay_ms)), [0, 2997]);
}

#[test]
fn follows_a_member_clock_that_runs_slow() {
    let mut member = Member::log_on(0, true);
    for _ in 0..1000 {
        member.advance_time(10_000);
        member.skew_ms += 1;
        assert_eq!(member.measure_age(0), 0);
    }
}

#[test]
fn distinguishes_a_step_of_the_member_clock_from_a_standing_queue() {
    for (step_ms, delay_ms, expected_age_ms) in [(3000, 0, 0), (0, 3000, 2997)] {
        let mut member = Member::log_on(0, true);
        member.advance_time(5000);
        member.skew_ms += step_ms;
        assert_eq!(member.measure_age(delay_ms), 2998);

        member.answer_probe(delay_ms);

        assert_eq!(member.measure_age(delay_ms), expected_age_ms);
    }
}

#[test]
fn uses_the_gateway_clock_for_an_order_that_arrives_with_its_logon() {
    let mut member = Member::log_on(0, true);
    member.advance_time(200_000);
    member.gateway.log_on(&format!("34=1|141=Y|52={}", member.format_time(110_000)));

    assert_eq!(member.measure_age(110_000), 109_000);
}

#[test]
fn takes_no_delay_for_an_offset_when_the_member_clock_is_coarse() {
    let mut member = Member::log_on(0, true);
    member.advance_time(5000);
    member.skew_ms += 15;
    assert_eq!(member.measure_age(800), 813);

    member.answer_probe(800);

    assert_eq!(member.measure_age(800), 800);
}

#[test]
fn distinguishes_a_constant_delay_from_a_slow_clock() {
    // The first 100 ms of the delay do not count.
    for (skew_ms, delay_ms, expected_age_ms) in
        [(400, 0, 0), (0, 400, 300), (60_000, 400, 300), (60_000, 100, 0), (0, 3000, 2900)]
    {
        let mut member = Member::log_on(skew_ms + delay_ms, true);
        member.skew_ms = skew_ms;
        member.advance_time(delay_ms as u64);
        member.send_delayed("35=0|112=Logon", delay_ms);

        assert_eq!(member.measure_age(delay_ms), expected_age_ms, "{skew_ms}, {delay_ms}");
    }
}

#[test]
fn probes_a_clock_that_seems_slow_at_the_logon_and_until_a_reply() {
    for (delay_ms, expected) in [(90, false), (400, true)] {
        let mut member = Member::log_on(0, true);
        member.advance_time(5000);
        member.gateway.log_on(&format!("34=1|141=Y|52={}", member.format_time(delay_ms)));
        assert_eq!(member.gateway.take_messages().concat().contains("112=Logon"), expected);
    }
    let mut member = Member::log_on(400, true);
    member.skew_ms = 0;
    member.advance_time(1000);
    member.measure_age(400);

    member.answer_probe(400);

    assert_eq!(member.measure_age(400), 300);
}

#[test]
fn repeats_the_probe_after_each_gap_fill_until_a_reply() {
    let mut member = Member::log_on(400, true);
    member.skew_ms = 0;
    for _ in 0..2 {
        member.gateway.take_messages();
        member.advance_time(400);
        member.send_delayed("35=2|7=1|16=0", 400);
    }

    member.answer_probe(400);

    assert_eq!(member.measure_age(400), 300);
    member.gateway.take_messages();
    member.send_delayed("35=2|7=1|16=0", 400);
    member.gateway.expect_messages(&["35=4"]);
}

#[test]
fn measures_a_slow_round_trip_again_before_the_first_order() {
    let mut member = Member::log_on(60_000, true);
    member.advance_time(500);
    member.send_delayed("35=0|112=Logon", 0);
    member.advance_time(500);
    member.answer_probe(0);

    member.answer_probe(0);

    member.gateway.expect_messages(&[]);
    assert_eq!(member.measure_age(0), 0);
}

#[test]
fn limits_the_repeated_probes_of_a_link_that_stays_slow() {
    let mut member = Member::log_on(400, true);
    member.skew_ms = 0;
    member.advance_time(400);
    member.send_delayed("35=0|112=Logon", 400);

    (0..8).for_each(|_| member.answer_probe(400));

    member.gateway.expect_messages(&[]);
    assert_eq!(member.measure_age(400), 300);
}

#[test]
fn forgets_a_slow_reply_of_a_member_with_a_slow_clock() {
    let mut member = Member::log_on(60_000, true);
    member.advance_time(500);
    member.send_delayed("35=0|112=Logon", 0);
    assert_eq!(member.measure_age(0), 400);

    member.answer_probe(0);

    assert_eq!(member.measure_age(0), 0);
}

#[test]
fn takes_no_order_behind_the_reply_to_the_logon_probe_for_one_that_came_with_the_logon() {
    let mut member = Member::log_on(3000, true);

    member.send_delayed("35=0|112=Logon", 0);

    assert_eq!(member.measure_age(0), 0);
}
