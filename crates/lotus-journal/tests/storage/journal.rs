//! The journal process: group commit, recycling, restarts and failures.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lotus_journal::*;
use lotus_runtime::ExitReason;
use lotus_runtime::testing::WakeCounter;

use crate::node::*;

const STATE: HardState = HardState { term: 2, vote: 1, commit: 0 };

#[test]
fn opens_a_missing_directory_as_empty_and_not_created() {
    let store = open(&MemoryFileSystem::new()).unwrap();

    assert_eq!(store.get_group(GROUP), StoredGroup::default());
}

#[test]
fn refuses_to_create_over_an_existing_store() {
    let result = create_store(
        Arc::new(create_disk()),
        Path::new(DIRECTORY),
        IDENTITY,
        &[(GROUP, Default::default())],
    );

    assert!(matches!(result, Err(Error::AlreadyExists { .. })), "{result:?}");
}

#[test]
fn refuses_the_directory_of_another_node() {
    let identity = Identity { node_id: 4, ..IDENTITY };

    let result = open_store(
        Arc::new(create_disk()),
        Path::new(DIRECTORY),
        identity,
        StoreOptions::default(),
    );

    assert!(matches!(result, Err(Error::WrongIdentity { actual: IDENTITY, .. })));
}

#[test]
fn completes_one_turn_of_appends_with_one_write_and_wakes_only_their_groups() {
    let mut node = Node::with_disk(&create_disk());
    let counters = [0, 1, 2].map(|group| {
        let counter = WakeCounter::default();
        node.journal.subscribe(GroupId(group), counter.get_waker());
        counter
    });
    let first_ticket = node.journal.append(GroupId(0), Some(STATE), &create_entries(1..=2, 2));
    let last_ticket = node.journal.append(GroupId(1), Some(STATE), &[]);

    node.run_turn(WRITE_LATENCY);
    node.advance_time(WRITE_LATENCY / 2);
    node.run_turn(WRITE_LATENCY);
    assert!(node.journal.get_durable_ticket() < first_ticket);

    node.advance_time(WRITE_LATENCY / 2);
    node.run_turn(WRITE_LATENCY);
    assert_eq!(node.journal.get_durable_ticket(), last_ticket);
    assert_eq!(counters.map(|counter| counter.take_count()), [1, 1, 0]);
}

#[test]
fn withholds_a_ticket_whose_write_completes_before_an_earlier_one() {
    let options = StoreOptions { write_depth: 2, ..StoreOptions::for_simulation() };
    let mut node = Node::with_options(&create_disk(), options);
    node.journal.append(GROUP, None, &create_entries([1], 1));
    node.run_turn(WRITE_LATENCY * 2);
    let ticket = node.journal.append(GROUP, None, &create_entries([2], 1));
    node.run_turn(WRITE_LATENCY);

    for expected in [Ticket(0), ticket] {
        assert!(node.advance_time(WRITE_LATENCY));
        node.run_turn(WRITE_LATENCY);
        assert_eq!(node.journal.get_durable_ticket(), expected);
    }
}

#[test]
fn adds_the_injected_sync_delay_to_a_write() {
    let mut node = Node::with_disk(&create_disk());
    node.store.get_log_device().set_sync_delay(Duration::from_millis(50));
    let ticket = node.journal.append(GROUP, Some(STATE), &[]);
    node.run_turn(WRITE_LATENCY);

    for (microseconds, expected) in [(500, Ticket(0)), (49_999, Ticket(0)), (1, ticket)] {
        node.advance_time(Duration::from_micros(microseconds));
        node.run_turn(WRITE_LATENCY);
        assert_eq!(node.journal.get_durable_ticket(), expected);
    }
}

#[test]
fn keeps_queued_and_in_flight_tickets_when_the_process_crashes() {
    let disk = create_disk();
    let mut node = Node::with_disk(&disk);
    let entries = create_entries(1..=3, 1);
    let crash = |node: &Node| node.journal.get_process().exit(ExitReason::Panic("injected".into()));

    node.journal.append(GROUP, None, &entries[..1]);
    crash(&node);
    node.run_turn(WRITE_LATENCY);
    node.journal.append(GROUP, None, &entries[1..2]);
    assert!(node.advance_time(WRITE_LATENCY));
    crash(&node);
    let ticket = node.journal.append(GROUP, None, &entries[2..]);
    node.run_until_idle();

    assert_eq!(node.journal.get_process().get_id().incarnation, 3);
    assert_eq!(node.journal.get_durable_ticket(), ticket);
    disk.lose_power(1);
    assert_eq!(open(&disk).unwrap().get_group(GROUP).entries, entries);
}

