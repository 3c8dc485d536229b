//! Executes a replica's effects on the node's links, journal and background jobs.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use lotus_journal::{GroupId, HardState, Ticket};
use lotus_runtime::Waker;
use lotus_transport::Service;
use lotus_types::NodeId;

use super::archiver::Archiver;
use super::codec::{encode_frame, encode_group};
use super::compact::CompactHeader;
use super::consensus::{Effect, Output, Write};
use super::group::GroupState;
use super::log::Log;
use super::message::Message;
use super::replicas::Services;

pub(super) struct EffectExecutor {
    services: Rc<Services>,
    group: GroupId,
    /// The numbers and tickets of the writes that are not yet durable.
    pending_writes: VecDeque<(u64, Ticket)>,
    /// Wakes the replica's process.
    waker: Waker,
    pub archiver: Archiver,
}

impl EffectExecutor {
    pub fn new(services: Rc<Services>, state: &GroupState, waker: Waker) -> Self {
        let archiver = Archiver::new(services.clone(), state.archive.clone());
        Self { services, group: state.id, pending_writes: VecDeque::new(), waker, archiver }
    }

    /// Returns the number of the last write that has become durable since the previous call.
    pub fn take_durable_number(&mut self) -> Option<u64> {
        let durable_ticket = self.services.journal.get_durable_ticket();
        let pop = || self.pending_writes.pop_front_if(|(_, ticket)| *ticket <= durable_ticket);
        std::iter::from_fn(pop).last().map(|(number, _)| number)
    }

    /// A failed send means that the link is down, and the next link starts afresh.
    pub fn send_message(&self, to: NodeId, service: Service, message: &Message) {
        let _ = self
            .services
            .peers
            .send(to, service, |output| encode_frame(self.group, message, output));
    }
}

impl Output for EffectExecutor {
    fn execute_effect(&mut self, effect: Effect) {
        let (group, journal) = (self.group, &self.services.journal);
        match effect {
            Effect::Send { to, message } if message.is_bulk() => {
                self.archiver.queue_message(to, message)
            }
            Effect::Send { to, message } => self.send_message(to, Service::Replication, &message),
            Effect::Write(Write { number, hard_state, checkpoint_base, entries }) => {
                let ticket = match checkpoint_base {
                    Some(base) => journal.append_checkpoint(group, hard_state, base, &entries),
                    None => journal.append(group, Some(hard_state), &entries),
                };
                self.pending_writes.push_back((number, ticket));
            }
            Effect::ArchiveBatch(entries) => self.archiver.start_batch(entries, self.waker.clone()),
            Effect::ReadChunk { to, nonce, query } => {
                self.archiver.start_read(to, nonce, query, self.waker.clone())
            }
            Effect::UpdateArchive { update, priority } => {
                self.archiver.schedule_update(update, priority)
            }
        }
    }

    fn send_compact(&mut self, to: NodeId, header: CompactHeader, log: &Log, indexes: Range<u64>) {
        let _ = self.services.peers.send(to, Service::Replication, |output| {
            encode_group(self.group, output);
            header.encode(log.iterate_range(indexes).map(|entry| &entry.data[..]), output);
        });
    }

    fn write_entries(
        &mut self,
        number: u64,
        hard_state: HardState,
        log: &Log,
        indexes: Range<u64>,
    ) {
        let ticket =
            self.services.journal.append(self.group, Some(hard_state), log.iterate_range(indexes));
        self.pending_writes.push_back((number, ticket));
    }
}
