//! The I/O that a replica requests of its driver.

use std::ops::Range;

use lotus_journal::{Entry, HardState, LogPosition};
use lotus_types::NodeId;

use super::Priority;
use crate::chunk::{ArchiveQuery, ArchiveUpdate};
use crate::compact::CompactHeader;
use crate::log::Log;
use crate::message::Message;

/// A request for I/O.
#[derive(Debug)]
pub(crate) enum Effect {
    /// Send `message` on the current link to `to`, or drop it if there is none.
    Send { to: NodeId, message: Message },
    /// Append to the write-ahead log, then call `handle_durable`, in order.
    Write(Write),
    /// Append committed entries to the archive, then call `handle_batch_archived`.
    ArchiveBatch(Vec<Entry>),
    /// Read and encode a chunk of the archive, then call `handle_chunk_read`.
    ReadChunk { to: NodeId, nonce: u64, query: ArchiveQuery },
    /// Store a peer's answer in the archive, then call `handle_archive_updated`, in order.
    UpdateArchive { update: ArchiveUpdate, priority: Priority },
}

/// One append to the write-ahead log.
#[derive(Debug)]
pub(crate) struct Write {
    pub number: u64,
    pub hard_state: HardState,
    /// If set, the write is a checkpoint, and `entries` is the whole log after this position.
    pub checkpoint_base: Option<LogPosition>,
    pub entries: Vec<Entry>,
}

/// Executes effects in the order of the calls. The two that every entry causes borrow the entries at
/// `indexes` from the log, so that a driver can execute them without an [`Effect`].
pub(crate) trait Output {
    fn execute_effect(&mut self, effect: Effect);

    fn send_compact(&mut self, to: NodeId, header: CompactHeader, log: &Log, indexes: Range<u64>) {
        let entries = log.iterate_range(indexes).map(|entry| entry.data.clone());
        self.execute_effect(Effect::Send { to, message: header.convert_to_message(entries) });
    }

    fn write_entries(
        &mut self,
        number: u64,
        hard_state: HardState,
        log: &Log,
        indexes: Range<u64>,
    ) {
        let entries = log.iterate_range(indexes).cloned().collect();
        self.execute_effect(Effect::Write(Write {
            number,
            hard_state,
            checkpoint_base: None,
            entries,
        }));
    }
}

impl Output for Vec<Effect> {
    fn execute_effect(&mut self, effect: Effect) {
        self.push(effect);
    }
}
