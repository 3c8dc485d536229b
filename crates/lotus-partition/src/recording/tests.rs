//! Recorded output against a replay of the log.

use super::store::{ChunkList, ChunkStore};
use super::*;
use crate::history::{DaySummary, Ring, TraceQuery, TraceSearch, TradeQuery};
use crate::testing::{TestLog, create_order};
use crate::trace::TraceFilter;
use lotus_journal::{FileSystem, OpenMode};
use lotus_ledger::{Command, ItchChannel, MarketCommand, RoutedReport};
use lotus_types::*;
use std::path::PathBuf;

const CHANNEL: ItchChannel = ItchChannel { partition: PartitionId(0), partition_count: 1 };
const ROUND_COUNT: u64 = 150;

/// Sessions 1 and 2 trade in every round, and session 3 gives its one order a new id.
fn create_log() -> TestLog {
    let mut log = TestLog::new();
    log.append_actions(3, [create_order(1000, Side::Buy, 1)]);
    for round in 1..=ROUND_COUNT {
        let (order_id, new_order_id) = (OrderId(999 + round), OrderId(1000 + round));
        let (side, price, quantity) = (Side::Buy, Price(10), Quantity(round));
        log.append_actions(3, [Action::Replace { order_id, new_order_id, side, price, quantity }]);
        log.append_actions(1, [create_order(round, Side::Sell, 3)]);
        let cancels =
            [round, u64::MAX].map(|id| Action::Cancel { order_id: OrderId(id), side: Side::Sell });
        log.append_actions(2, [create_order(u64::MAX - round, Side::Buy, 2)]);
        log.append_actions(1, cancels);
    }
    log
}

fn create_store(log: &TestLog) -> ChunkStore {
    let stamp = compute_stamp(&log.archive, &log.apply_entries(&mut ()).ledger);
    ChunkStore { archive: log.archive.clone(), stamp, max_chunk_length: 1024 }
}

/// Fills every gap of `chunks`, and returns a history that reads them.
fn record_history(log: &TestLog, chunks: &mut ChunkList) -> History {
    let (store, mut history) = (create_store(log), log.get_history());
    history.days = DaySummary::new(&log.apply_entries(&mut ()).ledger);
    store.update_chunks(chunks, &[]).unwrap();
    while let Some(new_chunks) = store.fill_gap(chunks, history.get_last_index(), &history).unwrap()
    {
        chunks.extend(new_chunks);
        store.update_chunks(chunks, &[]).unwrap();
    }
    history.chunks.stored = Arc::new(chunks.clone());
    history
}

fn get_path(chunk: &chunk_file::StoredChunk) -> PathBuf {
    format!("/data/group-0/output-{}", chunk.get_name()).into()
}

#[test]
fn answers_from_the_chunks_without_reading_the_log() {
    let (log, mut chunks) = (create_log(), Vec::new());
    let history = record_history(&log, &mut chunks);
    assert_eq!(history.compare_recording(CHANNEL).unwrap(), Vec::<String>::new());
    let first_page = history.find_itch_messages(CHANNEL, 1..20).unwrap();
    for name in log.disk.list_directory("/data/group-0".as_ref()).unwrap() {
        if name.starts_with("entries") {
            log.disk.remove_file(format!("/data/group-0/{name}").as_ref()).unwrap();
        }
    }

    assert!(chunks.len() > 10, "{} chunks", chunks.len());
    assert_eq!(history.find_feed_messages(7..507).unwrap().len(), 500);
    let position = 1 + first_page.len() as u64;
    assert_eq!(history.find_itch_messages(CHANNEL, position..position + 500).unwrap().len(), 500);
    assert_eq!(history.find_drop_copies(FirmId(3), 100..150).unwrap().len(), 50);
    let query =
        TradeQuery { day_number: 1, firm: Some(FirmId(2)), after_index: 0, includes_orders: false };
    assert_eq!(history.find_trades(query).unwrap().sides.len() as u64, ROUND_COUNT);
    let filter = TraceFilter { id: "1070".to_owned(), symbol: None, session: None };
    let mut search = TraceSearch::new(history, TraceQuery { filter, first_day_number: 1 });
    let traces = search.run_step().unwrap().unwrap();
    assert_eq!(Vec::from_iter(traces.iter().map(|it| it.reports.len() as u64)), [1 + ROUND_COUNT]);
}

#[test]
fn answers_from_the_log_after_an_io_error_in_a_chunk() {
    let (log, mut chunks) = (create_log(), Vec::new());
    let history = record_history(&log, &mut chunks);
    let expected = history.find_feed_messages(7..507).unwrap();
    log.disk.remove_file(&get_path(&chunks[0])).unwrap();
    log.disk.create_directory(&get_path(&chunks[0])).unwrap();

    let actual = history.find_feed_messages(7..507).unwrap();

    assert_eq!(actual, expected);
}

