//! A connection's [`Renames`] and the ledger together, against a model that has no pipelining.

use super::venue::{create_new, create_quote};
use super::*;
use crate::encoding::Item;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const TAKER: SessionId = SessionId(2);
const STEP_COUNT: usize = 300;

#[derive(Default)]
struct Reports {
    unobserved: VecDeque<Report>,
    overload_count: usize,
}

impl OutputSink for Reports {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.unobserved.extend((routed.session == SESSION).then_some(routed.report));
    }

    fn handle_overload(&mut self, _: NodeId, _: &RequestCommand) {
        self.overload_count += 1;
    }
}

/// The part of a gateway that concerns cancels, and its partition.
struct Connection {
    replay: Replay,
    renames: Renames,
    reports: Reports,
    observed_number: u64,
    login_token: u64,
    last_request_id: u64,
    /// The journaled requests whose reports the gateway lacks.
    in_flight: BTreeMap<RequestId, Request>,
    /// The replaces whose failure the gateway knows.
    failure_count: usize,
}

impl Connection {
    fn new() -> Self {
        let mut replay = create_empty_book();
        apply_commands(&mut replay, [Command::StartFormat2, Command::StartFormat3]);
        let (renames, reports) = Default::default();
        let mut connection = Self {
            replay,
            renames,
            reports,
            observed_number: 0,
            login_token: 1,
            last_request_id: 0,
            in_flight: BTreeMap::new(),
            failure_count: 0,
        };
        connection.attach_session(TAKER, 1);
        connection
    }

    fn attach_session(&mut self, session: SessionId, token: u64) {
        let (firm, login, policy) =
            (FirmId(session.0 - 1), Login { epoch: token, token }, Default::default());
        let attach = Attach { session, firm, login, policy, last_report_number: 0 };
        apply_commands(&mut self.replay, [Command::Attach(NodeId(0), attach.into())]);
    }

    fn log_in_again(&mut self) {
        self.login_token += 1;
        self.attach_session(SESSION, self.login_token);
        (self.renames, self.reports, self.observed_number) = Default::default();
    }

    fn observe_reports(&mut self, count: usize) {
        for report in self.reports.unobserved.drain(..count.min(self.reports.unobserved.len())) {
            self.renames.handle_report(&report, |_| true);
            self.observed_number = report.number;
            if let Some(request) =
                report.kind.get_request_id().and_then(|id| self.in_flight.remove(&id))
            {
                let is_rejected = matches!(report.kind, ReportKind::Rejected { .. });
                self.failure_count +=
                    usize::from(is_rejected && matches!(request.action, Action::Replace { .. }));
                self.renames.record_absent_ids(&request, &report.kind);
                self.renames.handle_outcome(&request);
            }
        }
    }

    fn refuse_replace(&mut self, order_id: u64, new_order_id: u64) {
        let request = self.record_request(create_replace(order_id, new_order_id, 1));
        self.renames.handle_outcome(&request);
        self.failure_count += 1;
    }

    /// Passes `action` to the gateway alone.
    fn record_request(&mut self, action: Action) -> Request {
        let request = self.create_request(action);
        self.renames.handle_request(&request);
        request
    }

    fn create_request(&mut self, action: Action) -> Request {
        self.last_request_id += 1;
        let (request_id, symbol) = (RequestId(self.last_request_id), "S0".parse().unwrap());
        Request { request_id, symbol, action }
    }

    /// Returns the reports of `SESSION` that `action` of `session` causes.
    fn apply_action(&mut self, session: SessionId, action: Action) -> Vec<ReportKind> {
        let request = if session == SESSION {
            self.record_request(action)
        } else {
            self.create_request(action)
        };
        let (order_ids, state) = self.renames.find_chain(&request, false, self.observed_number);
        let (index, mut data) = create_entry(&self.replay, []);
        Command::Request(RequestCommand {
            session,
            login_token: if session == SESSION { self.login_token } else { 1 },
            gateway_epoch: 1,
            request_id: request.request_id,
            instrument: 0,
            action,
            previous_order_ids: order_ids.into(),
            chain_state: state.map(Box::new),
            label: None,
        })
        .append_to(&mut data);
        let (Replay { ledger, books, .. }, start) =
            (&mut self.replay, self.reports.unobserved.len());
        ledger.apply_entry(index, &data, books, &mut self.reports).unwrap();
        let reports =
            Vec::from_iter(self.reports.unobserved.range(start..).map(|report| report.kind));
        if reports.is_empty() {
            self.renames.handle_outcome(&request);
        } else if session == SESSION {
            self.in_flight.insert(request.request_id, request);
        }
        reports
    }

