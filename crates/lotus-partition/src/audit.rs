//! Offline reading of a cluster's journals.
//!
//! A stopped cluster's files need not show its commit index. The history of a partition is
//! therefore its most up-to-date log, in full: that log holds every acknowledged request, and it is
//! the one that Recovery commits when the cluster restarts. What a replica has not backfilled yet
//! is read from the archives of the others.

use crate::history::{
    HistoryError, LogView, SharedPrefix, apply_log, list_period_ends, load_snapshot,
};
use crate::trace::{OrderTrace, TraceFilter, Tracer};
use lotus_book::Book;
use lotus_journal::{ClusterId, GroupId, LogPosition, StateFile, StoreContents, get_fork_count};
use lotus_ledger::encoding::decode_sequence;
use lotus_ledger::{
    Amendments, ApplyError, Command, CommandPosition, EntryHeader, NumberedStream, OutputSink,
    ProtectionCommand, Replay, RoutedReport, SourcePosition,
};
use lotus_types::{
    AppliedRequest, BookControl, DayBoundary, FeedMessage, FirmId, Instrument, JournalRecord,
    PartitionId, ProtectionEvent, Sequence, SessionId, Symbol, Timestamp, TradingPhase,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;

/// Offline replays are not exposed to members' choice of order ids for long enough to matter.
const HASH_SEED: u64 = 0x9e37_79b9_7f4a_7c15;

/// Why a partition's journals are not sound.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// No store has any file of the partition.
    #[error("partition {0} has no replica in the given data directories")]
    NoReplica(PartitionId),
    /// A replica cannot be replayed.
    #[error("partition {partition} on node {node}: {source}")]
    Replay {
        /// The partition.
        partition: PartitionId,
        /// The node whose files were read.
        node: u16,
        /// The cause.
        source: HistoryError,
    },
    /// A replay has ended at a command that makes a book fail, and that no replica has passed.
    #[error(
        "partition {partition} ends in entry {index}, where a command fails and awaits its skip record"
    )]
    AwaitingSkip {
        /// The partition.
        partition: PartitionId,
        /// The entry of that command.
        index: u64,
    },
    /// A replica's state differs from the state that the partition's history gives.
    #[error(
        "partition {partition}: the {subject} of node {node} at index {index} differs from the log of node {reference_node}"
    )]
    Divergence {
        /// The partition.
        partition: PartitionId,
        /// `state` or `snapshot`.
        subject: &'static str,
        /// The node that differs.
        node: u16,
        /// The log index at which they were compared.
        index: u64,
        /// The node with the most up-to-date log.
        reference_node: u16,
    },
}

/// What [`ClusterJournals::verify_partition`] compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerifySummary {
    /// The replicas that were replayed.
    pub replica_count: usize,
    /// The highest index that is committed on all of them.
    pub common_index: u64,
    /// The last index of the most up-to-date log, or that before the command which it awaits to skip.
    pub last_index: u64,
    /// Whether the next entry has such a command.
    pub is_awaiting_skip: bool,
    /// The snapshots that were compared with the replayed state.
    pub snapshot_count: usize,
    /// The resting orders at `last_index`.
    pub order_count: usize,
}

/// Where a retained history starts.
#[derive(Clone, Copy, Debug)]
pub struct StartPosition {
    /// The number of the day, and that of its part. An uncut day has only part 1.
    pub period: (u32, u32),
    /// Whether the history lacks the first entries of that part, because it follows a gap.
    pub is_within_period: bool,
}

#[derive(Clone)]
struct ReplicaLog {
    node: u16,
    last_position: LogPosition,
    commit_index: u64,
    log: LogView,
    /// In a copy, it has the amendments that were logged after the last entry.
    state_file: StateFile,
}

/// The logs of all replicas of a stopped cluster. Partitions can be read in parallel.
pub struct ClusterJournals {
    /// The most up-to-date log comes first.
    partitions: BTreeMap<PartitionId, Vec<ReplicaLog>>,
}

