//! Long commands on a deep book, the last check of a listing, and limits under each format.

mod adopted_quotes;
mod auction_prices;
mod bounded_work;
mod cancel_jobs;
mod captures;
mod command_costs;
mod event_allowance;
mod failures;
mod format_3;
mod jobs;
mod listings;
mod look_ahead;
mod market_purchases;
mod order_lifetimes;
mod preparations;
mod reduced_quotes;
mod renumbered_breaks;
mod risk_controls;
mod silent_commands;
mod stops;
mod sweep_positions;
mod traced_orders;
mod trade_cursors;
mod used_request_ids;
mod venue;

use super::*;
use crate::encoding::append_encoded;
use lotus_itch::Body;
use lotus_types::GatewayId;
use lotus_types::GenerationId;
use lotus_types::*;

const ORDER_COUNT: u64 = 37_000;
const SLICE_REDUCTIONS: u64 = 256;
const SESSION: SessionId = SessionId(1);
const CHANNEL: ItchChannel = ItchChannel { partition: PartitionId(0), partition_count: 1024 };

#[derive(Default, PartialEq)]
struct Output {
    reports: Vec<Report>,
    feed: Vec<FeedMessage>,
    declined_count: usize,
}

impl OutputSink for Output {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.reports.push(routed.report);
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.feed.push(*message);
    }

    fn handle_conflict(&mut self, _: GatewayId, _: &RequestCommand) {
        self.declined_count += 1;
    }
}

fn encode_entry(timestamp: Timestamp, commands: impl IntoIterator<Item = Command>) -> Vec<u8> {
    let mut data = Vec::new();
    append_encoded(&mut data, &EntryHeader::Commands { timestamp });
    commands.into_iter().for_each(|command| append_encoded(&mut data, &command));
    data
}

fn create_entry(replay: &Replay, commands: impl IntoIterator<Item = Command>) -> (u64, Vec<u8>) {
    let index = replay.ledger.applied_index + 1;
    (index, encode_entry(Timestamp(index), commands))
}

fn apply_commands(replay: &mut Replay, commands: impl IntoIterator<Item = Command>) -> Output {
    let ((index, data), mut output) = (create_entry(replay, commands), Output::default());
    replay.ledger.apply_entry(index, &data, &mut replay.books, &mut output).unwrap();
    output
}

/// Checks that each slice has little output, and that a replica that never pauses agrees.
fn apply_in_slices(replay: &mut Replay, commands: &[Command]) -> Output {
    let mut expected_replay = Replay::decode_snapshot(&replay.encode_snapshot(), 2).unwrap();
    let expected = apply_commands(&mut expected_replay, commands.to_vec());
    let ((index, data), mut output) = (create_entry(replay, commands.to_vec()), Output::default());
    let Replay { ledger, books, .. } = replay;
    while ledger.applied_index < index {
        let position = ledger.itch.get_next_position();
        let start = get_reduction_count();
        let should_yield = || get_reduction_count() >= start + SLICE_REDUCTIONS;
        ledger.apply_entry_slice(index, &data, books, &mut output, should_yield).unwrap();
        let message_count = ledger.itch.get_next_position() - position;
        assert!(message_count <= 400, "one slice has {message_count} messages");
    }
    assert!(output == expected, "the output depends on the slices");
    assert!(replay.encode_snapshot() == expected_replay.encode_snapshot(), "the states differ");
    output
}

fn create_listing(index: usize, lot_size: u64) -> Command {
    let symbol = format!("S{index}").parse().unwrap();
    let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(lot_size) };
    Command::List(Listing { instrument, partition_count: CHANNEL.partition_count })
}

fn create_order(id: u64, side: Side, price: u64, quantity: u64) -> Command {
    Command::Request(RequestCommand {
        session: SESSION,
        login_token: 1,
        gateway_epoch: 1,
        request_id: RequestId(id),
        instrument: 0,
        action: Action::New {
            order_id: OrderId(id),
            side,
            price: Some(Price(price)),
            quantity: Quantity(quantity),
            time_in_force: TimeInForce::GoodTillCancel,
            options: OrderOptions::NONE,
        },
        previous_order_ids: Box::default(),
        chain_state: None,
        label: None,
    })
}