    fn cancel_order(&mut self, order_id: u64) -> Vec<ReportKind> {
        self.apply_action(SESSION, Action::Cancel { order_id: OrderId(order_id), side: Side::Buy })
    }
}

/// A `price` of 0 gets it rejected.
fn create_replace(order_id: u64, new_order_id: u64, price: u64) -> Action {
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    let (side, price, quantity) = (Side::Buy, Price(price), Quantity(1));
    Action::Replace { order_id, new_order_id, side, price, quantity }
}

fn find_canceled_id(reports: &[ReportKind]) -> Option<u64> {
    match reports {
        [ReportKind::Canceled { order_id, .. }] => Some(order_id.0),
        _ => None,
    }
}

/// The new id of a failed replace.
#[derive(Clone)]
struct Alias {
    /// The id of its order, and then the ids that retries of the earlier failed replaces would give it.
    ids: Vec<u64>,
    /// The connection's `failure_count` before this replace, and before the first of its chain.
    failure_counts: (usize, usize),
    /// Whether a later new order with this id has failed.
    is_reused: bool,
    /// Whether a replace in its chain has named an alias that had expired and was reused.
    follows_expired_alias: bool,
}

/// Applies each request completely before the next, and forgets nothing.
#[derive(Default)]
struct SequentialModel {
    live_ids: BTreeSet<u64>,
    aliases: BTreeMap<u64, Alias>,
    /// The order that each id has last named, directly or through failed replaces.
    order_numbers: BTreeMap<u64, usize>,
    order_count: usize,
}

impl Alias {
    fn has_expired(&self, failure_count: usize, capacity: usize) -> bool {
        self.follows_expired_alias || failure_count - self.failure_counts.0 > 2 * capacity
    }
}

impl SequentialModel {
    fn find_order(&self, order_id: u64) -> Option<u64> {
        let aliased_id = self.aliases.get(&order_id).map(|alias| &alias.ids[0]);
        self.live_ids.get(&order_id).or(aliased_id).copied()
    }

    fn record_failed_replace(
        &mut self,
        (order_id, new_id): (u64, u64),
        count: usize,
        capacity: usize,
    ) {
        if order_id != new_id && !self.live_ids.contains(&new_id) {
            let parent = self.aliases.get(&order_id);
            let alias = Alias {
                ids: parent
                    .iter()
                    .flat_map(|parent| &parent.ids)
                    .copied()
                    .chain([order_id])
                    .collect(),
                failure_counts: (count, parent.map_or(count, |parent| parent.failure_counts.1)),
                is_reused: false,
                follows_expired_alias: parent.is_some_and(|parent| {
                    parent.follows_expired_alias
                        || (parent.is_reused && parent.has_expired(count, capacity))
                }),
            };
            self.aliases.insert(new_id, alias);
            self.order_numbers.insert(new_id, *self.order_numbers.get(&order_id).unwrap_or(&0));
        }
    }

    fn apply_report(&mut self, kind: ReportKind) {
        match kind {
            ReportKind::Accepted { order_id, .. } => self.create_id(order_id.0, None),
            ReportKind::Replaced { order_id, new_order_id, .. } => {
                self.live_ids.remove(&order_id.0);
                self.create_id(new_order_id.0, Some(order_id.0));
            }
            ReportKind::Canceled { order_id, .. } | ReportKind::Executed { order_id, .. } => {
                self.live_ids.remove(&order_id.0);
            }
            _ => {}
        }
        self.aliases.retain(|_, alias| self.live_ids.contains(&alias.ids[0]));
    }

