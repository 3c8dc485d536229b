//! The archiving of closed days by replicas with a gap, or after a forced recovery.

use super::*;
use crate::journal_copy::CopyName;
use crate::testing::{TestLog, create_order, create_request};
use lotus_journal::{FileSystem, get_next_fork_term};
use lotus_ledger::{Command, EntryHeader, MarketCommand, encoding::Item};
use lotus_types::{PartitionId, Side, Timestamp};

const ARCHIVE_DIRECTORY: &str = "/archive";

fn append_order(log: &mut TestLog, quantity: u64) {
    log.append_actions(1, [create_order(quantity, Side::Sell, quantity)]);
}

/// Returns the last index of the day.
fn end_day(log: &mut TestLog, day_number: u32) -> u64 {
    let end = MarketCommand::EndDay { day_number, scheduled_time: None };
    log.append_commands(
        [end].into_iter().chain([MarketCommand::Advance(0); 4]).map(Command::Market),
    );
    log.append_commands([Command::Market(MarketCommand::FinishDay)]);
    log.get_history().get_last_index()
}

fn fork_log(log: &TestLog, directory: &str) -> TestLog {
    let mut fork = log.copy_to_directory(directory);
    fork.term = get_next_fork_term(log.term);
    fork.append_generation(log.get_history().get_last_index() + 1);
    fork
}

/// Runs the retention of `log`, the replica on `node`, for the closed days of `complete_log`.
fn run_retention(log: &TestLog, node: u16, complete_log: &TestLog) -> Result<(), HistoryError> {
    finish_days(create_closed_days(log, node, complete_log))
}

/// Every closed day has expired.
fn create_closed_days(log: &TestLog, node: u16, complete_log: &TestLog) -> ClosedDays {
    let history = complete_log.get_history();
    let mut replay = load_latest_state(&history.log, 1, |_| true).unwrap();
    replay.ledger.set_amendments(&history.amendments).unwrap();
    apply_log(&mut replay, &history.log, &mut (), |_, _| Ok(true)).unwrap();
    let ends = list_period_ends(&replay.ledger);
    let goal = RetentionGoal { boundary: find_due_boundary(&ends, 0), ..RetentionGoal::default() };
    ClosedDays::new(
        log.get_history(),
        ends,
        CopyName { partition: PartitionId(0), partition_count: 1, node },
        Some(ARCHIVE_DIRECTORY.into()),
        goal,
        Default::default(),
    )
}

fn finish_days(mut days: ClosedDays) -> Result<(), HistoryError> {
    while days.get_next_queue().is_some() {
        days.run_step()?;
    }
    Ok(())
}

fn list_archived_days(log: &TestLog) -> Vec<String> {
    log.disk.list_directory(ARCHIVE_DIRECTORY.as_ref()).unwrap_or_default()
}

/// Returns a log with `day_count` closed days, and a replica of it with a gap in day 1.
fn create_replica_with_gap(day_count: u32) -> (TestLog, TestLog) {
    let mut log = TestLog::new();
    let replica = log.copy_to_directory("/replica");
    (1..=3).for_each(|quantity| append_order(&mut log, quantity));
    let index = log.get_history().get_last_index();
    replica.archive.write_snapshot(index, &log.apply_entries(&mut ()).encode_snapshot()).unwrap();
    for day_number in 1..=day_count {
        end_day(&mut log, day_number);
    }
    replica.archive.append(&log.archive.read(index, usize::MAX).unwrap()).unwrap();
    (log, replica)
}

#[test]
fn frees_a_disk_that_has_no_space_for_the_snapshot_at_a_cut() {
    check_cut_on_full_disk(&[1, 201, 401], false);
}

#[test]
fn replaces_its_only_snapshot_if_the_earlier_files_free_too_little() {
    check_cut_on_full_disk(&[1], true);
}

/// No replica may replace its snapshot while another is down.
#[test]
#[should_panic(expected = "a snapshot needs")]
fn known_issue_retention_never_frees_disk_beside_large_book() {
    check_cut_on_full_disk(&[1], false);
}

