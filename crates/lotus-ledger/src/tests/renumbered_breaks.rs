//! The break of a trade that precedes the current generation.

use super::venue::{create_quote, create_request, create_venue};
use super::*;

/// Returns a partition of rules version 3 with one trade, and the break of that.
fn create_trade() -> (Replay, Box<BreakAttempt>) {
    let mut replay = create_venue(1);
    let orders = [(10, Side::Buy), (20, Side::Sell)]
        .map(|(session, side)| create_request(session, 0, create_quote(1, side, 5)));
    let trade = *apply_commands(&mut replay, orders).feed.last().unwrap();
    assert_eq!(replay.books.get_book(0).get_last_price(), Some(Price(5)));
    apply_commands(&mut replay, [Command::StartFormat2, Command::StartFormat3]);
    let change =
        TradeBreak { trade_sequence: trade.sequence, last_price: None, reference_price: None };
    let last_sequence = replay.books.get_book(0).get_last_sequence();
    let attempt = Box::new(BreakAttempt {
        command: BreakCommand { symbol: trade.symbol, last_sequence, change, sides: Vec::new() },
        price_change_count: replay.ledger.get_price_change_count(),
        anchor_times: None,
        is_format_1_trade: false,
        cross: None,
    });
    (replay, attempt)
}

#[test]
fn omits_a_renumbered_break_from_itch() {
    let (mut replay, attempt) = create_trade();
    // The first renumbered entry changes the revision itself, so the break is in the second.
    let mut amendments = replay.ledger.get_amendments();
    amendments.generation_starts.push(GenerationStart {
        fork_count: 1,
        wall_time_us: 5000,
        first_index: Some(replay.ledger.applied_index + 1),
        id: Default::default(),
    });
    replay.ledger.set_amendments(&amendments).unwrap();
    apply_commands(&mut replay, []);

    assert_itch_omits_break(replay, attempt);
}

#[test]
fn omits_the_break_of_a_trade_from_before_a_restore_from_itch() {
    let (mut replay, mut attempt) = create_trade();
    let start = GenerationStart {
        fork_count: 1,
        wall_time_us: 5000,
        first_index: None,
        id: GenerationId(1),
    };
    apply_commands(&mut replay, [Command::SetRules(5), Command::StartGeneration(start)]);
    attempt.command.last_sequence = replay.books.get_book(0).get_last_sequence();

    assert_itch_omits_break(replay, attempt);
}

/// Without a new revision, an `ItchFollower` would translate the `TradeBroken` feed message.
fn assert_itch_omits_break(mut replay: Replay, attempt: Box<BreakAttempt>) {
    let position = replay.ledger.itch.get_next_position();
    let revision = replay.ledger.itch.get_revision();

    let feed = apply_commands(&mut replay, [Command::Protection(attempt.into())]).feed;
    assert!(feed.iter().any(|message| matches!(message.event, FeedEvent::TradeBroken { .. })));
    assert_eq!(replay.ledger.itch.get_next_position(), position);
    assert_ne!(replay.ledger.itch.get_revision(), revision);
}
