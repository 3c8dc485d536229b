//! The report counts from which trade cursors identify their generation.

use super::venue::*;
use super::*;

fn create_start(fork_count: u64) -> Command {
    let (wall_time_us, id) = (5000 * fork_count, GenerationId::NONE);
    Command::StartGeneration(GenerationStart { fork_count, wall_time_us, first_index: None, id })
}

/// Returns the generations' report counts after two reports under rules version 4, and `commands`.
fn list_report_counts(commands: &[Command]) -> Vec<(u64, u64)> {
    let mut replay = create_venue(1);
    let orders = [10, 20].map(|session| create_request(session, 0, create_quote(1, Side::Buy, 5)));
    apply_commands(&mut replay, [Command::SetRules(4)]);
    for command in orders.iter().chain(commands) {
        apply_commands(&mut replay, [command.clone()]);
    }
    replay.ledger.generations.iterate_report_counts().collect()
}

#[test]
fn counts_the_reports_before_a_generation_that_starts_under_rules_version_4() {
    let cancel = create_request(10, 0, Action::Cancel { order_id: OrderId(1), side: Side::Buy });

    assert_eq!(list_report_counts(&[Command::SetRules(5), create_start(1)]), [(5000, 2)]);
    assert_eq!(list_report_counts(&[create_start(1), cancel, Command::SetRules(5)]), [(5000, 2)]);
}

#[test]
fn counts_the_reports_before_each_generation_that_has_opened_under_rules_version_4() {
    let opening = create_phase_command(TradingPhase::Continuous);
    let [first, second] = [10, 11].map(|id| create_request(id, 0, create_quote(2, Side::Buy, 5)));
    let commands = [
        create_start(1),
        opening.clone(),
        first,
        create_start(2),
        opening,
        second,
        Command::SetRules(5),
    ];

    assert_eq!(list_report_counts(&commands[..6]), []);
    assert_eq!(list_report_counts(&commands), [(5000, 2), (10_000, 3)]);
}