/// Writes a snapshot after the 200 orders from each of `first_ids`.
fn check_cut_on_full_disk(first_ids: &[u64], may_replace_snapshot: bool) {
    let mut log = TestLog::new();
    for &first_id in first_ids {
        log.append_actions(1, (first_id..first_id + 200).map(|id| create_order(id, Side::Sell, 1)));
        let (index, state) = (log.get_history().get_last_index(), log.apply_entries(&mut ()));
        log.archive.write_snapshot(index, &state.encode_snapshot()).unwrap();
    }
    log.append_commands([Command::Market(MarketCommand::CutJournal(0))]);
    let cut_index = log.get_history().get_last_index();
    log.disk.set_capacity(Some(log.disk.get_used_bytes() + 1000));
    let create_days = |boundary| {
        let ends = list_period_ends(&log.get_history().advance_state(None).unwrap().ledger);
        let goal = RetentionGoal {
            boundary,
            due_boundary: cut_index,
            may_replace_snapshot,
            ..RetentionGoal::default()
        };
        let name = CopyName { partition: PartitionId(0), partition_count: 1, node: 0 };
        ClosedDays::new(log.get_history(), ends, name, None, goal, Default::default())
    };

    let mut days = create_days(1);
    while days.get_next_queue().is_some() {
        days.run_step().unwrap();
    }
    assert_eq!((days.verified_index, log.archive.get_coverage().first_index), (cut_index, 1));
    let error = finish_days(create_days(cut_index)).unwrap_err();
    assert!(error.to_string().contains("a snapshot needs"), "{error}");
    while log.archive.remove_expired_file().unwrap() {}
    finish_days(create_days(cut_index)).unwrap();

    assert_eq!(log.archive.get_coverage().first_index, cut_index);
}

#[test]
fn replaces_the_copy_of_another_history_with_the_same_last_position() {
    for has_equal_last_entry in [false, true] {
        let original = TestLog::new();
        let [_, expected] = [1, 2].map(|quantity| {
            let mut log = fork_log(&original, &format!("/fork-{quantity}"));
            append_order(&mut log, quantity);
            let cut = MarketCommand::CutJournal(0);
            let padding_count = if has_equal_last_entry { 0 } else { quantity as usize };
            let padding = std::iter::repeat_n(MarketCommand::Advance(0), padding_count);
            log.append_commands(padding.chain([cut]).map(Command::Market));
            run_retention(&log, 0, &log).unwrap();
            log.archive.read(1, usize::MAX).unwrap()
        });

        let name = "day-000001-part-000001";
        assert_eq!(list_archived_days(&original), [name, &format!("superseded-1-{name}")]);
        let history = original.get_history();
        let copies = history.open_archived_parts(ARCHIVE_DIRECTORY.as_ref(), PartitionId(0), 1);
        assert_eq!(copies[0].read(1, usize::MAX).unwrap(), expected);
    }
}

/// Replays the archived parts of day 1, and then the entries of `log` from its first index on.
fn replay_archived_day(log: &TestLog) -> Vec<u8> {
    let mut history = log.get_history();
    let copies = history.open_archived_parts(ARCHIVE_DIRECTORY.as_ref(), PartitionId(0), 1);
    let first_index = log.archive.get_coverage().first_index;
    history.log.archive = log.copy_from_snapshot(first_index).archive;
    history.log.archive.append(&log.archive.read(first_index + 1, usize::MAX).unwrap()).unwrap();
    history.log.archive.set_first_index(first_index).unwrap();
    let ArchivedReplay { mut replay, parts } = history.start_archived_replay(&copies).unwrap();
    replay.ledger.set_amendments(&history.amendments).unwrap();
    apply_log(&mut replay, &history.extend_log(&parts), &mut (), |_, _| Ok(true)).unwrap();
    replay.encode_snapshot()
}

