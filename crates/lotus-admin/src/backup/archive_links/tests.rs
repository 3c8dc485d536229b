use super::*;
use crate::open_journal_copies;
use lotus_journal::{Entry, GroupId, Identity, OsFileSystem, StoreOptions, open_store};
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::{Command, EntryHeader, GenerationStart, Listing, MarketCommand, Replay};
use lotus_types::{
    Instrument, JournalRecord, PartitionId, Price, Quantity, Timestamp, TradingPhase,
};
use std::ops::RangeInclusive;

const COPY_NAME: &str = "partition-0-of-1-node-0";

/// Writes a copy of `indexes` of a log that has a cut at every tenth index and a generation at
/// `fork_index`. Each other entry from 4 changes the phase, and so has a feed message.
fn write_copy(directory: &Path, owner: u8, indexes: RangeInclusive<u64>, fork_index: u64) {
    let data_directory = tempfile::tempdir().unwrap();
    let identity = Identity { cluster_id: ClusterId([owner; 16]), node_id: 0 };
    let options = StoreOptions::for_simulation();
    let store =
        open_store(std::sync::Arc::new(OsFileSystem), data_directory.path(), identity, options);
    let archive = store.unwrap().get_archive(GroupId(0));
    let create_command = |index: u64| match index {
        1 => Command::StartFormat2,
        2 => Command::StartFormat3,
        _ if index == fork_index => Command::StartGeneration(GenerationStart {
            fork_count: 1,
            wall_time_us: 1000 * index,
            first_index: None,
            id: Default::default(),
        }),
        _ if index.is_multiple_of(10) => {
            Command::Market(MarketCommand::CutJournal(index as u32 / 10 - 1))
        }
        4.. => {
            let phase = [TradingPhase::Closed, TradingPhase::Continuous][index as usize % 2];
            Command::Market(MarketCommand::SetPhase { phase, scheduled_time: None })
        }
        _ => {
            let symbol = "A".parse().unwrap();
            let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
            Command::List(Listing { instrument, partition_count: 1 })
        }
    };
    let entries = Vec::from_iter((1..=*indexes.end()).map(|index| {
        let mut data = Vec::new();
        append_encoded(&mut data, &EntryHeader::Commands { timestamp: Timestamp(1) });
        let command = create_command(index);
        command.append_to(&mut data);
        if matches!(command, Command::Market(MarketCommand::SetPhase { .. })) {
            Command::Market(MarketCommand::Advance(0)).append_to(&mut data);
        }
        Entry { index, term: 1, data: data.into(), ..Entry::default() }
    }));
    archive.append(&entries).unwrap();
    let mut replay = Replay::new(1);
    for entry in &entries[..*indexes.start() as usize] {
        replay.ledger.apply_entry(entry.index, &entry.data, &mut replay.books, &mut ()).unwrap();
    }
    archive.write_snapshot(*indexes.start(), &replay.encode_snapshot()).unwrap();
    let mut copy = archive.start_copy(&directory.join(COPY_NAME), indexes, Vec::new()).unwrap();
    while copy.copy_part().unwrap() {}
    copy.finish().unwrap();
}

fn get_cluster_directory(root: &Path, owner: u8) -> PathBuf {
    root.join(ClusterId([owner; 16]).to_string())
}

/// Restores a backup of the cluster `owner` as the next cluster. Returns the names of its
/// directories, and the notices.
fn restore_links(
    root: &Path,
    owner: u8,
    start_index: u64,
    fork_index: u64,
) -> (Vec<String>, String) {
    let (backup, mut copies) = (tempfile::tempdir().unwrap(), Copies::default());
    write_copy(backup.path(), owner, start_index..=start_index + 1, fork_index);
    copies.read_directory(backup.path(), |_| true).unwrap();
    let directory = get_cluster_directory(root, owner + 1);
    let result = link_with_timeout(directory.clone(), copies.finished);
    let entries = directory.read_dir().into_iter().flatten().flatten();
    let mut names = Vec::from_iter(entries.map(|entry| entry.file_name().into_string().unwrap()));
    names.sort();
    (names, format!("{result:?}"))
}

#[test]
fn links_the_parts_and_pieces_before_a_lost_gap() {
    let root = tempfile::tempdir().unwrap();
    let old_directory = get_cluster_directory(root.path(), 1);
    for (name, indexes) in [
        ("day-000001-part-000001", 1..=10),
        ("incomplete-day-000001-part-000002", 10..=13),
        ("unreplayable-day-000001-part-000004-from-33", 33..=35),
        ("incomplete-day-000001-part-000004-from-35", 35..=40),
        ("day-000001-part-000005", 40..=50),
    ] {
        write_copy(&old_directory.join(name), 1, indexes, 38);
    }
    for part in [3, 6] {
        let marker = format!("unreplayable-day-000001-part-00000{part}/lost-partition-0");
        fs::create_dir_all(old_directory.join(marker)).unwrap();
    }

    for owner in [1, 2] {
        let (names, notices) = restore_links(root.path(), owner, 40, 38);

        let expected = [
            "day-000001-part-000001",
            "incomplete-day-000001-part-000002-from-10",
            "incomplete-day-000001-part-000004-from-35",
            "unreplayable-day-000001-part-000003",
            "unreplayable-day-000001-part-000004-from-33",
        ];
        assert_eq!(names, expected);
        assert!(notices.starts_with("Ok") && notices.contains("entries 14 to 35"), "{notices}");
    }
}

