//! Each test changes one record of a correct recording, and expects a violation of one rule.

use lotus_fault_check::check::{Findings, PartitionChecker, Rule};
use lotus_fault_check::record::{
    Action, BookChange, BrokerAction, BrokerEvent, BrokerReport, CancelReason, DropCopy, FeedBody,
    FeedMessage, FeedStream, JournalRow, MILLISECOND, QuoteEvent, QuoteReport, Record,
    RejectReason, Report, ReportBody, ReportHeader, Request, SECOND, SessionEvent, TradingPhase,
};

use self::Edit::{InsertAfter, InsertBefore, Remove, Replace};
use self::FeedStream::{Live, Pinned, Replay};
use self::ReportBody::{Accepted, Canceled, Executed};
use self::ReportHeader::{Fix, Native};
use crate::{MAX_GAP_MS, SUMMARY};

fn check_records(records: impl IntoIterator<Item = Record>) -> Findings {
    let mut checker = PartitionChecker::new(MAX_GAP_MS * MILLISECOND);
    records.into_iter().for_each(|record| checker.check_record(record));
    checker.finish()
}

fn get_longest_recording() -> &'static [Record] {
    SUMMARY.recordings.iter().max_by_key(|records| records.len()).unwrap()
}

#[derive(Clone, Copy)]
enum Edit {
    Replace,
    Remove,
    InsertBefore,
    InsertAfter,
}

/// Returns the session and number of the native report in `record`.
fn get_native_report_id(record: &Record) -> Option<(u32, u64)> {
    match *record {
        Record::Session {
            session,
            event: SessionEvent::Reported { header: Native { number, .. }, .. },
            ..
        } => Some((session, number)),
        _ => None,
    }
}

/// Applies `edit` at the first record for which `change` returns `Some`, with the changed copy.
#[track_caller]
fn assert_detected(rule: Rule, edit: Edit, change: impl Fn(&mut Record) -> Option<()>) {
    for recording in &SUMMARY.recordings {
        let mut copies = recording.iter().cloned().enumerate();
        let Some((index, changed)) =
            copies.find_map(|(index, mut record)| change(&mut record).map(|()| (index, record)))
        else {
            continue;
        };
        let mut records = recording.clone();
        assert!(!check_records(records.clone()).has_violations(), "{}", *SUMMARY);
        match edit {
            Edit::Replace => records[index] = changed,
            Edit::Remove => match get_native_report_id(&changed) {
                // A later login can ask for the report again.
                Some(id) => records.retain(|record| get_native_report_id(record) != Some(id)),
                None => drop(records.remove(index)),
            },
            Edit::InsertBefore => records.insert(index, changed),
            Edit::InsertAfter => records.insert(index + 1, changed),
        }
        let findings = check_records(records);
        return assert!(findings.get_tally(rule).violation_count > 0, "{findings:#?}");
    }
    panic!("the recording has no record to change");
}

/// Returns a closure that runs `change` on a record that matches `pattern`.
macro_rules! change_record {
    ($pattern:pat => $change:expr) => {
        |record: &mut Record| match record {
            $pattern => {
                $change;
                Some(())
            }
            _ => None,
        }
    };
    ($pattern:pat) => {
        |record: &mut Record| matches!(record, $pattern).then_some(())
    };
}

macro_rules! match_report {
    ($header:pat, $body:pat) => {
        Record::Session {
            event: SessionEvent::Reported { header: $header, report: Report { body: $body, .. } },
            ..
        }
    };
}

macro_rules! match_feed {
    ($stream:pat, $body:pat) => {
        Record::Feed { stream: $stream, message: FeedMessage { body: $body, .. } }
    };
}

fn convert_to_refusal(record: &mut Record) -> Option<()> {
    let Record::Session { event, .. } = record else { return None };
    let SessionEvent::Reported { report: Report { request_id, body: Accepted { .. }, .. }, .. } =
        *event
    else {
        return None;
    };
    *event = SessionEvent::Refused { request_id, reason: "Unavailable" };
    Some(())
}

#[test]
fn detects_a_lost_doubled_or_changed_journal_row() {
    for edit in [Remove, InsertAfter] {
        assert_detected(
            Rule::Journal,
            edit,
            change_record!(Record::Journal(JournalRow::Request { .. })),
        );
    }
    let change = change_record!(Record::Journal(JournalRow::Trade { price, .. }) => *price += 1);
    assert_detected(Rule::Journal, Replace, change);
}

