use super::*;
use lotus_book::Book;
use lotus_types::{FirmId, Instrument, Origin, RequestId, Symbol, Timestamp};
use std::collections::{HashMap, VecDeque};

const SYMBOL_COUNT: usize = 10;
const DEPTH: u32 = 200;
const LATENCY_NS: u64 = 1_000_000;

/// Real books behind a fixed latency, with a refusal of every `refusal_interval`th request.
struct Venue {
    workload: SyntheticWorkload,
    books: Vec<Book>,
    refusal_interval: usize,
    in_flight: VecDeque<Step>,
    sent: Vec<(Step, Action)>,
    request_count: usize,
    rejected_count: usize,
}

impl Venue {
    fn new(seconds: u64, refusal_interval: usize, is_preloaded: bool) -> Self {
        let (tick_size, lot_size) = (Price(100), Quantity(1));
        let workload = SyntheticWorkload::new(SyntheticPlan {
            seed: 3,
            rates: RatePlan {
                duration_ns: seconds * 1_000_000_000,
                rate: 10_000.0,
                peak: None,
                burst_size: 100.0,
                burst_seed: 3,
            },
            symbols: vec![
                SymbolPlan { weight: 1.0, depth: DEPTH, tick_size, lot_size };
                SYMBOL_COUNT
            ],
            busy_sessions: vec![SessionId(0)],
            other_sessions: (1..100).map(SessionId).collect(),
            is_preloaded,
            first_order_serial: 0,
            shape: TrafficShape::default(),
            auction_end_ns: 0,
        });
        let instrument = Instrument { symbol: Symbol(*b"TESTTEST"), tick_size, lot_size };
        let create_book = |_| {
            let mut book = Book::new(instrument, 0);
            book.set_rules_version(u16::MAX);
            book
        };
        Self {
            workload,
            books: (0..SYMBOL_COUNT).map(create_book).collect(),
            refusal_interval,
            in_flight: VecDeque::new(),
            sent: Vec::new(),
            request_count: 0,
            rejected_count: 0,
        }
    }

    fn answer_request(&mut self, step: Step) {
        let Operation::Send { symbol_index, action } = step.operation else { unreachable!() };
        self.sent.push((step, action));
        self.request_count += 1;
        let mut events = Vec::new();
        if !self.request_count.is_multiple_of(self.refusal_interval) {
            let result = self.books[symbol_index as usize].apply(
                Origin { session: step.session, firm: FirmId(0), timestamp: Timestamp(0) },
                &action,
                &mut events,
            );
            self.rejected_count += usize::from(result.is_err());
        }
        for event in events {
            event.for_each_report(RequestId(1), |session, kind| {
                let symbol = Symbol(*b"TESTTEST");
                let report = Report { number: 1, timestamp: Timestamp(0), symbol, kind };
                self.workload.handle_report(session, &report);
            });
        }
        self.workload.handle_completion(action.get_order_id());
    }

    fn run_load(mut self) -> Self {
        while let Some(time_ns) = self.workload.get_next_time() {
            while let Some(step) =
                self.in_flight.pop_front_if(|step| step.time_ns + LATENCY_NS <= time_ns)
            {
                self.answer_request(step);
            }
            self.in_flight.push_back(self.workload.take_step());
        }
        self
    }

    fn compute_share(&self, predicate: impl Fn(&Step, &Action) -> bool) -> f64 {
        let count = self.sent.iter().filter(|(step, action)| predicate(step, action)).count();
        count as f64 / self.sent.len() as f64
    }
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual} is not {expected} ± {tolerance}");
}

#[test]
fn traffic_has_the_measured_mix() {
    let venue = Venue::new(20, usize::MAX, false).run_load();
    let is_add = |_: &Step, action: &Action| {
        matches!(action, Action::New { time_in_force: TimeInForce::Day, .. })
    };

    assert_near(venue.sent.len() as f64, 200_000.0, 2_000.0);
    assert!(venue.sent.is_sorted_by_key(|(step, _)| step.time_ns));
    assert_near(venue.compute_share(is_add), 0.44, 0.015);
    assert_near(venue.compute_share(|_, action| action.is_cancel()), 0.43, 0.015);
    assert_near(
        venue.compute_share(|_, action| matches!(action, Action::Replace { .. })),
        0.08,
        0.005,
    );
    assert_near(venue.compute_share(|step, _| step.session == SessionId(0)), 0.8, 0.01);
    assert!(venue.rejected_count < 1_000, "{} rejections", venue.rejected_count);
}

#[test]
fn cancels_an_eighth_of_the_orders_within_five_milliseconds() {
    let venue = Venue::new(10, usize::MAX, false).run_load();
    let entry_times: HashMap<OrderId, u64> = (venue.sent.iter())
        .filter_map(|(step, action)| Some((action.get_created_order_id()?, step.time_ns)))
        .collect();

    let fast_share = venue.compute_share(|step, action| {
        action.is_cancel() && step.time_ns - entry_times[&action.get_order_id()] < 5_000_000
    });

    assert_near(fast_share / venue.compute_share(|_, action| action.is_cancel()), 0.14, 0.015);
}

#[test]
fn depth_stays_steady_when_a_third_of_the_requests_is_refused() {
    let venue = Venue::new(30, 3, false).run_load();
    for book in &venue.books {
        assert_near(book.get_order_count() as f64, f64::from(DEPTH), 30.0);
    }
}

#[test]
fn preload_reaches_the_exact_depth_despite_refusals() {
    let mut venue = Venue::new(1, 3, true);
    while let Some(step) = venue.workload.take_preload_step() {
        venue.answer_request(step);
    }
    for book in &venue.books {
        assert_eq!(book.get_order_count(), DEPTH as usize);
    }
}

#[test]
fn moves_the_hot_symbol_and_sweeps_without_busy_sessions() {
    let mut workload = Venue::new(8, usize::MAX, false).workload;
    let hot_interval = Some(std::time::Duration::from_secs(1));
    workload.plan.shape =
        TrafficShape { busy_share: 0.0, hot_interval, sweep_share: 1.0, ..Default::default() };
    let mut counts = [[0; SYMBOL_COUNT]; 8];
    while workload.get_next_time().is_some() {
        let step = workload.take_step();
        let Operation::Send { symbol_index, action } = step.operation else { unreachable!() };
        counts[(step.time_ns / 1_000_000_000) as usize][symbol_index as usize] += 1;
        assert_ne!(step.session, SessionId(0));
        if let Action::New { quantity, time_in_force: TimeInForce::ImmediateOrCancel, .. } = action
        {
            assert_eq!(quantity.0, SWEEP_LOT_COUNT * ROUND_LOT);
        }
    }

    let hot_symbols = counts.map(|second| second.iter().position(|&count| count > 3_500).unwrap());
    assert!(hot_symbols.iter().any(|&symbol| symbol != hot_symbols[0]), "{hot_symbols:?}");
}
