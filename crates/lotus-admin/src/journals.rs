//! Opens the journals of a stopped cluster, an archived day or a backup for offline reading.

use crate::DayParts;
use crate::backup::check_backup;
use crate::copies::{Copies, JournalCopy, check_partitions};
use crate::day_parts::has_skipped_day;
use crate::incomplete_days::{
    IncompleteDay, has_unreplayable_copy, is_unreplayable, parse_intact_name,
};
use anyhow::{Result, anyhow, bail, ensure};
use lotus_config::{ClusterConfig, NodeConfig, Role};
use lotus_journal::{
    ClusterId, GroupId, Identity, OsFileSystem, StoreContents, read_format_version,
    read_store_with_segment_size,
};
use lotus_partition::audit::ClusterJournals;
use lotus_placement::{Layout, check_founding};
use lotus_replication::{can_commit_alone, detect_data_loss, is_initial_state};
use lotus_transport::NodeSet;
use lotus_types::{JournalRecord, NodeId, PartitionId};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The journals of a cluster, and the nodes that contributed none.
pub struct OpenedJournals {
    /// The logs of the nodes that could be read. They hold every acknowledged request.
    pub journals: ClusterJournals,
    /// The number of partitions.
    pub partition_count: u16,
    /// The partitions that skipped an archived day or ended it before this part, or that this piece lacks.
    ended_partitions: Vec<u16>,
    /// The other parts, if this is a part of an archived day.
    pub day_parts: Option<DayParts>,
    /// Whether this is a directory of pieces of a day.
    pub is_piece: bool,
    /// The rest of the day, if this is a part or piece of one.
    later_directories: Vec<PathBuf>,
    /// Why each unreadable data directory could not be read.
    pub errors: Vec<anyhow::Error>,
    /// The nodes whose data directory is missing or empty.
    pub empty_nodes: Vec<u16>,
    /// What the readable data directories lack, and must fetch from their peers.
    pub missing_data: Vec<String>,
    /// Whether no node has run here since a restore, so that the journals end with the backup.
    pub is_unused_restore: bool,
}

impl OpenedJournals {
    /// Iterates over the partitions that have a history here.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> {
        (0..self.partition_count).filter(|id| !self.ended_partitions.contains(id)).map(PartitionId)
    }

    /// If this is a part or piece of a day, passes the records of `partition` in the later pieces and
    /// parts of that day to `visit`, in any order. It tries them all, and then fails if any entries between
    /// or in them were not replayed.
    pub fn replay_later_directories(
        &self,
        partition: PartitionId,
        mut visit: impl FnMut(JournalRecord),
    ) -> Result<()> {
        let (mut end_index, mut defects) = (self.journals.get_last_index(partition), Vec::new());
        let mut copies = Vec::new();
        for directory in &self.later_directories {
            match crate::day_parts::open_partition(directory, partition) {
                Ok(journals) => copies.extend(journals.map(|journals| (directory, journals))),
                Err(error) => defects.push(format!("{error:#}")),
            }
        }
        copies.retain(|(_, journals)| journals.get_last_index(partition) > end_index);
        copies.sort_by_key(|(_, journals)| journals.get_start_index(partition));
        let mut replay_copy = |directory, journals: ClusterJournals| -> Result<()> {
            if is_unreplayable(directory) {
                let trades = journals.list_break_requests(partition)?.into_iter();
                let names = Vec::from_iter(
                    trades.map(|(symbol, sequence)| format!("trade {symbol}#{sequence}")),
                );
                ensure!(
                    names.is_empty(),
                    "entries that cannot be replayed request the break of {}",
                    names.join(", ")
                );
                return Ok(());
            }
            let (start_index, previous_end) = (journals.get_start_index(partition), end_index);
            end_index = end_index.max(journals.get_last_index(partition));
            journals.replay_partition(partition, &mut visit)?;
            ensure!(
                start_index <= previous_end,
                "entries {} to {start_index} cannot be replayed",
                previous_end + 1
            );
            Ok(())
        };
        for (directory, journals) in copies {
            defects
                .extend(replay_copy(directory, journals).err().map(|error| format!("{error:#}")));
        }
        ensure!(defects.is_empty(), defects.join("; "));
        Ok(())
    }
}

