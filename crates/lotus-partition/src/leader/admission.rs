//! The bookkeeping behind a leader's admission decisions. It sends nothing and reads no clock.

use foldhash::fast::FixedState;
use lotus_ledger::{
    BatchNumbers, InstrumentIndex, Ledger, PurchaseCheck, RequestCommand, get_wildcard_symbol,
};
use lotus_runtime::{Histogram, Time};
use lotus_types::{
    Action, CancelScope, FirmId, GatewayId, OrderId, ProtectionAction, RequestId, RiskGroupId,
    RiskScope,
};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

/// The requests that wait behind one order, all of which one activation sequences. Status requests
/// may use half of this.
const MAX_FOLLOWER_COUNT: usize = 128;
/// How long an idle partition keeps its estimate of the commit latency.
const ESTIMATE_LIFETIME: Duration = Duration::from_millis(100);

/// A request on its way from a gateway into the log.
pub(crate) struct Submission {
    pub command: RequestCommand,
    pub firm: FirmId,
    /// The gateway and the nonce of its stream, to which a refusal goes.
    pub origin: (GatewayId, u64),
    /// The last moment at which the request may be sequenced.
    pub deadline: Time,
    /// When it reached the leader.
    pub enqueue_time: Time,
    /// What the request may cancel or stop, which the sequencer determines.
    pub live_target: Option<Target>,
    /// For a market purchase before rules version 5.
    pub purchase_check: Option<Box<PurchaseCheck>>,
}

/// What a request of [`RateClass::NoOpAllowance`](lotus_types::RateClass) names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    Order(OrderId),
    /// Both quotes of an instrument.
    Quotes,
    /// The firm's switch for a risk group.
    Group(RiskGroupId),
}

/// Returns what `command` names, or `None` if it spans a partition's instruments and groups.
pub(crate) fn find_named_target(command: &RequestCommand) -> Option<Target> {
    match command.action {
        Action::Cancel { order_id, .. } => Some(Target::Order(order_id)),
        Action::Protection(ProtectionAction::MassCancel { scope: CancelScope::Quotes, side })
            if get_wildcard_symbol(command.instrument).is_none() =>
        {
            Some(side.map_or(Target::Quotes, |side| Target::Order(OrderId::from_quote_side(side))))
        }
        Action::Protection(ProtectionAction::GroupKillSwitch { risk_group, is_engaged: true }) => {
            Some(Target::Group(risk_group))
        }
        _ => None,
    }
}

/// Returns what `command` of `firm` would cancel or stop in the applied state. `is_live` tells
/// whether that has an order of its session and instrument.
pub(crate) fn find_live_target(
    command: &RequestCommand,
    firm: FirmId,
    ledger: &Ledger,
    is_live: impl Fn(OrderId) -> bool,
) -> Option<Target> {
    let Action::Protection(action) = command.action else {
        return find_live_id(command, is_live).map(Target::Order);
    };
    find_named_target(command).filter(|&target| match target {
        Target::Order(order_id) => is_live(order_id),
        Target::Quotes => is_live(OrderId::BID_QUOTE) || is_live(OrderId::OFFER_QUOTE),
        Target::Group(risk_group) => {
            !ledger.is_group_stopped(RiskScope { firm, risk_group })
                && ledger.permits_protection(command.session, firm, action)
        }
    })
}

/// Iterates over the ids that a cancel names, in the order in which the ledger tries them.
fn iterate_order_ids(cancel: &RequestCommand) -> impl Iterator<Item = OrderId> {
    lotus_types::charge_reductions(cancel.previous_order_ids.len() / 8);
    std::iter::once(cancel.action.get_order_id()).chain(cancel.previous_order_ids.iter().copied())
}

/// Returns the order that `cancel` removes, unless reports that its gateway lacked change its chain.
pub(crate) fn find_live_id(
    cancel: &RequestCommand,
    is_live: impl Fn(OrderId) -> bool,
) -> Option<OrderId> {
    // The gateway has hashed the decimal id of a native order like a `ClOrdID`.
    let native_id = (cancel.label.as_ref())
        .and_then(|label| OrderId::parse_native_id(label.get_original_client_order_id()));
    iterate_order_ids(cancel)
        .take(1 + cancel.get_valid_previous_ids().len())
        .chain(native_id)
        .find(|&id| is_live(id))
}

