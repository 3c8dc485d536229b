//! Queries at the start of the retained history, of a gap-free range, and of a generation.

use super::*;
use crate::testing::{TestLog, create_order, create_request};
use lotus_journal::ForcedRange;
use lotus_ledger::{Command, GenerationStart, ItchChannel, MarketCommand};
use lotus_types::{Action, FirmId, Side, TimeInForce, TradingPhase};

fn append_trade(log: &mut TestLog, quantity: u64) {
    log.append_actions(1, [create_order(quantity, Side::Sell, quantity)]);
    log.append_actions(2, [create_order(quantity, Side::Buy, quantity)]);
}

fn create_carried_order(order_id: u64) -> Action {
    let mut order = create_order(order_id, Side::Buy, 10);
    if let Action::New { time_in_force, .. } = &mut order {
        *time_in_force = TimeInForce::GoodTillCancel;
    }
    order
}

/// Returns a log with a carried order and a trade on day 2, and the index that ends day 1. That
/// entry also has a rejected order of day 2, as it can in format 2.
fn create_second_day() -> (TestLog, u64) {
    let (mut log, order) = (TestLog::new(), create_carried_order(1));
    log.append_actions(3, [order]);
    let end = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
    log.append_commands(
        [end].into_iter().chain([MarketCommand::Advance(0); 4]).map(Command::Market),
    );
    let request = Command::Request(create_request(4, order));
    log.append_commands([Command::Market(MarketCommand::FinishDay), request]);
    let index = log.get_history().get_last_index();
    let open = MarketCommand::SetPhase { phase: TradingPhase::Continuous, scheduled_time: None };
    log.append_commands([open, MarketCommand::Advance(0)].map(Command::Market));
    append_trade(&mut log, 4);
    log.write_snapshots(u64::MAX / 2);
    assert_eq!(log.archive.list_snapshots(), [index]);
    (log, index)
}

#[test]
fn finds_the_trades_of_the_oldest_retained_day() {
    let (log, index) = create_second_day();
    log.archive.set_first_index(index).unwrap();

    let [removed, retained] = [1, 2].map(|day_number| {
        log.get_history().find_trades(TradeQuery {
            day_number,
            firm: None,
            after_index: 0,
            includes_orders: false,
        })
    });

    assert!(matches!(removed, Err(HistoryError::Expired(_))));
    assert_eq!(retained.unwrap().sides.len(), 2);
}

#[test]
fn finds_the_itch_session_of_the_oldest_retained_day_from_each_position() {
    let (log, index) = create_second_day();
    let start = log.apply_entries(&mut ()).ledger.itch.sessions.find_positions(2).unwrap().start;
    let channel = ItchChannel { partition: lotus_types::PartitionId(0), partition_count: 1 };
    let find_messages =
        |position| log.get_history().find_itch_messages(channel, position..u64::MAX);
    let expected = find_messages(start).unwrap();

    log.archive.set_first_index(index).unwrap();

    assert!(matches!(find_messages(start - 1), Err(HistoryError::Expired(_))));
    for offset in 0..expected.len() {
        let actual = find_messages(start + offset as u64).unwrap();
        assert!(!actual.is_empty() && expected[offset..].starts_with(&actual), "{actual:?}");
    }
}

#[test]
fn finds_the_whole_start_of_a_day_with_one_replay() {
    const ORDER_COUNT: u64 = 70_000;
    let mut log = TestLog::new();
    log.append_actions(3, (1..=ORDER_COUNT).map(create_carried_order));
    let end = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
    let steps = std::iter::repeat_n(MarketCommand::Advance(0), 5000);
    log.append_commands([end].into_iter().chain(steps).map(Command::Market));
    log.append_commands([Command::Market(MarketCommand::FinishDay)]);
    let itch = log.apply_entries(&mut ()).ledger.itch;
    let start = itch.sessions.find_positions(2).unwrap().start;
    let channel = ItchChannel { partition: lotus_types::PartitionId(0), partition_count: 1 };

    let messages = log.get_history().find_itch_messages(channel, start..u64::MAX).unwrap();

    assert!(itch.get_next_position() - start > ORDER_COUNT);
    assert_eq!(messages.len() as u64, itch.get_next_position() - start);
}

#[test]
fn fails_a_trace_whose_first_day_is_in_a_gap() {
    let (log, index) = create_second_day();
    let start_trace = |log: &TestLog, first_day_number| {
        let filter = crate::trace::TraceFilter { id: "1".to_owned(), symbol: None, session: None };
        TraceSearch::new(log.get_history(), TraceQuery { filter, first_day_number }).run_step()
    };
    let log = log.copy_from_snapshot(index);

    assert!(start_trace(&log, 1).is_err_and(|error| error.is_temporary()));
    start_trace(&log, 2).unwrap();
    log.archive.set_first_index(index).unwrap();
    start_trace(&log, 1).unwrap();
}