fn create_phase_change(phase: TradingPhase) -> [Command; 2] {
    [MarketCommand::SetPhase { phase, scheduled_time: None }, MarketCommand::Advance(0)]
        .map(Command::Market)
}

fn create_empty_book() -> Replay {
    let (mut replay, gateway, login) = (Replay::new(1), GatewayId(0), Login { epoch: 1, token: 1 });
    let attach = Attach {
        session: SESSION,
        firm: FirmId(0),
        login,
        policy: Default::default(),
        last_report_number: 0,
    };
    let setup = [
        create_listing(0, 1),
        Command::Fence { gateway, nonce: 1 },
        Command::Attach(gateway, attach.into()),
    ];
    apply_commands(&mut replay, setup);
    replay
}

/// Returns an opening auction with one order of one share at each price.
fn create_deep_book(is_crossed: bool) -> Replay {
    let mut replay = create_empty_book();
    apply_commands(&mut replay, create_phase_change(TradingPhase::OpeningAuction));
    let orders = (1..=ORDER_COUNT).map(|id| {
        let price = 1 + id * 7919 % ORDER_COUNT;
        let side = if (price > ORDER_COUNT / 2) == is_crossed { Side::Buy } else { Side::Sell };
        create_order(id, side, price, 1)
    });
    apply_commands(&mut replay, orders);
    replay
}

#[test]
fn uncrosses_in_slices_and_before_the_next_command() {
    let mut replay = create_deep_book(true);
    let mut commands = create_phase_change(TradingPhase::Continuous).to_vec();
    commands.push(create_order(ORDER_COUNT + 1, Side::Buy, ORDER_COUNT, 1));

    let output = apply_in_slices(&mut replay, &commands);

    let last_events = output.feed.last_chunk().unwrap().map(|message| message.event);
    let [FeedEvent::Uncrossed { quantity, .. }, _, FeedEvent::Added { .. }] = last_events else {
        panic!("the feed ends with {last_events:?}");
    };
    assert_eq!((quantity.0, output.reports.len() as u64), (ORDER_COUNT / 2, ORDER_COUNT + 1));
}

#[test]
fn keeps_the_released_trades_and_halts_when_a_step_of_an_uncross_is_skipped() {
    let mut replay = create_deep_book(true);
    let index = replay.ledger.applied_index + 1;
    replay.ledger.set_skips(&[CommandPosition { index, offset: 3 }]).unwrap();

    let output = apply_commands(&mut replay, create_phase_change(TradingPhase::Continuous));

    assert_eq!(output.reports.len(), 256);
    assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::Halted);
}

#[test]
fn matches_one_large_order_in_slices() {
    let mut replay = create_deep_book(false);
    apply_commands(&mut replay, create_phase_change(TradingPhase::Continuous));
    let order = create_order(ORDER_COUNT + 1, Side::Buy, ORDER_COUNT, ORDER_COUNT);

    let output = apply_in_slices(&mut replay, &[order]);

    assert_eq!(output.reports.len() as u64, ORDER_COUNT + 1);
}

#[test]
fn cancels_the_remainder_and_halts_when_a_step_of_a_match_is_skipped() {
    let mut replay = create_deep_book(false);
    apply_commands(&mut replay, create_phase_change(TradingPhase::Continuous));
    let index = replay.ledger.applied_index + 1;
    replay.ledger.set_skips(&[CommandPosition { index, offset: 1 }]).unwrap();

    let output =
        apply_commands(&mut replay, [create_order(ORDER_COUNT + 1, Side::Buy, ORDER_COUNT, 200)]);

    let last_kind = output.reports.last().unwrap().kind;
    assert!(
        matches!(last_kind, ReportKind::Canceled { canceled_quantity: Quantity(72), .. }),
        "{last_kind:?}"
    );
    assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::Halted);
}