#[test]
fn detects_a_replica_whose_replay_differs() {
    let change =
        change_record!(match_feed!(Replay { .. }, FeedBody::Added { price, .. }) => *price += 1);
    assert_detected(Rule::FeedReplay, Replace, change);
}

#[test]
fn detects_an_event_that_only_a_deposed_leader_published() {
    let change = change_record!(match_feed!(Pinned, FeedBody::Added { price, .. }) => *price += 1);
    assert_detected(Rule::StaleOwner, Replace, change);
}

#[test]
fn detects_a_gap_or_duplicate_in_the_feed() {
    for edit in [Remove, InsertAfter] {
        assert_detected(Rule::Sequence, edit, change_record!(match_feed!(Live, _)));
    }
    let change = change_record!(Record::Feed { stream: Live, message } => message.sequence += 1);
    assert_detected(Rule::Sequence, Replace, change);
}

#[test]
fn detects_a_trade_with_the_wrong_resting_order() {
    let change =
        change_record!(match_feed!(Live, FeedBody::Executed { reference, .. }) => *reference += 1);
    assert_detected(Rule::Matching, Replace, change);
}

#[test]
fn detects_a_wrong_or_missing_native_fill() {
    let change =
        change_record!(match_report!(Native { .. }, Executed { quantity, .. }) => *quantity += 1);
    assert_detected(Rule::NativeReports, Replace, change);
    assert_detected(
        Rule::NativeReports,
        Remove,
        change_record!(match_report!(Native { .. }, Executed { .. })),
    );
}

#[test]
fn detects_a_snapshot_with_missing_orders() {
    assert_detected(Rule::Snapshot, Replace, |record| match record {
        Record::Snapshot { orders, .. } => orders.pop().map(drop),
        _ => None,
    });
    assert_detected(Rule::Snapshot, Remove, change_record!(Record::Snapshot { .. }));
}

#[test]
fn detects_a_partition_that_stops_accepting_orders() {
    let max_gap = MAX_GAP_MS * MILLISECOND;
    let change =
        change_record!(Record::GapLimit { time, is_active: false } => *time += 2 * max_gap);
    assert_detected(Rule::Gap, Replace, change);
}

#[test]
fn detects_an_order_that_was_sequenced_late() {
    let change =
        change_record!(Record::Feed { stream: Live, message } => message.timestamp += 60 * SECOND);
    assert_detected(Rule::Deadline, Replace, change);
}

#[test]
fn detects_an_order_that_takes_effect_after_its_refusal() {
    assert_detected(Rule::Refusal, InsertBefore, convert_to_refusal);
}

#[test]
fn detects_a_cancel_that_misses_a_live_order() {
    let change = change_record!(
        match_report!(_, body @ Canceled { reason: CancelReason::Requested, .. })
            => *body = ReportBody::Rejected { reason: RejectReason::UnknownOrder }
    );
    assert_detected(Rule::Cancel, Replace, change);
}

#[test]
fn detects_orders_of_one_session_in_the_wrong_order() {
    let get_key = |record: &Record| match record {
        Record::Session {
            session,
            event: SessionEvent::Reported { header: Fix { .. }, report },
            ..
        } if matches!(report.body, Accepted { .. }) => {
            Some(((*session, report.symbol), report.request_id))
        }
        _ => None,
    };
    let swap_acceptances = |recording: &Vec<Record>| {
        let mut first_acceptances = std::collections::HashMap::new();
        let (first_index, second_index) =
            recording.iter().enumerate().find_map(|(index, record)| {
                let (key, request_id) = get_key(record)?;
                let (first_index, first_id) =
                    *first_acceptances.entry(key).or_insert((index, request_id));
                (first_id != request_id).then_some((first_index, index))
            })?;
        let mut records = recording.clone();
        records[first_index..=second_index].rotate_left(1);
        Some(records)
    };

    let findings = check_records(SUMMARY.recordings.iter().find_map(swap_acceptances).unwrap());

    assert!(findings.get_tally(Rule::Ordering).violation_count > 0, "{findings:#?}");
}

#[test]
fn detects_a_request_with_two_outcomes() {
    assert_detected(Rule::Outcome, InsertAfter, convert_to_refusal);
}

