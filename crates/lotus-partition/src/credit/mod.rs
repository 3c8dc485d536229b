//! Moves unused credit between the partitions' leaders (`journal/venue-wide-credit.md`).
//!
//! The ledgers alone keep the limits. This process only decides who asks and who gives how much, so its
//! state may be lost, and a message may be lost, late or repeated. It sends only applied state.

mod limit_checks;
mod need;
mod requests;
mod synchronization;
mod upgrade_day;

use crate::Partition;
use limit_checks::CheckState;
use lotus_frames::{CreditBody, CreditMessage, FrameHeader, send_frame};
use lotus_ledger::encoding::Item;
use lotus_ledger::{Command, CreditCommand, CreditUpdate, Ledger, LimitCheckKey};
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_transport::GroupId;
use lotus_types::{PartitionId, RiskScope, TOTAL_CREDIT_SHARE, charge_reductions};
use need::{Need, Round};
use requests::Refill;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;
use synchronization::Synchronization;
use upgrade_day::UpgradeSearch;

/// How soon a replica notices that it serves, or that a firm has a credit limit.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const SCAN_INTERVAL: Duration = Duration::from_millis(25);
/// The interval while a gift is being committed, or a round is open.
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(1);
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
    need: Option<Need>,
    /// The last requests for a missing share, until the next may follow.
    round: Option<Round>,
    /// The last request of the scan, until the partition has ample credit again.
    refill: Option<Refill>,
    /// The total of the gifts that each peer is known to have logged.
    confirmed_shares: BTreeMap<PartitionId, u128>,
}

/// What a leader knows in one term and generation.
#[derive(Default)]
struct TermState {
    term: u64,
    generation: u64,
    scopes: BTreeMap<RiskScope, ScopeState>,
    /// Those that have a round.
    requesting_scopes: BTreeSet<RiskScope>,
    /// The peers that have sent nothing since a round timed out. They are asked, but not awaited.
    silent_peers: BTreeSet<PartitionId>,
    /// The gifts that are proposed: the total before each, and when it is abandoned.
    pending_gifts: BTreeMap<(RiskScope, PartitionId), (u128, Time)>,
    synchronization: Option<Synchronization>,
    upgrade_search: UpgradeSearch,
    limit_checks: BTreeMap<LimitCheckKey, CheckState>,
    next_check_time: Time,
    /// The key of the first check that the last pass has skipped for lack of message budget.
    check_cursor: Option<LimitCheckKey>,
    scan_cursor: Option<RiskScope>,
    next_scan_time: Time,
    sent_message_count: Cell<u64>,
}

pub(crate) struct CreditAllocator {
    partition: Rc<Partition>,
    state: TermState,
    /// The exposures of the refused orders for which no request was considered yet.
    shortages: BTreeMap<RiskScope, u128>,
}

/// One activation of a serving replica's allocator.
struct Turn<'a> {
    partition: &'a Partition,
    ledger: &'a Ledger,
    state: &'a mut TermState,
    shortages: &'a mut BTreeMap<RiskScope, u128>,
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

    /// Returns how many credit messages this replica has sent in its last term as the leader.
    pub fn get_credit_message_count(&self) -> u64 {
        self.credit_allocator.borrow_state().map_or(0, |it| it.state.sent_message_count.get())
    }
}

impl CreditAllocator {
    pub fn new(partition: Rc<Partition>) -> Self {
        Self { partition, state: TermState::default(), shortages: BTreeMap::new() }
    }

    /// Records that an order was refused because it needs `exposure`. The applier may be running.
    pub fn record_shortage(&mut self, scope: RiskScope, exposure: u128, context: &Context<Self>) {
        self.shortages.insert(scope, exposure);
        context.wake();
    }