impl ClusterJournals {
    /// Takes each node's id and its store, as [`lotus_journal::read_store`] returns it.
    pub fn new(stores: impl IntoIterator<Item = (u16, StoreContents)>) -> Self {
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        let stores = Vec::from_iter(stores);
        let layout = lotus_placement::Layout::read_newest(stores.iter().map(|(_, store)| store));
        for (node, store) in stores {
            // A replica that has moved away leaves a tombstone.
            let is_hosted = |group| {
                layout
                    .as_ref()
                    .is_none_or(|layout| layout.iterate_hosts(group).any(|id| id.0 == node))
            };
            let groups = store.list_groups().into_iter();
            for group @ GroupId(partition) in
                groups.filter(|&group| group != lotus_transport::CONTROL_GROUP && is_hosted(group))
            {
                let (stored, archive) = (store.get_group(group), store.get_archive(group));
                let last_position = stored.get_last_position();
                let commit_index =
                    stored.hard_state.commit.clamp(stored.base.index, last_position.index);
                let log = LogView::new(archive, stored.base.index, stored.entries);
                let state_file = store.get_state_file();
                let replica = ReplicaLog { node, last_position, commit_index, log, state_file };
                partitions.entry(PartitionId(partition)).or_default().push(replica);
            }
        }
        for replicas in partitions.values_mut() {
            replicas.sort_by_key(|replica| std::cmp::Reverse(replica.last_position));
            let archives: Vec<_> =
                replicas.iter().map(|replica| replica.log.archive.clone()).collect();
            for (position, ReplicaLog { log, .. }) in replicas.iter_mut().enumerate() {
                let others = archives[..position].iter().chain(&archives[position + 1..]);
                log.other_archives =
                    others.map(|it| SharedPrefix::find(&log.archive, it)).collect();
            }
        }
        Self { partitions }
    }

    fn get_replicas(&self, partition: PartitionId) -> Result<&[ReplicaLog], AuditError> {
        self.partitions.get(&partition).map(Vec::as_slice).ok_or(AuditError::NoReplica(partition))
    }

    /// Passes the partition's retained history to `visit`, in log order.
    pub fn replay_partition(
        &self,
        partition: PartitionId,
        visit: impl FnMut(JournalRecord),
    ) -> Result<(), AuditError> {
        let replicas = self.get_replicas(partition)?;
        replay_replica(partition, &replicas[0], replicas, &mut RecordSink(visit), |_| true)
            .map(drop)
    }

    /// Like [`replay_partition`](Self::replay_partition), for the entries that the venue's other site
    /// lacked at its `promotion`.
    pub fn replay_lost_entries(
        &self,
        partition: PartitionId,
        promotion: &lotus_ledger::Promotion,
        visit: impl FnMut(JournalRecord),
    ) -> Result<(), AuditError> {
        self.replay_lost_prefix(partition, promotion, u64::MAX, visit)
    }

    /// Like [`replay_lost_entries`](Self::replay_lost_entries), up to `last_index`.
    pub fn replay_lost_prefix(
        &self,
        partition: PartitionId,
        promotion: &lotus_ledger::Promotion,
        last_index: u64,
        mut visit: impl FnMut(JournalRecord),
    ) -> Result<(), AuditError> {
        let (replicas, is_lost) = (self.get_replicas(partition)?, std::cell::Cell::new(false));
        let sink = &mut RecordSink(|record| {
            if is_lost.get() {
                visit(record)
            }
        });
        let check_next_entry = |Replay { ledger, .. }: &Replay| {
            is_lost.set(is_entry_lost(promotion, ledger, ledger.applied_index + 1));
            ledger.applied_index < last_index
        };
        replay_replica(partition, &replicas[0], replicas, sink, check_next_entry).map(drop)
    }

    /// Returns whether the retained history starts before every entry that `promotion` has lost.
    pub fn precedes_loss(
        &self,
        partition: PartitionId,
        promotion: &lotus_ledger::Promotion,
    ) -> Result<bool, AuditError> {
        let ledger = self.load_start(partition)?.ledger;
        Ok(ledger.applied_index == 0 || !is_entry_lost(promotion, &ledger, ledger.applied_index))
    }

