//! Windows and credits against a model of the path, in virtual time.

use super::*;
use lotus_types::{OrderId, Price, ProtectionAction, Quantity, Side};
use std::collections::VecDeque;

const REPLACE: Action = Action::Replace {
    order_id: OrderId(1),
    new_order_id: OrderId(2),
    side: Side::Buy,
    price: Price(1),
    quantity: Quantity(1),
};
const CANCEL: Action = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
const STATUS: Action = Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });
const MILLISECOND: u64 = 1_000_000;
const STEP_NS: u64 = 50_000;

/// One firm at one gateway.
struct Sender {
    windows: FirmWindows,
    action: Action,
    /// Requests per second.
    rate: u64,
    send_times: VecDeque<Time>,
    offered_count: u64,
    on_time_count: u64,
}

/// Gateways in front of one queue, which serves a request in `service_ns` and then syncs it.
struct Path {
    credits: Vec<Rc<PartitionCredits>>,
    senders: Vec<Sender>,
    service_ns: u64,
    /// A request waits for the running sync, and then for its own.
    sync_ns: u64,
    busy_until: u64,
    in_flight: VecDeque<(u64, usize, Permit)>,
    /// The time at which each ping returns, its gateway and its send time.
    pings: VecDeque<(u64, usize, Time)>,
    dominant_firm: Option<FirmId>,
    refused_count: u64,
    now: Time,
}

impl Path {
    /// Its capacity is 500,000 requests per second.
    fn new(gateway_count: usize) -> Self {
        let create_credits =
            |_| PartitionCredits::create_all(&VenueOptions::default(), 1)[0].clone();
        Self {
            credits: (0..gateway_count).map(create_credits).collect(),
            senders: Vec::new(),
            service_ns: 2000,
            sync_ns: MILLISECOND / 2,
            busy_until: 0,
            in_flight: VecDeque::new(),
            pings: VecDeque::new(),
            dominant_firm: None,
            refused_count: 0,
            now: Time(1000 * MILLISECOND),
        }
    }

    fn create_windows(&self, gateway_index: usize) -> FirmWindows {
        let firm = FirmId((self.senders.len() / self.credits.len()) as u32);
        FirmWindows::new(firm, &self.credits[gateway_index..], 4096, &Arc::default())
    }

    /// Adds a firm that sends `rate` at each gateway.
    fn add_firm(&mut self, action: Action, rate: u64) {
        for index in 0..self.credits.len() {
            let (windows, send_times) = (self.create_windows(index), VecDeque::new());
            self.senders.push(Sender {
                windows,
                action,
                rate,
                send_times,
                offered_count: 0,
                on_time_count: 0,
            });
        }
    }

