//! The process that follows a partition's committed log and, on the leader, serves the gateways.

mod digest_votes;
pub(crate) mod digests;
mod generation;
mod lag;
mod long_entry;
pub(crate) mod unconfirmed;

use super::Partition;
use super::leader::Leader;
use super::leader::intake::{Intake, LoginCheck};
use super::leader::streams::StreamRequests;
use super::replays::Replays;
use super::skip::{SkipVotes, SkipWait};
use super::state::{PartitionState, Progress};
use crate::failure::is_ledger_defect;
use crate::history::{History, HistoryError, LogView, RETRY_DELAY, RebuildJob, Rebuilt};
use crate::recording::Recording;
use crate::status::PartitionPhase;
use lotus_book::{BookHead, BookRef};
use lotus_ledger::{ApplyError, Command, CommandPosition, InstrumentIndex, Ledger};
use lotus_runtime::{Context, ExitReason, JobQueue, Outcome, Process, Time};
use lotus_types::{GatewayId, NodeId, Symbol};
use std::rc::Rc;
use std::time::Duration;

const SKIP_VOTE_INTERVAL: Duration = Duration::from_millis(20);
/// A command takes one slice in each turn until it has had this many, and then [`SLICES_PER_TURN`]
/// (`journal/long-commands.md`).
const SINGLE_SLICE_COUNT: u64 = 64;
const SLICES_PER_TURN: u64 = 4;
/// A standby that lags less applies in the background class (`journal/short-hops.md`).
const MAX_DEFERRED_LAG: Duration = Duration::from_millis(4);

enum Phase {
    /// Before the start, between a book's failure and the restart that follows it, and once the output
    /// differs or the ledger has failed.
    Stopped,
    /// The log is being captured up to this index, to continue this state if there is one.
    Capturing(LogView, u64, Option<Box<Rebuilt>>),
    /// The index is the end of the log that the job replays.
    Rebuilding(RebuildJob, u64),
    /// The rebuild is repeated at this time, after a gap in the history or too many failures.
    AwaitingRetry(Time),
    /// The commit index is below that of the [rejected digest](Partition::find_rejected_digest).
    AwaitingCommit,
    AwaitingSkip(SkipWait),
    /// These books have yet to reach their owners.
    Installing(Box<Rebuilt>, std::vec::IntoIter<BookHead>),
    Running(Box<PartitionState>),
}

/// The process that applies committed entries and, on the leader, serves the gateways.
pub struct Applier {
    partition: Rc<Partition>,
    phase: Phase,
    /// Whether the state has reached the commit index since it was rebuilt.
    has_caught_up: bool,
    lag: lag::ApplyLag,
    long_entry: long_entry::LongEntryTimer,
    /// The consecutive slices that have ended inside a command.
    slice_count: u64,
    /// Exists while this replica serves the gateways, which it does only in [`Phase::Running`].
    pub(super) leader: Option<Box<Leader>>,
    /// Empty while there is a leader.
    stream_requests: StreamRequests,
    /// The last proposal of a generation, with its term.
    generation_proposal: Option<(u64, generation::Proposal)>,
    replays: Replays,
    skip_votes: SkipVotes,
    digest_votes: digest_votes::DigestVotes,
}

impl Partition {
    /// Adds `commit_window` entries to `log`, by default a slice. Returns whether it has reached
    /// `last_index`, and otherwise wakes the applier.
    fn continue_capture(&self, log: &mut LogView, last_index: u64) -> bool {
        let is_complete =
            log.continue_capture(&self.group, last_index, self.options.commit_window.into());
        if !is_complete {
            self.applier.wake();
        }
        is_complete
    }
}

impl Applier {
    pub(super) fn new(partition: Rc<Partition>) -> Self {
        Self {
            phase: Phase::Stopped,
            has_caught_up: false,
            lag: lag::ApplyLag::default(),
            long_entry: Default::default(),
            slice_count: 0,
            leader: None,
            stream_requests: StreamRequests::default(),
            generation_proposal: None,
            replays: Replays::default(),
            skip_votes: SkipVotes::default(),
            digest_votes: digest_votes::DigestVotes::default(),
            partition,
        }
    }

