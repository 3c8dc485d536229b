//! Finds a firm's reports in a replica's ring of recent reports.
//!
//! The index follows the ring only for firms that have a drop copy subscriber. Without a subscriber
//! it costs nothing.

use super::Partition;
use super::state::PartitionState;
use crate::history::Ring;
use lotus_ledger::{Ledger, RoutedReport};
use lotus_runtime::Waker;
use lotus_types::{DropCopy, FirmId};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};

/// Older reports that one call examines.
const BACKFILL_LENGTH: usize = 1024;

/// What a reader does after [`Partition::read_drop_copies`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadResult {
    /// Read again.
    Incomplete,
    /// Wait for the waker.
    CaughtUp,
    /// The next copy is older than the ring.
    Evicted,
}

struct FirmIndex {
    /// The ring positions of the firm's latest reports. The last is numbered `next_number - 1`.
    positions: VecDeque<u64>,
    next_number: u64,
    /// The firm's reports before this ring position are not in `positions`.
    first_position: u64,
    readers: Vec<Weak<Waker>>,
}

impl FirmIndex {
    fn wake_readers(&self) {
        self.readers.iter().filter_map(Weak::upgrade).for_each(|waker| waker.wake());
    }

    fn get_first_number(&self) -> u64 {
        self.next_number - self.positions.len() as u64
    }

    fn remove_evicted(&mut self, ring: &Ring<RoutedReport>) {
        while self.positions.pop_front_if(|position| ring.get(*position).is_none()).is_some() {}
    }
}

#[derive(Default)]
pub(super) struct DropCopyIndex {
    firms: FxHashMap<FirmId, FirmIndex>,
    /// The ring position of the first report that is not indexed.
    next_position: u64,
}

impl DropCopyIndex {
    /// Indexes the reports that have entered `ring`, and wakes their firms' readers.
    #[inline]
    pub fn index_reports(&mut self, ring: &Ring<RoutedReport>, ledger: &Ledger) {
        let start = std::mem::replace(&mut self.next_position, ring.get_next_number());
        if self.firms.is_empty() {
            return;
        }
        for position in start..self.next_position {
            let Some(routed) = ring.get(position) else {
                // One slice has overrun the ring. Each reader's next read starts a new index.
                return self.firms.drain().for_each(|(_, index)| index.wake_readers());
            };
            let firm = ledger.sessions.get_firm(routed.session);
            if let Some(index) = self.firms.get_mut(&firm) {
                index.remove_evicted(ring);
                index.positions.push_back(position);
                index.next_number += 1;
                index.wake_readers();
                if index.readers.iter().all(|reader| reader.strong_count() == 0) {
                    self.firms.remove(&firm);
                }
            }
        }
    }

    fn read_copies(
        &mut self,
        (ring, ledger): (&Ring<RoutedReport>, &Ledger),
        firm: FirmId,
        reader: &Rc<Waker>,
        numbers: Range<u64>,
        mut visit: impl FnMut(DropCopy),
    ) -> ReadResult {
        // The index counts back from the last copy, which does not work across a fork.
        if numbers.start <= ledger.generations.get_current_number() {
            return if numbers.is_empty() { ReadResult::Incomplete } else { ReadResult::Evicted };
        }
        self.index_reports(ring, ledger);
        let index = self.firms.entry(firm).or_insert_with(|| FirmIndex {
            positions: VecDeque::new(),
            next_number: ledger.sessions.count_firm_reports(firm) + 1,
            first_position: ring.get_next_number(),
            readers: Vec::new(),
        });
        index
            .readers
            .retain(|other| other.strong_count() > 0 && other.as_ptr() != Rc::as_ptr(reader));
        index.readers.push(Rc::downgrade(reader));
        index.remove_evicted(ring);
        let mut backfill_count = 0;
        while numbers.start < index.get_first_number() {
            let Some(routed) = ring.get(index.first_position - 1) else {
                return ReadResult::Evicted;
            };
            if backfill_count == BACKFILL_LENGTH {
                return ReadResult::Incomplete;
            }
            (index.first_position, backfill_count) = (routed.position, backfill_count + 1);
            if ledger.sessions.get_firm(routed.session) == firm {
                index.positions.push_front(routed.position);
            }
        }
        for number in numbers.start..numbers.end.min(index.next_number) {
            let position = index.positions[(number - index.get_first_number()) as usize];
            let routed = ring.get(position).expect("evicted positions were removed");
            visit(DropCopy { number, session: routed.session, report: routed.report });
        }
        if numbers.end < index.next_number { ReadResult::Incomplete } else { ReadResult::CaughtUp }
    }
}

impl Partition {
    /// Passes a prefix of the firm's copies numbered in `numbers` to `visit`, unless the replica is
    /// rebuilding. `reader` is woken at each new report of the firm until it is dropped.
    pub fn read_drop_copies(
        &self,
        firm: FirmId,
        reader: &Rc<Waker>,
        numbers: Range<u64>,
        visit: impl FnMut(DropCopy),
    ) -> Option<ReadResult> {
        let result = self.applier.call(|applier, _| {
            let PartitionState { drop_copies, reports, ledger, .. } = applier.get_state_mut()?;
            Some(drop_copies.read_copies((reports, ledger), firm, reader, numbers, visit))
        });
        result.ok()?
    }
}