    /// Returns whether the log has `position`, or a forced recovery has followed that.
    pub fn reaches_position(&self, partition: PartitionId, position: SourcePosition) -> bool {
        self.get_replicas(partition).is_ok_and(|replicas| {
            let LogPosition { term, index } = replicas[0].last_position;
            index >= position.index || get_fork_count(term) > get_fork_count(position.term)
        })
    }

    /// Like [`replay_partition`](Self::replay_partition), up to the highest stored commit index.
    /// After a majority has lost data, later entries may be ones that a newer leader had replaced.
    pub fn replay_committed_prefix(
        &self,
        partition: PartitionId,
        visit: impl FnMut(JournalRecord),
    ) -> Result<(), AuditError> {
        let replicas = self.get_replicas(partition)?;
        let replica = replicas.iter().max_by_key(|replica| replica.commit_index);
        let replica = replica.ok_or(AuditError::NoReplica(partition))?;
        let is_before_commit = |replay: &Replay| replay.ledger.applied_index < replica.commit_index;
        replay_replica(partition, replica, replicas, &mut RecordSink(visit), is_before_commit)
            .map(drop)
    }

    /// Returns the orders of the partition's retained history that `filter` selects.
    pub fn trace_orders(
        &self,
        partition: PartitionId,
        filter: TraceFilter,
    ) -> Result<Vec<OrderTrace>, AuditError> {
        let (replicas, mut tracer) = (self.get_replicas(partition)?, Tracer::new(filter));
        loop {
            tracer.start_pass(&self.load_start(partition)?);
            replay_replica(partition, &replicas[0], replicas, &mut tracer, |_| true)?;
            if !tracer.finish_pass() {
                return Ok(tracer.traces.into_values().collect());
            }
        }
    }

    /// Returns the index of the snapshot with which the partition's retained history starts, or 0.
    pub fn get_start_index(&self, partition: PartitionId) -> u64 {
        self.get_replicas(partition).map_or(0, find_start_index)
    }

    /// Returns the last index of the partition's history, or 0.
    pub fn get_last_index(&self, partition: PartitionId) -> u64 {
        self.get_replicas(partition).map_or(0, |replicas| replicas[0].last_position.index)
    }

    /// Returns the trades that the partition's entries try to break. It needs no snapshot, and so
    /// cannot tell which attempts have succeeded.
    pub fn list_break_requests(
        &self,
        partition: PartitionId,
    ) -> Result<BTreeSet<(Symbol, Sequence)>, AuditError> {
        let (ReplicaLog { node, log, .. }, mut trades) =
            (&self.get_replicas(partition)?[0], BTreeSet::new());
        let mut visit = |command| {
            let command = match command {
                Command::Protection(ProtectionCommand::BreakTrade(command)) => *command,
                Command::Protection(ProtectionCommand::AttemptBreak(attempt)) => attempt.command,
                Command::Protection(ProtectionCommand::AttemptAuctionBreak(fields)) => {
                    fields.0.command
                }
                _ => return,
            };
            trades.insert((command.symbol, command.change.trade_sequence));
        };
        let result = log.visit_entries(log.archive.get_coverage().first_index, |entry| {
            if let Ok((_, commands)) = decode_sequence::<EntryHeader, Command>(&entry.data) {
                commands.visit_all(&mut visit).or(Err(ApplyError::Malformed(entry.index)))?;
            }
            Ok(ControlFlow::Continue(()))
        });
        result.map(|()| trades).map_err(|source| AuditError::Replay {
            partition,
            node: *node,
            source,
        })
    }

    /// Returns the book of `symbol` at the start of the retained history, if it was listed by then.
    pub fn load_initial_book(
        &self,
        partition: PartitionId,
        symbol: Symbol,
    ) -> Result<Option<Book>, AuditError> {
        let books = self.load_start(partition)?.books;
        let head = books.heads.into_iter().find(|head| head.get_symbol() == symbol);
        Ok(head.map(|head| Book::open(Box::new(head), Box::new(books.pool))))
    }

    /// Returns the firm of each session that attached before the start of the history.
    pub fn load_initial_firms(
        &self,
        partition: PartitionId,
    ) -> Result<HashMap<SessionId, FirmId>, AuditError> {
        Ok(self.load_start(partition)?.ledger.sessions.list_firms().into_iter().collect())
    }

