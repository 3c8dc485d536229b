//! A connection's [`Renames`] and the ledger together, against a model that has no pipelining.

use super::venue::{create_new, create_quote};
use super::*;
use crate::encoding::Item;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const TAKER: SessionId = SessionId(2);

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
        }
    }

    /// Passes `action` to the gateway alone, as for a refused request.
    fn record_request(&mut self, action: Action) -> Request {
        self.last_request_id += 1;
        let (request_id, symbol) = (RequestId(self.last_request_id), "S0".parse().unwrap());
        let request = Request { request_id, symbol, action };
        self.renames.handle_request(&request);
        request
    }

    /// Returns the reports of `SESSION` that `action` of `session` causes.
    fn apply_action(&mut self, session: SessionId, action: Action) -> Vec<ReportKind> {
        let request = self.record_request(action);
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
        self.reports.unobserved.range(start..).map(|report| report.kind).collect()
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

/// Applies each request completely before the next.
#[derive(Default)]
struct SequentialModel {
    live_ids: BTreeSet<u64>,
    /// For the new id of a failed replace: the id of its order, and then the ids that retries of the
    /// earlier failed replaces would give to that order.
    aliases: BTreeMap<u64, Vec<u64>>,
}

impl SequentialModel {
    fn find_order(&self, order_id: u64) -> Option<u64> {
        self.live_ids.get(&order_id).or(self.aliases.get(&order_id).map(|ids| &ids[0])).copied()
    }

    fn record_failed_replace(&mut self, order_id: u64, new_order_id: u64) {
        if order_id != new_order_id && !self.live_ids.contains(&new_order_id) {
            let mut ids = self.aliases.get(&order_id).cloned().unwrap_or_default();
            ids.push(order_id);
            self.aliases.insert(new_order_id, ids);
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
        self.aliases.retain(|_, ids| self.live_ids.contains(&ids[0]));
    }

    fn create_id(&mut self, order_id: u64, source_id: Option<u64>) {
        self.aliases.remove(&order_id);
        self.live_ids.insert(order_id);
        for ids in self.aliases.values_mut() {
            let is_retry = Some(ids[0]) == source_id && ids.get(1) == Some(&order_id);
            ids.retain(|&id| id != order_id);
            if is_retry {
                ids[0] = order_id;
            }
        }
    }
}

#[test]
fn cancels_the_order_of_the_sequential_model_however_late_the_gateway_gets_its_reports() {
    let mut alias_count = 0;
    for seed in 0..4000 {
        let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
        let (mut connection, mut model) = (Connection::new(), SequentialModel::default());
        let (id_count, max_observed_count) = (random.random_range(3..8), random.random_range(0..4));
        for step in 0..300 {
            let [id, new_id] = [(); 2].map(|()| random.random_range(1..=id_count));
            let price = random.random_range(0..6);
            let create_taker = |side| {
                create_new(id, (side, 1, 1), TimeInForce::ImmediateOrCancel, OrderOptions::NONE)
            };
            let reports = match random.random_range(0..100) {
                0..18 => connection.apply_action(SESSION, create_quote(id, Side::Buy, price)),
                18..21 => connection.apply_action(SESSION, create_taker(Side::Buy)),
                21..28 => connection.apply_action(TAKER, create_taker(Side::Sell)),
                28..55 => {
                    let reports =
                        connection.apply_action(SESSION, create_replace(id, new_id, price / 2));
                    if let [ReportKind::Rejected { .. }] = reports[..] {
                        model.record_failed_replace(id, new_id);
                    }
                    reports
                }
                55..75 => {
                    // A fill whose report is under way is concurrent with a refused replace.
                    let is_fill = |report: &Report| matches!(report.kind, ReportKind::Executed { order_id, .. } if order_id.0 == new_id);
                    let fill_index = connection.reports.unobserved.iter().rposition(is_fill);
                    connection.observe_reports(fill_index.map_or(0, |index| index + 1));
                    connection.record_request(create_replace(id, new_id, 1));
                    model.record_failed_replace(id, new_id);
                    Vec::new()
                }
                75..95 => {
                    let (reports, expected) = (connection.cancel_order(id), model.find_order(id));
                    assert_eq!(find_canceled_id(&reports), expected, "seed {seed}, step {step}");
                    alias_count += usize::from(expected.is_some_and(|other| other != id));
                    reports
                }
                95..97 => {
                    let (scope, side) = (CancelScope::Session, None);
                    let action = Action::Protection(ProtectionAction::MassCancel { scope, side });
                    connection.apply_action(SESSION, action)
                }
                97 => {
                    connection.log_in_again();
                    model.aliases.clear();
                    Vec::new()
                }
                _ => {
                    let snapshot = connection.replay.encode_snapshot();
                    connection.replay = Replay::decode_snapshot(&snapshot, seed).unwrap();
                    Vec::new()
                }
            };
            model.aliases.retain(|_, ids| model.live_ids.contains(&ids[0]));
            reports.into_iter().for_each(|kind| model.apply_report(kind));
            connection.observe_reports(random.random_range(0..=max_observed_count));
        }
    }
    assert!(alias_count > 2000, "only {alias_count} cancels named a failed replace");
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

#[test]
#[should_panic(expected = "the cancel has removed order Some(1)")]
fn known_issue_expired_duplicate_replace_redirects_cancel() {
    let mut connection = Connection::new();
    for id in [1, 2] {
        connection.apply_action(SESSION, create_quote(id, Side::Buy, 1));
    }
    connection.observe_reports(usize::MAX);
    let other_pairs = (1000..).map(|id| (100, id)).take(4094);
    for (order_id, new_order_id) in [(1, 2), (2, 3), (3, 4)].into_iter().chain(other_pairs) {
        let request = connection.record_request(create_replace(order_id, new_order_id, 1));
        connection.renames.handle_outcome(&request);
    }

    let canceled_id = find_canceled_id(&connection.cancel_order(4));

    assert_eq!(canceled_id, Some(2), "the cancel has removed order {canceled_id:?}");
}