#[test]
fn finds_the_trades_of_a_cut_day_after_later_periods_have_been_removed() {
    let mut log = TestLog::new();
    append_order(&mut log, 1);
    log.append_actions(2, [create_order(1, Side::Buy, 1)]);
    log.append_commands([Command::Market(MarketCommand::CutJournal(0))]);
    end_day(&mut log, 1);
    end_day(&mut log, 2);
    log.append_commands([Command::Market(MarketCommand::CutJournal(1))]);
    run_retention(&log, 0, &log).unwrap();
    assert_eq!(list_archived_days(&log).len(), 4);
    let history = log.get_history();

    let copies = history.open_archived_parts(ARCHIVE_DIRECTORY.as_ref(), PartitionId(0), 1);
    let mut archived = history.start_archived_replay(&copies).unwrap();
    let query = TradeQuery { day_number: 1, firm: None, after_index: 0, includes_orders: false };
    let page = history.find_archived_trades(&mut archived, query).unwrap();

    assert_eq!((page.sides.len(), page.has_day_ended), (2, true));
}

#[test]
fn traces_from_one_start_if_retention_removes_a_day_between_the_passes() {
    let mut log = TestLog::new();
    append_order(&mut log, 7);
    log.append_actions(2, [create_order(1, Side::Buy, 7)]);
    end_day(&mut log, 1);
    let filter = crate::trace::TraceFilter { id: "7".to_owned(), symbol: None, session: None };
    let mut search =
        TraceSearch::new(log.get_history(), TraceQuery { filter, first_day_number: 1 });
    while search.count_results() == 0 {
        assert!(search.run_step().unwrap().is_none());
    }

    run_retention(&log, 0, &log).unwrap();
    let traces = std::iter::repeat_with(|| search.run_step().unwrap()).flatten().next().unwrap();

    assert_eq!(Vec::from_iter(traces.iter().map(|trace| trace.get_state())), []);
}

#[test]
fn reads_the_archived_part_of_a_discarded_history_only_up_to_the_retained_history() {
    let mut discarded = TestLog::new();
    append_order(&mut discarded, 1);
    let start = discarded.apply_entries(&mut ());
    let mut log = fork_log(&discarded, "/fork");
    append_order(&mut discarded, 66);
    discarded.append_commands([Command::Market(MarketCommand::CutJournal(0))]);
    run_retention(&discarded, 1, &discarded).unwrap();
    (2..=4).for_each(|quantity| append_order(&mut log, quantity));
    let expected = log.apply_entries(&mut ()).encode_snapshot();
    log.archive.write_snapshot(start.ledger.applied_index, &start.encode_snapshot()).unwrap();
    log.archive.set_first_index(start.ledger.applied_index).unwrap();

    assert!(replay_archived_day(&log) == expected);
}

#[test]
fn fills_a_gap_from_a_diverged_replica_only_before_the_fork() {
    let mut discarded = TestLog::new();
    let replicas = ["/early-gap", "/late-gap"].map(|path| discarded.copy_to_directory(path));
    (1..=3).for_each(|quantity| append_order(&mut discarded, quantity));
    let fork_index = discarded.get_history().get_last_index();
    let mut log = fork_log(&discarded, "/fork");
    (66..=69).for_each(|quantity| append_order(&mut discarded, quantity));
    (4..=9).for_each(|quantity| append_order(&mut log, quantity));

    for (replica, index) in replicas.iter().zip([fork_index, fork_index + 2]) {
        replica.archive.write_snapshot(index, b"state").unwrap();
        replica.archive.append(&log.archive.read(index, usize::MAX).unwrap()).unwrap();
        let (mut view, mut entries) = (replica.get_history().log, Vec::new());
        view.other_archives = vec![SharedPrefix::find(&replica.archive, &discarded.archive)];

        let result = view.visit_entries(1, |entry| {
            entries.push(entry.clone());
            Ok(std::ops::ControlFlow::Continue(()))
        });

        let expected = (index == fork_index).then(|| log.archive.read(1, usize::MAX).unwrap());
        assert_eq!(result.ok().map(|()| entries), expected);
    }
}

#[test]
fn reads_archived_parts_beside_a_copy_with_any_damaged_file() {
    let mut log = TestLog::new();
    for cut_count in 0..2 {
        (1..=1000).for_each(|id| append_order(&mut log, u64::from(cut_count) * 1000 + id));
        log.append_commands([Command::Market(MarketCommand::CutJournal(cut_count))]);
    }
    let expected = log.apply_entries(&mut ()).encode_snapshot();
    run_retention(&log.copy_to_directory("/replica"), 1, &log).unwrap();
    run_retention(&log, 0, &log).unwrap();

    for (path, length) in log.disk.list_files() {
        if path.starts_with(ARCHIVE_DIRECTORY) && length > 0 {
            log.disk.corrupt_byte(&path, length / 2).unwrap();
            assert!(replay_archived_day(&log) == expected, "{path:?}");
            // The second inversion restores the byte.
            log.disk.corrupt_byte(&path, length / 2).unwrap();
        }
    }
}