    /// Returns where in its trading days the partition's retained history starts.
    pub fn load_start_position(&self, partition: PartitionId) -> Result<StartPosition, AuditError> {
        let ledger = self.load_start(partition)?.ledger;
        let (day, day_number) = (&ledger.trading_day, ledger.trading_day.get_day_number());
        let cut_count = day.journal_cuts.iter().filter(|cut| cut.0 == day_number).count();
        let period_start = list_period_ends(&ledger).last().map_or(0, |end| end.index);
        Ok(StartPosition {
            period: (day_number, cut_count as u32 + 1),
            is_within_period: ledger.applied_index > period_start,
        })
    }

    /// Returns whether the last feed message of `earlier` precedes the retained history, and no
    /// generation has made it void. Both must descend from one cluster.
    pub fn continues_feed(
        &self,
        earlier: &Self,
        partition: PartitionId,
        report_progress: impl Fn(),
    ) -> Result<bool, AuditError> {
        let replicas = earlier.get_replicas(partition)?;
        let replay = replay_replica(partition, &replicas[0], replicas, &mut (), |_| {
            report_progress();
            true
        });
        let number = replay?.ledger.feed_number;
        let ledger = self.load_start(partition)?.ledger;
        let fork = ledger.generations.find_fork(NumberedStream::Feed, number);
        Ok(number <= fork.map_or(ledger.feed_number, |fork| fork.last_number))
    }

    /// Returns the clusters that the partition's retained history names. After a restore, they can
    /// differ from the owner of the files. A history of release 0.1.0 names none.
    pub fn list_cluster_ids(&self, partition: PartitionId) -> Result<Vec<ClusterId>, AuditError> {
        let (replicas, mut cluster_ids) = (self.get_replicas(partition)?, Vec::new());
        replay_replica(partition, &replicas[0], replicas, &mut (), |replay| {
            let cluster_id = replay.ledger.protection.get_reference_cluster_id().map(ClusterId);
            cluster_ids.extend(cluster_id.filter(|id| cluster_ids.last() != Some(id)));
            true
        })?;
        Ok(cluster_ids)
    }

    /// Returns whether the partition's retained history skips the day `day_number`.
    pub fn has_skipped_day(
        &self,
        partition: PartitionId,
        day_number: u32,
    ) -> Result<bool, AuditError> {
        struct SkippedDays(Vec<u32>);
        impl OutputSink for SkippedDays {
            fn handle_day_skip(&mut self, day_number: u32) {
                self.0.push(day_number);
            }
        }
        let (replicas, mut days) = (self.get_replicas(partition)?, SkippedDays(Vec::new()));
        replay_replica(partition, &replicas[0], replicas, &mut days, |replay| {
            replay.ledger.trading_day.get_day_number() <= day_number
        })?;
        Ok(days.0.contains(&day_number))
    }

    fn load_start(&self, partition: PartitionId) -> Result<Replay, AuditError> {
        let replicas = self.get_replicas(partition)?;
        load_initial_state(replicas).map_err(|source| AuditError::Replay {
            partition,
            node: replicas[0].node,
            source,
        })
    }

    /// Replays every replica's retained history. Each one's books, sessions and counters must
    /// equal those of the most up-to-date log at its commit index, and so must its snapshots.
    pub fn verify_partition(&self, partition: PartitionId) -> Result<VerifySummary, AuditError> {
        match self.verify_prefix(partition, u64::MAX) {
            Err(AuditError::AwaitingSkip { index, .. }) => (self
                .verify_prefix(partition, index - 1))
            .map(|summary| VerifySummary { is_awaiting_skip: true, ..summary }),
            result => result,
        }
    }

