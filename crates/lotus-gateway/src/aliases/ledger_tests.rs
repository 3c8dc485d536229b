//! A connection's [`Aliases`] and the ledger together, against a model that has no pipelining.

use super::*;
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::*;
use lotus_types::*;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const SESSION: SessionId = SessionId(1);
const TAKER: SessionId = SessionId(2);
const STEP_COUNT: usize = 300;
const MASS_CANCEL: Action =
    Action::Protection(ProtectionAction::MassCancel { scope: CancelScope::Session, side: None });

#[derive(Default)]
struct Reports {
    unobserved: VecDeque<Report>,
    /// The observed reports that wait for the client to read.
    undelivered: Vec<Report>,
    overload_count: usize,
    ambiguity_count: usize,
}

impl OutputSink for Reports {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.unobserved.extend((routed.session == SESSION).then_some(routed.report));
    }

    fn handle_overload(&mut self, _: GatewayId, _: &RequestCommand) {
        self.overload_count += 1;
    }

    fn handle_ambiguity(&mut self, _: GatewayId, _: &RequestCommand) {
        self.ambiguity_count += 1;
    }
}

/// The part of a gateway that concerns cancels, and its partition.
struct Connection {
    replay: Replay,
    aliases: Aliases,
    reports: Reports,
    observed_number: u64,
    login_token: u64,
    last_request_id: u64,
    /// The journaled requests whose reports the client lacks.
    in_flight: BTreeMap<RequestId, Request>,
    is_output_full: bool,
    capacity: usize,
}

impl Connection {
    fn new(capacity: usize) -> Self {
        let mut connection = Self {
            replay: Replay::new(1),
            aliases: Aliases::new(false),
            reports: Reports::default(),
            observed_number: 0,
            login_token: 0,
            last_request_id: 0,
            in_flight: BTreeMap::new(),
            is_output_full: false,
            capacity,
        };
        let (symbol, gateway) = ("S0".parse().unwrap(), GatewayId(0));
        let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
        connection.apply_command(Command::SetRules(RULES_VERSION));
        connection.apply_command(Command::List(Listing { instrument, partition_count: 1 }));
        connection.apply_command(Command::Fence { gateway, nonce: 1 });
        connection.attach_session(TAKER, 1);
        connection.log_in_again();
        connection
    }

    /// Returns a connection that has the reports of the orders with `live_ids`.
    fn with_orders(live_ids: &[u64]) -> Self {
        let mut connection = Self::new(CAPACITY);
        for &id in live_ids {
            connection.apply_action(SESSION, create_quote(id, 1));
        }
        connection.observe_reports(usize::MAX);
        connection
    }

    fn apply_command(&mut self, command: Command) {
        let (Replay { ledger, books, .. }, mut data) = (&mut self.replay, Vec::new());
        let index = ledger.applied_index + 1;
        append_encoded(&mut data, &EntryHeader::Commands { timestamp: Timestamp(index) });
        command.append_to(&mut data);
        ledger.apply_entry(index, &data, books, &mut self.reports).unwrap();
    }

    /// Makes the ledger keep the session's reports.
    fn start_history(&mut self) {
        self.apply_action(SESSION, create_replace(100, 101, 1));
    }

    fn attach_session(&mut self, session: SessionId, token: u64) {
        let (firm, login, policy) =
            (FirmId(session.0 - 1), Login { epoch: token, token }, Default::default());
        let attach = Attach { session, firm, login, policy, last_report_number: 0 };
        self.apply_command(Command::Attach(GatewayId(0), attach.into()));
    }

    fn log_in_again(&mut self) {
        self.login_token += 1;
        self.attach_session(SESSION, self.login_token);
        (self.in_flight, self.reports, self.observed_number) = Default::default();
        self.aliases = Aliases { capacity: self.capacity, ..Aliases::new(false) };
    }

    /// Logs the refused replaces, as a gateway does when their connection ends. Returns their new ids.
    fn log_failed_replaces(&mut self) -> Vec<u64> {
        let replaces = self.aliases.list_failed_replaces(self.in_flight.values());
        let login_epoch = self.login_token;
        let command = FailedReplaces { session: SESSION, login_epoch, replaces };
        let new_ids = command.replaces.iter().map(|it| it.new_order_id.0).collect();
        self.apply_command(Command::RecordFailedReplaces(GatewayId(0), command.into()));
        new_ids
    }

