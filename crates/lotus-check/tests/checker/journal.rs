//! The journal against the reference book.

use crate::history::*;
use lotus_check::*;
use lotus_types::*;

#[test]
fn passes_a_correct_history() {
    History::with_trade().assert_correct();
}

#[test]
fn detects_the_loss_or_duplication_of_any_journal_record() {
    for index in 0..History::with_trade().journal.len() {
        let mut history = History::with_trade();
        let record = history.journal.remove(index);
        history.assert_violation("partition 0");
        if !matches!(record, JournalRecord::Listed(_)) {
            history.journal.splice(index..index, [record, record]);
            history.assert_violation("partition 0");
        }
    }
}

#[test]
fn detects_a_wrong_sequence_number() {
    let mut history = History::with_trade();
    let JournalRecord::Request(applied) = &mut history.journal[1] else { unreachable!() };
    applied.outcome = Ok(Sequence(2));
    history.assert_violation("the reference outcome is Ok(Sequence(1))");
}

#[test]
fn detects_an_unknown_symbol_for_an_order_in_a_trading_instrument() {
    let mut history = History::with_trade();
    let JournalRecord::Request(applied) = &mut history.journal[1] else { unreachable!() };
    applied.outcome = Err(RejectReason::UnknownSymbol);
    history.assert_violation("the symbol is listed");
}

#[test]
fn detects_a_trade_out_of_time_priority() {
    let mut history = History::with_trade();
    for record in &mut history.journal {
        match record {
            JournalRecord::Report(
                MAKER,
                Report { kind: ReportKind::Executed { order_id, .. }, .. },
            ) => *order_id = OrderId(2),
            JournalRecord::Feed(FeedMessage {
                event: FeedEvent::Executed { reference, .. },
                ..
            }) => *reference = Sequence(2),
            _ => {}
        }
    }
    history.assert_violation("journal report");
    history.assert_violation("journal feed message");
}

#[test]
fn detects_a_decreasing_log_timestamp() {
    let mut history = History::with_trade();
    let JournalRecord::Request(applied) = &mut history.journal[1] else { unreachable!() };
    applied.timestamp.0 += 1;
    history.assert_violation("log timestamp decreases");
}

#[test]
fn allows_a_skipped_command_only_if_commands_were_poisoned() {
    let mut history = History::with_trade();
    let request = history.send_request(MAKER, create_order(3, Side::Buy, 100, 10));
    history.skip_request(MAKER, request);
    history.submit_request(MAKER, create_order(4, Side::Buy, 100, 10));
    history.submit_request(MAKER, create_cancel(2));
    history.assert_violation("a command was skipped");
    history.options.has_poisoned_commands = true;
    history.assert_correct();
}

#[test]
fn bounds_the_number_of_listed_violations() {
    let mut history = History::new();
    for order_id in 0..100 {
        history.send_request(MAKER, create_cancel(order_id));
    }
    history.assert_violation("80 more violations");
}

#[test]
fn reports_a_truncated_recording() {
    let mut recording = PartitionRecording::default();
    recording.record_session_event(MAKER, SessionEvent::Refused(RequestId(1)));
    let truncated = PartitionRecording::from_bytes(recording.get_bytes()[..2].to_vec());
    let checker = PartitionChecker::new(PartitionId(0), &truncated, CheckOptions::default());
    assert!(checker.finish().violations[0].contains("the recording is malformed"));
}

#[test]
fn allows_a_skip_without_a_request_only_if_commands_were_poisoned() {
    let mut history = History::new();
    history.skip_command();
    history.assert_violation("a command was skipped");
    history.options.has_poisoned_commands = true;
    history.assert_correct();
}
