//! Appends one replica's output to the [`FeedQueue`](super::FeedQueue).

use super::{FeedItem, Interests, Numbering};
use crate::Partition;
use crate::history::Ring;
use crate::state::PartitionState;
use lotus_ledger::{FirmReportCounter, Ledger, NumberedStream, RoutedReport};
use lotus_types::{FeedMessage, FirmId, RiskScope, charge_reductions};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

/// Changes whenever a numbering does, other than by its next message.
type NumberingVersion = (u32, usize, bool);

#[inline]
fn get_numbering_version(Ledger { itch, trading_day, .. }: &Ledger) -> NumberingVersion {
    (itch.sessions.get_day(), trading_day.boundaries.len(), trading_day.rules.has_extended_range)
}

fn describe_stream(ledger: &Ledger, stream: NumberedStream, last_number: u64) -> FeedItem {
    let find_fork = |number| ledger.generations.find_fork(stream, number);
    let create_numbering = |earlier_count: u64| Numbering {
        next_number: last_number + 1,
        day_start_number: earlier_count + 1,
        forks: std::iter::successors(find_fork(0), |fork| find_fork(fork.generation)).collect(),
        groups: None,
    };
    if let NumberedStream::DropCopy(firm) = stream {
        let earlier_count = ledger.sessions.count_earlier_firm_reports(firm);
        let groups = Some(ledger.get_group_numbering(firm).into());
        return FeedItem::CopyNumbering(
            firm,
            Numbering { groups, ..create_numbering(earlier_count) },
        );
    }
    let boundary = ledger.trading_day.get_last_boundary();
    FeedItem::Numbering(create_numbering(boundary.map_or(0, |last| last.feed_number)))
}

fn describe_itch(Ledger { itch, trading_day, .. }: &Ledger) -> FeedItem {
    let has_itch = !trading_day.rules.has_extended_range;
    FeedItem::ItchNumbering(has_itch.then(|| (itch.sessions.clone(), itch.get_next_position())))
}

/// What the feed thread has been told about one replica.
#[derive(Default)]
pub(crate) struct Publisher {
    /// `None` until the first reset, and after output was dropped.
    version: Option<NumberingVersion>,
    /// Sent with the first reset.
    rebuilt_messages: Option<Box<Ring<FeedMessage>>>,
    /// The interests, once all of them are served.
    interests: Option<Arc<Interests>>,
    has_itch_readers: bool,
    /// The number of the last drop copy of each firm whose reports are published.
    copy_numbers: FxHashMap<FirmId, u64>,
    /// Whether the numberings of those firms have the end of the numbers that their groups share.
    has_group_numbers: bool,
    /// Computes that number for the firm whose publication is starting.
    counter: Option<FirmReportCounter>,
    /// The position of the first report that was not examined.
    next_report_position: u64,
}

impl Publisher {
    pub fn new(rebuilt_messages: Ring<FeedMessage>) -> Self {
        Self { rebuilt_messages: Some(Box::new(rebuilt_messages)), ..Self::default() }
    }

    /// Publishes the output of a completed slice: `messages`, the ledger's recorded ITCH messages
    /// and the new `reports`.
    #[inline]
    pub fn publish(
        &mut self,
        partition: &Partition,
        ledger: &mut Ledger,
        reports: &Ring<RoutedReport>,
        messages: &[FeedMessage],
    ) {
        let is_complete = self.version.is_some()
            && partition.feed_queue.append_messages(partition.id, messages)
            && ((self.copy_numbers.is_empty() && self.counter.is_none())
                || self.append_copies(partition, ledger, reports))
            && self.append_itch_and_numberings(partition, ledger);
        if !is_complete {
            self.version = None;
        }
        self.next_report_position = reports.get_next_number();
        ledger.itch.clear_messages();
    }

    fn append_copies(
        &mut self,
        partition: &Partition,
        ledger: &Ledger,
        reports: &Ring<RoutedReport>,
    ) -> bool {
        let positions = self.next_report_position..reports.get_next_number();
        let max_count = (positions.end - positions.start) as usize;
        if max_count > 0 && reports.get(positions.start).is_none() {
            // One slice has overrun the ring.
            return false;
        }
        if self.has_group_numbers != ledger.has_group_numbers() && !self.stop_copies(partition) {
            return false;
        }
        let get_group = |session| ledger.get_permissions(session).risk_group;
        if let Some(counter) = &mut self.counter {
            let new_reports = positions.clone().filter_map(|position| reports.get(position));
            new_reports.for_each(|routed| {
                counter.handle_report(routed.session, get_group(routed.session))
            });
        }
        let copies = positions.filter_map(|position| {
            let routed = reports.get(position)?;
            let firm = ledger.sessions.get_firm(routed.session);
            let number = self.copy_numbers.get_mut(&firm)?;
            *number += 1;
            let risk_group = get_group(routed.session);
            Some(FeedItem::DropCopy(
                RiskScope { firm, risk_group },
                Box::new(routed.to_drop_copy(*number)),
            ))
        });
        partition.feed_queue.append_items(partition.id, max_count, copies)
    }