    fn verify_prefix(
        &self,
        partition: PartitionId,
        max_index: u64,
    ) -> Result<VerifySummary, AuditError> {
        let mut replicas = self.get_replicas(partition)?.to_vec();
        for replica in &mut replicas {
            replica.log.tolerates_damage = false;
            replica.commit_index = replica.commit_index.min(max_index);
        }
        let replicas = &replicas[..];
        let (reference, start_index) = (&replicas[0], find_start_index(replicas));
        let describe = |replica: &ReplicaLog, source: lotus_journal::Error| AuditError::Replay {
            partition,
            node: replica.node,
            source: source.into(),
        };
        // What each replica claims about an index: its replayed state, or a snapshot on its disk.
        let mut claims = BTreeMap::<u64, Vec<(&ReplicaLog, Option<Vec<u8>>)>>::new();
        let mut summary = VerifySummary {
            replica_count: replicas.len(),
            common_index: replicas.iter().map(|replica| replica.commit_index).min().unwrap_or(0),
            last_index: reference.last_position.index.min(max_index),
            ..VerifySummary::default()
        };
        for replica in replicas {
            let snapshots = replica.log.archive.list_snapshots().into_iter();
            for index in snapshots.filter(|index| *index >= start_index) {
                claims.entry(index).or_default().push((replica, None));
                summary.snapshot_count += 1;
            }
            if replica.node != reference.node && replica.commit_index > start_index {
                let is_before_commit =
                    |replay: &Replay| replay.ledger.applied_index < replica.commit_index;
                let replay =
                    replay_replica(partition, replica, replicas, &mut (), is_before_commit)?;
                claims
                    .entry(replica.commit_index)
                    .or_default()
                    .push((replica, Some(replay.encode_snapshot())));
            }
        }
        let create_divergence = |replica: &ReplicaLog, subject, index| AuditError::Divergence {
            partition,
            subject,
            node: replica.node,
            index,
            reference_node: reference.node,
        };
        let mut result = Ok(());
        let replay = replay_replica(partition, reference, replicas, &mut (), |replay| {
            let index = replay.ledger.applied_index;
            if let Some(claims) = claims.remove(&index) {
                let expected = replay.encode_snapshot();
                result = claims.into_iter().try_for_each(|(replica, state)| {
                    let subject = if state.is_some() { "state" } else { "snapshot" };
                    let actual = state.map_or_else(|| replica.log.archive.read_snapshot(index), Ok);
                    let actual = actual.map_err(|error| describe(replica, error))?;
                    let is_equal = Replay::upgrade_snapshot(actual).as_ref() == Ok(&expected);
                    is_equal.then_some(()).ok_or_else(|| create_divergence(replica, subject, index))
                });
            }
            result.is_ok() && index < max_index
        })?;
        result?;
        if let Some((&index, claims)) = claims.first_key_value() {
            return Err(create_divergence(claims[0].0, "state", index));
        }
        summary.order_count = replay.books.iterate_books().map(|book| book.get_order_count()).sum();
        Ok(summary)
    }
}

/// Returns whether `promotion` has lost the entry at `index`, which is the last or the next of `ledger`.
fn is_entry_lost(
    promotion: &lotus_ledger::Promotion,
    ledger: &lotus_ledger::Ledger,
    index: u64,
) -> bool {
    match promotion.source {
        // A forced recovery since then may have replaced entries that the other site had copied.
        Some(source) => {
            index > source.index || ledger.generations.fork_count > get_fork_count(source.term)
        }
        // That site had sealed the partition, and has copied nothing since.
        None => ledger.site.activation.epoch >= promotion.previous_epoch,
    }
}

/// Returns the index of the snapshot with which the retained history starts, or 0. Replicas can
/// retain different ranges, so it is the earliest start from which their archives have no hole.
fn find_start_index(replicas: &[ReplicaLog]) -> u64 {
    let archives = || replicas.iter().map(|replica| &replica.log.archive);
    let first_indexes = archives().map(|archive| archive.get_coverage().first_index);
    let latest_start = first_indexes.clone().max().unwrap_or(1);
    let mut consecutive_start = latest_start;
    while let Some(index) = archives()
        .filter(|archive| archive.contains_entry(consecutive_start - 1))
        .map(|archive| archive.find_consecutive_start(consecutive_start - 1))
        .find(|index| *index < consecutive_start)
    {
        consecutive_start = index;
    }
    let is_usable = |index: &u64| {
        *index >= consecutive_start
            && (*index == 1 || archives().any(|archive| archive.list_snapshots().contains(index)))
    };
    let start_index = first_indexes.filter(is_usable).min().unwrap_or(latest_start);
    if start_index > 1 { start_index } else { 0 }
}

