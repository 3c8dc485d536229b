//! Moves unused credit between the partitions' leaders (`journal/venue-wide-credit.md`).
//!
//! The ledgers alone keep the limits. This process only decides who asks and who gives how much, so its
//! state may be lost, and a message may be lost, late or repeated. It sends only applied state.

use crate::Partition;
use lotus_frames::{CreditBody, CreditMessage, FrameHeader, send_frame};
use lotus_ledger::encoding::Item;
use lotus_ledger::{Command, CreditCommand, CreditUpdate, Ledger};
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_transport::GroupId;
use lotus_types::{PartitionId, RiskScope, TOTAL_CREDIT_SHARE, charge_reductions};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// How soon a replica notices that it serves, or that a firm has a credit limit.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const SCAN_INTERVAL: Duration = Duration::from_millis(25);
/// The interval while a gift is being committed.
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// After this long, a gift that is not applied is left to the scan.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(50);
/// The least time between two requests for a refused order of one scope.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two requests that the scan sends for one scope.
const REFILL_INTERVAL: Duration = Duration::from_millis(200);
/// How long credit is collected for the retry of a refused order, and kept from other refused orders.
const RESERVATION_PERIOD: Duration = Duration::from_secs(2);
/// How long it is kept from peers that are only low on credit.
const LONG_RESERVATION_PERIOD: Duration = Duration::from_secs(60);
/// The accounts of one step of the scan, or of one page of a synchronization.
const PAGE_LENGTH: usize = 64;

/// Returns the command that gives `partition` its equal part of every limit.
pub(crate) fn create_initial_share(partition: &Partition) -> Command {
    let count = count_partitions(partition) as u128;
    let remainder = if partition.id.0 == 0 { TOTAL_CREDIT_SHARE % count } else { 0 };
    Command::Credit(CreditCommand::SetInitialShare((TOTAL_CREDIT_SHARE / count + remainder) as u64))
}

fn count_partitions(partition: &Partition) -> usize {
    partition.peers.get_placement().get_group_count()
}

#[derive(Default)]
struct ScopeState {
    /// The exposure that a refused order needs, and when it was refused.
    reservation: Option<(u128, Time)>,
    last_request_time: Option<Time>,
    /// The total of the gifts that each peer is known to have logged.
    confirmed_shares: BTreeMap<PartitionId, u128>,
}

/// What a leader knows in one term.
#[derive(Default)]
struct TermState {
    term: u64,
    scopes: BTreeMap<RiskScope, ScopeState>,
    /// Those with a refused order for which no request was considered yet.
    urgent_scopes: BTreeSet<RiskScope>,
    /// The gifts that are proposed: the total before each, and when it is abandoned.
    pending_gifts: BTreeMap<(RiskScope, PartitionId), (u128, Time)>,
    /// For each peer whose totals are not all merged, the last scope that is.
    synchronization_cursors: Option<BTreeMap<PartitionId, Option<RiskScope>>>,
    scan_cursor: Option<RiskScope>,
    next_scan_time: Time,
}

pub(crate) struct CreditAllocator {
    partition: Rc<Partition>,
    state: TermState,
}

/// One activation of a serving replica's allocator.
struct Turn<'a> {
    partition: &'a Partition,
    ledger: &'a Ledger,
    state: &'a mut TermState,
    now: Time,
    commands: Vec<CreditCommand>,
}

impl Partition {
    /// Handles a message from the leader of another partition.
    pub fn handle_credit_message(&self, message: CreditMessage) {
        let _ = self.credit_allocator.call(|allocator, context| {
            allocator.run_turn(context, |turn| turn.handle_message(message));
        });
    }
}

impl CreditAllocator {
    pub fn new(partition: Rc<Partition>) -> Self {
        Self { partition, state: TermState::default() }
    }

    /// Records that an order was refused because it needs `exposure`. The applier may be running.
    pub fn record_shortage(&mut self, scope: RiskScope, exposure: u128, context: &Context<Self>) {
        let now = context.get_time();
        let reservation = &mut self.state.scopes.entry(scope).or_default().reservation;
        *reservation = Some((exposure, now));
        self.state.urgent_scopes.insert(scope);
        context.wake();
    }

    fn run_turn(&mut self, context: &mut Context<Self>, act: impl FnOnce(&mut Turn)) {
        let (now, mut delay) = (context.get_time(), IDLE_INTERVAL);
        self.partition.propose_commands(|term, ledger| {
            if self.state.term != term {
                let urgent_scopes = std::mem::take(&mut self.state.urgent_scopes);
                let mut scopes = std::mem::take(&mut self.state.scopes);
                scopes.retain(|scope, _| urgent_scopes.contains(scope));
                self.state = TermState { term, scopes, urgent_scopes, ..TermState::default() };
            }
            let (partition, state) = (&*self.partition, &mut self.state);
            let mut turn = Turn { partition, ledger, state, now, commands: Vec::new() };
            act(&mut turn);
            if !turn.state.pending_gifts.is_empty() || !turn.state.urgent_scopes.is_empty() {
                delay = COMMIT_POLL_INTERVAL;
            } else if ledger.get_credit().is_in_use() {
                delay = SCAN_INTERVAL;
            }
            turn.commands.into_iter().map(Command::Credit)
        });
        context.set_timer(now + delay);
    }
}