#[test]
fn detects_a_dropped_request_also_when_a_later_login_voids_it() {
    let recording = get_longest_recording();
    let request = recording.iter().find_map(|record| match *record {
        Record::Session { event: SessionEvent::Sent { request, .. }, .. } => Some(request),
        _ => None,
    });
    let sent = SessionEvent::Sent { request: request.unwrap(), deadline: None };
    let login = SessionEvent::LoggedIn { last_report_number: 0, offline_duration: 0 };
    let replay_end = SessionEvent::ReplayComplete { last_report_number: 0 };
    let events = [(0, login), (0, replay_end), (1, sent), (40, login), (40, replay_end)];
    let planted = events.map(|(seconds, event)| Record::Session {
        session: 1001,
        time: seconds * SECOND,
        event,
    });

    for length in [3, 5] {
        let findings = check_records([recording, &planted[..length]].concat());
        assert_eq!(findings.get_tally(Rule::Outcome).violation_count, 1);
    }
}

#[test]
fn detects_a_gap_or_duplicate_in_the_reports() {
    for edit in [Remove, InsertAfter] {
        assert_detected(Rule::ReportReplay, edit, change_record!(match_report!(Native { .. }, _)));
    }
}

#[test]
fn detects_a_replayed_report_that_differs_from_its_original() {
    // Session 1 asks for all its reports again after the load, so its last one is a replay.
    let mut records = get_longest_recording().to_vec();
    let timestamp = records.iter_mut().rev().find_map(|record| match record {
        Record::Session {
            session: 1,
            event: SessionEvent::Reported { header: Native { timestamp, .. }, .. },
            ..
        } => Some(timestamp),
        _ => None,
    });
    *timestamp.unwrap() += 1;

    assert_eq!(check_records(records).get_tally(Rule::ReportReplay).violation_count, 1);
}

#[test]
fn detects_a_cancel_without_a_cause() {
    for cause in [CancelReason::Disconnected, CancelReason::MassCancel] {
        // Session 3 does not ask for cancel on disconnect.
        assert_detected(Rule::CancelCause, Replace, |record| match record {
            Record::Session { session, .. } if *session != 3 => None,
            match_report!(_, Canceled { reason: reason @ CancelReason::Requested, .. }) => {
                *reason = cause;
                Some(())
            }
            _ => None,
        });
    }
}

#[test]
fn detects_a_fix_fill_that_is_missing_or_has_two_exec_ids() {
    let change = change_record!(match_report!(Fix { exec_id_hash, .. }, Executed { .. }) => *exec_id_hash ^= 1);
    assert_detected(Rule::FixReports, InsertAfter, change);

    let is_fix_fill =
        |record: &Record| matches!(record, match_report!(Fix { .. }, Executed { .. }));
    let recording = SUMMARY.recordings.iter().find(|records| records.iter().any(is_fix_fill));
    let findings =
        check_records(recording.unwrap().iter().filter(|record| !is_fix_fill(record)).cloned());
    assert!(findings.get_tally(Rule::FixReports).violation_count > 0, "{findings:#?}");
}

#[test]
fn detects_a_repeated_exec_id_without_a_flag() {
    let change = change_record!(match_report!(Fix { is_possible_duplicate: false, .. }, _));
    assert_detected(Rule::FixResend, InsertAfter, change);
}

#[test]
fn detects_a_wrong_or_missing_itch_message() {
    let change = change_record!(Record::Itch { change: BookChange::Add { order, .. }, .. } => order.price += 1);
    assert_detected(Rule::Itch, Replace, change);
    assert_detected(
        Rule::Itch,
        Remove,
        change_record!(Record::Itch { change: BookChange::Delete { .. }, .. }),
    );
}

#[test]
fn detects_a_wrong_indicative_price_or_auction_trade() {
    let change =
        change_record!(match_feed!(Live, FeedBody::Imbalance { price, .. }) => *price += 100);
    assert_detected(Rule::Auction, Replace, change);
    let change = change_record!(
        match_feed!(Live, FeedBody::AuctionExecuted { reference, .. }) => *reference += 1
    );
    assert_detected(Rule::Auction, Replace, change);
}

#[test]
fn detects_a_halt_or_a_rejection_that_the_feed_does_not_explain() {
    let change = change_record!(Record::Phase(halt) => (halt.start_time, halt.end_time) = (0, 1));
    assert_detected(Rule::Halt, Replace, change);
    let change = change_record!(
        match_report!(Native { .. }, ReportBody::Rejected { reason: reason @ RejectReason::AuctionInProgress })
            => *reason = RejectReason::Halted
    );
    assert_detected(Rule::Halt, Replace, change);
}

