//! What a replica does only while it serves the gateways.
//!
//! A [`Leader`] is created when its replica has applied everything committed in a term that it leads,
//! and is dropped with the first doubt about that term. It takes the gateways' frames (`intake`),
//! admits their requests through the sequencer, and sends the reports (`streams`). It changes the
//! state only through the log.

pub(crate) mod admission;
mod barriers;
mod cancel_steps;
mod dominance;
pub(crate) mod intake;
mod saturation;
pub(crate) mod sequencer;
pub(crate) mod streams;

use crate::Partition;
use crate::market::{AcceptedRequests, MarketController};
use crate::state::PartitionState;
use lotus_ledger::{Command, Ledger, RULES_VERSION};
use lotus_runtime::Time;
use sequencer::Sequencer;
use std::rc::Rc;
use streams::{StreamRequests, Streams};

pub(crate) struct Leader {
    partition: Rc<Partition>,
    pub term: u64,
    pub streams: Streams,
    pub market: MarketController,
    cancel_pacer: cancel_steps::CancelPacer,
}

impl Leader {
    /// Starts to serve in `term`. The streams of `requests` get their fences once it trades.
    pub fn start(
        partition: Rc<Partition>,
        term: u64,
        ledger: &Ledger,
        requests: StreamRequests,
    ) -> Self {
        let leader = Self {
            term,
            streams: Streams::new(&partition, term, ledger.generations.create_list(), requests),
            market: MarketController::new(term, partition.group.get_last_index()),
            cancel_pacer: Default::default(),
            partition,
        };
        leader.call_sequencer(|sequencer| {
            sequencer.set_term(Some(term));
            sequencer.purchase_guard = (ledger.get_rules_version() < 5).then(Box::default);
        });
        leader.propose_rules(ledger);
        leader
    }

    /// Logs the rules of the cluster version and the initial share of credit, unless `ledger` has them.
    pub fn propose_rules(&self, ledger: &Ledger) {
        let version = self.partition.peers.get_cluster_version().min(RULES_VERSION);
        if ledger.get_rules_version() < version {
            self.propose_command(&Command::SetRules(version));
        }
        if ledger.get_rules_version() >= 5 {
            self.call_sequencer(|sequencer| sequencer.purchase_guard = None);
        }
        if !ledger.get_credit().has_initial_share() {
            self.propose_command(&crate::credit::create_initial_share(&self.partition));
        }
    }

    /// Drops the commands that are not proposed yet, and closes the streams. Returns the requested
    /// ones that are unused, in case this replica serves again.
    pub fn stop(self) -> StreamRequests {
        self.call_sequencer(|sequencer| sequencer.set_term(None));
        self.streams.into_requests(self.term)
    }

    #[inline]
    pub fn is_trading(&self) -> bool {
        self.market.get_accepted_requests() == AcceptedRequests::All
    }

    /// A new partition accepts no gateway until its log has the instruments and the settings.
    fn accepts_gateways(&self) -> bool {
        self.market.get_accepted_requests() > AcceptedRequests::None
    }

    /// Frees the commit window up to `applied_index`. Returns whether the replica and the sequencer
    /// still serve in this term.
    #[inline]
    pub fn handle_progress(&self, applied_index: u64, now: Time) -> bool {
        let sequencer_term = self.call_sequencer(|sequencer| {
            sequencer.handle_commit(applied_index, now);
            sequencer.get_term()
        });
        let term = Some(self.term);
        sequencer_term == Some(term) && self.partition.group.get_serving_term() == term
    }

    /// Proposes the commands that are due. Returns when to call it again.
    #[inline]
    pub fn poll(&mut self, state: &PartitionState, now: Time) -> Option<Time> {
        self.cancel_pacer.record_slice(state.ledger.is_inside_job_step(), now);
        let had_gateways = self.accepts_gateways();
        let deadline = self.market.poll(state, &self.partition, now);
        if !had_gateways {
            self.propose_fences(&state.ledger);
        }
        deadline
    }

    /// Proposes the prepared `step` of the large mass cancels if it is due. Returns when to
    /// call it again, unless an entry is applied earlier.
    pub fn propose_cancel_step(
        &mut self,
        step: &Command,
        ledger: &Ledger,
        now: Time,
    ) -> Option<Time> {
        let due_time = self.cancel_pacer.get_due_time(ledger.count_cancel_steps())?;
        if now < due_time {
            return Some(due_time);
        }
        self.cancel_pacer.record_proposal(ledger.count_cancel_steps(), now);
        self.propose_command(step);
        self.cancel_pacer.get_due_time(ledger.count_cancel_steps())
    }

    pub fn propose_command(&self, command: &Command) {
        self.call_sequencer(|sequencer| sequencer.append_command(command));
    }

    fn propose_fences(&mut self, ledger: &Ledger) {
        if self.accepts_gateways() {
            let sequencer = &self.partition.sequencer;
            self.streams.propose_fences(ledger, |fence| {
                let _ = sequencer.call(|sequencer, _| sequencer.append_command(&fence));
            });
        }
    }

    /// If the sequencer is down, the applier is about to be restarted with it.
    #[inline]
    fn call_sequencer<R>(&self, function: impl FnOnce(&mut Sequencer) -> R) -> Option<R> {
        self.partition.sequencer.call(|sequencer, _| function(sequencer)).ok()
    }
}
