//! Which instruments have an ITCH locate code.

use super::venue::{create_phase_command, create_venue};
use super::*;

fn create_replay(instrument_count: usize) -> Replay {
    let mut replay = Replay::new(1);
    apply_commands(&mut replay, [Command::SetRules(RULES_VERSION)]);
    apply_commands(&mut replay, (0..instrument_count).map(|index| create_listing(index, 1)));
    replay
}

/// Returns the directory entries that `commands` publish. Checks that a replica which only counts
/// its messages reaches the same state.
fn list_locates(replay: &mut Replay, commands: &[Command]) -> Vec<(String, u16)> {
    let mut counting = Replay::decode_snapshot(&replay.encode_snapshot(), 2).unwrap();
    let channel = ItchChannel { partition_count: 1, ..CHANNEL };
    replay.ledger.itch.start_recording(channel, replay.ledger.itch.get_next_position()..u64::MAX);
    for replay in [&mut *replay, &mut counting] {
        apply_commands(replay, commands.to_vec());
    }
    assert!(replay.encode_snapshot() == counting.encode_snapshot(), "the states differ");
    let messages = replay.ledger.itch.get_messages().iter();
    Vec::from_iter(messages.filter_map(|message| match message.body {
        Body::Directory { symbol, .. } => Some((symbol.to_string(), message.locate)),
        _ => None,
    }))
}

fn create_day_end(instrument_count: InstrumentIndex) -> Vec<Command> {
    let steps = (0..instrument_count).chain(0..instrument_count).map(MarketCommand::Advance);
    let start = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
    [start]
        .into_iter()
        .chain(steps)
        .chain([MarketCommand::FinishDay])
        .map(Command::Market)
        .collect()
}

fn create_delisting(symbol: &str) -> Command {
    Command::Protection(ProtectionCommand::Delist(symbol.parse().unwrap()))
}

#[test]
fn reuses_the_locate_code_of_a_delisted_instrument_after_the_day() {
    let mut replay = create_replay(2);
    let Command::List(listing) = create_listing(0, 1) else { unreachable!() };
    let relisting = [
        Command::Protection(ProtectionCommand::UpdateListing(listing)),
        Command::Market(MarketCommand::Resume { instrument: 0, auction_ms: None }),
    ];

    let same_day = list_locates(&mut replay, &[create_delisting("S0"), create_listing(2, 1)]);
    let next_day = list_locates(&mut replay, &create_day_end(3));
    let relisted = list_locates(&mut replay, &relisting);

    assert_eq!(same_day, [("S2".to_owned(), 3)]);
    assert_eq!(next_day, [("S1".to_owned(), 1), ("S2".to_owned(), 2)]);
    assert_eq!(relisted, [("S0".to_owned(), 3)]);
}

/// A name and its last sequence must stay, because a new listing continues that sequence.
#[test]
#[should_panic(expected = "delisted instruments keep their slots")]
fn known_issue_delisting_frees_no_instrument() {
    const INSTRUMENT_COUNT: usize = 100;
    let mut replay = create_replay(INSTRUMENT_COUNT);
    let delistings = (0..INSTRUMENT_COUNT).map(|index| create_delisting(&format!("S{index}")));
    apply_commands(&mut replay, delistings);
    apply_commands(&mut replay, create_day_end(INSTRUMENT_COUNT as InstrumentIndex));
    assert_eq!(replay.ledger.trading_day.get_day_number(), 2);

    let listings = (INSTRUMENT_COUNT..2 * INSTRUMENT_COUNT).map(|index| create_listing(index, 1));
    apply_commands(&mut replay, listings);

    let slot_count = replay.ledger.instruments.len();
    assert_eq!(slot_count, INSTRUMENT_COUNT, "delisted instruments keep their slots");
}

#[test]
fn keeps_a_delisted_instrument_on_itch_while_its_book_has_orders() {
    let mut replay = create_empty_book();
    let order = create_order(1, Side::Buy, 5, 1);
    apply_commands(&mut replay, [Command::SetRules(RULES_VERSION), order]);
    // The delisting's mass cancel leaves the order.
    let skip = CommandPosition { index: replay.ledger.applied_index + 1, offset: 1 };
    replay.ledger.set_skips(&[skip]).unwrap();
    apply_commands(&mut replay, [create_delisting("S0")]);
    assert_eq!(replay.books.get_book(0).get_order_count(), 1);
    let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Buy };

    let next_day = list_locates(&mut replay, &create_day_end(1));
    list_locates(&mut replay, &[venue::create_request(SESSION.0, 0, cancel)]);

    assert_eq!(next_day, [("S0".to_owned(), 1)]);
    assert_eq!(
        (replay.books.get_book(0).get_order_count(), replay.ledger.itch.get_messages().len()),
        (0, 1)
    );
}

#[test]
fn omits_an_instrument_from_itch_until_its_channel_has_a_free_locate_code() {
    let mut replay = create_replay(65_534);
    let halt = Command::Market(MarketCommand::Halt(65_535));

    let same_day =
        list_locates(&mut replay, &[create_listing(65_534, 1), create_listing(65_535, 1), halt]);
    apply_commands(&mut replay, [create_delisting("S7")]);
    let next_day = list_locates(&mut replay, &create_day_end(65_536));

    assert_eq!(same_day, [("S65534".to_owned(), 65_535)]);
    assert_eq!((next_day.len(), next_day.last()), (65_535, Some(&("S65535".to_owned(), 65_535))));
}

#[test]
fn has_a_step_ahead_for_a_probe_that_is_resumed_in_a_closed_market() {
    let (mut replay, symbol) = (create_venue(0), Symbol::list_probes(1)[0]);
    let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
    let setup = [
        Command::SetRules(5),
        Command::List(Listing { instrument, partition_count: 1 }),
        create_phase_command(TradingPhase::Closed),
        Command::Market(MarketCommand::Halt(0)),
        Command::Market(MarketCommand::Resume { instrument: 0, auction_ms: None }),
    ];
    apply_commands(&mut replay, setup);
    assert!(!replay.ledger.trading_day.phase_counts.is_settled(TradingPhase::Closed));

    apply_commands(&mut replay, [Command::Market(MarketCommand::Advance(0))]);

    assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::Continuous);
    assert!(replay.ledger.trading_day.phase_counts.is_settled(TradingPhase::Closed));
}