#[test]
fn detects_an_order_that_a_halted_instrument_accepts() {
    let is_acceptance =
        |record: &Record| matches!(record, match_report!(Native { .. }, Accepted { .. }));
    let mut acceptance =
        get_longest_recording().iter().find(|record| is_acceptance(record)).unwrap().clone();
    let Record::Session { session, event: SessionEvent::Reported { ref mut report, .. }, .. } =
        acceptance
    else {
        unreachable!()
    };
    report.sequence = 2;
    let Report { symbol, request_id: id, body: Accepted { side, order }, .. } = *report else {
        unreachable!()
    };
    let request = Request { id, symbol, side, action: Action::New(order) };
    let sent =
        Record::Session { session, time: 0, event: SessionEvent::Sent { request, deadline: None } };
    let bodies = [FeedBody::PhaseChanged { phase: TradingPhase::Halted }, FeedBody::Unchanged];
    let feed = (1..).zip(bodies).map(|(number, body)| Record::Feed {
        stream: Live,
        message: FeedMessage { number, timestamp: 0, symbol, sequence: number, body },
    });

    let findings = check_records(feed.chain([sent, acceptance]));

    assert_eq!(findings.get_tally(Rule::Halt).violation_count, 1, "{findings:#?}");
}

#[test]
fn detects_a_missing_repeated_changed_or_foreign_drop_copy() {
    for edit in [Remove, InsertAfter] {
        assert_detected(Rule::DropCopy, edit, change_record!(Record::DropCopy(_)));
    }
    let change = change_record!(Record::DropCopy(DropCopy { session: 1, report, .. }) => report.order_id += 1);
    assert_detected(Rule::DropCopy, Replace, change);
    assert_detected(
        Rule::DropCopy,
        Replace,
        change_record!(Record::DropCopy(copy) => copy.session += 1),
    );
}

#[test]
fn detects_a_kill_switch_that_misses_an_order_or_admits_one() {
    macro_rules! match_copy {
        ($body:pat) => {
            Record::DropCopy(DropCopy { report: Report { body: $body, .. }, .. })
        };
    }
    let change = change_record!(match_copy!(Canceled { reason: CancelReason::KillSwitch, .. }));
    assert_detected(Rule::KillSwitch, Remove, change);

    let acceptance = get_longest_recording().iter().find_map(|record| match *record {
        match_report!(_, body @ Accepted { .. }) => Some(body),
        _ => None,
    });
    let change = change_record!(
        match_copy!(body @ ReportBody::Rejected { reason: RejectReason::KillSwitch })
            => *body = acceptance.unwrap()
    );
    assert_detected(Rule::KillSwitch, Replace, change);
}

#[test]
fn reports_a_protocol_error() {
    let change = |record: &mut Record| {
        *record = Record::ProtocolError("unexpected template 105".into());
        Some(())
    };
    assert_detected(Rule::Protocol, InsertAfter, change);
}

#[test]
fn detects_a_quote_that_differs_from_the_venues() {
    let records = SUMMARY.recordings.iter().flatten();
    let makers = records.filter_map(|record| match record {
        Record::Quote { session, .. } => Some(*session),
        _ => None,
    });
    // The last market maker uses FIX.
    for maker in [makers.clone().min().unwrap(), makers.max().unwrap()] {
        assert_detected(Rule::Quotes, Replace, |record| match record {
            Record::Quote {
                session,
                event:
                    QuoteEvent::Reported {
                        report: QuoteReport::Listed { quote: Some(quote), .. }, ..
                    },
            } if *session == maker => {
                quote.quantity += 1;
                Some(())
            }
            _ => None,
        });
        assert_detected(Rule::Quotes, InsertBefore, |record| match record {
            Record::Quote { session, event } if *session == maker => {
                let QuoteEvent::Reported { report: QuoteReport::Applied { request_id }, .. } =
                    *event
                else {
                    return None;
                };
                *event = QuoteEvent::Refused { request_id };
                Some(())
            }
            _ => None,
        });
    }
}

macro_rules! match_broker_report {
    ($group:pat, $report:pat) => {
        Record::Broker { group: $group, event: BrokerEvent::Reported { report: $report, .. } }
    };
}

