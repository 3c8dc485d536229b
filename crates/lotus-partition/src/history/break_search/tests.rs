//! Breaks whose replay is out of date, or starts within the day.

use super::*;
use crate::testing::{TestLog, create_order};
use lotus_ledger::{Command, MarketCommand, OutputSink, ProtectionCommand, RoutedReport};
use lotus_types::*;

#[derive(Default)]
struct Reports(Vec<RoutedReport>);

impl OutputSink for Reports {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.0.push(routed.clone());
    }
}

fn get_last_report(log: &TestLog) -> RoutedReport {
    let mut reports = Reports::default();
    log.apply_entries(&mut reports);
    reports.0.pop().unwrap()
}

fn create_search(sequence: Sequence) -> BreakSearch {
    BreakSearch::new("A".parse().unwrap(), sequence)
}

fn append_order(log: &mut TestLog, side: Side, quantity: u64, limit: u64) {
    let mut action = create_order(1, side, quantity);
    if let Action::New { price, .. } = &mut action {
        *price = Some(Price(limit));
    }
    log.append_actions(1 + side as u32, [action]);
}

/// Returns the instrument's last sequence number, which is that of the trade if the orders trade.
fn append_trade(log: &mut TestLog, price: u64) -> Sequence {
    append_order(log, Side::Sell, 1, price);
    append_order(log, Side::Buy, 1, price);
    log.apply_entries(&mut ()).books.get_book(0).get_last_sequence()
}

fn run_search(log: &TestLog, mut search: BreakSearch) -> Result<TradeState, HistoryError> {
    let mut steps = std::iter::repeat_with(|| search.run_step(&log.get_history()));
    steps.find_map(Result::transpose).unwrap()
}

fn create_attempt(log: &TestLog, sequence: Sequence) -> Command {
    let Ok(TradeState::Standing(attempt)) = run_search(log, create_search(sequence)) else {
        panic!("trade {sequence} does not stand");
    };
    Command::Protection(attempt.into())
}

fn break_trade(log: &mut TestLog, sequence: Sequence) {
    log.append_commands([create_attempt(log, sequence)]);
    assert!(matches!(run_search(log, create_search(sequence)), Ok(TradeState::Broken)));
}

/// Returns the last price and the reference price.
fn get_prices(log: &TestLog) -> [u64; 2] {
    let replay = log.apply_entries(&mut ());
    let book = replay.books.get_book(0);
    [book.get_last_price(), book.get_reference_price()].map(|price| price.unwrap().0)
}

/// Returns the index of the cut.
fn cut_journal(log: &mut TestLog) -> u64 {
    log.append_commands([Command::Market(MarketCommand::CutJournal(0))]);
    log.write_snapshots(u64::MAX / 2);
    log.get_history().get_last_index()
}

fn find_restored_price(log: &TestLog, search: BreakSearch) -> Option<u64> {
    match run_search(log, search).unwrap() {
        TradeState::Standing(attempt) => Some(attempt.command.change.last_price.unwrap().0),
        TradeState::Expired => None,
        TradeState::Missing | TradeState::BeforeGeneration | TradeState::Broken => {
            panic!("the standing trade is denied")
        }
    }
}

#[test]
fn keeps_a_reference_price_that_an_operator_sets_during_the_replay() {
    for price in [200, 105] {
        let mut log = TestLog::new();
        let [_, sequence] = [100, 105].map(|price| append_trade(&mut log, price));
        let action =
            OperatorAction::SetReferencePrice { symbol: "A".parse().unwrap(), price: Price(price) };
        let change = Command::Protection(ProtectionCommand::Operator { command_id: 1, action });

        log.append_commands([change, create_attempt(&log, sequence)]);
        assert_eq!(get_prices(&log), [105, price]);
        break_trade(&mut log, sequence);

        assert_eq!(get_prices(&log), [100, price]);
    }
}