/// Reads every node's data directory. Fails if those of more than one zone are unreadable or empty,
/// because an acknowledged request is only known to be in two zones, or if a majority of any
/// partition's replicas has lost data or never ran.
pub fn open_journals(config: &ClusterConfig) -> Result<OpenedJournals> {
    let read_node = |node: &NodeConfig| {
        let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id: node.id };
        let (directory, segment_size) =
            (&node.data_directory, config.settings.journal_segment_size);
        read_store_with_segment_size(Arc::new(OsFileSystem), directory, identity, segment_size)
    };
    let (mut stores, mut errors, mut empty_nodes) = (Vec::new(), Vec::new(), Vec::new());
    let (mut missing_nodes, placement) = (Vec::new(), crate::compute_placement(config));
    let nodes = config.iterate_members().filter(|node| node.has_role(Role::Matching));
    for (node, result) in crate::map_concurrently(nodes, |node| (node, read_node(node))) {
        match result {
            Ok(store) if !store.list_groups().is_empty() => {
                check_founding(&store, NodeId(node.id), &placement)?;
                stores.push((node.id, store));
                continue;
            }
            Ok(_) => empty_nodes.push(node.id),
            Err(error) => errors.push(anyhow!("node {}: {error}", node.id)),
        }
        missing_nodes.push(node);
    }
    let layout = Layout::read_newest(stores.iter().map(|(_, store)| store))
        .unwrap_or_else(|| Layout::new(placement));
    let has_replicas = |node| layout.iterate_hosted_groups(node).next().is_some();
    let mut unlisted_nodes = layout.placement.iterate_nodes().skip(config.nodes.len());
    if let Some(node) = unlisted_nodes.find(|&node| has_replicas(node)) {
        anyhow::bail!("node {node} holds replicas but is not in this cluster file; use its own");
    }
    missing_nodes.retain(|node| has_replicas(NodeId(node.id)));
    empty_nodes.retain(|&node| has_replicas(NodeId(node)));
    let missing_zones: BTreeSet<_> = missing_nodes.iter().map(|node| node.zone).collect();
    ensure!(
        missing_zones.len() <= 1 && !stores.is_empty(),
        "the journals of zones {missing_zones:?} are incomplete, so acknowledged requests may be \
         missing: nodes {empty_nodes:?} have no data{}",
        errors.iter().map(|error| format!("; {error}")).collect::<String>()
    );
    let mut groups = (stores.iter())
        .flat_map(|(_, store)| store.list_groups().into_iter().map(|group| store.get_group(group)));
    let is_unused = groups.clone().all(|stored| is_initial_state(&stored));
    ensure!(
        !is_unused || groups.any(|stored| stored.base.index > 0),
        "the cluster has never run in {}; copy each node's data directory there from its machine, \
         or read a backup",
        config.path.with_file_name("").display()
    );
    let mut missing_data = Vec::new();
    for (node, store) in &stores {
        let (directory, cluster_id) =
            (&config.nodes[usize::from(*node)].data_directory, ClusterId(config.cluster_id));
        let identity = Identity { cluster_id, node_id: *node };
        // Earlier formats have these files only after some changes.
        let has_all_files = !is_unused
            && read_format_version(Arc::new(OsFileSystem), directory, identity) >= Some(3);
        let error = store.get_state_file().verify_files(has_all_files).err();
        missing_data.extend(error.map(|error| format!("node {node}: {error}")));
    }
    for group in layout.placement.iterate_groups() {
        missing_data.extend(check_replicas(group, &layout, &stores, is_unused)?);
    }
    let partition_count = config.partition_count;
    Ok(OpenedJournals {
        journals: ClusterJournals::new(stores),
        partition_count,
        ended_partitions: Vec::new(),
        day_parts: None,
        is_piece: false,
        later_directories: Vec::new(),
        errors,
        empty_nodes,
        missing_data,
        is_unused_restore: is_unused,
    })
}