    fn get_state(&self) -> Option<&PartitionState> {
        match &self.phase {
            Phase::Running(state) => Some(state),
            _ => None,
        }
    }

    pub(super) fn get_state_mut(&mut self) -> Option<&mut PartitionState> {
        match &mut self.phase {
            Phase::Running(state) => Some(state),
            _ => None,
        }
    }

    pub(crate) fn get_phase(&self) -> PartitionPhase {
        match &self.phase {
            _ if self.partition.has_different_output.get() => PartitionPhase::OutputDiffers,
            Phase::Running(_) if self.is_awaiting_majority() => PartitionPhase::OutputDisputed,
            Phase::Running(_) if self.get_unconfirmed_requests().is_some() => {
                PartitionPhase::AwaitingChoice
            }
            Phase::Running(state) if state.ledger.get_settings().is_none() => {
                PartitionPhase::Rebuilding
            }
            Phase::Running(_) if self.leader.as_ref().is_some_and(|leader| leader.is_trading()) => {
                PartitionPhase::Trading
            }
            Phase::Running(state)
                if state.ledger.site.is_following
                    && self.has_caught_up
                    && self.partition.group.get_serving_term().is_some() =>
            {
                PartitionPhase::Mirroring
            }
            Phase::Running(_) if self.has_caught_up && !self.is_generation_due() => {
                PartitionPhase::Standby
            }
            Phase::AwaitingSkip(_) => PartitionPhase::AwaitingSkip,
            _ => PartitionPhase::Rebuilding,
        }
    }

    /// Returns the number of instruments and the number of the last feed message.
    pub(crate) fn get_counts(&self) -> (usize, u64) {
        let ledger = self.get_state().map(|state| &state.ledger);
        ledger.map_or((0, 0), |ledger| (ledger.get_instruments().len(), ledger.feed_number))
    }

    pub(super) fn get_ledger(&self) -> Option<&Ledger> {
        Some(&self.get_state()?.ledger)
    }

    #[inline]
    pub(super) fn read_book<R>(
        &self,
        index: InstrumentIndex,
        read: impl FnOnce(BookRef) -> R,
    ) -> Option<R> {
        self.partition.owners.read_book(&self.get_state()?.pool, index, read)
    }

    pub(crate) fn capture_history(&self) -> Option<History> {
        self.get_state()?.capture_history(&self.partition)
    }

    pub(super) fn propose_commands<I: IntoIterator<Item = Command>>(
        &self,
        decide: impl FnOnce(u64, &Ledger) -> I,
    ) {
        if let (Some(leader), Some(state)) = (&self.leader, self.get_state()) {
            for command in decide(leader.term, &state.ledger) {
                leader.propose_command(&command);
            }
        }
    }

    /// Fault injection: sequences a command that panics on every replica, if this one serves.
    pub fn poison_instrument(&mut self, symbol: Symbol) -> bool {
        let instrument = self.get_state().and_then(|state| state.ledger.find_instrument(symbol));
        let target = self.leader.as_ref().zip(instrument);
        target.map(|(leader, index)| leader.propose_command(&Command::Poison(index))).is_some()
    }

    /// Handles a frame of the stream that `gateway` names with `nonce`.
    pub fn handle_frame(
        &mut self,
        gateway: GatewayId,
        nonce: u64,
        items: &[u8],
        logins: &dyn LoginCheck,
    ) -> postcard::Result<()> {
        let (Some(leader), Phase::Running(state)) = (&mut self.leader, &self.phase) else {
            return self.stream_requests.handle_frame((gateway, nonce), items, &self.partition);
        };
        Intake { leader, state, replays: &mut self.replays, logins }
            .handle_frame(gateway, nonce, items)
    }

    /// Closes the stream from `node`, whose link went up or down, and discards its skip vote.
    pub fn handle_link_change(&mut self, node: NodeId) {
        match &mut self.leader {
            Some(leader) => leader.streams.handle_link_change(node),
            None => self.stream_requests.handle_link_change(node),
        }
        self.skip_votes.discard_vote(node);
    }

