use super::*;
use crate::open_journal_copies;
use lotus_journal::{Entry, Identity, StoreOptions, open_store};
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::{Command, EntryHeader, ProtectionCommand};

/// Writes the copy `name` of the cluster `owner`, with one entry for each of `commands`.
fn write_copy(directory: &Path, name: &str, owner: u8, commands: Vec<Command>) {
    let data_directory = tempfile::tempdir().unwrap();
    let identity = Identity { cluster_id: ClusterId([owner; 16]), node_id: 0 };
    let options = StoreOptions::for_simulation();
    let store = open_store(Arc::new(OsFileSystem), data_directory.path(), identity, options);
    let archive = store.unwrap().get_archive(GroupId(CopyName::parse(name).unwrap().partition.0));
    let entries = Vec::from_iter(commands.into_iter().zip(1..).map(|(command, index)| {
        let mut data = Vec::new();
        append_encoded(&mut data, &EntryHeader::Commands { timestamp: lotus_types::Timestamp(1) });
        command.append_to(&mut data);
        Entry { index, term: 1, data: data.into(), ..Entry::default() }
    }));
    entries.chunks(200).for_each(|entries| archive.append(entries).unwrap());
    let indexes = 1..=archive.get_last_position().index;
    let mut copy = archive.start_copy(&directory.join(name), indexes, Vec::new()).unwrap();
    while copy.copy_part().unwrap() {}
    copy.finish().unwrap();
}

/// Each partition has an owner, and the clusters that its history names.
fn can_open_day(partitions: [(u8, &[u8]); 2]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    for (partition, (owner, cluster_ids)) in partitions.into_iter().enumerate() {
        let versions = cluster_ids
            .iter()
            .map(|&id| Command::Protection(ProtectionCommand::SetReferenceVersion([id; 16], 1)));
        let commands = [Command::StartFormat2].into_iter().chain(versions).collect();
        write_copy(
            directory.path(),
            &format!("partition-{partition}-of-2-node-0"),
            owner,
            commands,
        );
    }
    open_journal_copies(directory.path()).is_ok()
}

#[test]
fn opens_a_split_day_whose_history_names_no_cluster() {
    assert!(can_open_day([(1, &[]), (2, &[])]));
    assert!(can_open_day([(1, &[]), (2, &[2])]));
    assert!(!can_open_day([(1, &[1]), (2, &[2])]));
}

#[test]
fn opens_a_day_that_its_partitions_started_in_different_clusters() {
    assert!(can_open_day([(3, &[1, 2, 3]), (2, &[2])]));
    assert!(!can_open_day([(3, &[1, 3]), (2, &[2])]));
}

#[test]
fn opens_a_part_that_a_restore_has_linked_for_only_some_partitions() {
    let archive = tempfile::tempdir().unwrap();
    let parts = ["old/part", "new/part"].map(|name| archive.path().join(name));
    for (part, owner) in parts.iter().zip(1..) {
        let version = ProtectionCommand::SetReferenceVersion([owner; 16], 1);
        let commands = vec![Command::StartFormat2, Command::Protection(version)];
        write_copy(part, &format!("partition-{}-of-2-node-0", owner - 1), owner, commands);
    }
    let name = "partition-0-of-2-node-0";

    std::os::unix::fs::symlink(format!("../../old/part/{name}"), parts[1].join(name)).unwrap();

    assert_eq!(open_journal_copies(&parts[1]).err().map(|error| error.to_string()), None);
}

#[test]
fn reads_a_day_beside_a_damaged_copy_and_fails_its_verification() {
    let (directory, partition) = (tempfile::tempdir().unwrap(), PartitionId(0));
    let names = [0, 1].map(|node| format!("partition-0-of-1-node-{node}"));
    for name in &names {
        let fences =
            (1..2000).map(|nonce| Command::Fence { gateway: lotus_types::GatewayId(0), nonce });
        let commands = [Command::StartFormat2].into_iter().chain(fences);
        write_copy(directory.path(), name, 1, commands.chain([Command::StartFormat3]).collect());
    }
    for path in lotus_testing::list_files(&directory.path().join(&names[0])) {
        let contents = std::fs::read(&path).unwrap();
        let mut damaged = contents.clone();
        let Some(byte) = damaged.get_mut(contents.len() / 2) else { continue };
        *byte ^= 1;
        std::fs::write(&path, damaged).unwrap();

        let (opened, mut is_complete) = (open_journal_copies(directory.path()).unwrap(), false);
        let visit =
            |record| is_complete |= matches!(record, lotus_types::JournalRecord::RulesVersion(3));
        opened.journals.replay_partition(partition, visit).unwrap();

        assert!(is_complete, "{path:?}");
        let is_verified = opened.journals.verify_partition(partition).is_ok();
        assert!(!is_verified || !opened.missing_data.is_empty(), "{path:?}");
        std::fs::write(&path, contents).unwrap();
    }
}