#[test]
fn numbers_the_drop_copies_of_a_renumbered_entry_in_its_generation() {
    let mut log = TestLog::new();
    append_trade(&mut log, 1);
    let first_index = log.get_history().get_last_index();
    append_trade(&mut log, 2);
    log.append_generation(first_index);

    let copies = log.get_history().find_drop_copies(FirmId(2), 1001..u64::MAX).unwrap();

    let numbers = Vec::from_iter(copies.iter().map(|copy| [copy.number, copy.report.number]));
    assert_eq!(numbers, [1001, 1002, 1003, 1004].map(|number| [number; 2]));
}

#[test]
fn renumbers_no_entry_up_to_the_newest_snapshot_before_the_end_of_a_forced_range() {
    let (log, index) = create_second_day();
    let view = log.get_history().log;
    let find_first_index = |first_index, end_index| {
        view.find_first_forced_index(ForcedRange::new(first_index, end_index), 0).unwrap()
    };

    assert_eq!(find_first_index(2, index + 3), Some(index + 1));
    assert_eq!(find_first_index(index + 2, index + 3), Some(index + 2));
    assert_eq!(find_first_index(2, index), Some(2));
}

#[test]
fn removes_a_renumbered_snapshot_only_if_the_entries_can_replace_it() {
    for is_first in [false, true] {
        let (mut log, index) = create_second_day();
        log.archive.set_first_index(if is_first { index } else { 1 }).unwrap();
        log.append_generation(index);

        let result = rebuild_partition(&log.get_history().log, &Default::default(), 1);

        assert_eq!([result.is_err(), log.archive.list_snapshots() == [index]], [is_first; 2]);
    }
}

#[test]
fn replaces_a_snapshot_of_a_discarded_history_that_the_log_has_passed() {
    // Entry 3 starts a fork, 4 starts its generation, 5 has an order, and 6 has no data.
    for index in 4..=6 {
        let (mut lost_log, mut log) = (TestLog::new(), TestLog::new());
        (3..=index).for_each(|id| lost_log.append_actions(1, [create_order(id, Side::Sell, 1)]));
        log.term = lotus_journal::get_next_fork_term(log.term);
        let term = log.term;
        let create_entry = |index| lotus_journal::Entry { index, term, ..Default::default() };
        log.archive.append(&[create_entry(3)]).unwrap();
        log.archive.write_snapshot(3, &log.apply_entries(&mut ()).encode_snapshot()).unwrap();
        let start = GenerationStart {
            fork_count: 1,
            wall_time_us: 1000,
            first_index: None,
            id: Default::default(),
        };
        log.append_commands([Command::StartGeneration(start)]);
        log.append_actions(2, [create_order(1, Side::Buy, 1)]);
        log.archive.append(&[create_entry(6)]).unwrap();
        let lost_snapshot = lost_log.apply_entries(&mut ()).encode_snapshot();
        log.archive.write_snapshot(index, &lost_snapshot).unwrap();

        let actual = rebuild_partition(&log.get_history().log, &Default::default(), 1).unwrap();

        assert!(actual.replay.encode_snapshot() == log.apply_entries(&mut ()).encode_snapshot());
        assert_eq!(log.archive.list_snapshots(), [3]);
    }
}

#[test]
fn finds_the_trades_of_a_day_whose_first_part_is_only_archived() {
    let [(mut log, index), (copy, _)] = [(); 2].map(|()| {
        let mut log = TestLog::new();
        log.append_sweep(400);
        log.append_commands([Command::Market(MarketCommand::CutJournal(0))]);
        log.write_snapshots(u64::MAX / 2);
        let index = log.get_history().get_last_index();
        (log, index)
    });
    append_trade(&mut log, 1);
    log.archive.set_first_index(index).unwrap();
    let history = log.get_history();

    let mut archived = history.start_archived_replay(&[copy.archive]).unwrap();
    let query = TradeQuery { day_number: 1, firm: None, after_index: 0, includes_orders: false };
    let first_page = history.find_archived_trades(&mut archived, query).unwrap();
    let query = TradeQuery { after_index: first_page.next_index.unwrap(), ..query };
    let last_page = history.find_archived_trades(&mut archived, query).unwrap();

    assert_eq!(first_page.sides.len() + last_page.sides.len(), 80_002);
}