    /// Returns whether a cancel of `order_id` is refused as ambiguous, and fails if it has an effect.
    fn is_cancel_ambiguous(&mut self, order_id: u64) -> bool {
        let (count, reports) = (self.reports.ambiguity_count, self.cancel_order(order_id));
        let is_ambiguous = self.reports.ambiguity_count > count;
        assert!(is_ambiguous && reports.is_empty() || is_unknown_order(&reports), "{reports:?}");
        is_ambiguous
    }

    fn observe_reports(&mut self, count: usize) {
        self.deliver_reports();
        for _ in 0..count {
            let Some(report) = self.reports.unobserved.pop_front() else { break };
            let oldest_id = *self.in_flight.keys().next().unwrap_or(&RequestId(u64::MAX));
            let mut bytes = Vec::new();
            lotus_protocol::encode_report(&report, &mut bytes);
            // The gateway copies a report whose frame names no id of a link.
            let order_id = lotus_protocol::ReportFrame::parse(&bytes).unwrap().find_order_id();
            if order_id.is_none_or(|id| self.aliases.may_name_id(id)) {
                self.aliases.handle_report(&report, oldest_id, |_| true);
            }
            self.observed_number = report.number;
            self.reports.undelivered.push(report);
            self.deliver_reports();
        }
    }

    /// A fill of `id` whose report is under way would be concurrent with a refused replace.
    fn observe_maker_fills(&mut self, id: u64) {
        let is_fill = |report: &Report| match report.kind {
            ReportKind::Executed { order_id, liquidity, .. } => {
                order_id.0 == id && liquidity != Liquidity::Taker
            }
            _ => false,
        };
        let fill_index = self.reports.unobserved.iter().rposition(is_fill);
        self.observe_reports(fill_index.map_or(0, |index| index + 1));
    }

    fn deliver_reports(&mut self) {
        for report in self.reports.undelivered.extract_if(.., |_| !self.is_output_full) {
            if let Some(request) =
                report.kind.get_request_id().and_then(|id| self.in_flight.remove(&id))
            {
                self.aliases.record_absent_ids(&request, &report.kind);
                self.aliases.handle_outcome(&request);
            }
        }
    }

    fn refuse_replace(&mut self, order_id: u64, new_order_id: u64) {
        let request = self.record_request(create_replace(order_id, new_order_id, 1));
        self.aliases.record_refusal(&request);
        self.aliases.handle_outcome(&request);
    }

    /// Passes `action` to the gateway alone.
    fn record_request(&mut self, action: Action) -> Request {
        let request = self.create_request(action);
        if action.changes_order_id() {
            self.aliases.record_replace(&request);
        }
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
        let (order_ids, state) = self.aliases.find_chain(&request, false, self.observed_number);
        let start = self.reports.unobserved.len();
        let command = Command::Request(RequestCommand {
            session,
            login_token: if session == SESSION { self.login_token } else { 1 },
            gateway_epoch: 1,
            request_id: request.request_id,
            instrument: 0,
            action,
            previous_order_ids: order_ids.into(),
            chain_state: state.map(Box::new),
            label: None,
        });
        self.apply_command(command);
        let reports =
            Vec::from_iter(self.reports.unobserved.range(start..).map(|report| report.kind));
        if reports.is_empty() {
            self.aliases.handle_outcome(&request);
        } else if session == SESSION {
            self.in_flight.insert(request.request_id, request);
        }
        reports
    }

    fn cancel_order(&mut self, order_id: u64) -> Vec<ReportKind> {
        self.apply_action(SESSION, Action::Cancel { order_id: OrderId(order_id), side: Side::Buy })
    }
}

fn create_order(order_id: u64, side: Side, price: u64, time_in_force: TimeInForce) -> Action {
    let (order_id, price, quantity) = (OrderId(order_id), Some(Price(price)), Quantity(1));
    Action::New { order_id, side, price, quantity, time_in_force, options: OrderOptions::NONE }
}

/// Returns a bid for one share.
pub(super) fn create_quote(order_id: u64, price: u64) -> Action {
    create_order(order_id, Side::Buy, price, TimeInForce::Day)
}

fn is_unknown_order(reports: &[ReportKind]) -> bool {
    matches!(reports, [ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. }])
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

