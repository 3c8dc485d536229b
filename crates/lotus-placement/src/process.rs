//! The process that follows the control state on every node.

use super::Control;
use super::forks::History;
use super::gossip::{Gossip, create_page};
use super::handle::Startup;
use super::message::{Message, decode_value};
use super::mirror::Update;
use super::voter::Voter;
use lotus_runtime::{Address, Context, Lane, Outcome, Process, Time};
use lotus_transport::PeerHandler;
use lotus_types::NodeId;
use std::convert::Infallible;
use std::time::Duration;

/// The period of retries and of announcements by nodes other than the leader.
const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// A process that is down misses its frames, and exchanges versions again when it starts.
pub(super) struct Handler(pub Address<ControlProcess>);

impl PeerHandler for Handler {
    fn handle_frame(&self, from: NodeId, frame: &[u8]) {
        let Some(message) = decode_value(frame) else {
            return tracing::error!(%from, "dropped a malformed control frame");
        };
        let _ = self.0.call(|process, context| process.handle_frame(from, message, context));
        self.0.wake();
    }

    fn handle_link_change(&self, node: NodeId) {
        let _ = self.0.call(|process, context| {
            process.send_version(node);
            // The answer has the clocks of the nodes that this one has not heard since its start.
            let query = Message::StateQuery { query_time: context.get_time().0 };
            query.send(&process.control.0.peers, node);
        });
    }
}

pub(super) struct ControlProcess {
    control: Control,
    gossip: Gossip,
    voter: Voter,
}

impl ControlProcess {
    pub fn new(control: Control) -> Self {
        Self { control, gossip: Gossip::default(), voter: Voter::default() }
    }

    fn send_version(&self, node: NodeId) {
        Message::Version(self.control.get_version()).send(&self.control.0.peers, node);
    }

    fn has_newest_records(&self) -> bool {
        let (peers, version) = (&self.control.0.peers, self.control.get_version());
        self.gossip.iterate_possible_sources(peers, version).next().is_none()
    }

    /// Ends [`Startup::Fetching`] once a connected node has the records of every reachable peer.
    fn advance_startup(&self) {
        let state = &self.control.0;
        if state.startup.get() == Startup::Fetching
            && !state.peers.is_isolated()
            && self.has_newest_records()
        {
            state.startup.set(Startup::StartingReplicas);
            state.placement_address.wake();
        }
    }

    fn handle_frame(&mut self, from: NodeId, message: Message, context: &Context<Self>) {
        let state = &self.control.0;
        match message {
            Message::Version(version) => {
                self.gossip.record_version(from, version);
                if version < self.control.get_version() {
                    self.send_version(from);
                }
            }
            Message::VersionRequest => self.send_version(from),
            Message::StateQuery { query_time } => {
                let answer = self.control.create_state_answer(query_time);
                Message::StateAnswer(answer).send(&state.peers, from);
            }
            Message::StateAnswer(mut answer) => {
                let values = std::mem::take(&mut answer.pending_values);
                values.into_iter().for_each(|value| self.control.add_pending_value(value));
                self.control.send_update(&Update::Answer(from, answer.clone()));
                self.gossip.record_version(from, answer.version);
                state.peers.record_relayed_wall_times(&answer.wall_times, Time(answer.query_time));
                state.synchronization.borrow_mut().answers.insert(from, answer);
            }
            Message::Fetch { after_version } => {
                create_page(&state.records.borrow(), after_version).send(&state.peers, from);
            }
            Message::Page { after_version, records, is_last } => {
                let request = (from, after_version);
                let records = self.gossip.handle_page(&state.peers, request, records, is_last);
                match (records, state.history.get()) {
                    (Some(records), History::Discarded(first_version))
                        if self.gossip.start_version == 0
                            && records
                                .last()
                                .is_some_and(|(_, last)| last.version >= first_version) =>
                    {
                        state.history.set(History::Replaced);
                        let mut storage = state.get_storage().borrow_mut();
                        storage.replace_records(&state.system, context.get_waker(), records);
                    }
                    (records, _) => self.control.merge_records(records.unwrap_or_default()),
                }
            }
            Message::Submit(request) => self.voter.add_request(from, request),
            // A lost report is replaced in the next round.
            Message::Report(report) => {
                drop(state.placement_address.send(Lane::Normal, (from, report)))
            }
        }
    }
}

impl Process for ControlProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        Gossip::broadcast_version(&self.control.0.peers, self.control.get_version());
        context.set_timer(context.get_time());
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (control, state) = (&self.control, &self.control.0);
        state.pending_values.borrow_mut().save_values(&state.system, context.get_waker());
        control.serve_mirrors();
        control.poll_merge()?;
        if control.is_merging() {
            return Ok(());
        }
        if let (Some(group), History::Valid) = (&control.get_group(), state.history.get()) {
            self.voter.apply_entries(control, group, context.get_waker());
            if let Some(fork) = self.voter.find_due_fork(control, group)
                && self.has_newest_records()
            {
                Voter::propose_fork(control, group, fork);
            }
            self.voter.propose_request(control, group);
            if group.get_serving_term().is_some() {
                self.gossip.announce_version(&state.peers, control.get_version());
            }
        }
        match (state.history.get(), control.get_version()) {
            (History::Valid, version) => self.gossip.start_transfer(&state.peers, version, version),
            (History::Discarded(first), _) => {
                self.gossip.start_transfer(&state.peers, first - 1, 0)
            }
            (History::Replaced, _) => {}
        }
        self.advance_startup();
        control.publish_snapshot();
        state.submitter.borrow_mut().advance_changes(&state.peers, &state.records.borrow());
        state.get_storage().borrow_mut().save_records(&state.system, context.get_waker());
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let (state, version) = (&self.control.0, self.control.get_version());
        self.gossip.announce_version(&state.peers, version);
        let due_fork = self
            .control
            .get_group()
            .and_then(|group| self.voter.find_due_fork(&self.control, &group));
        if state.startup.get() == Startup::Fetching || due_fork.is_some() {
            let sources = self.gossip.iterate_possible_sources(&state.peers, version);
            sources.for_each(|node| Message::VersionRequest.send(&state.peers, node));
        }
        context.set_timer(context.get_time() + TICK_INTERVAL);
        self.handle_wakeup(context)
    }
}