    fn create_id(&mut self, order_id: u64, source_id: Option<u64>) {
        self.order_count += 1;
        let number = source_id.map_or(self.order_count, |id| self.order_numbers[&id]);
        self.order_numbers.insert(order_id, number);
        self.aliases.remove(&order_id);
        self.live_ids.insert(order_id);
        for Alias { ids, .. } in self.aliases.values_mut() {
            let is_retry = Some(ids[0]) == source_id && ids.get(1) == Some(&order_id);
            ids.retain(|&id| id != order_id);
            if is_retry {
                ids[0] = order_id;
            }
        }
    }
}

/// How the cancels of a random run have ended.
#[derive(Debug, Default)]
struct CancelCounts {
    /// Those that removed an order through a failed replace.
    aliased: usize,
    /// Those among them that needed an expired one.
    retained: usize,
    refused: usize,
}

/// Compares each cancel of a random run with the model. The connection names `capacity` failures.
fn check_random_cancels(seed: u64, capacity: usize, counts: &mut CancelCounts) {
    let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
    let (mut connection, mut model) = (Connection::new(), SequentialModel::default());
    let can_expire = capacity < STEP_COUNT;
    let id_count = random.random_range(3..if can_expire { 24 } else { 8 });
    let (max_observed_count, mut last_new_id) = (random.random_range(0..4), 1);
    connection.renames = Renames::with_capacity(capacity);
    for step in 0..STEP_COUNT {
        let [mut id, new_id] = [(); 2].map(|()| random.random_range(1..=id_count));
        let (price, mut choice) = (random.random_range(0..6), random.random_range(0..100));
        if can_expire && random.random_bool(0.6) {
            (id, choice) = (last_new_id, random.random_range(28..80));
        }
        let create_taker =
            |side| create_new(id, (side, 1, 1), TimeInForce::ImmediateOrCancel, OrderOptions::NONE);
        let failure_count = connection.failure_count;
        if choice < 21 {
            model.aliases.entry(id).and_modify(|alias| alias.is_reused = true);
        }
        let reports = match choice {
            0..18 => connection.apply_action(SESSION, create_quote(id, Side::Buy, price)),
            18..21 => connection.apply_action(SESSION, create_taker(Side::Buy)),
            21..28 => connection.apply_action(TAKER, create_taker(Side::Sell)),
            28..55 => {
                let reports =
                    connection.apply_action(SESSION, create_replace(id, new_id, price / 2));
                if let [ReportKind::Rejected { .. }] = reports[..] {
                    model.record_failed_replace((id, new_id), failure_count, capacity);
                }
                last_new_id = new_id;
                reports
            }
            55..75 => {
                // A fill whose report is under way is concurrent with a refused replace.
                let is_fill = |report: &Report| matches!(report.kind, ReportKind::Executed { order_id, .. } if order_id.0 == new_id);
                let fill_index = connection.reports.unobserved.iter().rposition(is_fill);
                connection.observe_reports(fill_index.map_or(0, |index| index + 1));
                model.record_failed_replace((id, new_id), connection.failure_count, capacity);
                connection.refuse_replace(id, new_id);
                last_new_id = new_id;
                Vec::new()
            }
            75..95 => {
                let (reports, expected) = (connection.cancel_order(id), model.find_order(id));
                let (actual, alias) = (find_canceled_id(&reports), model.aliases.get(&id));
                let age =
                    alias.map_or(failure_count, |alias| failure_count - alias.failure_counts.1);
                let is_correct = match actual {
                    _ if reports.is_empty() => !model.live_ids.contains(&id) && age > 2 * capacity,
                    _ if actual == expected => true,
                    // A replace that skips the evicted ids passes for a retry.
                    Some(actual) => {
                        can_expire
                            && expected.is_none()
                            && model.order_numbers[&actual] == model.order_numbers[&id]
                    }
                    None => alias.is_some_and(|alias| alias.has_expired(failure_count, capacity)),
                };
                assert!(is_correct, "seed {seed}, step {step}: {reports:?}, expected {expected:?}");
                let is_aliased = actual.is_some_and(|other| other != id);
                counts.aliased += usize::from(is_aliased);
                counts.retained += usize::from(is_aliased && age > capacity);
                counts.refused += usize::from(reports.is_empty());
                reports
            }
            95..97 => {
                let (scope, side) = (CancelScope::Session, None);
                let action = Action::Protection(ProtectionAction::MassCancel { scope, side });
                connection.apply_action(SESSION, action)
            }
            97 => {
                connection.log_in_again();
                connection.renames = Renames::with_capacity(capacity);
                model.aliases.clear();
                Vec::new()
            }
            _ => {
                let snapshot = connection.replay.encode_snapshot();
                connection.replay = Replay::decode_snapshot(&snapshot, seed).unwrap();
                Vec::new()
            }
        };
        model.aliases.retain(|_, alias| model.live_ids.contains(&alias.ids[0]));
        reports.into_iter().for_each(|kind| model.apply_report(kind));
        connection.observe_reports(random.random_range(0..=max_observed_count));
        let [recent_count, old_count] =
            [false, true].map(|is_removable| connection.renames.count_links(is_removable));
        assert!(
            recent_count <= 2 * capacity + connection.in_flight.len() && old_count <= capacity,
            "seed {seed}, step {step}: {recent_count} recent and {old_count} old links"
        );
    }
}

