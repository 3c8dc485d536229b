//! Copies the records that affect outcomes into the logs of the partitions that this node leads.
//!
//! A ledger stores the version that it reflects, and a leader proposes only later records. A leader
//! whose records are older therefore reverts nothing.

use super::deleted_rows::{delist_unrecorded_instruments, remove_deleted_rows};
use super::{COMMIT_POLL_INTERVAL, POLL_INTERVAL};
use lotus_access::{
    ListingRecord, PartitionChanges, RecordKey, Reference, ReferenceEvent, ReferenceRecord,
};
use lotus_ledger::{Command, CreditCommand, Ledger, Listing, MarketCommand, ProtectionCommand};
use lotus_partition::Partitions;
use lotus_runtime::Time;
use lotus_types::{FirmId, PartitionId, RestrictionChange};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The sessions that one command revokes, or one activation examines.
pub(super) const SESSION_BATCH_LENGTH: usize = 512;

/// The progress in one term of one partition.
struct Progress {
    term: u64,
    /// Where the search for deleted logins continues, or `None` once it is complete.
    scan_cursor: Option<usize>,
    /// The version up to which the records were copied again, after the ledger's was discarded.
    recopied_version: u64,
    /// A discarded version of the ledger, and the `scan_cursor` of the search for discarded logins.
    discarded_scan: Option<(u64, Option<usize>)>,
    /// The ledger's version at the last proposal, and when that is repeated.
    proposal: Option<(u64, Time)>,
}

impl Progress {
    /// Takes one step in revoking the sessions whose logins a forced recovery has discarded along
    /// with the ledger's `version`. Returns false if no step remains.
    fn revoke_discarded_logins(
        &mut self,
        reference: &Reference,
        (ledger, version): (&Ledger, u64),
        commands: &mut Vec<Command>,
    ) -> bool {
        if reference.control.find_version_before_fork(version).is_none() {
            return false;
        }
        self.discarded_scan.take_if(|scan| scan.0 != version);
        let (_, next_cursor) = self.discarded_scan.get_or_insert((version, Some(0)));
        let Some(cursor) = *next_cursor else { return false };
        let mut sessions = Vec::new();
        *next_cursor = ledger.sessions.scan_records(cursor, SESSION_BATCH_LENGTH, |record| {
            // The id can have been given to another firm since.
            let firm = reference.logins.find_record(record.session).map(|login| login.firm);
            if firm != Some(ledger.sessions.get_firm(record.session)) {
                sessions.push(record.session);
            }
        });
        if !sessions.is_empty() {
            tracing::warn!(?sessions, "revoking the sessions of discarded logins");
            commands.push(Command::Protection(ProtectionCommand::Revoke(sessions.into())));
        }
        true
    }

    /// Returns the next changes for a ledger at `version`, and its version after them if that is
    /// another. A ledger that reflects discarded records first gets all surviving ones again.
    fn read_changes(
        &mut self,
        reference: &Reference,
        version: u64,
    ) -> (PartitionChanges, Option<u64>) {
        let Some(surviving_version) = reference.control.find_version_before_fork(version) else {
            let changes @ PartitionChanges { version, .. } =
                reference.read_partition_changes(version);
            return (changes, Some(version));
        };
        let mut changes = reference.read_partition_changes(self.recopied_version);
        changes.events.clear();
        let is_complete = changes.version >= surviving_version;
        self.recopied_version = if is_complete { 0 } else { changes.version };
        (changes, is_complete.then_some(surviving_version))
    }
}

pub(super) struct PartitionUpdater {
    partition_count: u16,
    progress: BTreeMap<PartitionId, Progress>,
    /// The site's activation version and the revision of each ledger's restrictions, when those were
    /// last queued for the control group.
    restriction_revisions: BTreeMap<PartitionId, (u64, usize)>,
    /// The term in which unrecorded restrictions were last proposed, and when that is repeated.
    restriction_proposals: BTreeMap<PartitionId, (u64, Time)>,
}

impl PartitionUpdater {
    pub fn new(partition_count: u16) -> Self {
        Self {
            partition_count,
            progress: BTreeMap::new(),
            restriction_revisions: BTreeMap::new(),
            restriction_proposals: BTreeMap::new(),
        }
    }

