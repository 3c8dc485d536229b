//! Neither a command's output nor the size of the state bounds its steps.

use super::venue::{create_attach, create_quote, create_request, create_venue};
use super::*;

const INSTRUMENT_COUNT: u32 = 4000;

/// Session `session` bids `quantity` in each of `instruments`.
fn create_mass_quote(session: u32, instruments: std::ops::Range<u32>, quantity: u64) -> Command {
    super::venue::create_mass_quote(session, instruments, [(99, quantity), (0, 0)])
}

#[test]
fn completes_a_quote_trigger_with_a_million_steps_without_output() {
    let mut replay = create_venue(INSTRUMENT_COUNT);
    for session in 100..370 {
        apply_commands(&mut replay, [create_attach(session, 1, 1)]);
        for start in (0..INSTRUMENT_COUNT).step_by(250) {
            let quotes = [1, 0].map(|it| create_mass_quote(session, start..start + 250, it));
            apply_commands(&mut replay, quotes);
        }
    }
    let limits = QuoteLimits { max_fill_count: 1, window_ms: 1000, ..QuoteLimits::default() };
    let set_limits = Action::Protection(ProtectionAction::SetQuoteLimits(limits));
    let set_limits = create_request(10, create_wildcard_index(PartitionId(0)), set_limits);
    apply_commands(&mut replay, [set_limits, create_mass_quote(10, 0..1, 1)]);
    let start_count = get_reduction_count();

    let sale = create_request(20, 0, create_quote(1, Side::Sell, 99));
    let reports = apply_commands(&mut replay, [sale]).reports;

    let (kind, reduction_count) =
        (reports.last().unwrap().kind, get_reduction_count() - start_count);
    assert!(matches!(kind, ReportKind::QuoteProtectionState { trigger_id: 1.., .. }), "{kind:?}");
    assert!(reduction_count > 4 << 20, "reduction_count is {reduction_count}");
}