/// Like [`assert_detected`], but changes every record of the broker that `change` matches.
#[track_caller]
fn assert_detected_in_broker(rule: Rule, change: impl Fn(&mut Record) -> Option<()>) {
    let mut records = SUMMARY.recordings[0].clone();
    assert!(
        records.iter_mut().filter_map(change).count() > 0,
        "the recording has no record to change"
    );

    let findings = check_records(records);

    assert!(findings.get_tally(rule).violation_count > 0, "{findings:#?}");
}

#[test]
fn detects_a_request_that_its_roles_do_not_explain() {
    let change = change_record!(match_broker_report!(0, report @ BrokerReport::Rejected { .. })
        => *report = BrokerReport::Accepted { quantity: 1 });
    assert_detected(Rule::Roles, Replace, change);
    let change = change_record!(match_broker_report!(1, report @ BrokerReport::KillSwitchState)
        => *report = BrokerReport::Rejected { reason: RejectReason::NotPermitted });
    assert_detected(Rule::Roles, Replace, change);
}

#[test]
fn detects_a_switch_or_mass_cancel_that_reaches_another_risk_group() {
    let change = change_record!(
        Record::Broker { group: 0, event: BrokerEvent::Sent { action: BrokerAction::GroupKillSwitch { is_engaged, .. }, .. } }
            => *is_engaged = true
    );
    assert_detected_in_broker(Rule::RiskGroups, change);
    for reason in [CancelReason::KillSwitch, CancelReason::MassCancel] {
        let change = change_record!(
            Record::Broker { group: 2, event: BrokerEvent::Reported { request_id, report: report @ BrokerReport::Accepted { .. }, .. } }
                => (*request_id, *report) = (0, BrokerReport::Canceled { quantity: 1, reason })
        );
        assert_detected_in_broker(Rule::RiskGroups, change);
    }
}

#[test]
fn detects_a_missing_or_foreign_report_in_the_drop_copy_of_a_risk_group() {
    let change = change_record!(Record::Broker { event: BrokerEvent::Copied { is_own, .. }, .. } => *is_own = false);
    assert_detected(Rule::RiskGroups, Replace, change);
    let change = change_record!(Record::Broker { event: BrokerEvent::Copied { .. }, .. });
    assert_detected(Rule::RiskGroups, Remove, change);
}

#[test]
fn detects_a_wrong_exposure_a_needless_rejection_or_lost_credit() {
    let change = change_record!(match_broker_report!(1, BrokerReport::RiskState { open_value, .. }) => *open_value += 1);
    assert_detected(Rule::Credit, Replace, change);
    let change = change_record!(match_broker_report!(1, report @ BrokerReport::Accepted { .. })
        => *report = BrokerReport::Rejected { reason: RejectReason::TradedNotionalLimit });
    let mut records = SUMMARY.recordings[0].clone();
    records.iter_mut().find_map(change).unwrap();
    records.retain(|record| {
        !matches!(record, match_broker_report!(_, BrokerReport::RiskState { .. }))
    });
    let findings = check_records(records);
    assert!(
        findings
            .get_tally(Rule::Credit)
            .examples
            .iter()
            .any(|text| text.contains("CreditRejection"))
    );
    let change = change_record!(match_broker_report!(1, BrokerReport::RiskState { granted_value, .. }) => *granted_value /= 2);
    assert_detected_in_broker(Rule::Credit, change);
}

#[test]
fn detects_partitions_that_together_exceed_a_credit_limit() {
    // A group has 200,000, and the firm 300,000.
    for (orders, expected) in [
        ([(1, 100_000), (1, 100_000)], 0),
        ([(1, 100_000), (1, 100_001)], 1),
        ([(1, 150_000), (2, 150_000)], 0),
        ([(1, 150_000), (2, 150_001)], 1),
    ] {
        let records = (0..).zip(orders).flat_map(|(partition, (group, quantity))| {
            let (request_id, timestamp) = (1, partition as u64);
            let report = BrokerReport::Accepted { quantity };
            let events = [
                BrokerEvent::LoggedIn { has_common_clock: true },
                BrokerEvent::Sent {
                    request_id,
                    partition,
                    action: BrokerAction::Order { quantity },
                },
                BrokerEvent::Reported { partition, number: 1, timestamp, request_id, report },
            ];
            events.map(|event| Record::Broker { group, event })
        });

        let findings = check_records(records);

        let examples = findings.get_tally(Rule::Credit).examples.iter();
        assert_eq!(
            examples.filter(|text| text.contains("Acceptance")).count(),
            expected,
            "{orders:?}"
        );
    }
}