fn load_initial_state(replicas: &[ReplicaLog]) -> Result<Replay, HistoryError> {
    let index = find_start_index(replicas);
    let load = |replica: &ReplicaLog| load_snapshot(&replica.log.archive, index, HASH_SEED);
    match index {
        0 => Ok(Replay::new(HASH_SEED)),
        _ => replicas.iter().find_map(load).ok_or(HistoryError::MissingEntry(index)),
    }
}

fn find_amendments(replicas: &[ReplicaLog]) -> Result<Amendments, HistoryError> {
    let mut amendments = replicas[0].log.find_amendments(find_start_index(replicas) + 1)?;
    for replica in replicas {
        if let Some(bytes) = replica.state_file.read_amendments()? {
            let error = ApplyError::Malformed(replica.last_position.index);
            amendments.merge_with(Amendments::decode(&bytes).or(Err(error))?);
        }
    }
    Ok(amendments)
}

/// Replays the retained history of `replica`, with the amendments that the first of `replicas` has
/// committed. `should_continue` also sees the state at the start.
fn replay_replica(
    partition: PartitionId,
    replica: &ReplicaLog,
    replicas: &[ReplicaLog],
    sink: &mut impl OutputSink,
    mut should_continue: impl FnMut(&Replay) -> bool,
) -> Result<Replay, AuditError> {
    let mut run = || {
        let mut replay = load_initial_state(replicas)?;
        replay.ledger.set_amendments(&find_amendments(replicas)?)?;
        replay.ledger.get_instruments().iter().for_each(|listed| sink.handle_listing(*listed));
        if should_continue(&replay) {
            apply_log(&mut replay, &replica.log, sink, |replay, _| Ok(should_continue(replay)))?;
        }
        Ok(replay)
    };
    let mut snapshots = replicas.iter().flat_map(|replica| replica.log.archive.list_snapshots());
    run().map_err(|source| match source {
        HistoryError::Apply(ApplyError::BookFailed(CommandPosition { index, .. }))
            if snapshots.all(|snapshot_index| snapshot_index < index) =>
        {
            AuditError::AwaitingSkip { partition, index }
        }
        source => AuditError::Replay { partition, node: replica.node, source },
    })
}

struct RecordSink<F>(F);

impl<F: FnMut(JournalRecord)> OutputSink for RecordSink<F> {
    fn handle_rules_version(&mut self, version: u16) {
        self.0(JournalRecord::RulesVersion(version));
    }

    fn handle_listing(&mut self, instrument: Instrument) {
        self.0(JournalRecord::Listed(instrument));
    }

    fn handle_request(&mut self, request: &AppliedRequest) {
        self.0(JournalRecord::Request(*request));
    }

    fn handle_quote_entry(
        &mut self,
        entry: &lotus_types::QuoteEntry,
        rejection: Option<lotus_types::RejectReason>,
    ) {
        self.0(JournalRecord::QuoteEntry(*entry, rejection));
    }

    fn handle_quote_action(&mut self, action: &AppliedRequest) {
        self.0(JournalRecord::QuoteAction(*action));
    }

    fn handle_control(&mut self, timestamp: Timestamp, symbol: Symbol, control: BookControl) {
        self.0(JournalRecord::Control { timestamp, symbol, control });
    }

    fn handle_protection(&mut self, timestamp: Timestamp, event: ProtectionEvent) {
        self.0(JournalRecord::Protection(timestamp, event));
    }

    fn handle_market_phase(&mut self, timestamp: Timestamp, phase: TradingPhase) {
        self.0(JournalRecord::MarketPhase(timestamp, phase));
    }

    fn handle_day_end(&mut self, boundary: &DayBoundary) {
        self.0(JournalRecord::DayEnded(*boundary));
    }

    fn handle_skip(&mut self, symbol: Symbol) {
        self.0(JournalRecord::Skipped(symbol));
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        self.0(JournalRecord::Report(routed.session, routed.report));
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.0(JournalRecord::Feed(*message));
    }
}