/// Applies each request completely before the next, and forgets nothing.
#[derive(Default)]
struct SequentialModel {
    live_ids: BTreeSet<u64>,
    /// For the new id of each failed replace: the id of its order, and then the ids that retries of the
    /// earlier failed replaces would give it.
    aliases: BTreeMap<u64, Vec<u64>>,
    /// The new ids of the failed replaces that no order has had since, and whether the run of each
    /// started on an earlier connection. The ledger may refuse a cancel of those.
    rejected_ids: BTreeMap<u64, bool>,
}

impl SequentialModel {
    fn find_order(&self, order_id: u64) -> Option<u64> {
        self.live_ids.get(&order_id).or(self.aliases.get(&order_id).map(|ids| &ids[0])).copied()
    }

    fn is_lost_alias(&self, order_id: u64) -> bool {
        self.rejected_ids.get(&order_id) == Some(&true)
    }

    fn record_failed_replace(&mut self, order_id: u64, new_id: u64) {
        let is_lost = [order_id, new_id].iter().any(|id| self.is_lost_alias(*id));
        self.rejected_ids.insert(new_id, is_lost);
        if order_id != new_id && !self.live_ids.contains(&new_id) {
            let parent_ids = self.aliases.get(&order_id).into_iter().flatten().copied();
            self.aliases.insert(new_id, parent_ids.chain([order_id]).collect());
        }
    }