#[test]
fn cancels_the_order_of_the_sequential_model_however_late_the_gateway_gets_its_reports() {
    let mut counts = CancelCounts::default();
    (0..4000).for_each(|seed| check_random_cancels(seed, STEP_COUNT, &mut counts));
    assert!(counts.aliased > 2000 && counts.refused == 0, "{counts:?}");
}

#[test]
fn cancels_the_order_of_the_sequential_model_or_refuses_while_failed_replaces_expire() {
    let mut counts = CancelCounts::default();
    (0..2000).for_each(|seed| check_random_cancels(seed, 1 + seed as usize % 6, &mut counts));
    assert!(counts.retained > 500 && counts.refused > 500, "{counts:?}");
}

#[test]
fn refuses_a_cancel_only_while_its_order_depends_on_reports_that_are_not_retained() {
    let mut connection = Connection::new();
    for id in [1, 3] {
        connection.apply_action(SESSION, create_quote(id, Side::Buy, 1));
    }
    connection.record_request(create_replace(1, 2, 1));
    connection.record_request(create_replace(1, 3, 1));
    (0..1 << 14).for_each(|_| _ = connection.cancel_order(9));

    assert_eq!((connection.cancel_order(2), connection.reports.overload_count), (Vec::new(), 1));
    assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(3));
    connection.observe_reports(usize::MAX);
    assert_eq!(find_canceled_id(&connection.cancel_order(2)), Some(1));
}

/// The later failures after which a link expires, and after which it can be removed.
const LATER_FAILURE_COUNTS: [usize; 2] = [4096, 8192];

/// Returns a connection with the orders of `live_ids`, on which only the first of `pairs` of replaced
/// and new ids has left the last `failure_count` failed replaces.
fn expire_first_replace(
    live_ids: &[u64],
    pairs: &[(u64, u64)],
    failure_count: usize,
) -> Connection {
    let mut connection = Connection::new();
    for &id in live_ids {
        connection.apply_action(SESSION, create_quote(id, Side::Buy, 1));
    }
    connection.observe_reports(usize::MAX);
    let pairs = pairs.iter().copied().chain((1000..).map(|id| (100, id)));
    pairs
        .take(failure_count + 1)
        .for_each(|(order_id, new_id)| connection.refuse_replace(order_id, new_id));
    connection
}

#[test]
fn cancels_the_order_whose_id_an_expired_replace_has_duplicated() {
    for failure_count in LATER_FAILURE_COUNTS {
        for order_id in [3, 4, 9] {
            let mut connection =
                expire_first_replace(&[1, 2], &[(1, 2), (2, 9), (2, 3), (3, 4)], failure_count);
            assert_eq!(find_canceled_id(&connection.cancel_order(order_id)), Some(2));
        }
    }
}

#[test]
fn cancels_the_order_whose_expired_replace_was_retried() {
    for failure_count in LATER_FAILURE_COUNTS {
        let mut connection = expire_first_replace(&[1], &[(1, 2), (2, 3), (3, 4)], failure_count);
        connection.apply_action(SESSION, create_replace(1, 2, 1));

        assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(2));
    }
}

