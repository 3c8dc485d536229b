//! Carries records to one checker thread per partition.

use std::mem::take;
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::thread::{self, JoinHandle};

use crate::check::PartitionChecker;
use crate::record::{Record, Symbol};

/// Batches per partition. A full queue blocks its clients, so no record is dropped.
const QUEUE_CAPACITY: usize = 1024;
const MAX_BATCH_LENGTH: usize = 512;

pub type Condition = fn(&PartitionChecker) -> bool;
/// Ends when every [`Recorder`] is dropped, with the checker and any retained records.
pub type CheckerThread = JoinHandle<(PartitionChecker, Vec<Record>)>;

enum Message {
    Batch(Vec<Record>),
    Query(Condition, Sender<bool>),
}

/// One thread's buffered access to the checkers.
pub struct Recorder {
    senders: Vec<SyncSender<Message>>,
    batches: Vec<Vec<Record>>,
}

/// Starts a checker for each partition's entry in `max_gaps`.
pub fn start_checkers(max_gaps: &[u64], retains_records: bool) -> (Recorder, Vec<CheckerThread>) {
    let start_checker = |&max_gap| {
        let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
        let thread = thread::spawn(move || {
            let mut checker = PartitionChecker::new(max_gap);
            let mut recording = Vec::new();
            for message in receiver {
                match message {
                    Message::Batch(records) => {
                        if retains_records {
                            recording.extend_from_slice(&records);
                        }
                        records.into_iter().for_each(|record| checker.check_record(record));
                    }
                    Message::Query(condition, reply) => {
                        reply.send(condition(&checker)).expect("the caller waits");
                    }
                }
            }
            (checker, recording)
        });
        (sender, thread)
    };
    let (senders, threads) = max_gaps.iter().map(start_checker).unzip();
    (Recorder::new(senders), threads)
}

impl Recorder {
    fn new(senders: Vec<SyncSender<Message>>) -> Self {
        Self { batches: vec![Vec::new(); senders.len()], senders }
    }

    pub fn get_partition_count(&self) -> usize {
        self.senders.len()
    }

    pub fn get_partition(&self, symbol: Symbol) -> usize {
        symbol.get_partition(self.senders.len())
    }

    pub fn push(&mut self, partition: usize, record: Record) {
        self.batches[partition].push(record);
        if self.batches[partition].len() == MAX_BATCH_LENGTH {
            self.flush();
        }
    }

    pub fn broadcast(&mut self, record: &Record) {
        (0..self.senders.len()).for_each(|partition| self.push(partition, record.clone()));
        self.flush();
    }

    pub fn flush(&mut self) {
        for (sender, batch) in self.senders.iter().zip(&mut self.batches) {
            if !batch.is_empty() {
                // A checker that has panicked is reported when its thread is joined.
                let _ = sender.send(Message::Batch(take(batch)));
            }
        }
    }

    /// Returns whether `condition` holds in every partition.
    pub fn query_checkers(&self, condition: Condition) -> bool {
        let (reply_sender, replies) = channel();
        for sender in &self.senders {
            let _ = sender.send(Message::Query(condition, reply_sender.clone()));
        }
        drop(reply_sender);
        replies.iter().filter(|&is_satisfied| !is_satisfied).count() == 0
    }
}

impl Clone for Recorder {
    fn clone(&self) -> Self {
        Self::new(self.senders.clone())
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.flush();
    }
}