    /// Records that `voter` has failed twice on the command at `position`.
    pub fn handle_skip_vote(&mut self, voter: NodeId, position: CommandPosition) {
        self.skip_votes.record_vote(voter, position);
        if let Phase::AwaitingSkip(wait) = &self.phase {
            self.skip_votes.propose_agreed_skip(wait, &self.partition);
        }
    }

    /// Returns the nodes that have ceased to be voters since the command that it waits to skip.
    pub(crate) fn list_former_voters(&self) -> Vec<NodeId> {
        let Phase::AwaitingSkip(wait) = &self.phase else { return Vec::new() };
        wait.find_former_voters(&self.partition).iter().collect()
    }

    /// Records an operator's statement that the absent `nodes` fail on the command that this replica
    /// waits to skip. Returns false unless it waits, and leads.
    pub fn add_operator_skip_votes(&mut self, nodes: &[NodeId]) -> bool {
        let Partition { group, peers, .. } = &*self.partition;
        let (Phase::AwaitingSkip(wait), Some(_)) = (&self.phase, group.get_serving_term()) else {
            return false;
        };
        let is_absent = |&node: &NodeId| node != peers.get_local_node() && peers.is_suspected(node);
        let absent_voters = group.get_voters().into_iter().filter(is_absent);
        // A former voter cannot vote even if its node runs, because its replica is deleted.
        for node in absent_voters.chain(wait.find_former_voters(&self.partition).iter()) {
            if nodes.contains(&node) {
                self.skip_votes.record_vote(node, wait.position);
            }
        }
        self.skip_votes.propose_agreed_skip(wait, &self.partition);
        true
    }

    /// Handles a leader's query for reports, or a replica's answer.
    pub fn handle_peer_replay(&mut self, node: NodeId, message: lotus_frames::PeerReplay) {
        let ledger =
            if let Phase::Running(state) = &self.phase { Some(&state.ledger) } else { None };
        self.replays.handle_peer_message(node, message, ledger, &self.partition);
        self.partition.applier.wake();
    }

    /// Must be called a few times per second.
    pub(crate) fn handle_tick(&mut self) {
        self.sample_paused_entry();
        if let (Some(leader), Some(state)) = (&self.leader, self.get_state()) {
            leader.propose_rules(&state.ledger);
        }
        self.tick_digest_votes();
        self.request_digest();
    }