#[test]
fn links_the_start_of_the_copy_in_which_a_backup_starts() {
    let root = tempfile::tempdir().unwrap();
    let names = ["day-000001-part-000001", "day-000001-part-000002"];
    for (name, indexes) in names.into_iter().zip([1..=10, 10..=20]) {
        write_copy(&get_cluster_directory(root.path(), 1).join(name), 1, indexes, 0);
    }
    let piece = "incomplete-day-000001-part-000002-from-10";

    // The second restore repeats a killed one, and the third restores the restored cluster.
    for (owner, start_index) in [(1, 17), (1, 15), (2, 15)] {
        let (actual, notices) = restore_links(root.path(), owner, start_index, 0);

        assert_eq!((actual, &*notices), (vec![names[0].to_owned(), piece.to_owned()], "Ok([])"));
        let (path, mut copies) = (get_cluster_directory(root.path(), owner + 1), Copies::default());
        copies.read_directory(&path.join(piece), |_| true).unwrap();
        copies.finished[0].check_coverage().unwrap();
        let archive = copies.finished[0].get_archive();
        assert_eq!(archive.list_held_ranges(&(1..=20)), [10..=start_index]);
    }
}

#[test]
fn replaces_the_links_of_a_killed_restore_of_another_backup() {
    let root = tempfile::tempdir().unwrap();
    let names = ["day-000001-part-000001", "day-000001-part-000002"];
    for (name, indexes) in names.into_iter().zip([1..=10, 10..=20]) {
        write_copy(&get_cluster_directory(root.path(), 1).join(name), 1, indexes, 0);
    }
    assert_eq!(restore_links(root.path(), 1, 20, 0).0, names);

    let (actual, notices) = restore_links(root.path(), 1, 10, 0);

    assert_eq!((actual, &*notices), (vec![names[0].to_owned()], "Ok([])"));
}

#[test]
fn links_no_copy_of_a_discarded_history_or_another_cluster_across_a_gap() {
    // The backup's history forks at index 15.
    for (owner, fork_index, is_linked) in
        [(1, 15, true), (1, 0, false), (1, 12, false), (1, 17, false), (7, 15, false)]
    {
        let root = tempfile::tempdir().unwrap();
        let names = ["day-000001-part-000001", "day-000001-part-000002"];
        write_copy(&get_cluster_directory(root.path(), 1).join(names[0]), 1, 1..=10, 0);
        let directory = get_cluster_directory(root.path(), owner).join(names[1]);
        write_copy(&directory, owner, 10..=20, fork_index);

        let (actual, _) = restore_links(root.path(), 1, 25, 15);

        assert_eq!(actual, names[..=usize::from(is_linked)], "{owner} {fork_index}");
    }
}

#[test]
fn continues_a_linked_piece_with_the_new_clusters_piece_of_the_same_day() {
    let root = tempfile::tempdir().unwrap();
    let [old_piece, new_piece] =
        [1, 2].map(|owner| get_cluster_directory(root.path(), owner).join("incomplete-day-000001"));
    write_copy(&old_piece, 1, 1..=4, 0);

    let (names, _) = restore_links(root.path(), 1, 7, 0);
    write_copy(&new_piece, 2, 7..=9, 0);

    assert_eq!(names, ["incomplete-day-000001-from-1"]);
    let opened = open_journal_copies(&new_piece.with_file_name(&names[0])).unwrap();
    let mut has_later_message = false;
    let visit = |record| has_later_message |= matches!(record, JournalRecord::Feed(_));
    opened.replay_later_directories(PartitionId(0), visit).unwrap_err();
    assert!(has_later_message);
}

#[test]
fn removes_the_links_of_a_killed_restore_for_a_backup_that_needs_none() {
    let [root, backup, cluster] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let archive_directory = Some(root.path().to_owned());
    let options = crate::LocalClusterOptions {
        node_count: 3,
        partition_count: Some(1),
        settings: lotus_config::Settings { archive_directory, ..Default::default() },
        reference_data: Default::default(),
    };
    let config =
        crate::LocalCluster::create(cluster.path(), &options).unwrap().get_config().clone();
    let period = root.path().join(ClusterId(config.cluster_id).to_string()).join("day-000001");
    fs::create_dir_all(&period).unwrap();
    symlink("discarded", period.join(COPY_NAME)).unwrap();
    write_copy(backup.path(), 1, 1..=5, 0);
    let mut copies = Copies::default();
    copies.read_directory(backup.path(), |_| true).unwrap();

    let notices = link_old_archive(&config, None, copies.finished);

    assert_eq!((notices, period.exists()), (vec![], false));
}

#[test]
fn names_the_old_archive_again_if_a_killed_restore_has_linked_it() {
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    fs::create_dir(get_cluster_directory(source.path(), 1)).unwrap();

    let notices = [(); 2].map(|()| link_archives(source.path(), target.path()));

    assert!(notices[0].as_ref().unwrap().ends_with("keep them"));
    assert_eq!(notices[1], notices[0]);
    assert_eq!(link_archives(target.path(), target.path()), None);
}
