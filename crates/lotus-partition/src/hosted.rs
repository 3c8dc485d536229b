//! The replicas that a node runs, which change with the placement.

use super::Partition;
use lotus_placement::GroupHost;
use lotus_replication::Group;
use lotus_runtime::Supervisor;
use lotus_transport::GroupId;
use lotus_types::PartitionId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

/// A shared handle to the node's running replicas.
#[derive(Clone, Default)]
pub struct Partitions(Rc<RefCell<BTreeMap<PartitionId, Rc<Partition>>>>);

impl Partitions {
    /// Returns the node's replica of partition `id`, if it has one.
    #[inline]
    pub fn find_partition(&self, id: PartitionId) -> Option<Rc<Partition>> {
        self.0.borrow().get(&id).cloned()
    }

    /// Returns whether the node's disk hangs. A caller that waits for a read repeats this at least
    /// once per election timeout, because an idle disk is tested only on demand.
    pub fn poll_disk_hang(&self) -> bool {
        let partitions = self.0.borrow();
        // All replicas share one write-ahead log.
        if let Some(partition) = partitions.values().max_by_key(|partition| partition.is_current())
        {
            partition.group.probe_disk();
        }
        for partition in partitions.values().filter(|partition| partition.group.is_disk_slow()) {
            partition.group.probe_disk();
        }
        partitions.values().any(|partition| partition.group.is_disk_hung())
    }

    /// Lists the replicas in id order.
    pub fn list_partitions(&self) -> Vec<Rc<Partition>> {
        self.0.borrow().values().cloned().collect()
    }
}

/// Starts and stops replicas on behalf of the placement process.
pub struct PartitionHost<F> {
    /// The running replicas.
    pub partitions: Partitions,
    /// Their parent.
    pub supervisor: Supervisor,
    /// Starts a replica under the given supervisor.
    pub start_partition: F,
}

impl<F: Fn(&Supervisor, PartitionId) -> Rc<Partition>> GroupHost for PartitionHost<F> {
    fn start_group(&self, GroupId(id): GroupId) -> Group {
        let partition = (self.start_partition)(&self.supervisor, PartitionId(id));
        self.partitions.0.borrow_mut().insert(partition.id, partition.clone());
        partition.group.clone()
    }

    fn stop_group(&self, GroupId(id): GroupId) {
        let partition = self.partitions.0.borrow_mut().remove(&PartitionId(id));
        if let Some(partition) = partition {
            self.supervisor.stop_child(&partition.supervisor);
        }
    }

    /// Every event of an instrument is one feed message.
    fn count_work(&self, GroupId(id): GroupId) -> Option<u64> {
        let partition = self.partitions.find_partition(PartitionId(id))?;
        let count = partition.applier.call(|applier, _| applier.get_counts().1);
        count.ok().filter(|_| partition.is_current())
    }
}