#[test]
fn supersedes_the_copy_of_another_node_with_the_same_fork_count() {
    let original = TestLog::new();
    for node in [1, 2] {
        let mut log = fork_log(&original, &format!("/fork-{node}"));
        (1..=node).for_each(|quantity| append_order(&mut log, quantity.into()));
        end_day(&mut log, 1);
        run_retention(&log, node, &log).unwrap();
    }

    let names = original.disk.list_directory("/archive/day-000001".as_ref()).unwrap();
    assert_eq!(names, ["partition-0-of-1-node-2"]);
}

#[test]
fn supersedes_a_copy_that_ends_before_its_day_starts() {
    let mut discarded = TestLog::new();
    let mut log = fork_log(&discarded, "/fork");
    let cut_index = end_day(&mut discarded, 1) + 1;
    discarded.append_commands([Command::Market(MarketCommand::CutJournal(0))]);
    run_retention(&discarded, 1, &discarded).unwrap();
    (1..=2000).for_each(|quantity| append_order(&mut log, quantity));

    for day_number in [1, 2] {
        end_day(&mut log, day_number);
        run_retention(&log, 0, &log).unwrap();
        while log.archive.remove_expired_file().unwrap() {}
        assert!(!log.archive.contains_entry(cut_index));
    }

    let superseded = ["superseded-1-day-000001", "superseded-1-day-000002-part-000001"];
    assert_eq!(list_archived_days(&log), [["day-000001", "day-000002"], superseded].concat());
}

#[test]
fn supersedes_only_the_discarded_pieces_of_an_incomplete_day() {
    let mut discarded = TestLog::new();
    let replica = discarded.copy_to_directory("/replica");
    (1..=3).for_each(|quantity| append_order(&mut discarded, quantity));
    let (index, mut log) =
        (discarded.get_history().get_last_index(), fork_log(&discarded, "/fork"));
    let snapshot = discarded.apply_entries(&mut ()).encode_snapshot();
    replica.archive.write_snapshot(index, &snapshot).unwrap();
    end_day(&mut discarded, 1);
    replica.archive.append(&discarded.archive.read(index, usize::MAX).unwrap()).unwrap();
    let mut days = create_closed_days(&replica, 1, &discarded);
    days.goal.lost_gaps = replica.archive.get_coverage().gaps;
    finish_days(days).unwrap();

    end_day(&mut log, 1);
    run_retention(&log, 0, &log).unwrap();

    let superseded = "superseded-1-incomplete-day-000001-from-5";
    assert_eq!(list_archived_days(&log), ["day-000001", "incomplete-day-000001", superseded]);
}

#[test]
fn supersedes_an_unreplayable_copy_of_a_discarded_history() {
    let mut discarded = TestLog::new();
    let mut log = fork_log(&discarded, "/fork");
    let indexes = 2..=end_day(&mut discarded, 1);
    let path = "/archive/unreplayable-day-000001/partition-0-of-1-node-1";
    let mut copy = discarded.archive.start_copy(path.as_ref(), indexes, Vec::new()).unwrap();
    copy.omit_snapshot();
    while copy.copy_part().unwrap() {}
    copy.finish().unwrap();

    end_day(&mut log, 1);
    run_retention(&log, 0, &log).unwrap();

    assert_eq!(list_archived_days(&log), ["day-000001", "superseded-1-unreplayable-day-000001"]);
}

#[test]
fn supersedes_the_copy_of_a_day_that_the_new_history_skips() {
    let mut discarded = TestLog::new();
    end_day(&mut discarded, 1);
    let mut log = fork_log(&discarded, "/fork");
    append_order(&mut discarded, 1);
    end_day(&mut discarded, 2);
    run_retention(&discarded, 1, &discarded).unwrap();

    log.append_commands([Command::Market(MarketCommand::SkipDay(lotus_types::Timestamp(1)))]);
    end_day(&mut log, 3);
    run_retention(&log, 0, &log).unwrap();

    assert_eq!(list_archived_days(&log), ["day-000001", "day-000003", "superseded-1-day-000002"]);
}