/// Iterates over `created_id`, and the old id if `order` is a replace.
fn iterate_named_ids(order: &RequestCommand, created_id: OrderId) -> impl Iterator<Item = OrderId> {
    let old_id =
        matches!(order.action, Action::Replace { .. }).then(|| order.action.get_order_id());
    std::iter::once(created_id).chain(old_id)
}

impl Submission {
    fn get_order_key(&self, order_id: OrderId) -> OrderKey {
        (self.command.login_token, self.command.gateway_epoch, self.command.instrument, order_id)
    }

    fn get_request_key(&self) -> RequestKey {
        (self.command.login_token, self.command.gateway_epoch, self.command.request_id)
    }

    fn get_cancel_key(&self) -> CancelKey {
        let RequestCommand { login_token, gateway_epoch, instrument, request_id, .. } =
            self.command;
        (login_token, gateway_epoch, instrument, request_id)
    }
}

/// After a fence a gateway resends requests whose void copies may still be queued. Keys include the
/// gateway epoch, so that a void copy does not release the cancels that wait for the new one. They
/// start with the login token, because the request ids of two connections are unordered.
type OrderKey = (u64, u32, InstrumentIndex, OrderId);
type CancelKey = (u64, u32, InstrumentIndex, RequestId);
type RequestKey = (u64, u32, RequestId);

/// The orders and replaces in a partition's mailboxes, and the cancels that wait behind them.
pub(super) struct QueuedOrders {
    /// For each order id, the latest queued request that names it or has a cancel of it waiting.
    targets: HashMap<OrderKey, RequestId, FixedState>,
    waiting_cancels: BTreeMap<RequestKey, Vec<Submission>>,
    /// The cancels and order status requests that are queued or wait, each with the mass status
    /// requests that wait behind it.
    waiting_lists: BTreeMap<CancelKey, Vec<Submission>>,
    /// The mass status requests in `waiting_lists`.
    list_keys: BTreeSet<RequestKey>,
    /// The orders that have left their mailboxes while an earlier mass status request of their
    /// connection waits. They still count as queued.
    held_orders: BTreeMap<RequestKey, Submission>,
    /// Includes the mass status requests.
    waiting_cancel_count: usize,
    counts_by_firm: FxHashMap<FirmId, usize>,
    order_count: usize,
}

