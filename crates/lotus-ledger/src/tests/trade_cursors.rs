//! The report counts from which trade cursors identify their generation.

use super::venue::create_venue;
use super::*;

/// Returns the number of generations with a report count after `commands` under rules version 4.
fn count_cursor_generations(commands: [Command; 2]) -> usize {
    let mut replay = create_venue(1);
    apply_commands(&mut replay, [Command::SetRules(4)]);
    for command in commands {
        apply_commands(&mut replay, [command]);
    }
    replay.ledger.generations.iterate_report_counts().count()
}

/// The restore of a backup of version 4 logs its generation before the new rules.
#[test]
#[should_panic(expected = "the restored generation has no report count")]
fn known_issue_trade_cursor_survives_restore_of_earlier_version() {
    let start = GenerationStart {
        fork_count: 1,
        wall_time_us: 5000,
        first_index: None,
        id: Default::default(),
    };
    let count = count_cursor_generations([Command::SetRules(5), Command::StartGeneration(start)]);
    assert_eq!(count, 1);

    let count = count_cursor_generations([Command::StartGeneration(start), Command::SetRules(5)]);

    assert_eq!(count, 1, "the restored generation has no report count");
}
