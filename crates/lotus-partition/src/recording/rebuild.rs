//! Records what a rebuild replays after the last chunk file, so that a restart leaves no gap. A trace
//! that met one would replay its whole day.

use super::MAX_UNWRITTEN_COUNT;
use super::chunk_file::StoredChunk;
use super::recorder::{MemoryChunk, Recorder};
use crate::history::LogView;
use lotus_ledger::Ledger;
use std::sync::Arc;

pub(crate) struct RebuildRecording {
    /// `None` before `start_index`, and otherwise always at the end of the replayed log.
    pub recorder: Option<Box<Recorder>>,
    pub(super) chunks: Vec<Arc<MemoryChunk>>,
    start_index: u64,
    /// 0 if nothing is recorded.
    max_chunk_length: usize,
}

impl RebuildRecording {
    /// Prepares a replay of `log` from `ledger`.
    pub fn new(ledger: &Ledger, log: &LogView, max_chunk_length: usize) -> Self {
        let names = log.archive.list_derived_files().unwrap_or_default();
        let chunks = names.iter().filter_map(|name| StoredChunk::parse_name(name));
        let end_indexes = chunks.map(|chunk| chunk.span.end.entry_index);
        let start_index = end_indexes.filter(|&it| it <= log.get_last_index()).max().unwrap_or(0);
        let mut recording =
            Self { recorder: None, chunks: Vec::new(), start_index, max_chunk_length };
        recording.finish_entry(ledger, log.get_last_index());
        recording
    }

    /// Must follow each entry that `ledger` applies. The replayed log ends at `last_index`.
    pub fn finish_entry(&mut self, ledger: &Ledger, last_index: u64) {
        if let Some(chunk) = self.recorder.as_mut().and_then(|it| it.finish_slice(ledger)) {
            self.chunks.push(Arc::new(chunk));
            if self.chunks.len() >= MAX_UNWRITTEN_COUNT {
                // A background job records the rest.
                self.chunks.truncate(MAX_UNWRITTEN_COUNT);
                (self.recorder, self.start_index) = (None, last_index);
            }
        }
        if self.recorder.is_none()
            && self.max_chunk_length > 0
            && ledger.applied_index >= self.start_index
        {
            self.recorder = Some(Box::new(Recorder::new(ledger, self.max_chunk_length)));
        }
    }
}