impl QueuedOrders {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            targets: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
            waiting_cancels: BTreeMap::new(),
            waiting_lists: BTreeMap::new(),
            list_keys: BTreeSet::new(),
            held_orders: BTreeMap::new(),
            waiting_cancel_count: 0,
            counts_by_firm: FxHashMap::default(),
            order_count: 0,
        }
    }

    /// Returns whether `firm` may queue another order. Once half of `capacity` is in use, a firm
    /// gets an equal share of that half, which leaves the other half to those below their share.
    pub fn has_share(&self, firm: FirmId, capacity: usize) -> bool {
        let threshold = capacity / 2;
        self.order_count < threshold
            || self
                .counts_by_firm
                .get(&firm)
                .is_none_or(|count| count * self.counts_by_firm.len() < threshold)
    }

    pub fn insert_order(&mut self, order: &Submission, order_id: OrderId) {
        for order_id in iterate_named_ids(&order.command, order_id) {
            self.targets.insert(order.get_order_key(order_id), order.command.request_id);
        }
        *self.counts_by_firm.entry(order.firm).or_default() += 1;
        self.order_count += 1;
    }

    /// Forgets an order, and returns the cancels that must directly follow it.
    pub fn remove_order(&mut self, order: &Submission, order_id: OrderId) -> Vec<Submission> {
        let RequestCommand { login_token, gateway_epoch, request_id, .. } = order.command;
        if let Entry::Occupied(mut count) = self.counts_by_firm.entry(order.firm) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        self.order_count -= 1;
        let cancels = self
            .waiting_cancels
            .remove(&(login_token, gateway_epoch, request_id))
            .unwrap_or_default();
        self.waiting_cancel_count -= cancels.len();
        let cancel_ids = cancels.iter().flat_map(|cancel| iterate_order_ids(&cancel.command));
        for order_id in iterate_named_ids(&order.command, order_id).chain(cancel_ids) {
            if let Entry::Occupied(target) = self.targets.entry(order.get_order_key(order_id))
                && *target.get() == request_id
            {
                target.remove();
            }
        }
        cancels
    }

    /// Returns the last queued request that must precede `cancel`, which then finds each of its ids
    /// as the session's earlier requests have left it.
    pub fn find_target(&self, cancel: &Submission) -> Option<RequestId> {
        iterate_order_ids(&cancel.command)
            .filter_map(|order_id| self.targets.get(&cancel.get_order_key(order_id)).copied())
            .max()
    }

    pub fn get_order_count(&self) -> usize {
        self.order_count
    }

    pub fn get_waiting_cancel_count(&self) -> usize {
        self.waiting_cancel_count
    }

    /// Returns whether `cancel` may wait behind the queued request `target`.
    pub fn has_capacity_behind(&self, target: RequestId, cancel: &Submission) -> bool {
        let RequestCommand { login_token, gateway_epoch, action, .. } = cancel.command;
        let count =
            self.waiting_cancels.get(&(login_token, gateway_epoch, target)).map_or(0, Vec::len);
        count < MAX_FOLLOWER_COUNT / if action.is_status_request() { 2 } else { 1 }
    }

    pub fn insert_cancel(&mut self, cancel: Submission, target: RequestId) {
        if !cancel.command.action.is_status_request() {
            for order_id in iterate_order_ids(&cancel.command) {
                self.targets.insert(cancel.get_order_key(order_id), target);
            }
        }
        let key = (cancel.command.login_token, cancel.command.gateway_epoch, target);
        self.waiting_cancels.entry(key).or_default().push(cancel);
        self.waiting_cancel_count += 1;
    }

    /// Makes the session's later mass status requests wait for `cancel`.
    pub fn track_cancel(&mut self, cancel: &Submission) {
        self.waiting_lists.entry(cancel.get_cancel_key()).or_default();
    }

    /// Forgets a tracked cancel, and returns the mass status requests that have waited for it.
    pub fn remove_cancel(&mut self, cancel: &Submission) -> Vec<Submission> {
        let lists = self.waiting_lists.remove(&cancel.get_cancel_key()).unwrap_or_default();
        self.waiting_cancel_count -= lists.len();
        lists.iter().for_each(|list| _ = self.list_keys.remove(&list.get_request_key()));
        lists
    }

    /// Makes `list` wait behind an earlier cancel in its scope. Otherwise returns it, and whether
    /// that is because too many wait there.
    pub fn try_hold_list(&mut self, list: Submission) -> Option<(Submission, bool)> {
        let (login_token, epoch, instrument, request_id) = list.get_cancel_key();
        let [first, last] = match get_wildcard_symbol(instrument) {
            Some(_) => [0, InstrumentIndex::MAX],
            None => [instrument; 2],
        };
        let scope =
            (login_token, epoch, first, RequestId(0))..(login_token, epoch, last, request_id);
        let mut cancels = self.waiting_lists.range_mut(scope).rev();
        match cancels.find(|(key, _)| key.3 < request_id) {
            Some((_, lists)) if lists.len() < MAX_FOLLOWER_COUNT / 2 => lists.push(list),
            cancel => return Some((list, cancel.is_some())),
        }
        self.waiting_cancel_count += 1;
        self.list_keys.insert((login_token, epoch, request_id));
        None
    }

    fn has_earlier_list(&self, key @ (login_token, epoch, _): RequestKey) -> bool {
        self.list_keys.range((login_token, epoch, RequestId(0))..key).next().is_some()
    }

    /// Makes `order` wait for its connection's earlier mass status requests. Otherwise returns it,
    /// and whether that is because too many wait.
    #[inline]
    pub fn try_hold_order(&mut self, order: Submission) -> Option<(Submission, bool)> {
        let key @ (login_token, epoch, _) = order.get_request_key();
        if self.list_keys.is_empty() || !self.has_earlier_list(key) {
            return Some((order, false));
        }
        let earlier_orders = self.held_orders.range((login_token, epoch, RequestId(0))..key);
        if earlier_orders.count() >= MAX_FOLLOWER_COUNT {
            return Some((order, true));
        }
        self.held_orders.insert(key, order);
        None
    }

    /// Returns the connection's first held order, once no earlier mass status request waits.
    #[inline]
    pub fn take_held_order(&mut self, login_token: u64, epoch: u32) -> Option<Submission> {
        let keys = (login_token, epoch, RequestId(0))..=(login_token, epoch, RequestId(u64::MAX));
        let (&key, _) = self.held_orders.range(keys).next()?;
        (!self.has_earlier_list(key)).then(|| self.held_orders.remove(&key))?
    }
}