#[test]
fn stops_the_node_without_completing_the_ticket_when_a_write_fails() {
    let disk = create_disk();
    let mut node = Node::with_disk(&disk);
    disk.fail_after(1);

    node.journal.append(GROUP, Some(STATE), &[]);
    node.run_until_idle();

    assert!(node.runtime.get_exit_reason().unwrap().to_string().starts_with("cannot write"));
    assert_eq!(node.journal.get_durable_ticket(), Ticket(0));
}

#[test]
fn recycles_four_segments_while_checkpoints_keep_up() {
    for durability in [Durability::Synced, Durability::Written] {
        let disk = create_disk();
        let mut node = Node::with_options(
            &disk,
            StoreOptions { durability, ..StoreOptions::for_simulation() },
        );
        let first_segments = find_files(&disk, "segment");
        let entries = create_entries(1..=2000, 1);

        node.append_with_checkpoints(&entries);

        let segments = find_files(&disk, "segment");
        assert!(segments[0] > first_segments[3], "{segments:?}");
        assert!(
            segments.len() <= 4 + usize::from(durability == Durability::Written),
            "{segments:?}"
        );
        assert_eq!(read_log(&read(&disk).unwrap(), GROUP).unwrap(), entries);
    }
}

#[test]
fn grows_without_checkpoints_and_stops_the_node_at_the_limit() {
    let disk = create_disk();
    let options = StoreOptions { max_log_size: 8 * (16 << 10), ..StoreOptions::for_simulation() };
    let mut node = Node::with_options(&disk, options);
    let entries = create_entries(1..=8 * 31, 1);

    node.append_each(&entries);

    assert_eq!(find_files(&disk, "segment").len(), 8);
    assert!(node.runtime.get_exit_reason().unwrap().to_string().contains("max_log_size"));
    disk.crash_process();
    assert_eq!(open(&disk).unwrap().get_group(GROUP).entries, entries);
    assert_eq!(find_files(&disk, "segment").len(), 4);
}

#[test]
fn admits_writes_from_a_released_reserve_down_to_its_last_eighth() {
    use DiskLevel::{Critical, Full};
    let disk = create_disk();
    let mut node = Node::with_disk(&disk);
    node.run_until_idle();
    let sixteenth = StoreOptions::for_simulation().disk_reserve_size / 16;
    for (sixteenth_count, releases_reserve, expected) in [
        (3, false, Full),
        (3, true, Critical),
        (1, false, Full),
        (1, true, Full),
        (8, true, Critical),
        (3, false, Full),
    ] {
        disk.set_capacity(Some(disk.get_used_bytes() + sixteenth_count * sixteenth));
        node.advance_time(Duration::from_secs(1));
        node.run_until_idle();
        if releases_reserve {
            node.journal.release_reserve();
        }
        let actual = node.journal.get_admission_level();
        assert_eq!(actual, expected, "sixteenth_count {sixteenth_count}");
    }
}

#[test]
fn resumes_writing_when_a_full_disk_has_space_again() {
    let disk = create_disk();
    let mut node = Node::with_disk(&disk);
    disk.set_capacity(Some(disk.get_used_bytes()));

    let entries = create_entries(1..=1000, 1);
    let ticket = node.journal.append(GROUP, None, &entries);
    node.run_until_idle();
    assert!(node.journal.get_durable_ticket() < ticket);
    assert_eq!(node.journal.get_disk_status().level, DiskLevel::Full);

    disk.set_capacity(None);
    node.advance_time(Duration::from_secs(1));
    node.run_until_idle();
    assert_eq!(node.journal.get_durable_ticket(), ticket);
    assert_eq!(node.journal.get_disk_status().level, DiskLevel::Normal);
    disk.lose_power(1);
    assert_eq!(open(&disk).unwrap().get_group(GROUP).entries, entries);
}