    /// Proposes one batch in at most one partition, and returns the delay until the next call.
    pub fn propose_commands(
        &mut self,
        reference: &Reference,
        partitions: &Partitions,
        now: Time,
    ) -> Duration {
        let (mut delay, unrecorded) = (POLL_INTERVAL, reference.list_unrecorded_restrictions());
        for partition in partitions.list_partitions() {
            partition.propose_commands(|term, ledger| {
                self.copy_restrictions(&unrecorded, (partition.id, term, ledger), now)
            });
            partition.propose_commands(|term, ledger| {
                let revision =
                    (reference.get_activation_version(), ledger.get_restrictions().get_revision());
                if self.restriction_revisions.insert(partition.id, revision) != Some(revision) {
                    reference.record_restrictions(ledger.get_restrictions().iterate_changes());
                }
                let version = ledger.protection.get_reference_version(reference.cluster_id);
                if delay.is_zero() || version >= reference.get_version() {
                    return Vec::new();
                }
                let batch =
                    self.create_batch(reference, (partition.id, term, ledger), version, now);
                delay = if batch.is_some() { Duration::ZERO } else { COMMIT_POLL_INTERVAL };
                batch.unwrap_or_default()
            });
        }
        delay
    }

    /// Returns the commands for the `changes` that `ledger` lacks, unless some are in flight.
    fn copy_restrictions(
        &mut self,
        changes: &[RestrictionChange],
        (partition, term, ledger): (PartitionId, u64, &Ledger),
        now: Time,
    ) -> Vec<Command> {
        let missing = changes.iter().filter(|&&it| !ledger.get_restrictions().includes_change(it));
        let commands = Vec::from_iter(
            missing.map(|&it| Command::Market(MarketCommand::ChangeRestriction(it))),
        );
        let proposal = self.restriction_proposals.get(&partition);
        if commands.is_empty() || proposal.is_some_and(|&(it, time)| it == term && now < time) {
            return Vec::new();
        }
        self.restriction_proposals.insert(partition, (term, now + RETRY_INTERVAL));
        commands
    }

    /// Returns `None` while the previous batch is uncommitted.
    fn create_batch(
        &mut self,
        reference: &Reference,
        (partition, term, ledger): (PartitionId, u64, &Ledger),
        version: u64,
        now: Time,
    ) -> Option<Vec<Command>> {
        let create_progress = || Progress {
            term,
            scan_cursor: Some(0),
            recopied_version: 0,
            discarded_scan: None,
            proposal: None,
        };
        let progress = self.progress.entry(partition).or_insert_with(create_progress);
        if progress.term != term {
            *progress = create_progress();
        }
        let mut commands = Vec::new();
        if let Some(cursor) = progress.scan_cursor.filter(|_| ledger.get_settings().is_none()) {
            progress.scan_cursor = remove_deleted_rows(reference, ledger, cursor, &mut commands);
        } else if progress.proposal.is_some_and(|(base, time)| base == version && now < time) {
            return None;
        } else if !progress.revoke_discarded_logins(reference, (ledger, version), &mut commands) {
            let (changes, next_version) = progress.read_changes(reference, version);
            progress.proposal = next_version.map(|_| (version, now + RETRY_INTERVAL));
            let restriction_changes = changes.restriction_changes.iter().copied();
            commands.extend(
                restriction_changes.map(MarketCommand::ChangeRestriction).map(Command::Market),
            );
            self.copy_events(reference, (partition, ledger), &changes, &mut commands);
            self.copy_records(reference, (partition, ledger), changes, &mut commands);
            if next_version.is_some_and(|next_version| next_version < version) {
                delist_unrecorded_instruments(reference, ledger, &mut commands);
            }
            let set_version =
                |version| ProtectionCommand::SetReferenceVersion(reference.cluster_id, version);
            commands.extend(next_version.map(set_version).map(Command::Protection));
        }
        Some(commands)
    }

