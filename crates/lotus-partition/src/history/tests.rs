//! The cost of snapshots and queries after commands with many events.

use super::queries::MAX_RESULT_COUNT;
use super::*;
use crate::testing::{TestLog, create_order};
use lotus_ledger::{OutputSink, RoutedReport};
use lotus_types::{FirmId, Report, SessionId, Side};

/// What a query may collect beyond its limit before the ledger pauses.
const MAX_EXCESS_COUNT: usize = 4096;

#[derive(Default)]
struct AllReports(Vec<(SessionId, Report)>);

impl OutputSink for AllReports {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.0.push((routed.session, routed.report));
    }
}

fn list_reports(log: &TestLog, session: u32) -> Vec<Report> {
    let mut reports = AllReports::default();
    log.apply_entries(&mut reports);
    reports
        .0
        .into_iter()
        .filter(|(owner, _)| owner.0 == session)
        .map(|(_, report)| report)
        .collect()
}

fn create_request(session: u32, firm: u32, numbers: std::ops::Range<usize>) -> ReplayRequest {
    let (after_number, last_number) = (numbers.start as u64, numbers.end as u64);
    ReplayRequest { session: SessionId(session), firm: FirmId(firm), after_number, last_number }
}

/// Returns each answered session with its reports.
fn run_step(
    scanner: &mut ReportScanner,
    log: &TestLog,
    requests: &[ReplayRequest],
) -> Vec<(u32, Vec<Report>)> {
    let convert = |(request, found): (ReplayRequest, _)| {
        let FoundReports::Reports { chunks, .. } = found else { panic!("{request:?} has expired") };
        (request.session.0, chunks.iter().flatten().map(|labeled| labeled.report).collect())
    };
    let results = scanner.run_step(&log.get_history(), requests.to_vec()).unwrap();
    results.into_iter().map(convert).collect()
}

/// Returns a log in which a snapshot follows each of ten sweeps.
fn create_long_log() -> TestLog {
    let mut log = TestLog::new();
    (0..10).for_each(|_| log.append_sweep(30));
    log.write_snapshots(64 << 10);
    log
}

#[test]
fn writes_a_snapshot_after_few_bytes_with_many_events() {
    let log = create_long_log();

    assert!(log.apply_entries(&mut ()).ledger.applied_bytes < 64 << 10);
    assert_eq!(log.archive.list_snapshots(), Vec::from_iter((4..=22).step_by(2)));
}

#[test]
fn streams_the_reports_of_one_command_to_several_sessions_in_one_pass() {
    let (mut log, mut scanner) = (TestLog::new(), ReportScanner::default());
    log.append_sweep(700);
    let (expected, mut actual) =
        ([1, 2].map(|session| list_reports(&log, session)), [vec![], vec![]]);

    for _ in 0..140_000_usize.div_ceil(MAX_STEP_REPORT_COUNT) {
        let requests = [0, 1].map(|index| {
            let session = index as u32 + 1;
            create_request(session, session, actual[index].len()..expected[index].len())
        });
        let results = run_step(&mut scanner, &log, &requests);
        let report_count: usize = results.iter().map(|(_, reports)| reports.len()).sum();
        assert!(report_count <= MAX_STEP_REPORT_COUNT + MAX_EXCESS_COUNT, "{report_count} reports");
        for (session, reports) in results {
            actual[session as usize - 1].extend(reports);
        }
        // A second pass would start from this snapshot, which lacks the icebergs.
        let mut other_log = TestLog::new();
        other_log.append_commands([]);
        log.archive.write_snapshot(3, &other_log.apply_entries(&mut ()).encode_snapshot()).unwrap();
    }

    assert!(actual == expected);
}

#[test]
fn answers_a_recent_gap_before_replays_of_the_whole_history() {
    let mut log = create_long_log();
    log.append_actions(3, [create_order(1, Side::Buy, 1)]);
    let requests = [(1, 1, 30_300), (2, 1, 30_010), (3, 3, 1)]
        .map(|(session, firm, report_count)| create_request(session, firm, 0..report_count));

    let results = run_step(&mut ReportScanner::default(), &log, &requests);

    assert_eq!(results, [(3, list_reports(&log, 3))]);
}

#[test]
fn alternates_between_firms_while_one_keeps_asking_for_smaller_gaps() {
    let (log, mut scanner) = (create_long_log(), ReportScanner::default());
    let requests = [create_request(1, 1, 0..30_300), create_request(2, 2, 30_009..30_010)];

    let sessions = [(); 4].map(|()| run_step(&mut scanner, &log, &requests)[0].0);

    assert_eq!(sessions, [2, 1, 2, 1]);
}

#[test]
fn splits_the_trades_and_drop_copies_of_one_command_into_pages() {
    let mut log = TestLog::new();
    log.append_sweep(750);
    let (history, expected) = (log.get_history(), list_reports(&log, 2));

    let (mut trades, mut next_index) = (Vec::new(), Some(0));
    while let Some(after_index) = next_index {
        let query = TradeQuery {
            day_number: 1,
            firm: Some(FirmId(2)),
            after_index,
            includes_orders: false,
        };
        let page = history.find_trades(query).unwrap();
        assert!(page.sides.len() <= MAX_RESULT_COUNT + MAX_EXCESS_COUNT);
        trades.extend(page.sides.iter().map(|side| side.execution.report));
        next_index = page.next_index;
    }
    let copies = history.find_drop_copies(FirmId(2), 1..u64::MAX).unwrap();

    assert!(trades == expected[1..]);
    assert!((MAX_RESULT_COUNT..=MAX_RESULT_COUNT + MAX_EXCESS_COUNT).contains(&copies.len()));
    assert!(copies.iter().map(|copy| &copy.report).eq(&expected[..copies.len()]));
}

#[test]
fn continues_a_rebuild_without_reading_what_it_has_applied() {
    let (mut log, options) = (TestLog::new(), Default::default());
    log.append_sweep(3);
    let previous = rebuild_partition(&log.get_history().log, &options, 1).unwrap();
    log.append_sweep(5);
    let expected = log.apply_entries(&mut ()).encode_snapshot();
    log.archive.set_first_index(previous.replay.ledger.applied_index + 1).unwrap();

    let actual = continue_rebuild(previous, &log.get_history().log, &options, 1).unwrap();

    assert_eq!(actual.replay.encode_snapshot(), expected);
}