    fn apply_report(&mut self, kind: ReportKind) {
        match kind {
            ReportKind::Accepted { order_id, .. } => self.create_id(order_id.0, None),
            ReportKind::Replaced { order_id, new_order_id, .. } if order_id != new_order_id => {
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
        self.rejected_ids.remove(&order_id);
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

/// How the cancels of a random run have ended.
#[derive(Debug, Default)]
struct CancelCounts {
    /// Those that removed an order through a failed replace.
    aliased: usize,
    /// Those among them that followed an overflow.
    aliased_after_overflow: usize,
    refused: usize,
}

/// Compares each cancel of a random run with the model. Unless `has_history`, one may be refused
/// because it starts the ledger's history of the session.
fn check_random_cancels(seed: u64, capacity: usize, has_history: bool, counts: &mut CancelCounts) {
    let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
    let (mut connection, mut model) = (Connection::new(capacity), SequentialModel::default());
    let has_long_chains = capacity < STEP_COUNT || seed % 3 == 2;
    let id_count = random.random_range(3..if has_long_chains { 24 } else { 8 });
    let (max_observed_count, mut last_new_id) = (random.random_range(0..4), 1);
    if has_history {
        connection.start_history();
    }
    let mut may_lack_history = !has_history;
    for step in 0..STEP_COUNT {
        connection.is_output_full = seed % 2 == 1 && step % 32 < 24;
        let [mut id, mut new_id] = [(); 2].map(|()| random.random_range(1..=id_count));
        let (price, mut choice) = (random.random_range(0..6), random.random_range(0..103));
        if has_long_chains && random.random_bool(0.6) {
            (id, choice) = (last_new_id, random.random_range(28..80));
        } else if random.random_bool(0.15) {
            new_id = id;
        }
        let create_taker = |side| create_order(id, side, 1, TimeInForce::ImmediateOrCancel);
        let reports = match choice {
            0..18 => connection.apply_action(SESSION, create_quote(id, price)),
            18..21 => connection.apply_action(SESSION, create_taker(Side::Buy)),
            21..28 => connection.apply_action(TAKER, create_taker(Side::Sell)),
            28..55 => {
                let reports =
                    connection.apply_action(SESSION, create_replace(id, new_id, price / 2));
                if let [] | [ReportKind::Rejected { .. }] = reports[..] {
                    model.record_failed_replace(id, new_id);
                }
                last_new_id = new_id;
                reports
            }
            55..75 => {
                connection.observe_maker_fills(new_id);
                model.record_failed_replace(id, new_id);
                connection.refuse_replace(id, new_id);
                last_new_id = new_id;
                Vec::new()
            }
            75..95 => {
                let cancel = connection
                    .create_request(Action::Cancel { order_id: OrderId(id), side: Side::Buy });
                let (chain, _) = connection.aliases.find_chain(&cancel, false, 0);
                let may_be_lost =
                    chain.iter().map(|it| it.0).chain([id]).any(|id| model.is_lost_alias(id));
                let ambiguity_count = connection.reports.ambiguity_count;
                let (reports, expected) = (connection.cancel_order(id), model.find_order(id));
                let is_ambiguous = connection.reports.ambiguity_count > ambiguity_count;
                let (actual, has_overflowed) =
                    (find_canceled_id(&reports), connection.aliases.has_overflowed());
                let is_lost = is_ambiguous && expected.is_none() && may_be_lost;
                let is_correct = match reports.is_empty() {
                    true if is_ambiguous => {
                        is_lost || !model.live_ids.contains(&id) && has_overflowed
                    }
                    true => !model.live_ids.contains(&id) && may_lack_history,
                    false => actual == expected,
                };
                assert!(is_correct, "seed {seed}, step {step}: {reports:?}, expected {expected:?}");
                if reports.is_empty() && !is_lost && std::mem::take(&mut may_lack_history) {
                    // A refusal follows the earlier reports.
                    connection.observe_reports(usize::MAX);
                }
                let is_aliased = actual.is_some_and(|other| other != id);
                counts.aliased += usize::from(is_aliased);
                counts.aliased_after_overflow += usize::from(is_aliased && has_overflowed);
                counts.refused += usize::from(reports.is_empty() && !is_lost);
                reports
            }
            95..97 => connection.apply_action(SESSION, MASS_CANCEL),
            97 => {
                if !seed.is_multiple_of(4) {
                    let new_ids = connection.log_failed_replaces();
                    model.rejected_ids.extend(new_ids.into_iter().map(|id| (id, true)));
                }
                connection.log_in_again();
                model.aliases.clear();
                model.rejected_ids.values_mut().for_each(|is_lost| *is_lost = true);
                Vec::new()
            }
            98..100 => {
                let snapshot = connection.replay.encode_snapshot();
                connection.replay = Replay::decode_snapshot(&snapshot, seed).unwrap();
                Vec::new()
            }
            // The next replace to this price fills its order as the taker.
            _ => connection.apply_action(TAKER, create_order(id, Side::Sell, 2, TimeInForce::Day)),
        };
        model.aliases.retain(|_, ids| model.live_ids.contains(&ids[0]));
        reports.into_iter().for_each(|kind| model.apply_report(kind));
        connection.observe_reports(random.random_range(0..=max_observed_count));
    }
}

#[test]
fn cancels_the_order_of_the_sequential_model_however_late_the_gateway_gets_its_reports() {
    let mut counts = CancelCounts::default();
    (0..6000).for_each(|seed| check_random_cancels(seed, STEP_COUNT, true, &mut counts));
    assert!(counts.aliased > 2000 && counts.refused == 0, "{counts:?}");
}

#[test]
fn cancels_the_order_of_the_sequential_model_or_refuses_once_the_table_is_full() {
    let mut counts = CancelCounts::default();
    (0..4000)
        .for_each(|seed| check_random_cancels(seed, 1 + seed as usize % 24, true, &mut counts));
    assert!(counts.aliased_after_overflow > 100 && counts.refused > 500, "{counts:?}");
}

#[test]
fn cancels_the_order_of_the_sequential_model_or_refuses_once_when_the_history_starts() {
    let mut counts = CancelCounts::default();
    (0..2000).for_each(|seed| check_random_cancels(seed, STEP_COUNT, false, &mut counts));
    assert!(counts.aliased > 500 && counts.refused > 20, "{counts:?}");
}

/// Runs a short history of a few ids, in which each kind of step has a random weight, and is often
/// absent. After each step, a cancel of each alias must carry the id of its order. On the next
/// connection it must neither remove an order nor be rejected as unknown.
fn check_short_history(seed: u64) -> usize {
    let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
    let (mut connection, mut model) = (Connection::new(CAPACITY), SequentialModel::default());
    connection.start_history();
    let weights =
        [1, 0, 0, 0, 0, 1, 0, 0, 0, 0].map(|min| [min, min, 1, 4][random.random_range(0..4)]);
    let kinds = rand::distr::weighted::WeightedIndex::new(weights).unwrap();
    let (id_count, mut history, mut alias_count) = (random.random_range(3..6), Vec::new(), 0);
    for _ in 0..40 {
        let [id, new_id] = [(); 2].map(|()| random.random_range(1..=id_count));
        let (kind, price) = (random.sample(&kinds), random.random_range(0..3));
        history.push((kind, id, new_id, price));
        let create_taker = |side| create_order(id, side, 1, TimeInForce::ImmediateOrCancel);
        let reports = match kind {
            0 => connection.apply_action(SESSION, create_quote(id, price.max(1))),
            1 => connection.apply_action(SESSION, create_taker(Side::Buy)),
            2 => connection.apply_action(TAKER, create_taker(Side::Sell)),
            3 => connection.apply_action(TAKER, create_order(id, Side::Sell, 2, TimeInForce::Day)),
            4 => connection.apply_action(SESSION, create_replace(id, new_id, price)),
            5 => {
                connection.observe_maker_fills(new_id);
                connection.refuse_replace(id, new_id);
                Vec::new()
            }
            6 => connection.cancel_order(id),
            7 => connection.apply_action(SESSION, MASS_CANCEL),
            8 => {
                connection.observe_reports(1 << (2 * price));
                Vec::new()
            }
            _ => {
                connection.is_output_full = price == 0;
                Vec::new()
            }
        };
        match (kind, &reports[..]) {
            (4 | 5, [] | [ReportKind::Rejected { .. }]) => model.record_failed_replace(id, new_id),
            (6, _) => {
                let actual = (reports.len(), find_canceled_id(&reports));
                assert_eq!(actual, (1, model.find_order(id)), "seed {seed}: {history:?}");
            }
            _ => {}
        }
        model.aliases.retain(|_, ids| model.live_ids.contains(&ids[0]));
        reports.into_iter().for_each(|kind| model.apply_report(kind));
        for (&alias, ids) in model.aliases.iter().filter(|(alias, ids)| ids[0] != **alias) {
            let action = Action::Cancel { order_id: OrderId(alias), side: Side::Buy };
            let cancel = connection.create_request(action);
            let (chain, _) = connection.aliases.find_chain(&cancel, false, 0);
            assert!(chain.contains(&OrderId(ids[0])), "seed {seed}: {alias} after {history:?}");
            alias_count += 1;
        }
    }
    connection.observe_reports(random.random_range(0..4));
    connection.log_failed_replaces();
    connection.log_in_again();
    for id in (1..=id_count).filter(|id| !model.live_ids.contains(id)) {
        connection.refuse_replace(id, 1000 + id);
        let is_ambiguous = [id, 1000 + id].map(|id| connection.is_cancel_ambiguous(id));
        let is_correct = is_ambiguous == [true; 2] || model.find_order(id).is_none();
        assert!(is_correct, "seed {seed}: {id} is unknown after {history:?}");
    }
    for &id in &model.live_ids {
        assert_eq!(find_canceled_id(&connection.cancel_order(id)), Some(id), "seed {seed}");
    }
    alias_count
}

#[test]
fn keeps_every_alias_of_a_live_order_after_each_step_of_short_histories() {
    let alias_count: usize = (0..20_000).map(check_short_history).sum();
    assert!(alias_count > 40_000, "only {alias_count} aliases were checked");
}

#[test]
fn cancels_the_order_of_refused_replaces_that_reuse_the_id_of_an_immediate_order() {
    let mut connection = Connection::with_orders(&[1]);
    connection.apply_action(SESSION, create_order(2, Side::Buy, 1, TimeInForce::ImmediateOrCancel));
    connection.refuse_replaces(&[(1, 2), (2, 3)], 0);
    connection.observe_reports(usize::MAX);

    assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(1));
}

#[test]
fn cancels_no_order_by_the_id_of_a_quote_that_a_failed_replace_has_named() {
    let mut connection = Connection::with_orders(&[1]);
    let quote_id = OrderId::from_quote_side(Side::Buy).0;
    connection.apply_action(SESSION, create_replace(1, quote_id, 1));
    connection.refuse_replace(1, quote_id);

    assert!(is_unknown_order(&connection.cancel_order(quote_id)));
}

#[test]
fn records_replaces_again_once_a_full_table_has_room() {
    let mut connection = Connection::with_orders(&[1, 100]);
    connection.refuse_replaces(&[], CAPACITY + 1);
    connection.apply_action(SESSION, create_replace(100, 99, 1));
    (0..CAPACITY / 4).for_each(|_| {
        connection.apply_action(SESSION, create_replace(99, 99, 1));
        connection.observe_reports(usize::MAX);
    });
    connection.refuse_replace(1, 2);

    assert_eq!(find_canceled_id(&connection.cancel_order(2)), Some(1));
}

#[test]
fn tracks_nothing_for_a_session_that_changes_no_id() {
    let mut connection = Connection::with_orders(&[]);
    let empty_size = connection.replay.ledger.measure_id_history();
    connection.apply_action(SESSION, create_quote(1, 1));
    connection.refuse_replace(1, 1);
    for price in [2, 0] {
        connection.apply_action(SESSION, create_replace(1, 1, price));
    }
    assert!(!connection.aliases.has_links());

    assert_eq!(find_canceled_id(&connection.cancel_order(1)), Some(1));
    assert_eq!(connection.replay.ledger.measure_id_history(), empty_size);
}

#[test]
fn refuses_a_cancel_only_while_its_order_depends_on_reports_that_are_not_retained() {
    let mut connection = Connection::with_orders(&[1, 3]);
    connection.start_history();
    connection.record_request(create_replace(1, 2, 1));
    connection.record_request(create_replace(1, 3, 1));
    (0..1 << 14).for_each(|_| _ = connection.cancel_order(9));

    assert_eq!((connection.cancel_order(2), connection.reports.overload_count), (Vec::new(), 1));
    assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(3));
    connection.observe_reports(usize::MAX);
    assert_eq!(find_canceled_id(&connection.cancel_order(2)), Some(1));
}

#[test]
fn cancels_no_other_order_by_a_duplicated_id_whose_order_a_replace_has_filled() {
    for observed_count in 0..4 {
        let mut connection = Connection::with_orders(&[1, 2]);
        connection.apply_action(TAKER, create_order(9, Side::Sell, 2, TimeInForce::Day));
        connection.apply_action(SESSION, create_replace(1, 2, 1));
        connection.apply_action(SESSION, create_replace(2, 2, 2));
        connection.observe_reports(observed_count);

        assert!(is_unknown_order(&connection.cancel_order(2)));
    }
}

impl Connection {
    /// Refuses the replaces with `pairs` of replaced and new ids, and then `other_count` unrelated ones.
    fn refuse_replaces(&mut self, pairs: &[(u64, u64)], other_count: usize) {
        let other_pairs = (1000..).map(|id| (100, id)).take(other_count);
        for (order_id, new_id) in pairs.iter().copied().chain(other_pairs) {
            self.refuse_replace(order_id, new_id);
        }
    }
}

#[test]
fn cancels_the_order_whose_id_an_old_replace_has_duplicated() {
    for order_id in [3, 4, 9] {
        let mut connection = Connection::with_orders(&[1, 2]);
        connection.refuse_replaces(&[(1, 2), (2, 9), (2, 3), (3, 4)], 20_000);

        assert_eq!(find_canceled_id(&connection.cancel_order(order_id)), Some(2));
    }
}

#[test]
fn cancels_the_order_whose_old_replace_was_retried() {
    let mut connection = Connection::with_orders(&[1]);
    connection.refuse_replaces(&[(1, 2), (2, 3), (3, 4)], 10_000);
    connection.apply_action(SESSION, create_replace(1, 2, 1));

    assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(2));
}

#[test]
fn cancels_the_order_of_a_retried_replace_although_its_client_has_read_the_reports_late() {
    let mut connection = Connection::with_orders(&[1]);
    connection.refuse_replace(1, 2);
    connection.apply_action(SESSION, create_replace(2, 3, 1));
    connection.apply_action(SESSION, create_replace(1, 2, 1));
    for is_output_full in [true, false] {
        connection.is_output_full = is_output_full;
        connection.observe_reports(usize::MAX);
    }

    assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(2));
}