#[test]
fn leaves_no_unfinished_copy_in_the_directory_of_a_day_and_resumes_after_any_step() {
    for step_count in 1.. {
        let mut log = TestLog::new();
        append_order(&mut log, 1);
        end_day(&mut log, 1);
        let mut days = create_closed_days(&log, 0, &log);
        for _ in 0..step_count {
            if days.get_next_queue().is_none() {
                return;
            }
            days.run_step().unwrap();
        }
        let list_names = |path: &str| log.disk.list_directory(path.as_ref()).unwrap_or_default();

        for name in list_names("/archive/day-000001") {
            let names = list_names(&format!("/archive/day-000001/{name}/log"));
            assert_eq!(names, ["manifest"], "step_count {step_count}");
        }
        run_retention(&log, 0, &log).unwrap();
        assert_eq!(list_archived_days(&log), ["day-000001"]);
    }
}

#[test]
fn starts_no_copy_of_a_day_with_a_gap() {
    let (log, replica) = create_replica_with_gap(1);

    assert!(run_retention(&replica, 0, &log).unwrap_err().is_temporary());

    assert_eq!(list_archived_days(&log), [""; 0]);
}

#[test]
fn copies_every_held_entry_before_it_removes_a_day_with_a_lost_gap() {
    let (log, replica) = create_replica_with_gap(2);
    let mut days = create_closed_days(&replica, 0, &log);
    days.goal.lost_gaps = replica.archive.get_coverage().gaps;

    finish_days(days).unwrap();

    let expected = ["day-000002", "incomplete-day-000001", "incomplete-day-000001-from-5"];
    assert_eq!(list_archived_days(&log), expected);
    let copies =
        day_copy::open_copies(&log.archive, ARCHIVE_DIRECTORY.as_ref(), "", PartitionId(0));
    let ranges = copies.unwrap().into_iter().flat_map(|(_, copy)| copy.list_held_ranges(&(1..=9)));
    assert_eq!(Vec::from_iter(ranges), [7..=9, 1..=2, 5..=7]);
    assert_eq!(replica.archive.get_coverage().first_index, 9);
}

#[test]
fn copies_the_entries_between_a_lost_gap_and_the_next_snapshot() {
    // The gap is 3..=4, and the days end at 8, 10 and 12.
    let cases = [
        (Some(6), vec!["day-000002", "incomplete-day-000001-from-6"], vec![5..=6]),
        (Some(9), vec!["incomplete-day-000002-from-9"], vec![5..=8, 8..=9]),
        (None, vec![], vec![5..=8, 8..=10, 10..=12]),
    ];
    for (snapshot_index, mut expected_names, expected_ranges) in cases {
        let mut log = TestLog::new();
        let replica = log.copy_to_directory("/replica");
        (1..=4).for_each(|quantity| append_order(&mut log, quantity));
        (1..=3).for_each(|day_number| _ = end_day(&mut log, day_number));
        // An append after a gap requires a snapshot.
        replica.archive.write_snapshot(5, &[]).unwrap();
        replica.archive.append(&log.archive.read(5, usize::MAX).unwrap()).unwrap();
        replica.archive.remove_snapshot(5).unwrap();
        if let Some(index) = snapshot_index {
            let mut history = log.get_history();
            history.log.archived_index = index;
            let snapshot = history.advance_state(None).unwrap().encode_snapshot();
            replica.archive.write_snapshot(index, &snapshot).unwrap();
            expected_names.push("day-000003");
        }
        let create_days = || {
            let mut days = create_closed_days(&replica, 0, &log);
            days.goal.lost_gaps = vec![3..=4];
            days
        };

        // A restart after each number of steps interrupts the copies in every stage.
        for step_count in 1..40 {
            let mut days = create_days();
            (0..step_count).for_each(|_| days.run_step().unwrap());
        }
        finish_days(create_days()).unwrap();

        let (mut names, prefix) = (list_archived_days(&log), "unreplayable-");
        names.retain(|name| !name.starts_with(prefix));
        expected_names.push("incomplete-day-000001");
        expected_names.sort_unstable();
        assert_eq!(names, expected_names);
        let copies =
            day_copy::open_copies(&log.archive, ARCHIVE_DIRECTORY.as_ref(), prefix, PartitionId(0));
        let ranges =
            copies.unwrap().into_iter().flat_map(|(_, copy)| copy.list_held_ranges(&(1..=12)));
        assert_eq!(Vec::from_iter(ranges), expected_ranges);
        assert_eq!(replica.archive.get_coverage().first_index, snapshot_index.map_or(1, |_| 12));
    }
}