    pub(super) fn request_market_poll(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.market.request_poll();
            self.partition.applier.wake();
        }
    }

    /// Drops the commands that are not proposed yet. The replica may serve again in the same term.
    pub fn stop_serving(&mut self) {
        if let Some(leader) = self.leader.take() {
            let applied_index = self.get_ledger().map(|ledger| ledger.applied_index);
            self.digest_votes.handle_serving_end(leader.term, applied_index);
            self.stream_requests = leader.stop();
        }
    }

    /// Follows the replica's leadership. Serving starts only with everything committed applied.
    fn update_serving(&mut self, progress: Progress, context: &mut Context<Self>) -> Outcome {
        let (term, now) = (self.partition.group.get_serving_term(), context.get_time());
        let applied_index = self.get_state().map_or(0, |state| state.ledger.applied_index);
        if self.leader.as_ref().is_some_and(|leader| !leader.handle_progress(applied_index, now)) {
            self.stop_serving();
        }
        let (None, Some(term), Progress::CaughtUp) = (&self.leader, term, progress) else {
            return Ok(());
        };
        if self.get_ledger().is_some_and(|ledger| !self.partition.is_site_active(term, ledger)) {
            return Ok(());
        } else if self.is_generation_due() {
            return self.propose_generation(term, context);
        } else if !self.check_digest_votes(term, applied_index) {
            return Ok(());
        }
        if let Phase::Running(state) = &self.phase {
            let (partition, requests) =
                (self.partition.clone(), std::mem::take(&mut self.stream_requests));
            self.leader = Some(Box::new(Leader::start(partition, term, &state.ledger, requests)));
            // No order is sequenced before the rules and a phase that is overdue.
            self.poll_leader(now);
        }
        Ok(())
    }

    #[inline]
    fn poll_leader(&mut self, now: Time) -> Option<Time> {
        let (Phase::Running(state), Some(leader)) = (&self.phase, &mut self.leader) else {
            return None;
        };
        let previous_requests = leader.market.get_accepted_requests();
        let deadline = leader.poll(state, now);
        if leader.market.get_accepted_requests() < previous_requests {
            // The term has outlasted an outage or the clocks' agreement. This drops the queued orders.
            self.stop_serving();
            self.partition.applier.wake();
        }
        deadline
    }

    /// Prepares the next step of the large mass cancels, which the leader then proposes. Returns when
    /// to call it again.
    #[cold]
    fn poll_cancel_jobs(&mut self, now: Time) -> Option<Time> {
        let Phase::Running(state) = &mut self.phase else { return None };
        let should_yield = || self.partition.system.should_yield();
        let Some(step) = state.ledger.prepare_cancel_step(&mut state.pool, should_yield) else {
            return Some(now);
        };
        self.leader.as_mut()?.propose_cancel_step(&step, &state.ledger, now)
    }

    /// Stops, and frees the state in a background job.
    fn discard_state(&mut self) {
        self.digest_votes.handle_state_loss();
        let discarded: Box<dyn Send> = match std::mem::replace(&mut self.phase, Phase::Stopped) {
            Phase::Running(state) => Box::new((
                state.ledger,
                state.pool,
                state.reports,
                state.snapshotter.into_captures(),
                state.recording.map(Recording::into_memory),
            )),
            Phase::Installing(rebuilt, books) => Box::new((rebuilt, books)),
            _ => return,
        };
        let Partition { system, id, applier, .. } = &*self.partition;
        drop(
            system.spawn_job(JobQueue::Rebuild(id.0), applier.get_waker(), move || drop(discarded)),
        );
    }

    fn start_rebuild(&mut self) {
        self.stop_serving();
        self.discard_state();
        self.has_caught_up = false;
        self.replays.reset(&self.partition);
        self.lag = lag::ApplyLag::default();
        self.partition.group.set_eligible(false);
        if !self.partition.has_different_output.get()
            && self.partition.find_stop().is_none()
            && self.digest_votes.discard_jobs.is_empty()
        {
            self.start_capture(None);
        }
    }

    /// Stops the replica until its node restarts.
    pub fn stop_applying(&mut self, cause: impl ToString) {
        self.partition.record_stop(cause, Time::MAX);
        self.start_rebuild();
    }

    fn start_capture(&mut self, previous: Option<Box<Rebuilt>>) {
        let (group, last_index) = (&self.partition.group, self.partition.group.get_commit_index());
        // The rebuild must pass that entry, whose commit a restarted replica may have yet to learn.
        if self.partition.find_rejected_digest().is_some_and(|digest| digest.index > last_index) {
            return self.phase = Phase::AwaitingCommit;
        }
        self.phase =
            Phase::Capturing(LogView::start_capture(group, last_index), last_index, previous);
        self.continue_capture();
    }

    /// Captures more of the log, and starts the rebuild once that is complete.
    fn continue_capture(&mut self) {
        let phase = std::mem::replace(&mut self.phase, Phase::Stopped);
        let Phase::Capturing(mut log, last_index, previous) = phase else {
            return self.phase = phase;
        };
        if !self.partition.continue_capture(&mut log, last_index) {
            return self.phase = Phase::Capturing(log, last_index, previous);
        }
        let job = RebuildJob::spawn(&self.partition, log, previous);
        self.phase = Phase::Rebuilding(job, last_index);
    }

    fn poll_rebuild(&mut self, context: &mut Context<Self>) -> Outcome {
        if !self.digest_votes.discard_jobs.is_empty() {
            self.poll_discard_jobs();
        }
        let Phase::Rebuilding(job, last_index) = &mut self.phase else { return Ok(()) };
        let Some(result) = job.poll_result(&self.partition) else { return Ok(()) };
        let partition = &self.partition;
        let result = match result {
            Ok(result) => result,
            Err(panic) => {
                self.stop_applying(format_args!("the rebuild {panic}"));
                return Ok(());
            }
        };
        match result {
            // The next entry has left memory during the job.
            Ok(rebuilt)
                if rebuilt.replay.ledger.applied_index + 1 < partition.group.get_first_index() =>
            {
                self.start_capture(Some(Box::new(rebuilt)))
            }
            Ok(mut rebuilt) => {
                partition.last_failure.set(None);
                let books = std::mem::take(&mut rebuilt.replay.books.heads);
                let repeated_digest = rebuilt.repeated_digest;
                self.phase = Phase::Installing(Box::new(rebuilt), books.into_iter());
                if let Some(digest) = repeated_digest {
                    self.stop_for_different_output(digest, "the reference, as before its restart");
                }
            }
            Err(HistoryError::Apply(ApplyError::BookFailed(position))) => {
                if partition.last_failure.replace(Some(position)) == Some(position) {
                    tracing::error!(partition = %partition.id, ?position, "failed twice on a command; voting to skip it");
                    let (scanned_index, logged_voters) = (*last_index, job.voters_since_failure);
                    self.phase =
                        Phase::AwaitingSkip(SkipWait { position, scanned_index, logged_voters });
                    context.set_timer(context.get_time());
                } else {
                    self.start_rebuild();
                }
            }
            Err(HistoryError::Apply(ApplyError::LedgerFailed(position)))
                if partition.last_failure.replace(Some(position)) != Some(position) =>
            {
                self.start_rebuild()
            }
            Err(error) if is_ledger_defect(&error) => self.stop_applying(error),
            Err(error) if error.is_temporary() => {
                let retry_time = context.get_time() + RETRY_DELAY;
                self.phase = Phase::AwaitingRetry(retry_time);
                context.set_timer(retry_time);
            }
            Err(error) => return Err(partition.stop_node(&error)),
        }
        Ok(())
    }

    #[cold]
    fn install_books(&mut self, context: &mut Context<Self>) {
        let phase = std::mem::replace(&mut self.phase, Phase::Stopped);
        let Phase::Installing(rebuilt, mut books) = phase else {
            return self.phase = phase;
        };
        while !self.partition.system.should_yield() {
            let Some(book) = books.next() else {
                return self.phase =
                    Phase::Running(Box::new(PartitionState::new(*rebuilt, &self.partition)));
            };
            self.partition.install_book(book, &rebuilt.replay.books.pool);
        }
        self.phase = Phase::Installing(rebuilt, books);
        context.set_timer(context.get_time());
    }

    /// Returns whether this is a current standby, for whose slices no acknowledgement waits.
    #[inline]
    fn can_defer(&self, now: Time) -> bool {
        let Partition { group, peers, .. } = &*self.partition;
        self.leader.is_none()
            && self.has_caught_up
            && self.lag.get_duration(now) < MAX_DEFERRED_LAG
            && group.get_leader().is_some_and(|leader| leader != peers.get_local_node())
    }

    fn apply_committed(&mut self, context: &mut Context<Self>) -> Outcome {
        if matches!(self.phase, Phase::Installing(..)) {
            self.install_books(context);
        }
        let Phase::Running(state) = &mut self.phase else { return Ok(()) };
        let partition = &self.partition;
        let mut streams = self.leader.as_mut().map(|leader| &mut leader.streams);
        let max_index = self.digest_votes.max_applied_index.unwrap_or(u64::MAX);
        let result = state.apply_slice(partition, max_index, streams.as_deref_mut());
        if let Some(streams) = &mut streams {
            for (session, report) in streams.unsent_reports.drain(..) {
                self.replays.keep_report(session, report, partition);
            }
            if let Some(evidence) = streams.loss_evidence.take() {
                partition.group.report_loss(&evidence);
            }
        }
        match result {
            Ok(Progress::Trimmed) | Err(ApplyError::SkipMissed(_) | ApplyError::WouldBlock(_)) => {
                self.start_rebuild()
            }
            Ok(_) if state.digests.has_result() => {
                self.poll_digests();
                context.wake();
            }
            Ok(progress) => {
                if state.snapshotter.poll(&state.ledger, &mut state.pool, partition)? {
                    context.set_timer(context.get_time());
                }
                if let Some(time) = partition.start_due_owners(context.get_time()) {
                    context.set_timer(time);
                }
                if let Some(recording) = &mut state.recording {
                    recording.poll(&state.ledger, partition)?;
                }
                if self.replays.is_active()
                    && let Some(time) = self.replays.poll(state, partition, streams)?
                {
                    context.set_timer(time);
                }
                // A serving leader stays eligible during a long command, as no standby is faster.
                let applied_index = state.ledger.applied_index;
                let is_behind = progress != Progress::CaughtUp && self.leader.is_none();
                let due_index =
                    if is_behind { partition.group.get_commit_index() } else { applied_index };
                if self.has_caught_up
                    && let Some(is_excessive) =
                        self.lag.record_progress(context.get_time(), applied_index, due_index)
                {
                    partition.group.set_eligible(!is_excessive);
                }
                let is_inside_command = progress == Progress::InsideCommand;
                self.slice_count = if is_inside_command { self.slice_count + 1 } else { 0 };
                if progress == Progress::Behind
                    || (self.slice_count > SINGLE_SLICE_COUNT
                        && !self.slice_count.is_multiple_of(SLICES_PER_TURN))
                {
                    context.wake();
                } else if is_inside_command {
                    // A timer in the past fires in the next turn, after the sockets were served.
                    context.set_timer(context.get_time());
                } else if !std::mem::replace(&mut self.has_caught_up, true) {
                    partition.group.set_eligible(true);
                }
                self.update_serving(progress, context)?;
                if let Some(deadline) = self.poll_leader(context.get_time()) {
                    context.set_timer(deadline);
                }
                if self.get_ledger().is_some_and(Ledger::has_cancel_jobs)
                    && let Some(deadline) = self.poll_cancel_jobs(context.get_time())
                {
                    context.set_timer(deadline);
                }
                if self.digest_votes.max_applied_index.is_some()
                    && let Some(deadline) = self.poll_vote_timeout(context.get_time())
                {
                    context.set_timer(deadline);
                }
            }
            Err(ApplyError::BookFailed(position)) => {
                // The owner has exited, and this process exits with it.
                partition.last_failure.set(Some(position));
                self.stop_serving();
                self.discard_state();
            }
            // The restart discards the unreleased output, and its rebuild meets a lasting failure again.
            Err(error @ ApplyError::LedgerFailed(position)) => {
                partition.last_failure.set(Some(position));
                return Err(ExitReason::Panic(error.to_string()));
            }
            Err(error @ ApplyError::Malformed(_)) => return Err(ExitReason::from_error(error)),
            Err(error @ ApplyError::UnknownRules(_)) => {
                return Err(partition.stop_node(&error.into()));
            }
        }
        Ok(())
    }
}