    fn run_turn(&mut self, context: &mut Context<Self>, act: impl FnOnce(&mut Turn)) {
        let (now, mut delay) = (context.get_time(), IDLE_INTERVAL);
        self.partition.propose_commands(|term, ledger| {
            let generation = ledger.generations.get_current_number();
            if (self.state.term, self.state.generation) != (term, generation) {
                self.state = TermState { term, generation, ..TermState::default() };
            }
            let (partition, state) = (&*self.partition, &mut self.state);
            let (shortages, commands) = (&mut self.shortages, Vec::new());
            let mut turn = Turn { partition, ledger, state, shortages, now, commands };
            act(&mut turn);
            if !turn.state.pending_gifts.is_empty()
                || !turn.state.requesting_scopes.is_empty()
                || !turn.shortages.is_empty()
            {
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
        self.state.sent_message_count.update(|count| count + 1);
        send_frame(&self.partition.peers, node, FrameHeader::Credit(peer), |output| {
            message.append_to(output)
        });
    }

    fn handle_message(&mut self, CreditMessage { update, body }: CreditMessage) {
        let (peer, credit) = (update.sender, self.ledger.get_credit());
        if update.generation < credit.get_peer_generation(peer) {
            return;
        }
        let peer_generation = update.generation;
        let is_generation_logged = peer_generation == credit.get_peer_generation(peer);
        let scopes = Vec::from_iter(update.entries.iter().map(|entry| entry.scope));
        self.state.silent_peers.remove(&peer);
        for entry in &update.entries {
            let state = self.state.scopes.entry(entry.scope).or_default();
            state.confirmed_shares.insert(peer, entry.transfers.received_share);
            if let (Some(round), CreditBody::Totals | CreditBody::Reminder) =
                (&mut state.round, body)
                && let Some(given_share) = round.awaited_peers.get_mut(&peer)
            {
                *given_share = Some(entry.transfers.given_share);
            }
        }
        let has_lost_gift = |entry: &lotus_ledger::CreditEntry| {
            entry.transfers.received_share
                < credit.create_entry(entry.scope, peer).transfers.given_share
        };
        let is_behind = update.entries.iter().any(has_lost_gift);
        let lacks_transfers = self.ledger.lacks_transfers_of(&update);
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
            CreditBody::Page { .. } if lacks_transfers => {}
            CreditBody::Page { after_scope, generation } => {
                self.handle_page(peer, (after_scope, generation), &scopes)
            }
            CreditBody::OverdraftRequest => self.send_overdrafts(peer, peer_generation),
            CreditBody::Overdrafts { generation } => {
                self.handle_overdrafts(peer, generation, &scopes)
            }
            CreditBody::LimitCheck(check) => self.answer_limit_check(peer, check),
            CreditBody::LimitConfirmation(check) => self.handle_confirmation(peer, check, &scopes),
            CreditBody::Totals | CreditBody::Reminder | CreditBody::PageRequest { .. } => {}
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
        self.advance_rounds();
        self.send_limit_checks();
        if credit.is_in_use() && self.try_start_scan() {
            match credit.needs_synchronization() {
                true => self.synchronize_totals(),
                false => self.scan_accounts(),
            }
        }
    }

    /// Returns whether the next step of the scan or of a synchronization is due, and schedules another.
    fn try_start_scan(&mut self) -> bool {
        let is_due = self.now >= self.state.next_scan_time;
        if is_due {
            self.state.next_scan_time = self.now + SCAN_INTERVAL;
        }
        is_due
    }

    /// Repeats unconfirmed gifts, and asks for credit before an order lacks it. A step ends after
    /// `PAGE_LENGTH` accounts or requests.
    fn scan_accounts(&mut self) {
        let max_message_count = self.state.sent_message_count.get() + PAGE_LENGTH as u64;
        let mut unconfirmed_scopes = BTreeMap::<_, Vec<_>>::new();
        let accounts = self.ledger.get_credit().iterate_accounts(self.state.scan_cursor.take());
        for (index, (scope, account)) in accounts.enumerate() {
            charge_reductions(2);
            for (peer, transfers) in account.iterate_transfers() {
                let confirmed_share =
                    self.state.scopes.get(&scope).and_then(|it| it.confirmed_shares.get(&peer));
                if transfers.given_share > confirmed_share.copied().unwrap_or(0) {
                    unconfirmed_scopes.entry(peer).or_default().push(scope);
                }
            }
            self.refill_credit(scope, account.get_exposure());
            if index + 1 == PAGE_LENGTH || self.state.sent_message_count.get() >= max_message_count
            {
                self.state.scan_cursor = Some(scope);
                break;
            }
        }
        for (peer, scopes) in unconfirmed_scopes {
            self.send_message(peer, &scopes, CreditBody::Reminder);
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
        self.state.upgrade_search.poll(&self.partition, context.get_waker());
        Ok(())
    }
}