#[test]
fn cancels_the_order_behind_the_longest_chain_of_refused_replaces() {
    for replace_count in [9999, CAPACITY as u64] {
        let mut connection = Connection::with_orders(&[1]);
        (1..=replace_count).for_each(|id| connection.refuse_replace(id, id + 1));

        assert_eq!(find_canceled_id(&connection.cancel_order(replace_count + 1)), Some(1));
    }
}

#[test]
fn cancels_the_order_of_a_refused_replace_however_many_others_have_failed_since() {
    for other_count in [8192, 10_000, 50_000] {
        let mut connection = Connection::with_orders(&[1]);
        connection.refuse_replaces(&[(1, 2)], other_count);

        assert_eq!(find_canceled_id(&connection.cancel_order(2)), Some(1));
    }
}

#[test]
fn cancels_the_order_of_an_old_replace_whose_id_a_failed_order_has_reused() {
    let mut connection = Connection::with_orders(&[1]);
    connection.refuse_replaces(&[(1, 2)], 8192);
    let refused_order = connection.record_request(create_quote(2, 1));
    connection.aliases.handle_outcome(&refused_order);
    connection.refuse_replace(2, 3);

    assert_eq!(find_canceled_id(&connection.cancel_order(3)), Some(1));
}

#[test]
fn refuses_every_cancel_that_finds_no_order_once_a_replace_is_unrecorded() {
    let mut connection = Connection::with_orders(&[1, 7]);
    connection.refuse_replaces(&[(1, 2)], CAPACITY);
    for _ in 0..3 {
        connection.refuse_replaces(&[(2, 3), (7, 2)], 2 * CAPACITY);
    }

    assert_eq!([2, 3, 4].map(|order_id| connection.is_cancel_ambiguous(order_id)), [true; 3]);
    assert_eq!(find_canceled_id(&connection.cancel_order(1)), Some(1));
    assert!(connection.aliases.links.get_count() <= 2 * CAPACITY);
}