    /// Makes the drop copies start again, with new numberings.
    #[cold]
    fn stop_copies(&mut self, partition: &Partition) -> bool {
        (self.interests, self.counter) = (None, None);
        let count = self.copy_numbers.len();
        let items = self.copy_numbers.drain().map(|(firm, _)| FeedItem::CopiesStopped(firm));
        partition.feed_queue.append_items(partition.id, count, items)
    }

    /// A session's end must become visible together with the ITCH messages that follow it.
    #[inline]
    fn append_itch_and_numberings(&mut self, partition: &Partition, ledger: &Ledger) -> bool {
        let (version, messages) = (get_numbering_version(ledger), ledger.itch.get_messages());
        let is_renumbered = self.version.replace(version) != Some(version);
        if messages.is_empty() && !is_renumbered {
            return true;
        }
        let numberings = if is_renumbered { self.list_numberings(ledger) } else { Vec::new() };
        let count = messages.len() + numberings.len();
        let items = messages.iter().copied().map(FeedItem::ItchMessage).chain(numberings);
        partition.feed_queue.append_items(partition.id, count, items)
    }

    #[cold]
    fn list_numberings(&self, ledger: &Ledger) -> Vec<FeedItem> {
        let copies =
            self.copy_numbers.iter().map(|(&firm, &last)| (NumberedStream::DropCopy(firm), last));
        (copies.chain([(NumberedStream::Feed, ledger.feed_number)]))
            .map(|(stream, last_number)| describe_stream(ledger, stream, last_number))
            .chain(self.has_itch_readers.then(|| describe_itch(ledger)))
            .collect()
    }

    /// Returns the number of the firm's last drop copy, if its reports are published.
    pub(super) fn find_copy_number(&self, firm: FirmId) -> Option<u64> {
        self.version.and(self.copy_numbers.get(&firm).copied())
    }

    /// Starts and stops streams until they match `interests`, the queue is full or the slice ends.
    fn follow_interests(
        &mut self,
        partition: &Partition,
        ledger: &mut Ledger,
        interests: &Arc<Interests>,
    ) -> Option<()> {
        let Partition { id, feed_queue, system, .. } = partition;
        let append_item = |item| feed_queue.append_items(*id, 1, [item]).then_some(());
        if self.version.is_none() {
            let reset = std::iter::once_with(|| FeedItem::Reset(self.rebuilt_messages.take()));
            let numbering = describe_stream(ledger, NumberedStream::Feed, ledger.feed_number);
            feed_queue.append_items(*id, 2, reset.chain([numbering])).then_some(())?;
            ledger.itch.stop_recording();
            *self = Self {
                version: Some(get_numbering_version(ledger)),
                next_report_position: ledger.sessions.get_report_count() + 1,
                ..Self::default()
            };
        } else if self.interests.as_ref().is_some_and(|served| Arc::ptr_eq(served, interests)) {
            return Some(());
        }
        let has_itch_readers = interests.itch_partitions.contains(id);
        if has_itch_readers != self.has_itch_readers {
            append_item(if has_itch_readers {
                describe_itch(ledger)
            } else {
                FeedItem::ItchStopped
            })?;
            self.has_itch_readers = has_itch_readers;
            match has_itch_readers && !ledger.trading_day.rules.has_extended_range {
                true => ledger.itch.start_recording(partition.get_itch_channel(), 0..u64::MAX),
                false => ledger.itch.stop_recording(),
            }
        }
        self.copy_numbers.retain(|&firm, _| {
            interests.firms.contains(&firm) || append_item(FeedItem::CopiesStopped(firm)).is_none()
        });
        self.counter.take_if(|counter| !interests.firms.contains(&counter.get_firm()));
        self.has_group_numbers = ledger.has_group_numbers();
        let starting_firm = self.counter.as_ref().map(FirmReportCounter::get_firm);
        for &firm in starting_firm.iter().chain(&interests.firms) {
            if let Entry::Vacant(entry) = self.copy_numbers.entry(firm) {
                (!system.should_yield()).then_some(())?;
                charge_reductions(4);
                let counter = self.counter.get_or_insert_with(|| FirmReportCounter::new(firm));
                let (last_number, counts) = counter.run_step(ledger, || system.should_yield())?;
                append_item(FeedItem::GroupCounts(firm, counts))?;
                append_item(FeedItem::Permissions(ledger.get_permission_table().clone().into()))?;
                append_item(describe_stream(ledger, NumberedStream::DropCopy(firm), last_number))?;
                self.counter = None;
                entry.insert(last_number);
            }
        }
        self.interests = Some(interests.clone());
        Some(())
    }
}

impl Partition {
    /// Starts or resumes this replica's publication, and moves it towards `interests`. Returns
    /// whether the queue has received all of its output.
    pub fn update_publication(&self, interests: &Arc<Interests>) -> bool {
        let result = self.applier.call(|applier, _| {
            let PartitionState { publisher, ledger, .. } = applier.get_state_mut()?;
            publisher.follow_interests(self, ledger, interests);
            publisher.version
        });
        matches!(result, Ok(Some(_)))
    }
}