#[test]
fn keeps_the_volatility_anchor_unless_it_came_from_the_broken_trade() {
    use TradingPhase::{Continuous, VolatilityAuction};
    let phases = [Continuous, VolatilityAuction, VolatilityAuction];
    for (broken_index, expected) in phases.into_iter().enumerate() {
        let mut log = TestLog::new();
        let rules = TradingRules {
            volatility_band_bps: 1000,
            volatility_window_ms: 1,
            ..Default::default()
        };
        log.append_commands([Command::Market(MarketCommand::SetRules(rules))]);
        let sequences = [100, 105, 100, 110].map(|price| append_trade(&mut log, price));

        break_trade(&mut log, sequences[broken_index]);
        append_trade(&mut log, 121);

        assert_eq!(log.apply_entries(&mut ()).books.get_book(0).get_phase(), expected);
    }
}

#[test]
fn keeps_the_volatility_anchor_if_a_later_fill_of_its_first_order_is_broken() {
    let mut log = TestLog::new();
    let rules =
        TradingRules { volatility_band_bps: 1000, volatility_window_ms: 1, ..Default::default() };
    let action =
        OperatorAction::SetReferencePrice { symbol: "A".parse().unwrap(), price: Price(100) };
    log.append_commands([
        Command::Market(MarketCommand::SetRules(rules)),
        Command::Protection(ProtectionCommand::Operator { command_id: 1, action }),
    ]);
    append_order(&mut log, Side::Sell, 1, 99);
    let mut offer = create_order(1, Side::Sell, 1);
    if let Action::New { price, .. } = &mut offer {
        *price = Some(Price(100));
    }
    log.append_actions(3, [offer]);
    append_order(&mut log, Side::Buy, 2, 100);
    let sequence = log.apply_entries(&mut ()).books.get_book(0).get_last_sequence();
    append_trade(&mut log, 109);

    break_trade(&mut log, sequence);
    append_trade(&mut log, 118);

    let actual = log.apply_entries(&mut ()).books.get_book(0).get_phase();
    assert_eq!(actual, TradingPhase::VolatilityAuction);
}

#[test]
fn breaks_a_trade_once_although_its_order_is_replaced_and_trades_before_every_attempt() {
    let mut log = TestLog::new();
    append_order(&mut log, Side::Sell, 1, 100);
    append_order(&mut log, Side::Buy, 10, 100);
    for id in [1, 2] {
        let attempt = create_attempt(&log, Sequence(3));
        let (order_id, new_order_id, price) = (OrderId(id), OrderId(id + 1), Price(100 + id));
        let (side, quantity) = (Side::Buy, Quantity(10));
        log.append_actions(1, [Action::Replace { order_id, new_order_id, side, price, quantity }]);
        append_order(&mut log, Side::Sell, 2, price.0);
        log.append_commands(vec![attempt; 4]);
    }

    let Report { number, kind, .. } = get_last_report(&log).report;
    let ReportKind::TradeBroken(actual) = kind else { panic!("the last report is {kind:?}") };
    assert_eq!((actual.order_id.0, actual.remaining_quantity.0, number), (3, 5, 7));
    assert_eq!(get_prices(&log), [102, 102]);
}

#[test]
fn restores_no_price_of_a_broken_trade_that_precedes_the_retained_history() {
    for (is_broken_first, expected) in [(true, Some(100)), (false, None)] {
        let mut log = TestLog::new();
        let [_, early_sequence] = [100, 109].map(|price| append_trade(&mut log, price));
        let index = cut_journal(&mut log);
        if is_broken_first {
            break_trade(&mut log, early_sequence);
        }
        let sequence = append_trade(&mut log, 95);
        if !is_broken_first {
            break_trade(&mut log, early_sequence);
        }

        log.get_history().log.archive.set_first_index(index).unwrap();

        assert_eq!(find_restored_price(&log, create_search(sequence)), expected);
    }
}

#[test]
fn finds_an_expired_trade_only_in_an_archived_part_of_the_same_history() {
    let create_part = |has_other_request| {
        let mut log = TestLog::new();
        let [_, sequence] = [100, 109].map(|price| append_trade(&mut log, price));
        if has_other_request {
            append_order(&mut log, Side::Buy, 1, 1);
        }
        (cut_journal(&mut log), sequence, log)
    };
    let (index, sequence, log) = create_part(false);
    log.get_history().log.archive.set_first_index(index).unwrap();
    for (copies, expected) in [(&[][..], None), (&[true], None), (&[true, false], Some(100))] {
        let open_copy = |&is_other: &bool| create_part(is_other).2.get_history().log.archive;
        let (mut search, parts) = (create_search(sequence), copies.iter().map(open_copy).collect());
        search.set_part_reader(|_| parts);

        assert_eq!(find_restored_price(&log, search), expected);
    }
}

