//! Skip records in stored logs name the positions that a mass cancel had in format 1.

use super::venue::*;
use super::*;

/// Describes, for each skipped offset, the halted instrument and the ids of the canceled orders. An
/// order in the last of five instruments follows `mass_cancel`, and ends the list when it is skipped.
fn skip_each_position(mass_cancel: Command) -> String {
    let mut outcomes = Vec::new();
    for offset in 1..20 {
        let mut replay = create_venue(5);
        let orders = [(11, 1, 1, Side::Buy), (10, 1, 2, Side::Buy), (10, 3, 3, Side::Sell)];
        let orders = orders.into_iter().chain([(20, 2, 4, Side::Buy)]);
        apply_commands(
            &mut replay,
            orders.map(|(session, instrument, id, side)| {
                create_request(session, instrument, create_quote(id, side, 10 + id))
            }),
        );
        let index = replay.ledger.applied_index + 1;
        replay.ledger.set_skips(&[CommandPosition { index, offset }]).unwrap();
        let next_order = create_request(20, 4, create_quote(9, Side::Buy, 1));

        let output = apply_commands(&mut replay, [mass_cancel.clone(), next_order]);

        let mut books = replay.books.iterate_books();
        let halted = books.position(|book| book.get_phase() == TradingPhase::Halted).unwrap();
        let mut outcome = format!("S{halted}:");
        for report in output.reports {
            match report.kind {
                ReportKind::Canceled { order_id, .. } => outcome += &order_id.0.to_string(),
                ReportKind::Rejected { reason: RejectReason::InternalError, .. } => {
                    return outcomes.join(" ");
                }
                _ => {}
            }
        }
        outcomes.push(outcome);
    }
    panic!("no offset belongs to the next order: {outcomes:?}");
}

#[test]
fn counts_every_book_and_cancel_until_the_owners_have_no_orders() {
    use CancelScope::{Firm, Session};
    for (session, scope, instrument, side, expected) in [
        (10, Firm, None, None, "S0:123 S1:3 S1:23 S1:13 S2:123 S3:12 S3:12"),
        (10, Firm, None, Some(Side::Buy), "S0:12 S1: S1:2 S1:1 S2:12 S3:12 S4:12"),
        (11, Session, None, None, "S0:1 S1: S1:"),
        (11, Session, None, Some(Side::Sell), "S0: S1: S2: S3: S4:"),
        (11, Session, Some(3), None, "S3:"),
        (21, Session, None, None, ""),
    ] {
        let actual = skip_each_position(create_mass_cancel(session, scope, instrument, side));
        assert_eq!(actual, expected, "{session} {scope:?} {instrument:?} {side:?}");
    }
}

#[test]
fn cancels_the_orders_of_a_moved_session_with_its_new_firm() {
    let mut replay = create_venue(1);
    let order = create_request(11, 0, create_quote(1, Side::Buy, 1));
    apply_commands(&mut replay, [order, create_attach(11, 2, 2)]);
    let restored = Replay::decode_snapshot(&replay.encode_snapshot(), 2).unwrap();
    for mut replay in [replay, restored] {
        for (session, expected_count) in [(10, 0), (20, 1)] {
            let mass_cancel = create_mass_cancel(session, CancelScope::Firm, None, None);
            assert_eq!(apply_commands(&mut replay, [mass_cancel]).feed.len(), expected_count);
        }
    }
}
