//! The log as another shard of the node sees it.
//!
//! A mirror encodes its records and sends them to the owner of the log, which only copies them. Its
//! tickets count its own records. It learns that one is durable only from the owner, so a failed
//! write completes no later ticket on any shard.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;

use lotus_runtime::{
    Address, Batch, ChannelReceiver, ChannelSender, Class, Context, Inbox, Outbox, Outcome,
    Process, ProcessOptions, Restart, Supervisor, System, create_channel,
};

use super::process::State;
use super::waiters::Waiters;
use super::{Backend, Journal};
use crate::disk_monitor::SharedDisk;
use crate::log::record_header::{AppendIndexes, RecordEncoder, RecordHeader};
use crate::log::writer::LogWriter;
use crate::{Entry, GroupId, Ticket};

/// The records of one turn.
#[derive(Default)]
struct RecordBatch {
    /// Each with the end of its entries in `entry_bytes`.
    headers: Vec<(RecordHeader, usize)>,
    entry_bytes: Vec<u8>,
}

impl Batch for RecordBatch {
    fn get_length(&self) -> usize {
        self.headers.len()
    }

    fn clear(&mut self) {
        self.headers.clear();
        self.entry_bytes.clear();
    }
}

#[derive(Clone, Copy)]
enum Notice {
    /// The mirror's records up to this one.
    Durable(Ticket),
    CheckpointDue(GroupId),
}

/// The owner's end of the channels to one mirror.
pub(super) struct MirrorPort {
    index: usize,
    records: Inbox<RecordBatch>,
    notices: Outbox<Vec<Notice>>,
    record_count: u64,
    /// For each batch that is not durable, its last ticket in the log and in the mirror.
    pending_batches: VecDeque<(Ticket, Ticket)>,
}

impl MirrorPort {
    /// Reports the records up to `durable_ticket`, and passes those that have arrived to `writer`.
    pub fn exchange_records(&mut self, writer: &mut LogWriter, durable_ticket: Ticket) {
        let pop = || self.pending_batches.pop_front_if(|batch| batch.0 <= durable_ticket);
        if let Some((_, ticket)) = std::iter::from_fn(pop).last() {
            self.notices.write(|notices| notices.push(Notice::Durable(ticket)));
        }
        while let Some(batch) = self.records.take_batch() {
            let mut start = 0;
            for (header, end) in &batch.headers {
                let bytes = &batch.entry_bytes[std::mem::replace(&mut start, *end)..*end];
                writer
                    .add_record(header, Some(self.index), |output| output.extend_from_slice(bytes));
            }
            self.record_count += batch.headers.len() as u64;
            self.pending_batches.push_back((writer.get_last_ticket(), Ticket(self.record_count)));
            self.records.recycle_batch(batch);
        }
    }

    pub fn notify_checkpoint_due(&self, group: GroupId) {
        self.notices.write(|notices| notices.push(Notice::CheckpointDue(group)));
    }
}

/// A mirror of a [`Journal`], before it has moved to its thread.
pub struct JournalLink {
    records: ChannelSender<RecordBatch>,
    notices: ChannelReceiver<Vec<Notice>>,
    append_indexes: AppendIndexes,
    disk: Arc<SharedDisk>,
}

impl JournalLink {
    pub(super) fn new(system: &System, owner: &mut State, disk: Arc<SharedDisk>) -> Self {
        let (records, notices) = (create_channel(), create_channel());
        owner.mirrors.push(MirrorPort {
            index: owner.mirrors.len(),
            records: records.1.attach(system, owner.address.get_waker()),
            notices: notices.0.attach(system),
            record_count: 0,
            pending_batches: VecDeque::new(),
        });
        let append_indexes = owner.writer.append_indexes.clone();
        Self { records: records.0, notices: notices.1, append_indexes, disk }
    }

    /// Starts the process `journal` as a permanent child of `supervisor`.
    pub fn start(self, supervisor: &Supervisor) -> Journal {
        let system = supervisor.get_system().clone();
        let address = system.create_address("journal", ProcessOptions::with_class(Class::Control));
        let state = Rc::new(RefCell::new(Mirror {
            records: self.records.attach(&system),
            notices: self.notices.attach(&system, address.get_waker()),
            append_indexes: self.append_indexes,
            encoder: RecordEncoder::default(),
            waiters: Waiters::new(&system),
            last_ticket: Ticket(0),
            durable_ticket: Ticket(0),
            due_groups: BTreeSet::new(),
            address: address.clone(),
        }));
        let backend = Backend::Mirror(state.clone());
        supervisor.start_child(&address, Restart::Permanent, move || MirrorProcess(state.clone()));
        Journal { backend, system, disk: self.disk }
    }
}

pub(super) struct Mirror {
    records: Outbox<RecordBatch>,
    notices: Inbox<Vec<Notice>>,
    /// Makes an invalid record crash its writer instead of the owner of the log.
    append_indexes: AppendIndexes,
    encoder: RecordEncoder,
    pub waiters: Waiters,
    pub last_ticket: Ticket,
    pub durable_ticket: Ticket,
    /// It can include the groups of other shards, and one whose checkpoint is on its way.
    pub due_groups: BTreeSet<GroupId>,
    pub address: Address<MirrorProcess>,
}

impl Mirror {
    pub fn add_record<'a>(
        &mut self,
        header: RecordHeader,
        entries: impl Iterator<Item = &'a Entry>,
    ) {
        self.append_indexes.add_record(&header);
        if header.checkpoint_base.is_some() {
            self.due_groups.remove(&header.group);
        }
        self.records.write(|batch| {
            self.encoder.encode_entries(&header, entries, &mut batch.entry_bytes);
            batch.headers.push((header, batch.entry_bytes.len()));
        });
        self.last_ticket.0 += 1;
    }
}

pub(super) struct MirrorProcess(Rc<RefCell<Mirror>>);

impl Process for MirrorProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let mirror = &mut *self.0.borrow_mut();
        while let Some(notices) = mirror.notices.take_batch() {
            for &notice in &notices {
                match notice {
                    Notice::Durable(ticket) => mirror.durable_ticket = ticket,
                    Notice::CheckpointDue(group) => {
                        mirror.due_groups.insert(group);
                        mirror.waiters.wake_group(group);
                    }
                }
            }
            mirror.notices.recycle_batch(notices);
        }
        mirror.waiters.complete_appends(mirror.durable_ticket, context.get_time());
        Ok(())
    }
}