#[test]
fn fails_temporarily_if_the_trade_precedes_a_gap() {
    let mut log = TestLog::new();
    let sequence = append_trade(&mut log, 100);
    let index = cut_journal(&mut log);
    let log = log.copy_from_snapshot(index);

    assert!(run_search(&log, create_search(sequence)).is_err_and(|error| error.is_temporary()));
}

#[test]
fn marks_the_break_of_a_trade_of_format_1() {
    for is_format_1 in [false, true] {
        let mut log = TestLog::with_rules((!is_format_1).then_some(Command::StartFormat2));
        let sequence = append_trade(&mut log, 100);
        log.append_commands([Command::StartFormat2, Command::StartFormat3]);

        break_trade(&mut log, sequence);

        let labels = get_last_report(&log).decode_labels().unwrap_or_default();
        assert_eq!((labels.is_format_1, labels.is_format_1_trade), (false, is_format_1));
    }
}

#[test]
fn keeps_a_break_in_the_entries_that_a_forced_recovery_renumbers() {
    // With a later event, only a recording completes the attempt.
    for has_later_event in [false, true] {
        let mut log = TestLog::new();
        let [_, sequence] = [100, 109].map(|price| append_trade(&mut log, price));
        let mut first_index = 0;
        for _ in 0..=u8::from(has_later_event) {
            let attempt = create_attempt(&log, sequence);
            first_index = log.get_history().get_last_index() + 1;
            log.append_actions(3, has_later_event.then(|| create_order(first_index, Side::Buy, 1)));
            log.append_commands([attempt.clone(), attempt]);
        }

        log.append_generation(first_index);

        let query =
            crate::TradeQuery { day_number: 1, firm: None, after_index: 0, includes_orders: false };
        assert_eq!(log.get_history().find_trades(query).unwrap().sides.len(), 6);
        assert_eq!(get_prices(&log), [100, 100]);
        let channel = lotus_ledger::ItchChannel { partition: PartitionId(0), partition_count: 1 };
        let messages = log.get_history().find_itch_messages(channel, 1..u64::MAX).unwrap();
        assert!(!format!("{messages:?}").contains("BrokenTrade"));
    }
}

#[test]
fn finds_the_cross_of_an_auction_trade_after_breaks_under_either_rules_version() {
    let mut log = TestLog::with_rules([Command::SetRules(3)]);
    let set_phase =
        |phase| Command::Market(MarketCommand::SetPhase { phase, scheduled_time: None });
    let continuous_sequence = append_trade(&mut log, 100);
    log.append_commands([set_phase(TradingPhase::OpeningAuction)]);
    for (session, side, quantity) in
        [(1, Side::Buy, 7), (2, Side::Sell, 1), (3, Side::Sell, 2), (4, Side::Sell, 4)]
    {
        log.append_actions(session, [create_order(2, side, quantity)]);
    }
    log.append_commands([
        set_phase(TradingPhase::Continuous),
        Command::Market(MarketCommand::Advance(0)),
    ]);
    let ReportKind::Executed { sequence: Sequence(last), .. } = get_last_report(&log).report.kind
    else {
        panic!("the auction has not traded");
    };
    let find_attempt =
        |log: &TestLog, sequence| match run_search(log, create_search(Sequence(sequence))) {
            Ok(TradeState::Standing(attempt)) => attempt,
            _ => panic!("trade {sequence} does not stand"),
        };
    let find_cross = |log: &TestLog, sequence| {
        find_attempt(log, sequence).cross.map(|cross| (cross.sequence, cross.quantity.0))
    };

    let format_3_break = ProtectionCommand::AttemptBreak(find_attempt(&log, last - 4));
    log.append_commands([Command::Protection(format_3_break), Command::SetRules(4)]);
    assert_eq!(find_cross(&log, last), Some((Sequence(last + 2), 6)));
    break_trade(&mut log, Sequence(last - 2));

    let break_sequence = log.apply_entries(&mut ()).books.get_book(0).get_last_sequence();
    assert_eq!(find_cross(&log, last), Some((break_sequence, 4)));
    assert_eq!(find_cross(&log, continuous_sequence.0), None);
}