    fn offer_request(&mut self, index: usize) {
        let (sender, now) = (&mut self.senders[index], self.now);
        match sender.windows.try_acquire(PartitionId(0), &sender.action, now) {
            Some(permit) => {
                sender.send_times.push_back(now);
                self.busy_until = self.busy_until.max(now.0) + self.service_ns;
                let end_ns = (self.busy_until / self.sync_ns + 2) * self.sync_ns;
                self.in_flight.push_back((end_ns, index, permit));
                let gateway_index = index % self.credits.len();
                if self.credits[gateway_index].start_ping(now) {
                    self.pings.push_back((self.busy_until, gateway_index, now));
                }
            }
            None => {
                sender.offered_count += 1;
                self.refused_count += 1;
            }
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms * MILLISECOND / STEP_NS {
            self.now.0 += STEP_NS;
            let now = self.now;
            while let Some((_, index, send_time)) = self.pings.pop_front_if(|it| it.0 <= now.0) {
                self.credits[index].handle_pong(send_time, self.dominant_firm, now);
            }
            while let Some((_, index, permit)) = self.in_flight.pop_front_if(|it| it.0 <= now.0) {
                let sender = &mut self.senders[index];
                let send_time = sender.send_times.pop_front().unwrap();
                sender.offered_count += 1;
                sender.on_time_count += u64::from(now.0 - send_time.0 <= 5 * MILLISECOND);
                permit.record_response(true, [send_time, send_time, now]);
            }
            for index in 0..self.senders.len() {
                let index = (index + (now.0 / STEP_NS) as usize) % self.senders.len();
                let count_until = |time_ns: u64| {
                    (time_ns + 7919 * index as u64) * self.senders[index].rate
                        / (1000 * MILLISECOND)
                };
                for _ in count_until(now.0 - STEP_NS)..count_until(now.0) {
                    self.offer_request(index);
                }
            }
        }
    }

    /// Returns the requests of each firm that got their outcome in `duration_ms`, and those on time.
    fn measure_firms(&mut self, duration_ms: u64) -> Vec<(u64, u64)> {
        self.senders.iter_mut().for_each(|it| (it.offered_count, it.on_time_count) = (0, 0));
        self.run_for(duration_ms);
        let firms = self.senders.chunks(self.credits.len());
        firms
            .map(|firm| {
                firm.iter()
                    .fold((0, 0), |sum, it| (sum.0 + it.offered_count, sum.1 + it.on_time_count))
            })
            .collect()
    }

    /// Makes commits so slow that the limits fall to their minimum, and ends that.
    fn run_slow_commits(&mut self) {
        let sync_ns = std::mem::replace(&mut self.sync_ns, 10 * MILLISECOND);
        self.run_for(500);
        self.sync_ns = sync_ns;
    }
}

fn fill_window(windows: &FirmWindows, action: Action, now: Time) -> Vec<Permit> {
    std::iter::from_fn(|| windows.try_acquire(PartitionId(0), &action, now)).collect()
}

#[test]
fn answers_most_of_the_capacity_on_time_at_three_times_the_load() {
    for (gateway_count, firm_count) in [(1, 1), (3, 1), (3, 16), (16, 1), (6, 50), (36, 16)] {
        let mut path = Path::new(gateway_count);
        (0..firm_count)
            .for_each(|_| path.add_firm(REPLACE, 1_500_000 / firm_count / gateway_count as u64));
        path.run_for(100);

        let on_time_count: u64 = path.measure_firms(200).iter().map(|firm| firm.1).sum();

        assert!(
            on_time_count > 99_000,
            "{on_time_count} of 100,000 at {gateway_count} gateways with {firm_count} firms"
        );
    }
}

#[test]
fn answers_every_request_of_other_firms_on_time_during_a_flood() {
    for flood_action in [REPLACE, CANCEL, STATUS] {
        let mut path = Path::new(6);
        path.add_firm(flood_action, 400_000);
        path.dominant_firm = Some(FirmId(0));
        [REPLACE, REPLACE, CANCEL, STATUS]
            .into_iter()
            .for_each(|action| path.add_firm(action, 3000));
        path.run_for(200);

        let firms = path.measure_firms(200);

        assert!(firms[1..].iter().all(|firm| firm.0 == firm.1), "{flood_action:?}: {firms:?}");
        assert!(firms[0].1 > 75_000, "{flood_action:?}: {firms:?}");
    }
}

#[test]
fn delays_other_firms_for_under_three_deadlines_when_a_flood_starts() {
    let mut path = Path::new(6);
    path.add_firm(REPLACE, 0);
    path.add_firm(REPLACE, 3000);
    path.run_for(50);
    path.senders[..6].iter_mut().for_each(|sender| sender.rate = 200_000);
    path.run_for(3);
    path.dominant_firm = Some(FirmId(0));

    let (offered_count, on_time_count) = path.measure_firms(500)[1];

    // The other firm sends 18 requests per millisecond.
    let late_count = offered_count - on_time_count;
    assert!(late_count < 18 * 15, "{late_count} of {offered_count} requests were late");
}

#[test]
fn refuses_nothing_of_one_firm_below_the_capacity_even_after_a_stall() {
    let mut path = Path::new(1);
    path.sync_ns = 1_700_000;
    path.add_firm(REPLACE, 450_000);
    let before = path.measure_firms(500)[0];
    path.busy_until = path.now.0 + 30 * MILLISECOND;
    path.run_for(250);

    let after = path.measure_firms(200)[0];

    assert_eq!([before.1, after.1], [before.0, after.0]);
}

#[test]
fn reopens_when_the_latency_is_that_of_the_disk() {
    for sync_ns in [1_750_000, 2_400_000] {
        let mut path = Path::new(1);
        path.add_firm(REPLACE, 50_000);
        path.run_for(100);
        (path.sync_ns, path.busy_until) = (sync_ns, path.now.0 + 10 * MILLISECOND);
        path.run_for(100);

        let (offered_count, on_time_count) = path.measure_firms(500)[0];

        assert_eq!(on_time_count, offered_count, "sync_ns is {sync_ns}");
    }
}

#[test]
fn admits_a_whole_burst_soon_after_slow_commits_however_often_the_firm_sends() {
    for (interval_ms, order_count) in [(100, 0), (10, 5), (10, 200), (1, 5)] {
        let mut path = Path::new(1);
        path.add_firm(REPLACE, 50_000);
        path.run_slow_commits();
        path.senders[0].rate = 0;
        for _ in 0..150 / interval_ms {
            (0..order_count).for_each(|_| path.offer_request(0));
            path.run_for(interval_ms);
        }
        path.run_for(3);

        (0..200).for_each(|_| path.offer_request(0));

        assert_eq!(path.in_flight.len(), 200, "with {order_count} orders every {interval_ms} ms");
    }
}

#[test]
fn does_not_limit_a_light_load_that_sees_slow_responses() {
    let mut path = Path::new(1);
    path.add_firm(REPLACE, 1000);
    path.run_slow_commits();

    assert_eq!(fill_window(&path.create_windows(0), REPLACE, path.now).len(), 4096);
}

#[test]
fn keeps_the_capacity_of_the_other_kinds_while_one_is_slow() {
    let (whole, cancels) = (Some(4096), Some(16_384));
    for (slow_action, expected) in
        [(STATUS, [None, whole, cancels]), (REPLACE, [whole, None, cancels])]
    {
        let mut path = Path::new(1);
        path.add_firm(slow_action, 50_000);
        path.run_slow_commits();

        let actual = [STATUS, REPLACE, CANCEL]
            .map(|action| fill_window(&path.senders[0].windows, action, path.now).len())
            .map(|count| Some(count).filter(|&count| count > 128));

        assert_eq!(actual, expected, "{slow_action:?}");
    }
}

#[test]
fn stops_refusing_a_load_that_the_path_carries_at_most_of_the_deadline() {
    let mut path = Path::new(3);
    path.sync_ns = 2_300_000;
    (0..16).for_each(|_| path.add_firm(REPLACE, 9000));
    path.run_for(100);
    path.run_slow_commits();
    assert!(path.refused_count > 0);
    path.run_for(200);

    path.refused_count = 0;
    path.run_for(200);

    assert_eq!(path.refused_count, 0);
}

#[test]
fn refuses_nothing_after_a_stall_that_the_path_works_off() {
    let mut path = Path::new(3);
    (0..8).for_each(|_| path.add_firm(REPLACE, 10_000));
    path.run_for(100);
    path.busy_until = path.now.0 + 12 * MILLISECOND;

    for _ in 0..100 {
        path.run_for(1);
        assert_eq!(path.refused_count, 0);
    }
}

#[test]
fn admits_other_firms_although_one_holds_permits_beyond_the_limit() {
    let mut path = Path::new(1);
    path.add_firm(REPLACE, 0);
    path.add_firm(REPLACE, 50_000);
    let held_permits = fill_window(&path.senders[0].windows, REPLACE, path.now);
    (path.sync_ns, path.refused_count) = (10 * MILLISECOND, 0);
    while path.refused_count == 0 {
        path.run_for(1);
    }
    path.sync_ns = MILLISECOND / 2;
    path.run_for(100);

    let (offered_count, on_time_count) = path.measure_firms(100)[1];

    assert_eq!((held_permits.len(), offered_count, on_time_count), (4096, 5000, 5000));
}

#[test]
fn divides_a_firms_window_between_the_gateways_of_a_node() {
    let (path, gateway_count) = (Path::new(4), Arc::new(AtomicU32::new(4)));

    let counts = [0, 1, 2, 3].map(|index| {
        let windows = FirmWindows::new(FirmId(0), &path.credits[index..], 4096, &gateway_count);
        fill_window(&windows, REPLACE, path.now).len()
    });

    assert_eq!(counts, [1024; 4]);
}