#[test]
fn copies_the_snapshot_at_the_end_of_a_lost_gap_with_the_entries_after_it() {
    // The days end at 6, 9 and 12.
    for (snapshot_index, name) in
        [(9, "incomplete-day-000003"), (10, "incomplete-day-000003-from-10")]
    {
        let mut log = TestLog::new();
        let replica = log.copy_to_directory("/replica");
        append_order(&mut log, 9);
        for day_number in 1..=3 {
            append_order(&mut log, day_number.into());
            end_day(&mut log, day_number);
        }
        let mut history = log.get_history();
        history.log.archived_index = snapshot_index;
        let snapshot = history.advance_state(None).unwrap().encode_snapshot();
        replica.archive.write_snapshot(snapshot_index, &snapshot).unwrap();
        replica.archive.append(&log.archive.read(snapshot_index + 1, usize::MAX).unwrap()).unwrap();
        let create_days = || {
            let mut days = create_closed_days(&replica, 0, &log);
            days.goal.lost_gaps = vec![3..=snapshot_index];
            days
        };

        for step_count in 1..40 {
            let mut days = create_days();
            (0..step_count).for_each(|_| days.run_step().unwrap());
        }
        finish_days(create_days()).unwrap();

        assert_eq!(replica.archive.get_coverage().first_index, 12);
        assert_eq!(
            list_archived_days(&log),
            ["incomplete-day-000001", name, "unreplayable-day-000002"]
        );
        let markers = log.disk.list_directory("/archive/unreplayable-day-000002".as_ref());
        assert_eq!(markers.unwrap(), ["lost-partition-0"]);
        let copies =
            day_copy::open_copies(&log.archive, ARCHIVE_DIRECTORY.as_ref(), name, PartitionId(0));
        let (_, copy) = copies.unwrap().remove(0);
        assert_eq!(copy.get_coverage().first_index, snapshot_index);
        assert_eq!(copy.read_snapshot(snapshot_index).unwrap(), snapshot);
        assert_eq!(copy.list_held_ranges(&(1..=12)), [snapshot_index + 1..=12]);
    }
}

#[test]
fn finds_the_trades_of_a_day_that_ends_before_a_lost_gap() {
    let mut log = TestLog::new();
    let append_trade = |log: &mut TestLog, order_id| {
        log.append_actions(1, [create_order(order_id, Side::Buy, 5)]);
        log.append_actions(2, [create_order(order_id, Side::Sell, 5)]);
    };
    append_trade(&mut log, 1);
    end_day(&mut log, 1);
    let replica = log.copy_to_directory("/replica");
    append_trade(&mut log, 2);
    append_trade(&mut log, 3);
    let index = log.get_history().get_last_index();
    replica.archive.write_snapshot(index, &log.apply_entries(&mut ()).encode_snapshot()).unwrap();
    end_day(&mut log, 2);
    replica.archive.append(&log.archive.read(index, usize::MAX).unwrap()).unwrap();
    replica.archive.set_lost_gaps(replica.archive.get_coverage().gaps);

    let [first_day, second_day] = [1, 2].map(|day_number| {
        replica.get_history().find_trades(TradeQuery {
            day_number,
            firm: None,
            after_index: 0,
            includes_orders: false,
        })
    });

    let page = first_day.unwrap();
    assert_eq!((page.sides.len(), page.has_day_ended), (2, true));
    assert!(matches!(second_day, Err(HistoryError::Expired(_))), "{second_day:?}");
}