#[test]
fn accepts_the_skips_that_a_discard_makes_unreachable() {
    let mut replay = create_empty_book();
    apply_commands(&mut replay, [Command::SetRules(crate::RULES_VERSION)]);
    let index = replay.ledger.applied_index + 1;
    let start = GenerationStart {
        fork_count: 1,
        wall_time_us: 1000,
        first_index: Some(index),
        id: Default::default(),
    };
    // A discarded request, and a step that a later command took only because of discarded orders.
    let skips =
        [CommandPosition { index, offset: 0 }, CommandPosition { index: index + 1, offset: 5 }];
    let amendments = Amendments {
        skips: skips.to_vec(),
        generation_starts: vec![start],
        discarded_requests: vec![DiscardedRequests {
            start_time_us: start.wall_time_us,
            indexes: index..index + 1,
        }],
    };
    replay.ledger.set_amendments(&amendments).unwrap();

    let output = apply_commands(&mut replay, [create_order(1, Side::Buy, 1, 1)]);
    apply_commands(&mut replay, create_phase_change(TradingPhase::Continuous));

    for (index, skip) in (index + 2..).zip(skips) {
        let mut data = Vec::new();
        append_encoded(&mut data, &EntryHeader::Skip(skip));
        replay.ledger.apply_entry(index, &data, &mut replay.books, &mut ()).unwrap();
    }
    assert_eq!(output.reports, []);
    assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::Continuous);
    let mut restarted = Replay::decode_snapshot(&replay.encode_snapshot(), 2).unwrap();
    restarted.ledger.set_amendments(&amendments).unwrap();
}

#[test]
fn times_a_volatility_auction_that_starts_at_a_step_of_a_match() {
    // From the best offer, 18,501, the band allows 128 trades at 69 basis points.
    for volatility_band_bps in 68..=70 {
        let mut replay = create_deep_book(false);
        apply_commands(&mut replay, create_phase_change(TradingPhase::Continuous));
        let rules = TradingRules { volatility_band_bps, ..TradingRules::default() };
        let order = create_order(ORDER_COUNT + 1, Side::Buy, ORDER_COUNT, 200);

        apply_commands(&mut replay, [Command::Market(MarketCommand::SetRules(rules)), order]);

        assert!(replay.ledger.trading_day.instruments[0].auction_end.is_some());
    }
}

#[test]
fn restates_the_resting_orders_in_slices_and_in_priority_order() {
    let mut replay = create_deep_book(false);
    let end_day = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
    apply_commands(&mut replay, [Command::Market(end_day)]);
    while !replay.ledger.trading_day.can_finish_day() {
        apply_commands(&mut replay, [Command::Market(MarketCommand::Advance(0))]);
    }
    let positions = replay.ledger.itch.get_next_position()..u64::MAX;
    replay.ledger.itch.start_recording(CHANNEL, positions);

    apply_in_slices(&mut replay, &[Command::Market(MarketCommand::FinishDay)]);

    assert_eq!(replay.ledger.trading_day.get_day_number(), 2);
    let actual =
        replay.ledger.itch.get_messages().iter().filter_map(|message| match message.body {
            Body::Added { reference, price, .. } => Some((reference, Price(price.into()))),
            _ => None,
        });
    // The first order has sequence number 2.
    let book = replay.books.get_book(0);
    let orders = book.iterate_orders();
    assert!(actual.eq(orders.map(|order| ((order.reference.0 - 2) * 1024 + 1, order.price))));
}

#[test]
fn ignores_a_listing_without_a_locate_code_under_earlier_rules_and_still_changes_the_others() {
    let mut replay = Replay::new(1);

    apply_commands(&mut replay, (0..64).map(|index| create_listing(index, 1)));
    apply_commands(&mut replay, [create_listing(62, 5)]);

    let instruments = replay.ledger.get_instruments();
    assert_eq!((instruments.len(), instruments[62].lot_size), (63, Quantity(5)));
}