impl Process for Applier {
    type Message = std::convert::Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.partition.count_applier_start();
        self.start_rebuild();
        if let Some((_, end_time)) = self.partition.find_stop().filter(|stop| stop.1 < Time::MAX) {
            self.phase = Phase::AwaitingRetry(end_time);
            context.set_timer(end_time);
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        match self.phase {
            Phase::Capturing(..) => self.continue_capture(),
            Phase::AwaitingCommit => self.start_capture(None),
            _ => {}
        }
        self.poll_rebuild(context)?;
        if self.can_defer(context.get_time()) {
            context.defer_work();
            return Ok(());
        }
        self.apply_committed(context)
    }

    fn handle_deferred_work(&mut self, context: &mut Context<Self>) -> Outcome {
        self.apply_committed(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        match self.phase {
            Phase::AwaitingRetry(time) if now < time => context.set_timer(time),
            Phase::AwaitingRetry(_) => self.start_rebuild(),
            _ => {}
        }
        if let Phase::AwaitingSkip(wait) = &mut self.phase {
            match wait.poll(&self.partition) {
                true => self.start_rebuild(),
                false => context.set_timer(now + SKIP_VOTE_INTERVAL),
            }
        }
        self.apply_committed(context)
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        if let Some(leader) = &mut self.leader {
            leader.streams.discard_output();
        }
        self.stop_serving();
        std::mem::take(&mut self.stream_requests).close_all(&self.partition);
        self.discard_state();
    }
}
