//! The processes of one replica of a partition.
//!
//! ```text
//! partition        rest_for_one
//! ├─ instruments   one_for_one
//! │  └─ instrument × n owns one book and the mailbox in which its requests queue
//! ├─ replica       the replicated log
//! └─ state         one_for_all: everything that is a function of the log
//!    ├─ sequencer      admits requests and proposes batches (leader only)
//!    ├─ applier        applies committed entries, and holds the `Leader` while the replica serves
//!    ├─ retention      archives and removes closed days
//!    └─ expiry         logs the retention boundary
//! ```
//!
//! Reports and feed messages are numbered across instruments, so a crash of any `state` process
//! restarts them all, and the applier exits with any instrument. Nobody waits for that: the restarted
//! applier declares the replica ineligible, which hands leadership to a standby, and rebuilds in a
//! background job.
//!
//! [`History`] recomputes past states and output from the log, and [`audit`] does so offline.

mod allowances;
mod applier;
pub mod audit;
mod credit;
mod failure;
mod history;
mod hosted;
mod inspection;
mod instrument;
pub mod journal_copy;
mod leader;
mod market;
mod market_control;
mod mirror;
mod publication;
mod recording;
mod replays;
mod retention;
mod skip;
mod snapshots;
mod state;
mod status;
#[cfg(test)]
mod testing;
mod trace;

pub use applier::Applier;
pub use applier::unconfirmed::{UnconfirmedChoice, UnconfirmedRequest, UnconfirmedRequests};
pub use history::{
    ArchivedReplay, ArchivedTrades, BreakSearch, ListedOrder, ListedOrderSearch, OpenOrder,
    OrderQuery, TraceQuery, TraceSearch, TradeState,
};
pub use history::{History, HistoryError, HistoryIdentity, TradePage, TradeQuery, TradeSide};
pub use hosted::{PartitionHost, Partitions};
pub use inspection::Depth;
pub use leader::intake::LoginCheck;
pub use market_control::{Interruption, MarketError, MarketRequest, MarketStatus};
pub use mirror::{
    EarlyCut, MirrorBatch, MirrorCursor, MirrorRefusal, MirrorStatus, StandbyProgress, UnreadBatch,
    create_first_mirror_entry,
};
pub use publication::{
    CopySearch, FeedConsumer, FeedItem, FeedQueue, FeedSignal, Interests, Numbering, SearchResult,
};
pub use status::{LongEntry, PartitionPhase, PartitionStatus, RetentionStatus};
pub use trace::{OrderState, OrderTrace, TraceFilter};

use instrument::Owners;
use leader::sequencer::Sequencer;
use lotus_ledger::{Command, CommandPosition, ItchChannel, Ledger};
use lotus_options::{RulesParser, VenueOptions};
use lotus_replication::{Group, Replicas};
use lotus_runtime::{
    Address, Class, Counter, CounterFamily, ProcessHandle, ProcessOptions, Restart, Strategy,
    Supervisor, SupervisorOptions, System,
};
use lotus_transport::{GroupId, Peers};
use lotus_types::PartitionId;
use retention::{Retention, RetentionCoordinator};
use std::cell::Cell;
use std::rc::Rc;

/// Returns the counter of the trades in the partitions that the node leads.
fn register_trade_counter(system: &System) -> Counter {
    const TRADES: CounterFamily = CounterFamily {
        name: "trades",
        label: "role",
        help: "Trades that this node has applied as the leader",
    };
    system.get_metrics().register_counter(&TRADES, "leader")
}

/// Returns whether the ledger of a partition's leader, in the given term, reflects what the venue
/// has decided before that term and during the partition's last outage.
pub type ReferenceCheck = Rc<dyn Fn(PartitionId, u64, &lotus_ledger::Ledger) -> bool>;

/// What all partitions of a node have in common.
#[derive(Clone)]
pub struct PartitionOptions {
    /// The links to the other nodes.
    pub peers: Peers,
    /// Deadlines and limits of trading.
    pub venue: VenueOptions,
    /// Derives the trading rules and the schedule from the logged settings.
    pub rules_parser: Rc<RulesParser>,
    /// Decides when a leader may propose transitions and accept gateways.
    pub is_reference_current: ReferenceCheck,
    /// Returns whether the node has a newer register of the trading days than a ledger.
    pub has_newer_days: Rc<dyn Fn(&lotus_ledger::Ledger) -> bool>,
    /// Returns false while the venue's other site may have superseded this one. No leader starts then.
    pub is_site_confirmed: Rc<dyn Fn() -> bool>,
    /// Returns the venue settings that the node has from the control group.
    pub find_settings: Rc<dyn Fn() -> Option<String>>,
    /// Returns the venue's other site, if it has one.
    pub find_other_site: Rc<dyn Fn() -> Option<lotus_ledger::SiteId>>,
    /// Each replica copies each closed day into a subdirectory of this one. No other cluster may use it.
    pub archive_directory: Option<std::path::PathBuf>,
    /// Where market data and drop copies leave the scheduler thread.
    pub feed_queue: Rc<FeedQueue>,
}