/// Returns what the replicas of `group` lack. Fails if the voters without a usable log form a
/// majority, which may have committed entries that no other replica has. It
/// omits the gaps that every peer has expired, since a replica removes those only after its catch-up.
fn check_replicas(
    group: GroupId,
    layout: &Layout,
    stores: &[(u16, StoreContents)],
    is_unused_restore: bool,
) -> Result<Vec<String>> {
    let (mut missing_data, mut usable_logs) = (Vec::new(), BTreeMap::new());
    let is_host = |node| layout.iterate_hosts(group).any(|host| host.0 == node);
    for (node, store) in stores.iter().filter(|(node, _)| is_host(*node)) {
        let stored = store.get_group(group);
        let mut report =
            |cause: &str| missing_data.push(format!("partition {group} on node {node} {cause}"));
        if detect_data_loss(&stored) {
            report("has lost data and has not recovered it");
        } else if is_initial_state(&stored) && !is_unused_restore {
            report("has never run");
        } else {
            let get_coverage = |store: &StoreContents| store.get_archive(group).get_coverage();
            let peers = stores.iter().filter(|(peer, _)| peer != node && is_host(*peer));
            let first_index = peers.map(|(_, store)| get_coverage(store).first_index).min();
            let first_index = first_index.unwrap_or(1);
            if let Some(gap) = get_coverage(store).gaps.iter().find(|gap| *gap.end() >= first_index)
            {
                report(&format!("lacks entries {} to {}", gap.start(), gap.end()));
            }
            usable_logs.insert(*node, stored);
        }
    }
    let newest = usable_logs.values().max_by_key(|stored| stored.get_last_position());
    let configuration = newest.map(|stored| {
        stored.entries.last().map_or(stored.base_configuration, |entry| entry.configuration)
    });
    let missing_nodes = NodeSet(usable_logs.keys().fold(!0, |nodes, node| nodes & !(1 << node)));
    ensure!(
        configuration.is_some_and(|configuration| !can_commit_alone(configuration, missing_nodes)),
        "only nodes {:?} have a usable log of partition {group}, so acknowledged requests may be \
         missing{}",
        Vec::from_iter(usable_logs.keys()),
        missing_data.iter().map(|cause| format!("; {cause}")).collect::<String>()
    );
    Ok(missing_data)
}