#[test]
fn ends_a_page_inside_the_chunk_of_one_large_command() {
    let mut log = TestLog::new();
    log.append_sweep(400);
    let history = record_history(&log, &mut Vec::new());
    let (mut pages, mut next_index) = (Vec::new(), Some(0));

    while let Some(after_index) = next_index {
        let query = TradeQuery { day_number: 1, firm: None, after_index, includes_orders: true };
        let page = history.find_trades(query).unwrap();
        next_index = page.next_index;
        pages.push(Vec::from_iter(page.sides.iter().map(|side| side.position)));
    }

    assert_eq!(pages.iter().map(Vec::len).max(), Some(1 << 16));
    let report_count = log.apply_entries(&mut ()).ledger.sessions.get_report_count();
    assert!(pages.concat().into_iter().eq(1..=report_count));
}

#[test]
fn gives_the_same_answers_and_records_again_after_any_damage_of_a_chunk() {
    let (log, mut chunks) = (create_log(), Vec::new());
    record_history(&log, &mut chunks);
    for case in 0..48 {
        let history = record_history(&log, &mut chunks);
        let path = get_path(&chunks[case % chunks.len()]);
        let file = log.disk.open_file(&path, OpenMode::Write).unwrap();
        let (length, mut byte) = (file.get_length().unwrap(), [0]);
        let offset = length * case as u64 / 48;
        match case % 4 {
            0 => log.disk.remove_file(&path).unwrap(),
            1 => file.set_length(offset).unwrap(),
            2 => {
                log.disk.rename_file(&get_path(&chunks[(case + 1) % chunks.len()]), &path).unwrap()
            }
            _ => {
                file.read_at(&mut byte, offset).unwrap();
                file.write_at(&[!byte[0]], offset).unwrap();
            }
        }

        assert_eq!(
            history.compare_recording(CHANNEL).unwrap(),
            Vec::<String>::new(),
            "case {case}"
        );

        let is_noticed = chunks.iter().any(|chunk| chunk.is_damaged.load(Ordering::Relaxed));
        assert!(is_noticed || case % 4 == 3, "case {case}");
        let history = record_history(&log, &mut chunks);
        let chunks = history.chunks.list_chunks(&log.archive);
        assert_eq!(
            select_consecutive(&chunks).last().unwrap().span.end.entry_index,
            history.get_last_index()
        );
    }
}

#[test]
fn voids_the_chunks_that_precede_a_generation() {
    let mut log = create_log();
    record_history(&log, &mut Vec::new());
    assert!(!create_store(&log).load_chunks(u64::MAX).unwrap().is_empty());

    log.append_generation(200);

    let mut chunks = create_store(&log).load_chunks(u64::MAX).unwrap();
    assert!(chunks.is_empty() && log.archive.list_derived_files().unwrap().is_empty());
    let history = record_history(&log, &mut chunks);
    assert_eq!(history.compare_recording(CHANNEL).unwrap(), Vec::<String>::new());
}

#[test]
fn serves_no_expired_output_and_removes_its_chunks() {
    let (log, mut chunks) = (create_log(), Vec::new());
    log.write_snapshots(4096);
    let history = record_history(&log, &mut chunks);
    let first_index = log.archive.list_snapshots()[0];

    log.archive.set_first_index(first_index).unwrap();

    assert!(matches!(history.find_feed_messages(1..2), Err(HistoryError::Expired(_))));
    record_history(&log, &mut chunks);
    assert_eq!(chunks[0].span.start.entry_index, first_index);
    assert_eq!(log.archive.list_derived_files().unwrap().len(), chunks.len());
}

#[test]
fn traces_in_one_step_although_the_first_requested_day_has_expired() {
    let mut log = TestLog::new();
    let end_day = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
    let advance = MarketCommand::Advance(0);
    log.append_commands([end_day, advance, advance, MarketCommand::FinishDay].map(Command::Market));
    let first_index = log.get_history().get_last_index();
    log.append_actions(1, [create_order(7, Side::Buy, 5)]);
    log.write_snapshots(u64::MAX / 2);
    let history = record_history(&log, &mut Vec::new());
    log.archive.set_first_index(first_index).unwrap();
    let filter = TraceFilter { id: "7".to_owned(), symbol: None, session: None };

    let traces = TraceSearch::new(history, TraceQuery { filter, first_day_number: 1 }).run_step();

    assert_eq!(traces.unwrap().map(|traces| traces.len()), Some(1));
}