#[test]
fn removes_the_failed_replaces_of_an_order_that_has_ended_or_changed_its_id() {
    let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
    let taker = create_order(9, Side::Sell, 1, TimeInForce::ImmediateOrCancel);
    for (session, action) in [(SESSION, cancel), (SESSION, create_replace(1, 9, 1)), (TAKER, taker)]
    {
        let mut connection = Connection::with_orders(&[1]);
        connection.refuse_replace(1, 2);
        for (order_id, new_id) in [(1, 3), (3, 4), (4, 5)] {
            connection.apply_action(SESSION, create_replace(order_id, new_id, 0));
        }
        connection.apply_action(session, action);
        connection.apply_action(SESSION, create_replace(1, 6, 1));
        connection.observe_reports(usize::MAX);

        assert!(!connection.aliases.has_links(), "after {action:?}");
        assert!((1..=6).all(|order_id| is_unknown_order(&connection.cancel_order(order_id))));
    }
}

#[test]
fn answers_ordinary_cancels_although_failed_replaces_have_named_every_id() {
    let mut connection = Connection::new(CAPACITY);
    (1..=8200).for_each(|id| connection.refuse_replace(100_000, id));
    for id in [1, 2, 3] {
        connection.apply_action(SESSION, create_quote(id, 1));
    }
    connection.apply_action(TAKER, create_order(9, Side::Sell, 1, TimeInForce::ImmediateOrCancel));
    connection.apply_action(SESSION, create_replace(2, 4, 1));
    connection.cancel_order(4);
    connection.observe_reports(usize::MAX);
    let refused_order = connection.record_request(create_quote(5, 1));
    connection.aliases.handle_outcome(&refused_order);

    for id in 1..=5 {
        connection.refuse_replace(id, 10_000 + id);
        let reports = connection.cancel_order(10_000 + id);
        assert_eq!((reports.len(), find_canceled_id(&reports)), (1, (id == 3).then_some(3)));
    }
}