/// Returns rules without price controls, as a log of format 1 or of a later one has them.
fn create_rules(is_format_1: bool) -> Command {
    Command::Market(match is_format_1 {
        true => MarketCommand::SetFormat1Rules(Default::default()),
        false => MarketCommand::SetRules(TradingRules::default()),
    })
}

#[test]
fn accepts_a_reducing_replace_at_every_limit_except_under_the_rules_of_format_1() {
    let set_limits = |limits| Command::Protection(ProtectionCommand::SetDefaultLimits(limits));
    let limits = RiskLimits { max_traded_notional: 1000, ..RiskLimits::default() };
    let Command::List(mut listing) = create_listing(0, 1) else { unreachable!() };
    listing.instrument.tick_size = Price(7);
    for (change, reason) in [
        (
            set_limits(RiskLimits { max_traded_notional: 1, ..limits }),
            RejectReason::TradedNotionalLimit,
        ),
        (set_limits(RiskLimits { max_order_quantity: 1, ..limits }), RejectReason::QuantityLimit),
        (set_limits(RiskLimits { max_order_notional: 1, ..limits }), RejectReason::NotionalLimit),
        (Command::List(listing), RejectReason::InvalidPrice),
    ] {
        for (is_format_1, price, quantity, is_accepted) in [
            (false, 10_000, 99, true),
            (false, 10_000, 30, true),
            (false, 10_000, 101, false),
            (false, 10_001, 99, false),
            (true, 10_000, 99, false),
        ] {
            let mut replay = create_empty_book();
            let orders =
                [create_order(1, Side::Buy, 10_000, 100), create_order(2, Side::Sell, 10_000, 30)];
            apply_commands(&mut replay, [create_rules(is_format_1), set_limits(limits)]);
            apply_commands(&mut replay, orders);
            let Command::Request(mut request) = create_order(3, Side::Buy, 1, 1) else {
                unreachable!()
            };
            let (price, quantity) = (Price(price), Quantity(quantity));
            request.action = Action::Replace {
                order_id: OrderId(1),
                new_order_id: OrderId(3),
                side: Side::Buy,
                price,
                quantity,
            };

            let output = apply_commands(&mut replay, [change.clone(), Command::Request(request)]);

            let actual = match output.reports[0].kind {
                ReportKind::Rejected { reason, .. } => Some(reason),
                _ => None,
            };
            assert_eq!(actual, (!is_accepted).then_some(reason), "{price} {quantity}");
        }
    }
}

#[test]
fn values_the_offers_of_an_uncross_in_slices_except_under_the_rules_of_format_1() {
    for is_format_1 in [false, true] {
        let mut replay = create_deep_book(true);
        let limits = RiskLimits { max_order_notional: 100, ..RiskLimits::default() };
        let limits = Command::Protection(ProtectionCommand::SetDefaultLimits(limits));
        // It is worth 99 at its limit, and 101.60 at the auction price.
        let offer = create_order(ORDER_COUNT + 1, Side::Sell, 18_000, 55);
        apply_commands(&mut replay, [create_rules(is_format_1), offer, limits]);

        let output = apply_in_slices(&mut replay, &create_phase_change(TradingPhase::Continuous));

        let kind = output.reports[0].kind;
        let is_canceled =
            matches!(kind, ReportKind::Canceled { canceled_quantity: Quantity(55), .. });
        assert_eq!(is_canceled, !is_format_1, "{kind:?}");
    }
}