#[test]
fn reports_a_chunk_whose_contents_differ_from_the_log() {
    let (log, mut other_log) = (create_log(), TestLog::new());
    let mut history = record_history(&log, &mut Vec::new());
    other_log.append_actions(3, [create_order(1000, Side::Buy, 2)]);
    let mut replay = lotus_ledger::Replay::new(1);
    let mut recorder = Recorder::new(&replay.ledger, 1024);
    crate::history::apply_log(&mut replay, &other_log.get_history().log, &mut recorder, |_, _| {
        Ok(true)
    })
    .unwrap();
    recorder.finish_slice(&replay.ledger);

    history.chunks =
        ChunkSet { unwritten: vec![recorder.copy_chunk().into()], ..Default::default() };

    assert!(!history.compare_recording(CHANNEL).unwrap().is_empty());
}

/// More sessions and symbols than a block has slots, and sessions that move between firms.
#[test]
fn decodes_the_output_of_colliding_sessions_and_symbols_after_batches() {
    let ledger = Ledger::default();
    let (mut recorder, mut ring) = (Recorder::new(&ledger, 1 << 20), Ring::new(8));
    let (mut expected, mut messages) = (Vec::new(), Vec::new());
    let (mut report_numbers, mut copy_numbers) = ([0; 400], [0; 7]);
    let mut batch = OutputBatch::new(&mut recorder, &ring);
    for position in 1..=5000_u64 {
        let hash = position.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let session = (hash >> 40) as usize % if position % 3 == 0 { 400 } else { 3 };
        let firm = (session + position as usize / 100) % 7;
        let symbol = format!("S{}", (hash >> 20) % 700).parse().unwrap();
        let (timestamp, sequence) = (Timestamp(position / 5), Sequence(hash >> (position % 64)));
        let kind = ReportKind::Canceled {
            request_id: (position % 4 > 0).then_some(RequestId(hash)),
            sequence,
            order_id: OrderId(!hash),
            side: [Side::Buy, Side::Sell][session % 2],
            canceled_quantity: Quantity(hash % 9),
            executed_quantity: Quantity(hash % 2),
            average_price: AveragePrice(hash % 3),
            reason: [CancelReason::Requested, CancelReason::Expired][firm % 2],
        };
        report_numbers[session] += 1;
        copy_numbers[firm] += 1;
        let report = Report { number: report_numbers[session], timestamp, symbol, kind };
        let (copy_number, labeled) = (copy_numbers[firm], LabeledReport { report, labels: None });
        let (session, firm) = (SessionId(session as u32), FirmId(firm as u32));
        expected.push(RecordedReport { position, session, firm, copy_number, labeled });
        let (gateway, stream_number, previous_position, labels) = (GatewayId(0), 0, 0, None);
        let routed = RoutedReport {
            session,
            firm,
            gateway,
            stream_number,
            position,
            previous_position,
            report,
            labels,
        };
        ring.push(position, routed);
        batch.add_report(&ring, &messages);
        for offset in 0..if position % 1000 == 0 { 200 } else { position % 3 } {
            let (number, sequence) = (messages.len() as u64 + 1, Sequence(sequence.0 ^ offset));
            let event = FeedEvent::Deleted { reference: Sequence(position) };
            messages.push(FeedMessage { number, timestamp, symbol, sequence, event });
            batch.add_message(&ring, &messages);
        }
    }
    batch.flush(&ring, &messages);

    let (mut actual, mut actual_messages) = (Vec::new(), Vec::new());
    for block in recorder.copy_chunk().blocks {
        let start = actual.len();
        let (visit_report, visit_message) = (|it| actual.push(it), |it| actual_messages.push(it));
        block::decode_block(&mut block.bytes.to_vec(), block.start, visit_report, visit_message)
            .unwrap();
        for report in &actual[start..] {
            assert!(block.keys.contains(&Key::from_session(report.session)), "{report:?}");
            assert!(block.keys.contains(&Key::from_firm(report.firm)), "{report:?}");
        }
    }
    assert!(actual == expected, "the reports differ");
    assert!(actual_messages == messages, "the messages differ");
}

#[test]
fn omits_the_output_of_a_huge_entry_for_good_and_answers_from_the_log() {
    let (mut log, mut chunks) = (create_log(), Vec::new());
    log.append_sweep(900);
    log.append_actions(3, [create_order(1, Side::Buy, 1)]);

    let mut history = record_history(&log, &mut chunks);

    let store = create_store(&log);
    let loaded_chunks = store.load_chunks(history.get_last_index()).unwrap();
    let get_length = |chunk| log.disk.open_file(&get_path(chunk), OpenMode::Read)?.get_length();
    let max_length = loaded_chunks.iter().map(|chunk| get_length(chunk).unwrap()).max();
    assert!(max_length < Some(1 << 20), "max_length is {max_length:?}");
    assert_eq!(store.find_gap(&loaded_chunks, history.get_last_index(), &history), None);
    history.chunks.stored = Arc::new(loaded_chunks);
    assert_eq!(history.compare_recording(CHANNEL).unwrap(), Vec::<String>::new());
}