#[test]
fn traces_the_orders_before_a_lost_gap() {
    let mut log = TestLog::new();
    log.append_actions(1, [create_order(1, Side::Buy, 5)]);
    log.append_actions(2, [create_order(2, Side::Sell, 5)]);
    end_day(&mut log, 1);
    let phase = lotus_types::TradingPhase::Continuous;
    let open = MarketCommand::SetPhase { phase, scheduled_time: None };
    log.append_commands([open, MarketCommand::Advance(0)].map(Command::Market));
    log.append_actions(1, [create_order(3, Side::Buy, 5), create_order(4, Side::Buy, 5)]);
    let replica = log.copy_to_directory("/replica");
    log.append_actions(2, [create_order(5, Side::Sell, 5)]);
    log.append_actions(1, [create_order(6, Side::Buy, 5)]);
    let index = log.get_history().get_last_index();
    replica.archive.write_snapshot(index, &log.apply_entries(&mut ()).encode_snapshot()).unwrap();
    log.append_actions(2, [create_order(7, Side::Sell, 5)]);
    replica.archive.append(&log.archive.read(index, usize::MAX).unwrap()).unwrap();
    replica.archive.set_lost_gaps(replica.archive.get_coverage().gaps);

    let states = ["1", "3", "4", "5", "7"].map(|id| {
        let filter = crate::TraceFilter { id: id.to_owned(), symbol: None, session: None };
        let query = TraceQuery { filter, first_day_number: 1 };
        let mut search = TraceSearch::new(replica.get_history(), query);
        let traces = std::iter::repeat_with(|| search.run_step().unwrap()).flatten().next();
        format!("{:?}", Vec::from_iter(traces.unwrap().iter().map(|trace| trace.get_state())))
    });

    assert_eq!(states, ["[Filled]", "[Unknown]", "[Unknown, Filled]", "[]", "[Filled]"]);
}

#[test]
fn finds_the_forced_entries_that_a_term_of_the_same_fork_has_replaced() {
    let mut log = TestLog::new();
    let (term, index) = (log.term, log.get_history().get_last_index() + 2);
    (1..=3).for_each(|quantity| append_order(&mut log, quantity));
    log.term = get_next_fork_term(term);
    append_order(&mut log, 4);
    let find_entries = |first_index, term, fork_count| {
        let starts = [lotus_replication::TermStart { term, index, previous_term: 0 }];
        log.get_history().log.find_uncommitted_entries(first_index, &starts, fork_count).unwrap()
    };

    assert_eq!(find_entries(index - 1, term + 1, 0), Some(index..index + 2));
    assert_eq!(find_entries(index - 1, term, 0), None, "the entry itself has committed");
    assert_eq!(find_entries(index - 1, log.term, 0), None, "the term is of another fork");
    assert_eq!(find_entries(index + 1, term + 1, 0), None, "it contradicts a committed entry");
    assert_eq!(find_entries(index - 1, term + 1, 1), None, "a generation has published them");
}

#[test]
fn counts_no_day_toward_retention_that_has_ended_without_opening() {
    let mut log = TestLog::new();
    log.append_commands([Command::SetRules(4)]);
    for day_number in [1, 2] {
        let end = MarketCommand::Day(day_number, lotus_days::DayCommand::EndOnRequest);
        let steps = [MarketCommand::Advance(0); 4].into_iter().chain([MarketCommand::FinishDay]);
        log.append_commands([end].into_iter().chain(steps).map(Command::Market));
    }

    let ends = list_period_ends(&log.apply_entries(&mut ()).ledger);

    assert_eq!(Vec::from_iter(ends.iter().map(|end| end.is_counted)), [true, false]);
}

/// `lotus-journal` has its own description of the request record, which must stay current.
#[test]
fn compresses_ordinary_requests_to_less_than_half() {
    let (mut data, mut compressed) = (Vec::new(), Vec::new());
    EntryHeader::Commands { timestamp: Timestamp(1 << 60) }.append_to(&mut data);
    for id in 1..=100 {
        Command::Request(create_request(1, create_order(id, Side::Sell, id))).append_to(&mut data);
    }

    lotus_journal::format::CompressionState::default().compress_data(&data, &mut compressed);

    assert!(compressed.len() < data.len() / 2, "{} bytes", compressed.len());
}