impl Turn<'_> {
    fn iterate_peers(&self) -> impl Iterator<Item = PartitionId> + use<> {
        let own_id = self.partition.id;
        (0..count_partitions(self.partition) as u16)
            .map(PartitionId)
            .filter(move |&id| id != own_id)
    }

    fn send_message(&self, peer: PartitionId, scopes: &[RiskScope], body: CreditBody) {
        charge_reductions(2 + scopes.len());
        let Some((node, _)) = self.partition.peers.get_leader(GroupId(peer.0)) else { return };
        let credit = self.ledger.get_credit();
        let update = CreditUpdate {
            sender: self.partition.id,
            generation: self.ledger.generations.get_current_number(),
            day_number: self.ledger.trading_day.get_day_number(),
            entries: scopes.iter().map(|&scope| credit.create_entry(scope, peer)).collect(),
        };
        let message = CreditMessage { update, body };
        send_frame(&self.partition.peers, node, FrameHeader::Credit(peer), |output| {
            message.append_to(output)
        });
    }

    /// Returns the share that an order leaves which was refused within `period`. It is negative until
    /// that order is covered.
    fn find_unreserved_share(&self, scope: RiskScope, period: Duration) -> Option<i128> {
        let reservation = self.state.scopes.get(&scope)?.reservation;
        let (exposure, _) = reservation.filter(|&(_, time)| self.now < time + period)?;
        self.ledger.find_share_beyond(scope, exposure)
    }

    fn handle_message(&mut self, CreditMessage { update, body }: CreditMessage) {
        let (peer, credit) = (update.sender, self.ledger.get_credit());
        if update.generation < credit.get_peer_generation(peer) {
            return;
        }
        let is_generation_logged = update.generation == credit.get_peer_generation(peer);
        let scopes = Vec::from_iter(update.entries.iter().map(|entry| entry.scope));
        for entry in &update.entries {
            let confirmed_shares =
                &mut self.state.scopes.entry(entry.scope).or_default().confirmed_shares;
            confirmed_shares.insert(peer, entry.transfers.received_share);
        }
        let has_lost_gift = |entry: &lotus_ledger::CreditEntry| {
            entry.transfers.received_share
                < credit.create_entry(entry.scope, peer).transfers.given_share
        };
        let is_behind = update.entries.iter().any(has_lost_gift);
        let has_forgotten_gift = update.entries.iter().any(|entry| {
            entry.transfers.received_share
                > credit.create_entry(entry.scope, peer).transfers.given_share
        });
        let is_changed = self.ledger.is_changed_by(&update);
        if is_changed {
            self.commands.push(CreditCommand::Merge(Box::new(update)));
        }
        match body {
            CreditBody::Request { missing_share, unused_share } if !is_behind => {
                scopes
                    .iter()
                    .for_each(|&scope| self.give_credit(scope, peer, missing_share, unused_share));
            }
            CreditBody::Request { .. } => self.send_message(peer, &scopes, CreditBody::Totals),
            CreditBody::Reminder if !is_changed => {
                self.send_message(peer, &scopes, CreditBody::Totals)
            }
            CreditBody::PageRequest { after_scope } if is_generation_logged => {
                let scopes = credit.iterate_accounts(after_scope).map(|(scope, _)| scope);
                let scopes = Vec::from_iter(scopes.take(PAGE_LENGTH));
                let generation = credit.get_peer_generation(peer);
                self.send_message(peer, &scopes, CreditBody::Page { after_scope, generation });
            }
            // The sequencer can drop the merge, so the page is requested again until that is applied.
            CreditBody::Page { .. } if has_forgotten_gift => {}
            CreditBody::Page { after_scope, generation } => {
                if let Some(cursors) = &mut self.state.synchronization_cursors
                    && generation == self.ledger.generations.get_current_number()
                    && cursors.get(&peer) == Some(&after_scope)
                {
                    match scopes.get(PAGE_LENGTH - 1) {
                        Some(&last_scope) => _ = cursors.insert(peer, Some(last_scope)),
                        None => _ = cursors.remove(&peer),
                    }
                }
            }
            CreditBody::Totals | CreditBody::Reminder | CreditBody::PageRequest { .. } => {}
        }
    }

    /// Covers a peer's `missing_share` and adds some, or else evens out the unused shares.
    fn give_credit(
        &mut self,
        scope: RiskScope,
        peer: PartitionId,
        missing_share: u64,
        peer_unused_share: u64,
    ) {
        if self.state.pending_gifts.contains_key(&(scope, peer)) {
            return;
        }
        let mut unused_share = self.ledger.find_unused_share(scope).unwrap_or(0);
        // Of two partitions that lack credit, one must get it.
        if missing_share == 0 || self.partition.id < peer {
            let period =
                if missing_share == 0 { LONG_RESERVATION_PERIOD } else { RESERVATION_PERIOD };
            unused_share =
                unused_share.min(self.find_unreserved_share(scope, period).unwrap_or(i128::MAX));
        }
        let (count, peer_unused_share) =
            (count_partitions(self.partition) as i128, i128::from(peer_unused_share));
        let amount = match missing_share {
            0 if unused_share > 2 * peer_unused_share => (unused_share - peer_unused_share) / count,
            0 => 0,
            _ => unused_share.min(i128::from(missing_share) + unused_share / count),
        };
        let min_amount =
            if missing_share == 0 { TOTAL_CREDIT_SHARE as i128 / (64 * count * count) } else { 1 };
        if amount >= min_amount && !self.ledger.get_credit().needs_synchronization() {
            let given_share =
                self.ledger.get_credit().create_entry(scope, peer).transfers.given_share;
            let max_given_share = given_share + amount as u128;
            self.commands.push(CreditCommand::Give { scope, peer, max_given_share });
            self.state
                .pending_gifts
                .insert((scope, peer), (given_share, self.now + COMMIT_TIMEOUT));
        } else if missing_share > 0 {
            self.send_message(peer, &[scope], CreditBody::Totals);
        }
    }

    /// Asks every peer for credit, unless the last request is younger than `interval`.
    fn request_credit(&mut self, scope: RiskScope, unused_share: i128, interval: Duration) {
        let last_time = &mut self.state.scopes.entry(scope).or_default().last_request_time;
        if last_time.is_some_and(|time| self.now < time + interval) {
            return;
        }
        *last_time = Some(self.now);
        let [missing_share, unused_share] = [-unused_share, unused_share]
            .map(|share| share.clamp(0, TOTAL_CREDIT_SHARE as i128) as u64);
        for peer in self.iterate_peers() {
            self.send_message(peer, &[scope], CreditBody::Request { missing_share, unused_share });
        }
    }

    fn advance_work(&mut self) {
        let credit = self.ledger.get_credit();
        for (key @ (scope, peer), gift @ (given_share, deadline)) in
            std::mem::take(&mut self.state.pending_gifts)
        {
            if credit.create_entry(scope, peer).transfers.given_share > given_share {
                self.send_message(peer, &[scope], CreditBody::Totals);
            } else if self.now < deadline {
                self.state.pending_gifts.insert(key, gift);
            }
        }
        for _ in 0..PAGE_LENGTH {
            let Some(scope) = self.state.urgent_scopes.pop_first() else { break };
            if let Some(share) =
                self.find_unreserved_share(scope, RESERVATION_PERIOD).filter(|&share| share < 0)
            {
                self.request_credit(scope, share, REQUEST_INTERVAL);
            }
        }
        if credit.is_in_use() && self.now >= self.state.next_scan_time {
            self.state.next_scan_time = self.now + SCAN_INTERVAL;
            match credit.needs_synchronization() {
                true => self.synchronize_totals(),
                false => self.scan_accounts(),
            }
        }
    }

    fn synchronize_totals(&mut self) {
        let peers = self.iterate_peers();
        let cursors = &mut self.state.synchronization_cursors;
        let cursors =
            cursors.get_or_insert_with(|| peers.map(|peer| (peer, None)).collect()).clone();
        if cursors.is_empty() {
            self.commands.push(CreditCommand::CompleteSynchronization);
        }
        for (peer, after_scope) in cursors {
            self.send_message(peer, &[], CreditBody::PageRequest { after_scope });
        }
    }

    /// Repeats unconfirmed gifts, and asks for credit before an order lacks it.
    fn scan_accounts(&mut self) {
        let low_share =
            (TOTAL_CREDIT_SHARE / (4 * count_partitions(self.partition) as u128)) as i128;
        let accounts = self.ledger.get_credit().iterate_accounts(self.state.scan_cursor.take());
        for (index, (scope, account)) in accounts.take(PAGE_LENGTH).enumerate() {
            charge_reductions(2);
            self.state.scan_cursor = (index + 1 == PAGE_LENGTH).then_some(scope);
            for (peer, transfers) in account.iterate_transfers() {
                let confirmed_share =
                    self.state.scopes.get(&scope).and_then(|it| it.confirmed_shares.get(&peer));
                if transfers.given_share > confirmed_share.copied().unwrap_or(0) {
                    self.send_message(peer, &[scope], CreditBody::Reminder);
                }
            }
            if let Some(state) = self.state.scopes.get_mut(&scope) {
                state.reservation.take_if(|(exposure, _)| *exposure <= account.get_exposure());
            }
            if let Some(share) = self.ledger.find_unused_share(scope)
                && let share = share
                    .min(self.find_unreserved_share(scope, RESERVATION_PERIOD).unwrap_or(share))
                && (share < 0 || share < low_share && account.get_exposure() > 0)
            {
                self.request_credit(scope, share, REFILL_INTERVAL);
            }
        }
    }
}

impl Process for CreditAllocator {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.set_timer(context.get_time() + IDLE_INTERVAL);
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.run_turn(context, |turn| turn.advance_work());
        Ok(())
    }
}