struct Proposal {
    index: u64,
    time: Time,
    command_count: u32,
}

/// The entries that are proposed but not applied, and how long a commit takes.
#[derive(Default)]
pub(super) struct CommitWindow {
    proposals: VecDeque<Proposal>,
    /// Includes the applied ones.
    proposal_count: u64,
    command_count: u32,
    typical_latency: Duration,
    last_commit_time: Time,
}

impl CommitWindow {
    pub fn handle_proposal(&mut self, index: u64, time: Time, command_count: u32) {
        self.typical_latency = self.get_typical_latency(time);
        self.proposals.push_back(Proposal { index, time, command_count });
        self.proposal_count += 1;
        self.command_count += command_count;
    }

    pub fn get_batch_numbers(&self) -> BatchNumbers {
        let applied = self.proposal_count - self.proposals.len() as u64;
        BatchNumbers { applied, current: self.proposal_count + 1 }
    }

    /// Samples are capped at `max_latency`, so the estimate never refuses every order and recovers
    /// after a stall.
    pub fn handle_commit(
        &mut self,
        applied_index: u64,
        now: Time,
        max_latency: Duration,
        latencies: &Histogram,
    ) {
        while let Some(proposal) = self.proposals.pop_front_if(|front| front.index <= applied_index)
        {
            self.command_count -= proposal.command_count;
            self.last_commit_time = now;
            latencies.record_interval(proposal.time, now);
            let sample = (now - proposal.time).min(max_latency);
            self.typical_latency = (self.typical_latency * 15 + sample) / 16;
        }
    }

    /// Returns zero once the estimate is old. Only commits update it, and it can prevent them all.
    pub fn get_typical_latency(&self, now: Time) -> Duration {
        let is_stale =
            self.proposals.is_empty() && now >= self.last_commit_time + ESTIMATE_LIFETIME;
        if is_stale { Duration::ZERO } else { self.typical_latency }
    }

    pub fn get_command_count(&self) -> u32 {
        self.command_count
    }