/// Each case cancels the first failed new id on a new connection, while its order rests.
#[test]
#[should_panic(expected = "is_ambiguous is [false, false] after an overflow")]
fn known_issue_many_failed_replaces_end_aliases() {
    const FIRST_NEW_ID: u64 = 1001;
    let cancel_after_restart = |mut connection: Connection| {
        connection.observe_reports(usize::MAX);
        connection.log_failed_replaces();
        connection.log_in_again();
        connection.is_cancel_ambiguous(FIRST_NEW_ID)
    };
    let cancel_after_rejections = |replace_count| {
        let mut connection = Connection::with_orders(&[1]);
        for new_id in FIRST_NEW_ID..FIRST_NEW_ID + replace_count {
            connection.apply_action(SESSION, create_replace(1, new_id, 0));
        }
        cancel_after_restart(connection)
    };
    let cancel_after_refusals = |order_count| {
        let order_ids = Vec::from_iter(1..=order_count);
        let mut connection = Connection::with_orders(&order_ids);
        for (order_id, new_id) in order_ids.into_iter().zip(FIRST_NEW_ID..) {
            connection.refuse_replace(order_id, new_id);
        }
        cancel_after_restart(connection)
    };
    assert!(cancel_after_rejections(8) && cancel_after_refusals(64));

    let is_ambiguous = [cancel_after_rejections(9), cancel_after_refusals(65)];

    assert!(is_ambiguous == [true, true], "is_ambiguous is {is_ambiguous:?} after an overflow");
}