/// What the processes of one replica share, and what survives their restarts.
pub struct Partition {
    /// The partition that this replica belongs to.
    pub id: PartitionId,
    /// The replicated log.
    pub group: Group,
    /// Applies the log and receives the gateways' frames.
    pub applier: Address<Applier>,
    feed_queue: Rc<FeedQueue>,
    owners: Owners,
    sequencer: Address<Sequencer>,
    supervisor: ProcessHandle,
    /// The node's runtime.
    pub system: System,
    /// The links to the other nodes.
    pub peers: Peers,
    /// Deadlines and limits of trading.
    pub options: VenueOptions,
    rules_parser: Rc<RulesParser>,
    is_reference_current: ReferenceCheck,
    has_newer_days: Rc<dyn Fn(&lotus_ledger::Ledger) -> bool>,
    is_site_confirmed: Rc<dyn Fn() -> bool>,
    find_settings: Rc<dyn Fn() -> Option<String>>,
    find_other_site: Rc<dyn Fn() -> Option<lotus_ledger::SiteId>>,
    standby_report: Cell<Option<mirror::StandbyReport>>,
    commit_evidence: Cell<mirror::CommitEvidence>,
    retention: Address<Retention>,
    retention_coordinator: Address<RetentionCoordinator>,
    credit_allocator: Address<credit::CreditAllocator>,
    archive_directory: Option<std::path::PathBuf>,
    hash_seed: u64,
    trade_count: Counter,
    /// The command on which a book or the ledger failed last, until a rebuild gets past it.
    last_failure: Cell<Option<CommandPosition>>,
    /// Whether the replica has stopped applying, because its digest differs from its leader's.
    has_different_output: Cell<bool>,
    /// The last entry at which its digest was equal to a leader's, or was sent as the leader's.
    verified_index: Cell<u64>,
    failures: std::cell::RefCell<failure::FailureState>,
    mirror: std::cell::RefCell<mirror::MirrorProgress>,
}

impl Partition {
    /// Starts a replica of partition `id` and its processes under `parent`.
    pub fn start(
        parent: &Supervisor,
        replicas: &Replicas,
        id: PartitionId,
        options: PartitionOptions,
    ) -> Rc<Self> {
        let system = parent.get_system();
        let start_supervisor = |parent: &Supervisor, name: &str, strategy| {
            parent.start_supervisor(
                format!("{name}-{id}"),
                SupervisorOptions::with_strategy(strategy),
            )
        };
        let supervisor = start_supervisor(parent, "partition", Strategy::RestForOne);
        let supervisor_handle = supervisor.get_handle();
        let instruments = start_supervisor(&supervisor, "instruments", Strategy::OneForOne);
        let group = replicas.start_group(&supervisor, GroupId(id.0));
        let supervisor = start_supervisor(&supervisor, "state", Strategy::OneForAll);
        let applier_options = ProcessOptions::with_class(Class::Urgent);
        let flush_options = ProcessOptions::with_class(Class::Flush);
        let partition = Rc::new(Self {
            id,
            group,
            trade_count: register_trade_counter(system),
            applier: system.create_address(format!("applier-{id}"), applier_options),
            feed_queue: options.feed_queue,
            sequencer: system.create_address(format!("sequencer-{id}"), flush_options),
            supervisor: supervisor_handle,
            owners: Owners::new(instruments),
            system: system.clone(),
            peers: options.peers,
            options: options.venue,
            rules_parser: options.rules_parser,
            is_reference_current: options.is_reference_current,
            has_newer_days: options.has_newer_days,
            is_site_confirmed: options.is_site_confirmed,
            find_settings: options.find_settings,
            find_other_site: options.find_other_site,
            standby_report: Cell::default(),
            commit_evidence: Cell::default(),
            retention: system.create_address(
                format!("retention-{id}"),
                ProcessOptions::with_class(Class::Background),
            ),
            retention_coordinator: system.create_address(
                format!("expiry-{id}"),
                ProcessOptions::with_class(Class::Background),
            ),
            credit_allocator: system.create_address(
                format!("credit-{id}"),
                ProcessOptions::with_class(Class::Background),
            ),
            archive_directory: options.archive_directory,
            hash_seed: system.generate_random(),
            last_failure: Cell::new(None),
            has_different_output: Cell::new(false),
            verified_index: Cell::new(0),
            failures: Default::default(),
            mirror: Default::default(),
        });
        partition.group.subscribe(partition.applier.get_waker());
        let shared = partition.clone();
        supervisor.start_child(&partition.sequencer, Restart::Permanent, move || {
            Sequencer::new(shared.clone())
        });
        let shared = partition.clone();
        supervisor.start_child(&partition.applier, Restart::Permanent, move || {
            Applier::new(shared.clone())
        });
        let shared = partition.clone();
        supervisor.start_child(&partition.retention, Restart::Permanent, move || {
            Retention::new(shared.clone())
        });
        let shared = partition.clone();
        supervisor.start_child(&partition.retention_coordinator, Restart::Permanent, move || {
            RetentionCoordinator::new(shared.clone())
        });
        let shared = partition.clone();
        supervisor.start_child(&partition.credit_allocator, Restart::Permanent, move || {
            credit::CreditAllocator::new(shared.clone())
        });
        partition
    }