    /// Adds the effects of the events. They precede those of the records, which may reverse them.
    fn copy_events(
        &self,
        reference: &Reference,
        (partition, ledger): (PartitionId, &Ledger),
        changes: &PartitionChanges,
        commands: &mut Vec<Command>,
    ) {
        let partition_count = self.partition_count;
        let (mut revoked_sessions, mut fenced_sessions, mut reductions) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut add_command = |command| commands.push(Command::Protection(command));
        for &event in &changes.events {
            match event {
                ReferenceEvent::LoginRevoked(session) => revoked_sessions.push(session),
                ReferenceEvent::SecretReplaced(session) => fenced_sessions.push(session),
                ReferenceEvent::FirmRevoked(firm) => {
                    create_revocations(firm, ledger).for_each(&mut add_command);
                }
                ReferenceEvent::Delisted(symbol)
                    if symbol.get_partition(partition_count) == partition =>
                {
                    // The partition can have missed the first listing too.
                    if ledger.find_instrument(symbol).is_none()
                        && let Some(ReferenceRecord::Listing(ListingRecord { instrument, .. })) =
                            reference.find_record(RecordKey::Instrument(symbol))
                    {
                        add_command(ProtectionCommand::UpdateListing(Listing {
                            instrument,
                            partition_count,
                        }));
                    }
                    add_command(ProtectionCommand::Delist(symbol));
                }
                ReferenceEvent::Delisted(_) => {}
                ReferenceEvent::CreditLowered(reduction) => reductions.push(Box::new(reduction)),
            }
        }
        for sessions in revoked_sessions.chunks(SESSION_BATCH_LENGTH) {
            add_command(ProtectionCommand::Revoke(sessions.into()));
        }
        for sessions in fenced_sessions.chunks(SESSION_BATCH_LENGTH) {
            add_command(ProtectionCommand::FenceSessions(sessions.into()));
        }
        let reductions = reductions.into_iter().filter(|_| ledger.get_rules_version() >= 5);
        commands.extend(reductions.map(CreditCommand::RecordReduction).map(Command::Credit));
    }

    /// Adds the commands for the records and revoked sessions. Repeating them is harmless.
    fn copy_records(
        &self,
        reference: &Reference,
        (partition, ledger): (PartitionId, &Ledger),
        PartitionChanges { records, revoked_sessions, .. }: PartitionChanges,
        commands: &mut Vec<Command>,
    ) {
        let partition_count = self.partition_count;
        let is_relevant = |record: &ReferenceRecord| match record.get_key() {
            RecordKey::Instrument(symbol) => symbol.get_partition(partition_count) == partition,
            _ => true,
        };
        let mut add_command = |command| commands.push(Command::Protection(command));
        for record in records.into_iter().filter(is_relevant) {
            match record {
                ReferenceRecord::Listing(ListingRecord {
                    instrument, is_delisted: true, ..
                }) => {
                    add_command(ProtectionCommand::Delist(instrument.symbol));
                }
                ReferenceRecord::Listing(ListingRecord { instrument, reference_price, .. }) => {
                    let listing = Listing { instrument, partition_count };
                    add_command(ProtectionCommand::UpdateListing(listing));
                    if let Some(price) = reference_price {
                        add_command(ProtectionCommand::SetInitialPrice(instrument.symbol, price));
                    } else {
                        add_command(ProtectionCommand::RemoveInitialPrice(instrument.symbol));
                    }
                }
                ReferenceRecord::Firm(firm, record) => {
                    let limits = record.limits.map(|limits| limits.risk);
                    add_command(ProtectionCommand::OverrideLimits(firm, limits.map(Box::new)));
                    if record.is_revoked {
                        create_revocations(firm, ledger).for_each(&mut add_command);
                    }
                }
                ReferenceRecord::Settings(text) => {
                    let limits = reference.get_protection().risk_limits;
                    add_command(ProtectionCommand::SetDefaultLimits(limits));
                    add_command(ProtectionCommand::SetSettings(text.into()));
                }
                ReferenceRecord::Instrument(_)
                | ReferenceRecord::MissingRow(_)
                | ReferenceRecord::Login(..) => {}
            }
        }
        for sessions in revoked_sessions.chunks(SESSION_BATCH_LENGTH) {
            add_command(ProtectionCommand::Revoke(sessions.into()));
        }
    }
}

/// The last range has no end, so it includes the sessions whose attaches are not yet applied.
fn create_revocations(firm: FirmId, ledger: &Ledger) -> impl Iterator<Item = ProtectionCommand> {
    let session_count = ledger.count_firm_sessions(firm) as u32;
    (0..=session_count).step_by(SESSION_BATCH_LENGTH).map(move |start| {
        let end = Some(start + SESSION_BATCH_LENGTH as u32).filter(|&end| end <= session_count);
        ProtectionCommand::RevokeFirm(firm, start..end.unwrap_or(u32::MAX))
    })
}
