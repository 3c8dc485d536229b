//! One shard of a running node, and what operators ask of it.

use crate::days::Days;
use crate::dispatch::Dispatcher;
use crate::reference::Follower;
use crate::shards::ShardGroup;
use lotus_access::Reference;
use lotus_feed::FeedPublisher;
use lotus_gateway::GatewayHub;
use lotus_journal::Journal;
use lotus_partition::journal_copy::Backup;
use lotus_partition::{MarketError, MarketRequest, MarketStatus, Partition};
use lotus_placement::Control;
use lotus_replication::{Group, Replicas};
use lotus_runtime::{Address, SLICE_REDUCTIONS, Supervisor};
use lotus_transport::{GroupId, Peers};
use lotus_types::{PartitionId, Symbol, get_reduction_count};
use std::rc::Rc;
use std::sync::Arc;

/// One shard of a running node. The real driver and the simulator both run it. A method that
/// concerns partitions covers only those of this shard.
pub struct Node {
    pub(crate) shard: usize,
    pub(crate) group: Arc<ShardGroup>,
    pub(crate) root: Supervisor,
    pub(crate) peers: Peers,
    /// Only shard 0 has it.
    pub(crate) journal: Option<Journal>,
    /// A shard that is only a gateway has neither these nor a publisher.
    pub(crate) replicas: Option<Replicas>,
    pub(crate) feed_publisher: Option<Rc<FeedPublisher>>,
    pub(crate) control: Control,
    pub(crate) gateway_hub: Option<GatewayHub>,
    pub(crate) dispatcher: Rc<Dispatcher>,
    pub(crate) reference: Rc<Reference>,
    pub(crate) follower: Address<Follower>,
    pub(crate) days: Rc<Days>,
}

/// The progress of [`Node::continue_market_pass`].
#[derive(Default)]
pub struct MarketPass {
    /// The trading days so far.
    pub statuses: Vec<MarketStatus>,
    /// Why the request can never take effect.
    pub rejection: Option<MarketError>,
    /// The partitions that do not get the request.
    pub confirmed_partitions: Vec<PartitionId>,
    /// The ids that the request read at its start. `None` stands for those that the node has now.
    pub observed_ids: Option<lotus_types::CommandIds>,
    /// The latest current day of any partition when the request was made.
    pub day_number: Option<u32>,
    command_id: Option<u64>,
    next_id: u16,
}

impl MarketPass {
    /// Starts a pass. See [`Partition::submit_market_request`] for `command_id`.
    pub fn new(command_id: Option<u64>) -> Self {
        Self { command_id, ..Self::default() }
    }
}

impl Node {
    /// Tells the feed thread the shard's state now, and not only at the next interval.
    pub fn update_feed(&self) {
        self.feed_publisher.iter().for_each(|publisher| publisher.send_report());
    }

    /// Returns this node's replica of partition `id`.
    pub fn find_partition(&self, id: PartitionId) -> Option<Rc<Partition>> {
        self.dispatcher.partitions.find_partition(id)
    }

    pub(crate) fn list_partitions(&self) -> Vec<Rc<Partition>> {
        self.dispatcher.partitions.list_partitions()
    }

    /// See [`Partitions::poll_disk_hang`](lotus_partition::Partitions::poll_disk_hang).
    pub fn poll_disk_hang(&self) -> bool {
        self.dispatcher.partitions.poll_disk_hang()
    }

    /// Returns whether this shard has a replica of a partition.
    pub fn has_partitions(&self) -> bool {
        !self.dispatcher.partitions.list_partitions().is_empty()
    }

    /// Returns what the node's gateways share, if it has that role.
    pub fn get_gateway_hub(&self) -> Option<&GatewayHub> {
        self.gateway_hub.as_ref()
    }

    /// Returns this shard's replica of `group`, which can be the control group.
    pub fn find_group(&self, group: GroupId) -> Option<Group> {
        self.replicas.as_ref()?.get_group(group)
    }