#[test]
fn staggers_checkpoints_and_requests_none_while_only_checkpoints_are_written() {
    let mut node = Node::with_disk(&create_disk());
    let groups = [0, 1, 2, 3].map(GroupId);
    // Each tail is larger than the whole checkpoint interval.
    let tail = create_entries(1..=300, 1);
    for group in groups {
        node.journal.append_checkpoint(group, STATE, LogPosition::default(), &tail);
    }
    node.run_until_idle();
    assert!(!groups.iter().any(|group| node.journal.is_checkpoint_due(*group)));

    let mut turns = Vec::new();
    for write_count in 1..=96 {
        node.journal.append(groups[0], Some(STATE), &[]);
        node.run_until_idle();
        for group in groups.into_iter().filter(|group| node.journal.is_checkpoint_due(*group)) {
            turns.push((write_count, group.0));
            node.journal.append_checkpoint(group, STATE, LogPosition::default(), &tail);
        }
        node.run_until_idle();
    }

    assert_eq!(turns, [(12, 0), (24, 1), (36, 2), (48, 3), (60, 0), (72, 1), (84, 2), (96, 3)]);
}

#[test]
fn drops_a_tail_that_conflicts_with_the_archive_and_continues_after_the_archive() {
    let disk = create_disk();
    let mut node = Node::with_disk(&disk);
    node.journal.append(GROUP, Some(STATE), &create_entries(1..=9, 2));
    node.run_until_idle();
    let mut expected = [create_entries(1..=3, 2), create_entries(4..=5, 7)].concat();
    node.store.get_archive(GROUP).append(&expected).unwrap();

    disk.lose_power(1);
    let mut node = Node::with_disk(&disk);
    let stored = node.store.get_group(GROUP);
    assert_eq!((stored.base, stored.entries), (LogPosition { term: 7, index: 5 }, vec![]));
    assert_eq!(stored.hard_state, HardState { term: 7, commit: 5, ..STATE });

    expected.extend(create_entries([6], 8));
    node.append_each(&expected[5..]);
    disk.lose_power(2);
    assert_eq!(read_log(&open(&disk).unwrap(), GROUP).unwrap(), expected);
}

#[test]
#[should_panic(expected = "an append starts at index 3, outside 1..3")]
fn rejects_an_append_that_leaves_a_gap() {
    let node = Node::with_disk(&create_disk());
    node.journal.append(GROUP, None, &create_entries([1], 1));

    node.journal.append(GROUP, None, &create_entries([3], 1));
}

#[test]
fn reopens_without_allocating_a_segment() {
    let (disk, segment_size) = (create_disk(), StoreOptions::for_simulation().segment_size);
    drop(open(&disk).unwrap());
    disk.set_capacity(Some(disk.get_used_bytes() + segment_size / 2));

    let store = open(&disk).unwrap();

    assert!(!store.get_group(GROUP).is_damaged);
    let segments = disk.list_files().into_iter().filter(|(_, length)| *length == segment_size);
    assert_eq!(Vec::from_iter(segments.map(|(path, _)| path)), find_files(&disk, "segment-"));
}

#[test]
fn overwrites_each_block_completely_when_an_unsynced_write_enters_it() {
    const BLOCK_SIZE: usize = 4096;
    let disk = create_disk();
    let options = StoreOptions {
        durability: Durability::Written,
        block_size: BLOCK_SIZE,
        segment_size: 64 << 10,
        ..StoreOptions::for_simulation()
    };
    let mut node = Node::with_options(&disk, options);
    let file = disk.open_file(&find_files(&disk, "segment-")[0], OpenMode::Write).unwrap();
    file.write_at(&[0; 2 * BLOCK_SIZE], BLOCK_SIZE as u64).unwrap();

    for (index, length) in [(1, 100), (2, BLOCK_SIZE)] {
        node.append_each(&[create_entry(index, 1, length)]);

        let mut last_byte = [0];
        file.read_at(&mut last_byte, (index + 1) * BLOCK_SIZE as u64 - 1).unwrap();
        assert_eq!(last_byte, [format::PADDING_BYTE], "block {index}");
    }
}
