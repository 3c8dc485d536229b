//! All partitions follow the same hours, unless the operator has omitted some from a change.

use super::issued_days::{
    PARTITIONS, advance_to_hold, create_command, create_cut, execute_command,
};
use super::outages::*;
use super::*;
use crate::days::SettingsCommand;
use crate::tests::administration::run_cluster;

const CUT_END_TIME: u64 = 9 * SECOND;

/// The day ends at the first of `end_seconds`, and at the second in the other calendar.
fn schedule_ends(end_seconds: [u64; 2]) -> impl Fn(&mut Plan) {
    move |plan| {
        [plan.market.calendar, plan.other_calendar] = end_seconds.map(|second| {
            let open = Transition::EnterPhase(Continuous);
            Some(create_calendar([(second * SECOND, Transition::EndDay), (16 * SECOND, open)]))
        });
    }
}

fn list_day_numbers(simulation: &Simulation) -> [u32; 2] {
    PARTITIONS.map(|partition| get_day_and_phase(simulation, partition).0)
}

/// Repeats `command` until `end_time`, and returns whether it has committed.
fn repeat_command(
    simulation: &mut Simulation,
    command: SettingsCommand,
    end_time: u64,
) -> Result<bool, Vec<String>> {
    while simulation.now < end_time {
        if simulation.poll_settings_command(command).is_ok() {
            return Ok(true);
        }
        simulation.run_for(5 * MILLISECOND)?;
    }
    Ok(false)
}

#[test]
fn postpones_the_end_beside_a_cut_off_partition_only_if_the_operator_names_it() {
    for is_named in [false, true] {
        run_cluster((6, 2), schedule_ends([7, 14]), |simulation| {
            let (partition, cut, node) = create_cut(simulation);
            simulation.start_fault(&cut);
            run_until(simulation, 4 * SECOND)?;
            let omitted_partitions: &[u16] = [&[0], &[1]][usize::from(partition.0)];
            let command = SettingsCommand {
                omitted_partitions: if is_named { omitted_partitions } else { &[] },
                ..create_command(node)
            };

            let actual = format!("{:?}", execute_command(simulation, command));

            let expected = if is_named { "Ok" } else { "--without-partitions" };
            assert!(actual.contains(expected), "{actual}");
            run_until(simulation, CUT_END_TIME)?;
            let expected = PARTITIONS.map(|id| if is_named && id != partition { 1 } else { 2 });
            assert_eq!(list_day_numbers(simulation), expected);
            simulation.end_fault(&cut);
            run_until(simulation, 17 * SECOND)
        });
    }
}

#[test]
fn follows_one_end_of_day_whenever_a_cut_interrupts_its_change() {
    for end_seconds in [[7, 14], [14, 7]] {
        let outcomes = std::cell::RefCell::new(std::collections::BTreeSet::new());
        for delay_ms in (0..100).step_by(10) {
            run_cluster((6, 2), schedule_ends(end_seconds), |simulation| {
                simulation.set_trading(false);
                let (partition, cut, node) = create_cut(simulation);
                run_until(simulation, 3 * SECOND)?;
                repeat_command(
                    simulation,
                    create_command(node),
                    3 * SECOND + delay_ms * MILLISECOND,
                )?;

                simulation.start_fault(&cut);
                let is_committed =
                    repeat_command(simulation, create_command(node), 3500 * MILLISECOND)?;

                run_until(simulation, CUT_END_TIME)?;
                let has_ended = end_seconds[usize::from(is_committed)] == 7;
                let is_open = get_day_and_phase(simulation, partition).1 == Continuous;
                assert!(!has_ended || !is_open, "it trades after the end; delay_ms: {delay_ms}");
                outcomes.borrow_mut().insert((is_committed, !has_ended && !is_open));
                simulation.end_fault(&cut);
                run_until(simulation, 13 * SECOND)?;
                let expected = [1 + u32::from(has_ended); 2];
                assert_eq!(list_day_numbers(simulation), expected, "delay_ms: {delay_ms}");
                run_until(simulation, 17 * SECOND)
            });
        }
        let outcomes = outcomes.into_inner();
        assert!(outcomes.contains(&(false, false)), "no cut precedes the change");
        assert!(
            end_seconds[0] == 14 || outcomes.contains(&(true, true)),
            "no cut hides the commit"
        );
    }
}

#[test]
fn ends_the_day_everywhere_or_nowhere_if_a_partition_answers_after_the_old_end() {
    for delay_ms in (0..100).step_by(10) {
        run_cluster((6, 2), schedule_ends([6, 14]), |simulation| {
            simulation.set_trading(false);
            let (_, cut, node) = create_cut(simulation);
            run_until(simulation, 4500 * MILLISECOND)?;
            repeat_command(
                simulation,
                create_command(node),
                simulation.now + delay_ms * MILLISECOND,
            )?;
            simulation.start_fault(&cut);
            run_until(simulation, 7500 * MILLISECOND)?;
            simulation.end_fault(&cut);
            run_until(simulation, CUT_END_TIME)?;

            assert!(repeat_command(simulation, create_command(node), 12 * SECOND)?);

            run_until(simulation, 13 * SECOND)?;
            let [first, second] = list_day_numbers(simulation);
            assert_eq!(first, second, "delay_ms: {delay_ms}");
            run_until(simulation, 17 * SECOND)
        });
    }
}

#[test]
fn trades_again_within_half_a_second_if_the_command_of_an_immediate_end_is_abandoned() {
    run_cluster((6, 2), schedule_ends([14, 2]), |simulation| {
        let list_phases =
            |simulation: &Simulation| PARTITIONS.map(|id| get_day_and_phase(simulation, id).1);
        run_until(simulation, 4 * SECOND)?;

        advance_to_hold(simulation, 0)?;

        assert_eq!(list_phases(simulation), [Halted; 2]);
        simulation.run_for(350 * MILLISECOND)?;
        assert_eq!(list_phases(simulation), [Continuous; 2]);
        run_until(simulation, 17 * SECOND)
    });
}