    /// Returns the node's copy of the control state.
    pub fn get_control(&self) -> &Control {
        &self.control
    }

    /// Calls [`Journal::release_reserve`].
    pub fn release_disk_reserve(&self) {
        self.journal.iter().for_each(Journal::release_reserve);
    }

    /// Sequences `request`, if any, in the partitions that it applies to, and adds the trading day of
    /// each partition to `pass`. It covers those that this node leads, a slice at a time, and returns
    /// whether `pass` is complete and can continue on the next shard. A change of leader can drop a request, so repeat it until
    /// [`MarketRequest::is_complete`].
    pub fn continue_market_pass(
        &self,
        pass: &mut MarketPass,
        request: Option<MarketRequest>,
    ) -> bool {
        let partition_count = self.peers.get_placement().get_group_count() as u16;
        let read_ids = || Some(self.list_command_ids(request?.get_subject()?));
        let observed_ids = pass.observed_ids.clone().or_else(read_ids).unwrap_or_default();
        if let (Some(request), Some(command_id)) = (request, pass.command_id) {
            let start_ids = pass.observed_ids.clone().unwrap_or_default();
            self.reference
                .record_restrictions(request.list_restriction_changes(command_id, &start_ids));
        }
        let (first_id, slice_end) = (pass.next_id, get_reduction_count() + SLICE_REDUCTIONS);
        for partition in
            self.list_partitions().iter().filter(|partition| partition.id.0 >= first_id)
        {
            if get_reduction_count() >= slice_end {
                pass.next_id = partition.id.0;
                return false;
            }
            let (mut has_applied_request, mut wait_cause) = (false, None);
            if let Some(request) = request
                && !pass.confirmed_partitions.contains(&partition.id)
                && (request.get_symbol())
                    .is_none_or(|symbol| symbol.get_partition(partition_count) == partition.id)
            {
                match partition.submit_market_request(
                    request,
                    pass.command_id,
                    pass.day_number,
                    &observed_ids,
                ) {
                    Ok(is_applied) => has_applied_request = is_applied,
                    Err(MarketError::NeedsExtraDay(number, action)) => {
                        self.days.request_extra_day(number, action);
                        wait_cause = Some(lotus_days::WaitCause::NotIssued);
                    }
                    Err(error) => pass.rejection = Some(error),
                }
            }
            let status = partition.get_market_status();
            pass.statuses.extend(status.map(|status| MarketStatus {
                has_applied_request,
                wait_cause: wait_cause.or(status.wait_cause),
                ..status
            }));
        }
        pass.next_id = 0;
        true
    }

    /// Captures the committed history of this node's replica of `partition`, if it has one, in the
    /// steps of [`Backup::capture`].
    pub fn capture_backup(
        &self,
        partition: PartitionId,
        previous: Option<Backup>,
    ) -> Option<Backup> {
        self.find_partition(partition).map(|hosted| Backup::capture(&hosted, previous))
    }

    /// Fault injection: ends the process registered as `name` as a panic would. The owner of an
    /// instrument is named `instrument-<symbol>`. Returns whether such a process was running.
    pub fn crash_process(&self, name: &str) -> bool {
        self.root.get_system().crash_process(name)
    }

    /// Fault injection: starts the owner of a listed instrument, so that it can be crashed.
    pub fn start_instrument_owner(&self, symbol: Symbol) {
        let id = symbol.get_partition(self.peers.get_placement().get_group_count() as u16);
        self.find_partition(id).inspect(|partition| partition.start_instrument_owner(symbol));
    }

    /// Fault injection: sequences a command that panics in the instrument's owner on every
    /// replica. Returns false unless this node is trading the instrument.
    pub fn poison_instrument(&self, symbol: Symbol) -> bool {
        let id = symbol.get_partition(self.peers.get_placement().get_group_count() as u16);
        self.find_partition(id).is_some_and(|partition| {
            partition.applier.call(|applier, _| applier.poison_instrument(symbol)) == Ok(true)
        })
    }
}