/// Asserts that a cancel finds its order behind `replace_count` refused replaces, each of the one before.
fn cancel_after_refused_chain(replace_count: u64) {
    let mut connection = Connection::new();
    connection.apply_action(SESSION, create_quote(1, Side::Buy, 1));
    connection.observe_reports(usize::MAX);
    (1..=replace_count).for_each(|id| connection.refuse_replace(id, id + 1));

    let reports = connection.cancel_order(replace_count + 1);

    assert_eq!(find_canceled_id(&reports), Some(1), "the cancel got {reports:?}");
}

#[test]
fn cancels_the_order_behind_the_longest_complete_chain() {
    cancel_after_refused_chain(8192);
}

#[test]
#[should_panic(expected = "the cancel got []")]
fn known_issue_long_replace_chain_refuses_cancel() {
    cancel_after_refused_chain(9999);
}

/// Refuses the replace of 1 by 2, `other_count` unrelated ones, and then that of 2 by 3.
fn refuse_interleaved_replaces(other_count: u64) -> Connection {
    let mut connection = Connection::new();
    connection.apply_action(SESSION, create_quote(1, Side::Buy, 1));
    connection.observe_reports(usize::MAX);
    connection.refuse_replace(1, 2);
    (0..other_count).for_each(|index| connection.refuse_replace(100, 1000 + index));
    connection.refuse_replace(2, 3);
    connection
}

#[test]
fn cancels_the_order_whose_replace_names_any_of_the_last_8192_failures() {
    for other_count in [4095, 4096, 8190, 8191] {
        let reports = refuse_interleaved_replaces(other_count).cancel_order(3);
        assert_eq!(find_canceled_id(&reports), Some(1), "other_count {other_count}: {reports:?}");
    }
}

#[test]
fn rejects_the_cancel_of_a_finished_order_after_failed_replaces_were_removed() {
    let mut connection = refuse_interleaved_replaces(20_000);
    connection.refuse_replace(1, 4);
    connection.cancel_order(1);

    for order_id in [1, 4] {
        let reports = connection.cancel_order(order_id);
        let reason = RejectReason::UnknownOrder;
        assert!(
            matches!(reports[..], [ReportKind::Rejected { reason: actual, .. }] if actual == reason)
        );
    }
}

#[test]
fn refuses_a_cancel_whose_replace_names_a_forgotten_id() {
    for other_count in [8192, 30_000] {
        let mut connection = refuse_interleaved_replaces(other_count);

        assert_eq!(connection.cancel_order(3), []);
        assert_eq!(find_canceled_id(&connection.cancel_order(1)), Some(1));
    }
}

#[test]
fn answers_ordinary_cancels_although_every_id_may_be_forgotten() {
    let mut connection = Connection::new();
    (1..=8200).for_each(|id| connection.refuse_replace(100_000, id));
    for id in [1, 2, 3] {
        connection.apply_action(SESSION, create_quote(id, Side::Buy, 1));
    }
    let taker =
        create_new(9, (Side::Sell, 1, 1), TimeInForce::ImmediateOrCancel, OrderOptions::NONE);
    connection.apply_action(TAKER, taker);
    connection.apply_action(SESSION, create_replace(2, 4, 1));
    connection.cancel_order(4);
    connection.observe_reports(usize::MAX);
    let refused_order = connection.record_request(create_quote(5, Side::Buy, 1));
    connection.renames.handle_outcome(&refused_order);

    for id in 1..=5 {
        connection.refuse_replace(id, 10_000 + id);
        let reports = connection.cancel_order(10_000 + id);
        assert_eq!((reports.len(), find_canceled_id(&reports)), (1, (id == 3).then_some(3)));
    }
}

#[test]
#[should_panic(expected = "UnknownOrder")]
fn known_issue_failed_order_hides_forgotten_replace() {
    let mut connection = expire_first_replace(&[1], &[(1, 2)], 8192);
    let refused_order = connection.record_request(create_quote(2, Side::Buy, 1));
    connection.renames.handle_outcome(&refused_order);
    connection.refuse_replace(2, 3);

    let reports = connection.cancel_order(3);

    assert!(reports.is_empty() || find_canceled_id(&reports) == Some(1), "{reports:?}");
}