/// Reads an archived day, a part of one, or a backup.
pub fn open_journal_copies(directory: &Path) -> Result<OpenedJournals> {
    lotus_config::Transaction::check_finished(directory)?;
    let mut copies = Copies::default();
    copies.read_directory(directory, |_| true)?;
    let (mut missing, day_parts) =
        (copies.list_missing_partitions(directory)?, DayParts::find(directory));
    let mut ended_partitions = Vec::new();
    if let Some(parts) = &day_parts {
        if let Some(first_part) = parts.find_enclosing_part() {
            bail!(
                "other partitions were cut during this day, so read each of its parts; {} includes {}",
                first_part.display(),
                directory.display()
            );
        }
        parts.read_uncut_copies(&mut copies, &missing)?;
        missing = copies.list_missing_partitions(directory)?;
        for &id in &missing {
            ended_partitions.extend(parts.has_ended(PartitionId(id))?.then_some(id));
        }
        missing.retain(|id| !ended_partitions.contains(id));
    }
    let (path, mut piece_defect) = (directory.canonicalize()?, None);
    ended_partitions.extend(missing.extract_if(.., |id| has_skipped_day(&path, PartitionId(*id))));
    if let Some(day) = IncompleteDay::find(&path) {
        if path == day.intact_directory {
            ensure!(
                missing.is_empty(),
                "partitions {missing:?} lack entries of this day; read {}, which includes {}",
                day.first_directory.display(),
                directory.display()
            );
        } else {
            if path == day.first_directory && day.intact_directory.is_dir() {
                copies.read_directory(&day.intact_directory, |id| missing.contains(&id.0))?;
            }
            missing.clear();
            ended_partitions = copies.list_missing_partitions(directory)?;
            piece_defect = (!ended_partitions.is_empty()).then(|| {
                format!("this piece of a day has no entries of partitions {ended_partitions:?}")
            });
        }
    }
    if !missing.is_empty()
        && missing.iter().all(|&id| has_unreplayable_copy(&path, PartitionId(id)))
    {
        piece_defect = Some(format!(
            "partitions {missing:?} are omitted: their entries are lost or cannot be replayed"
        ));
        ended_partitions.append(&mut missing);
    }
    check_partitions(directory, &missing)?;

    let describe_copy = |path: &PathBuf| {
        format!("{} has no manifest: it is still being written, or must be deleted", path.display())
    };
    let results = copies.finished.iter().map(JournalCopy::check_coverage);
    let errors = results.chain([check_backup(directory)]).filter_map(Result::err);
    let errors = errors.chain(copies.errors.drain(..));
    let defects = errors.map(|error| format!("{error:#}")).chain(piece_defect);
    let defects =
        BTreeSet::from_iter(defects.chain(copies.unfinished_paths.iter().map(describe_copy)));
    Ok(OpenedJournals {
        partition_count: copies.finished[0].name.partition_count,
        journals: copies.into_related_journals(directory)?,
        ended_partitions,
        later_directories: crate::incomplete_days::list_later_directories(
            &path,
            day_parts.is_some(),
        ),
        day_parts,
        is_piece: parse_intact_name(&path).is_some(),
        errors: Vec::new(),
        empty_nodes: Vec::new(),
        missing_data: defects.into_iter().collect(),
        is_unused_restore: false,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_journal::{Configuration, create_store, read_store};
    use lotus_transport::{Placement, PlacementNode};

    /// Writes the copy of one of two partitions for the last of `day_count` days. Its log skips the
    /// day `skipped_day_number`, and ends the others.
    fn write_day_copy(directory: &Path, partition: u16, day_count: u32, skipped_day_number: u32) {
        use lotus_journal::{Entry, StoreOptions, open_store};
        use lotus_ledger::encoding::{Item, append_encoded};
        use lotus_ledger::{Command, EntryHeader, MarketCommand};
        let (data_directory, timestamp) = (tempfile::tempdir().unwrap(), lotus_types::Timestamp(1));
        let days = (1..=day_count).flat_map(|day_number| match day_number == skipped_day_number {
            true => vec![MarketCommand::SkipDay(timestamp)],
            false => vec![
                MarketCommand::EndDay { day_number, scheduled_time: None },
                MarketCommand::FinishDay,
            ],
        });
        let commands = [Command::StartFormat2, Command::StartFormat3].into_iter();
        let entries = commands.chain(days.map(Command::Market)).zip(1..).map(|(command, index)| {
            let mut data = Vec::new();
            append_encoded(&mut data, &EntryHeader::Commands { timestamp });
            command.append_to(&mut data);
            Entry { index, term: 1, data: data.into(), ..Entry::default() }
        });
        let identity = Identity { cluster_id: ClusterId([1; 16]), node_id: 0 };
        let options = StoreOptions::for_simulation();
        let store = open_store(Arc::new(OsFileSystem), data_directory.path(), identity, options);
        let archive = store.unwrap().get_archive(GroupId(partition));
        archive.append(&Vec::from_iter(entries)).unwrap();
        let path = directory.join(format!("day-{day_count:06}/partition-{partition}-of-2-node-0"));
        let indexes = 1..=archive.get_last_position().index;
        let mut copy = archive.start_copy(&path, indexes, Vec::new()).unwrap();
        while copy.copy_part().unwrap() {}
        copy.finish().unwrap();
    }

    #[test]
    fn opens_a_day_without_a_partition_only_if_that_has_skipped_it() {
        for (skipped_day_number, expected) in
            [(2, Some(vec![PartitionId(0)])), (3, None), (0, None)]
        {
            let directory = tempfile::tempdir().unwrap();
            write_day_copy(directory.path(), 0, 2, 0);
            write_day_copy(directory.path(), 0, 3, 0);
            write_day_copy(directory.path(), 1, 4, skipped_day_number);

            let result = open_journal_copies(&directory.path().join("day-000002"))
                .map(|opened| Vec::from_iter(opened.iterate_partitions()));

            assert_eq!(result.as_ref().ok(), expected.as_ref(), "{result:?}");
        }
    }

    #[test]
    fn fails_if_the_missing_logs_are_a_majority_before_or_after_a_joint_configuration() {
        let (directory, group) = (tempfile::tempdir().unwrap(), GroupId(0));
        // Node 3 replaces node 2.
        let joint = Configuration { voters: 0b1111, nonvoters: 0b1100, ..Configuration::default() };
        let nodes = [0, 1, 2].map(|zone| PlacementNode { zone, is_matching: true });
        let layout = Layout::new(Placement::new(&nodes, 1).unwrap());
        for (nodes, expected) in [([0, 1], true), ([0, 2], false)] {
            let stores = nodes.map(|node_id| {
                let path = directory.path().join(format!("{expected}-{node_id}"));
                let identity = Identity { cluster_id: ClusterId([1; 16]), node_id };
                create_store(Arc::new(OsFileSystem), &path, identity, &[(group, joint)]).unwrap();
                (node_id, read_store(Arc::new(OsFileSystem), &path, identity).unwrap())
            });

            let result = check_replicas(group, &layout, &stores, true);

            assert_eq!(result.is_ok(), expected, "{nodes:?}: {result:?}");
        }
    }
}