    /// Returns the state of the replica, for operators.
    pub fn get_status(&self) -> PartitionStatus {
        let (instrument_count, feed_number) =
            self.applier.call(|applier, _| applier.get_counts()).unwrap_or_default();
        let replica = self.group.get_status();
        PartitionStatus {
            partition: self.id,
            phase: self.get_phase(),
            stop_cause: self.find_stop().map(|stop| stop.0),
            long_entry: self.applier.call(|applier, _| applier.find_long_entry()).ok().flatten(),
            former_voters: (self.applier.call(|applier, _| applier.list_former_voters()))
                .unwrap_or_default(),
            wait_cause: self.get_wait_cause().filter(|_| replica.is_serving),
            instrument_count,
            feed_number,
            rules_version: self.access_ledger(Ledger::get_rules_version).unwrap_or(0),
            is_generation_current: self.is_generation_current(),
            mirror_lag_ms: self.find_mirror_lag_ms(),
            replica,
            retention: self.get_retention_status(),
        }
    }

    /// Returns the partition's ITCH channel.
    pub fn get_itch_channel(&self) -> ItchChannel {
        let partition_count = self.peers.get_placement().get_group_count() as u16;
        ItchChannel { partition: self.id, partition_count }
    }

    fn get_phase(&self) -> PartitionPhase {
        self.applier.call(|applier, _| applier.get_phase()).unwrap_or(PartitionPhase::Rebuilding)
    }

    /// Returns whether this replica accepts orders.
    pub fn is_trading(&self) -> bool {
        self.get_phase() == PartitionPhase::Trading
    }

    /// Returns whether this replica publishes what a live leader has recently committed.
    pub fn is_current(&self) -> bool {
        self.get_phase().is_running()
            && (self.get_evidence_delay())
                .is_some_and(|delay| self.group.is_current(self.system.get_time() + delay))
    }

    /// Returns how old the messages are when they arrive from the leader, or on the leader from a
    /// quorum. Returns `None` if those nodes are suspected.
    fn get_evidence_delay(&self) -> Option<std::time::Duration> {
        let leader = self.group.get_leader()?;
        if leader != self.peers.get_local_node() {
            return self.peers.get_input_delay(leader);
        }
        let voters = self.group.get_voters();
        let mut delays =
            Vec::from_iter(voters.iter().filter_map(|&node| self.peers.get_input_delay(node)));
        delays.sort_unstable();
        delays.get(voters.len() / 2).copied()
    }

    /// If this replica serves, sequences the commands that `decide` derives from its term and state.
    /// A change of leader may drop them.
    pub fn propose_commands<I: IntoIterator<Item = Command>>(
        &self,
        decide: impl FnOnce(u64, &Ledger) -> I,
    ) {
        let _ = self.applier.call(|applier, _| applier.propose_commands(decide));
    }

    /// Returns the result of `read` if this replica serves.
    pub fn read_serving_ledger<R>(&self, read: impl FnOnce(&Ledger) -> R) -> Option<R> {
        let mut result = None;
        self.propose_commands(|_, ledger| {
            result = Some(read(ledger));
            None
        });
        result
    }

    /// Reads the ledger, unless the replica is rebuilding.
    pub fn access_ledger<R>(&self, access: impl FnOnce(&Ledger) -> R) -> Option<R> {
        self.applier.borrow_state()?.get_ledger().map(access)
    }

    /// Captures the applied log for a background query, unless the replica is rebuilding.
    pub fn capture_history(&self) -> Option<History> {
        self.applier.call(|applier, _| applier.capture_history()).ok()?
    }
}