    pub fn get_oldest_age(&self, now: Time) -> Duration {
        self.proposals.front().map_or(Duration::ZERO, |proposal| now - proposal.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{SessionId, Side};

    fn create_submission(firm: u32, request_id: u64, order_id: u64) -> Submission {
        let command = RequestCommand {
            label: None,
            session: SessionId(firm),
            login_token: 1,
            gateway_epoch: 1,
            request_id: RequestId(request_id),
            instrument: 0,
            action: Action::Cancel { order_id: OrderId(order_id), side: Side::Buy },
            previous_order_ids: Box::default(),
            chain_state: None,
        };
        Submission {
            command,
            firm: FirmId(firm),
            origin: (GatewayId(0), 0),
            deadline: Time::MAX,
            enqueue_time: Time::ZERO,
            live_target: None,
            purchase_check: None,
        }
    }

    #[test]
    fn denies_a_share_only_to_the_firm_that_fills_the_queue() {
        let mut queued = QueuedOrders::new(1);
        for id in 0..50 {
            queued.insert_order(&create_submission(1, id, id), OrderId(id));
        }
        queued.insert_order(&create_submission(2, 1, 1), OrderId(1));

        let shares = [1, 2, 3].map(|firm| queued.has_share(FirmId(firm), 100));
        assert_eq!(shares, [false, true, true]);
    }

    #[test]
    fn releases_a_cancel_behind_the_last_request_of_its_chain() {
        let mut queued = QueuedOrders::new(1);
        let (order, replace) = (create_submission(1, 1, 10), create_submission(1, 2, 11));
        queued.insert_order(&order, OrderId(10));
        queued.insert_order(&replace, OrderId(11));
        let mut cancel = create_submission(1, 3, 11);
        cancel.command.previous_order_ids = [OrderId(10)].into();
        let target = queued.find_target(&cancel).unwrap();
        queued.insert_cancel(cancel, target);

        assert_eq!(queued.remove_order(&order, OrderId(10)).len(), 0);
        assert_eq!(queued.remove_order(&replace, OrderId(11)).len(), 1);
    }

    #[test]
    fn holds_a_cancel_behind_its_own_order_although_an_earlier_login_had_higher_ids() {
        let mut queued = QueuedOrders::new(1);
        let mut earlier = create_submission(1, 900, 10);
        earlier.command.login_token = 2;
        queued.insert_order(&earlier, OrderId(10));
        queued.insert_order(&create_submission(1, 1, 11), OrderId(11));
        let mut cancel = create_submission(1, 2, 11);
        cancel.command.previous_order_ids = [OrderId(10)].into();

        assert_eq!(queued.find_target(&cancel), Some(RequestId(1)));
    }

    #[test]
    fn keeps_a_cancel_waiting_when_the_void_copy_of_its_order_leaves_the_queue() {
        let mut queued = QueuedOrders::new(1);
        let void_order = create_submission(1, 1, 10);
        let [mut order, mut cancel] = [1, 2].map(|request_id| create_submission(1, request_id, 10));
        (order.command.gateway_epoch, cancel.command.gateway_epoch) = (2, 2);
        queued.insert_order(&void_order, OrderId(10));
        queued.insert_order(&order, OrderId(10));
        let target = queued.find_target(&cancel).unwrap();
        queued.insert_cancel(cancel, target);

        assert_eq!(queued.remove_order(&void_order, OrderId(10)).len(), 0);
        assert_eq!(queued.remove_order(&order, OrderId(10)).len(), 1);
    }

    #[test]
    fn bounds_the_requests_behind_one_order_and_reserves_half_for_cancels() {
        let mut queued = QueuedOrders::new(1);
        let order = create_submission(1, 1, 10);
        queued.insert_order(&order, OrderId(10));
        let status = Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(10) });

        let counts = [status, order.command.action].map(|action| {
            for request_id in 2..1000 {
                let mut follower = create_submission(1, request_id, 10);
                follower.command.action = action;
                if queued.has_capacity_behind(RequestId(1), &follower) {
                    queued.insert_cancel(follower, RequestId(1));
                }
            }
            queued.get_waiting_cancel_count()
        });

        assert_eq!(counts, [MAX_FOLLOWER_COUNT / 2, MAX_FOLLOWER_COUNT]);
    }

    #[test]
    fn holds_a_later_order_until_the_mass_status_request_has_left() {
        let mut queued = QueuedOrders::new(1);
        let cancel = create_submission(1, 2, 10);
        queued.track_cancel(&cancel);
        assert!(queued.try_hold_list(create_submission(1, 3, 0)).is_none());

        let is_held = [1, 5, 4].map(|id| queued.try_hold_order(create_submission(1, id, id)));

        assert_eq!(is_held.map(|order| order.is_none()), [false, true, true]);
        assert!(queued.take_held_order(1, 1).is_none());
        assert_eq!(queued.remove_cancel(&cancel).len(), 1);
        let orders = std::iter::from_fn(|| queued.take_held_order(1, 1));
        assert_eq!(Vec::from_iter(orders.map(|order| order.command.request_id.0)), [4, 5]);
    }

    #[test]
    fn discards_the_latency_estimate_of_an_idle_partition() {
        let (mut window, latency) = (CommitWindow::default(), Duration::from_millis(80));
        let commit_time = Time::ZERO + latency;
        window.handle_proposal(1, Time::ZERO, 1);
        window.handle_commit(1, commit_time, latency, &Histogram::default());
        assert_eq!(window.get_typical_latency(commit_time), latency / 16);

        let now = commit_time + ESTIMATE_LIFETIME;
        assert_eq!(window.get_typical_latency(now), Duration::ZERO);
        window.handle_proposal(2, now, 1);
        assert_eq!(window.get_typical_latency(now), Duration::ZERO);
    }

    #[test]
    fn caps_the_latency_estimate_during_a_stall() {
        let (mut window, cap) = (CommitWindow::default(), Duration::from_millis(2));
        (1..=1000).for_each(|index| window.handle_proposal(index, Time::ZERO, 1));
        window.handle_commit(1000, Time::ZERO + Duration::from_secs(3), cap, &Histogram::default());

        assert!((cap / 2..=cap).contains(&window.get_typical_latency(Time::ZERO)));
        assert_eq!(window.get_command_count(), 0);
    }
}