#[test]
fn applies_a_changed_initial_price_until_the_first_trade_and_an_operators_price_once() {
    let (mut replay, symbol) = (create_empty_book(), "S0".parse().unwrap());
    let list_price =
        |price| Command::Protection(ProtectionCommand::SetInitialPrice(symbol, Price(price)));
    let remove_price = || Command::Protection(ProtectionCommand::RemoveInitialPrice(symbol));
    let action = OperatorAction::SetReferencePrice { symbol, price: Price(6) };
    let operator_command =
        Command::Protection(ProtectionCommand::Operator { command_id: 1, action });
    let trade = vec![create_order(1, Side::Buy, 8, 1), create_order(2, Side::Sell, 8, 1)];
    for (commands, expected) in [
        (vec![list_price(0), list_price(u64::MAX)], None),
        (vec![list_price(5)], Some(5)),
        (vec![remove_price()], None),
        (vec![list_price(5)], Some(5)),
        (vec![operator_command.clone(), list_price(5)], Some(6)),
        (vec![remove_price()], Some(6)),
        (vec![list_price(7)], Some(7)),
        (trade, Some(8)),
        (vec![list_price(9), operator_command], Some(8)),
        (vec![list_price(8), remove_price()], Some(8)),
    ] {
        apply_commands(&mut replay, commands);

        assert_eq!(replay.books.get_book(0).get_reference_price(), expected.map(Price));
    }
}

/// Restores the same backup each time, with the same clock reading.
fn restore_backup(id: GenerationId) -> Replay {
    let mut replay = create_empty_book();
    let start =
        GenerationStart { fork_count: 1, wall_time_us: 3_600_000_000, first_index: None, id };
    apply_commands(&mut replay, [Command::StartGenerationWithId(start, id)]);
    Replay::decode_snapshot(&replay.encode_snapshot(), 2).unwrap()
}

#[test]
fn refuses_a_lost_position_whose_number_recurs_after_the_clock_goes_back() {
    let ids @ [lost_id, id] = [11, 22].map(GenerationId);
    let [(lost_number, _), (number, ledger)] = ids.map(|id| {
        let mut replay = restore_backup(id);
        let output = apply_commands(&mut replay, [create_order(1, Side::Buy, 1, 1)]);
        (output.reports[0].number, replay.ledger)
    });
    let Command::Request(RequestCommand { session, .. }) = create_order(1, Side::Buy, 1, 1) else {
        unreachable!("an order is a request");
    };
    let list = ledger.generations.create_list();
    let is_valid =
        |id| ledger.check_report_number(session, list.convert_position(number, id)).is_ok();

    assert_eq!(number, lost_number);
    assert_eq!([lost_id, id, GenerationId::NONE].map(is_valid), [false, true, false]);
}

#[test]
#[should_panic(expected = "the number of a lost report recurs")]
fn known_issue_generation_after_clock_goes_back() {
    let [lost_number, number] = [11, 22].map(|id| {
        let mut replay = restore_backup(GenerationId(id));
        apply_commands(&mut replay, [create_order(1, Side::Buy, 1, 1)]).reports[0].number
    });

    assert_ne!(number, lost_number, "the number of a lost report recurs");
}

#[test]
#[should_panic(expected = "a valid position counts as lost")]
fn known_issue_position_without_id_is_lost() {
    let (mut replay, order) = (restore_backup(GenerationId(11)), create_order(1, Side::Buy, 1, 1));
    let Command::Request(RequestCommand { session, .. }) = order else {
        unreachable!("an order is a request");
    };
    let number = apply_commands(&mut replay, [order]).reports[0].number;

    let list = replay.ledger.generations.create_list();
    let position = list.convert_position(number, GenerationId::NONE);

    let result = replay.ledger.check_report_number(session, position);
    assert!(result.is_ok(), "a valid position counts as lost");
}

#[test]
fn names_the_itch_sessions_of_two_restores_apart_at_the_same_clock_reading() {
    let [lost, sessions] =
        [1100, 2200].map(|id| restore_backup(GenerationId(id)).ledger.itch.sessions);

    assert_ne!(sessions.get_day(), lost.get_day());
    assert!(sessions.is_truncated(lost.get_day()));
}

#[test]
fn stores_generation_ids_with_the_amendments_and_keeps_the_encoding_without_them() {
    for id in [GenerationId::NONE, GenerationId(7)] {
        let amendments = restore_backup(id).ledger.get_amendments();
        let bytes = amendments.encode();

        assert_eq!(Amendments::decode(&bytes).unwrap().generation_starts[0].id, id);
        assert_eq!(bytes == postcard::to_stdvec(&amendments).unwrap(), id == GenerationId::NONE);
    }
}
