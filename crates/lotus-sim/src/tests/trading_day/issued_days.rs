//! The control group issues the days, and changes their dates only with every partition's consent.

use super::outages::*;
use super::*;
use crate::days::SettingsCommand;
use crate::fault::list_two_way_links;
use crate::market::{ListedCalendar, create_date};
use crate::reference::RESCHEDULED_SETTINGS;
use crate::tests::administration::run_cluster;
use lotus_days::{ScheduleStart, WaitCause};
use lotus_node::PrepareError;
use lotus_transport::GroupId;

pub(super) const PARTITIONS: [PartitionId; 2] = [PartitionId(0), PartitionId(1)];

/// The dates with the indexes 1 and 2 trade from 8 s to 10 s and from 20 s on. The other calendar
/// has a holiday on the first of them.
fn schedule_three_days(plan: &mut Plan) {
    let (open, end) = (Transition::EnterPhase(Continuous), Transition::EndDay);
    let transitions = [(2, end), (8, open), (10, end), (20, open)];
    let calendar = ListedCalendar::new(transitions.map(|(second, next)| (second * SECOND, next)));
    plan.market.calendar = Some(std::sync::Arc::new(calendar.clone()));
    let holidays = vec![create_date(1)];
    plan.other_calendar = Some(std::sync::Arc::new(ListedCalendar { holidays, ..calendar }));
}

pub(super) fn create_command(node: usize) -> SettingsCommand {
    SettingsCommand { id: 1, node, settings: RESCHEDULED_SETTINGS, ..Default::default() }
}

/// Repeats `command` for up to a second, as `lotus admin set` does.
pub(crate) fn execute_command(
    simulation: &mut Simulation,
    command: SettingsCommand,
) -> Result<(), PrepareError> {
    let mut result = Ok(());
    for _ in 0..50 {
        result = simulation.poll_settings_command(command);
        if !matches!(result, Err(PrepareError::Waiting(_))) {
            break;
        }
        simulation.run_for(20 * MILLISECOND).unwrap();
    }
    result
}

/// Returns a partition, a cut that leaves the control group's quorum on the other side, and a node there.
pub(super) fn create_cut(simulation: &Simulation) -> (PartitionId, Fault, usize) {
    let partition = find_remote_partition(simulation);
    let nodes = list_voters(simulation, GroupId(partition.0));
    let others = list_other_nodes(simulation, &nodes);
    (partition, Fault::Cut { links: list_two_way_links(&nodes, &others) }, others[0])
}

fn assert_days(
    simulation: &Simulation,
    (day_number, date_index, phase): (u32, usize, TradingPhase),
) {
    for partition in PARTITIONS {
        let status = simulation.get_market_status(partition).expect("the partition has a leader");
        let actual = (status.day_number, status.business_date, status.phase);
        assert_eq!(actual, (day_number, Some(create_date(date_index)), phase), "{partition}");
    }
}

#[test]
fn refuses_to_insert_or_remove_a_date_while_a_partition_is_cut_off() {
    for is_insertion in [false, true] {
        let adjust_plan = |plan: &mut Plan| {
            schedule_three_days(plan);
            if is_insertion {
                std::mem::swap(&mut plan.market.calendar, &mut plan.other_calendar);
            }
        };
        run_cluster((6, 2), adjust_plan, |simulation| {
            let (partition, cut, node) = create_cut(simulation);
            simulation.start_fault(&cut);
            run_until(simulation, 4 * SECOND)?;

            let actual = format!("{:?}", execute_command(simulation, create_command(node)));

            assert!(actual.contains(&format!("partitions [{partition}]")), "{actual}");
            run_until(simulation, 21 * SECOND)?;
            assert_days(simulation, (if is_insertion { 2 } else { 3 }, 2, Continuous));
            simulation.end_fault(&cut);
            Ok(())
        });
    }
}

/// Starts the other calendar's recall at 6 s, and lets every partition answer it.
fn start_recall(simulation: &mut Simulation, node: usize) -> Verdict {
    run_until(simulation, 6 * SECOND)?;
    advance_to_hold(simulation, node)
}

/// Lets every partition answer both recalls of a command, which does not commit yet.
pub(super) fn advance_to_hold(simulation: &mut Simulation, node: usize) -> Verdict {
    (0..2).try_for_each(|_| answer_next_recall(simulation, node))
}

fn answer_next_recall(simulation: &mut Simulation, node: usize) -> Verdict {
    assert!(simulation.poll_settings_command(create_command(node)).is_err());
    simulation.run_for(150 * MILLISECOND)
}

#[test]
fn opens_no_day_that_it_has_given_back_even_after_a_failover() {
    run_cluster((6, 2), schedule_three_days, |simulation| {
        let (partition, cut, node) = create_cut(simulation);
        start_recall(simulation, node)?;
        let leader = simulation.find_leader(partition).unwrap();
        simulation.start_fault(&cut);

        assert_eq!(execute_command(simulation, create_command(node)), Ok(()));

        run_fault(simulation, &create_kill(&[leader]), 100 * MILLISECOND)?;
        run_until(simulation, 9500 * MILLISECOND)?;
        let status = simulation.get_market_status(partition).unwrap();
        assert_eq!((status.phase, status.wait_cause), (Closed, Some(WaitCause::Recalled)));
        simulation.end_fault(&cut);
        run_until(simulation, 21 * SECOND)?;
        assert_days(simulation, (2, 2, Continuous));
        Ok(())
    });
}

#[test]
fn opens_the_original_day_once_the_recall_of_an_abandoned_command_is_aborted() {
    run_cluster((6, 2), schedule_three_days, |simulation| {
        run_until(simulation, 4 * SECOND)?;
        advance_to_hold(simulation, 0)?;

        run_until(simulation, 8100 * MILLISECOND)?;
        assert_days(simulation, (2, 1, Closed));
        run_until(simulation, 8500 * MILLISECOND)?;
        assert_days(simulation, (2, 1, Continuous));
        run_until(simulation, 21 * SECOND)
    });
}

#[test]
fn opens_the_days_before_a_change_although_it_is_cut_off_during_the_recall() {
    let adjust_plan = |plan: &mut Plan| {
        schedule_three_days(plan);
        let days = crate::market::list_days(plan.market.calendar.as_deref().unwrap());
        let holidays = vec![create_date(2)];
        plan.other_calendar = Some(std::sync::Arc::new(ListedCalendar { days, holidays }));
    };
    for recall_count in [1, 2] {
        run_cluster((6, 2), adjust_plan, |simulation| {
            let (_, cut, node) = create_cut(simulation);
            run_until(simulation, 6 * SECOND)?;
            (0..recall_count).try_for_each(|_| answer_next_recall(simulation, node))?;

            simulation.start_fault(&cut);

            run_until(simulation, 8500 * MILLISECOND)?;
            assert_days(simulation, (2, 1, Continuous));
            simulation.end_fault(&cut);
            run_until(simulation, 21 * SECOND)
        });
    }
}

/// The partition observes the same if the command has committed behind the cut.
#[test]
#[should_panic(expected = "the cut-off partition has not opened")]
fn known_issue_recalled_day_waits_for_control_group() {
    run_cluster((6, 2), schedule_three_days, |simulation| {
        let (partition, cut, node) = create_cut(simulation);
        run_until(simulation, 4 * SECOND)?;
        advance_to_hold(simulation, node)?;

        simulation.start_fault(&cut);

        // The control group aborts the recall just after 8 s.
        run_until(simulation, 9900 * MILLISECOND)?;
        let status = simulation.get_market_status(partition).unwrap();
        let is_waiting = (status.phase, status.wait_cause) == (Closed, Some(WaitCause::Recalled));
        assert!(!is_waiting, "the cut-off partition has not opened");
        assert_days(simulation, (2, 1, Continuous));
        simulation.end_fault(&cut);
        run_until(simulation, 21 * SECOND)
    });
}

#[test]
fn opens_closes_and_ends_undated_days_without_the_control_group() {
    run_cluster(
        (6, 2),
        |_| {},
        |simulation| {
            let partition = find_remote_partition(simulation);
            let replicas = list_voters(simulation, GroupId(partition.0));
            let kill = create_kill(&list_other_nodes(simulation, &replicas));
            simulation.start_fault(&kill);
            simulation.run_for(SECOND)?;

            for day_number in [1, 2] {
                repeat_request(simulation, MarketRequest::EndDay { day_number })?;
                repeat_request(simulation, MarketRequest::SetPhase { phase: Continuous })?;
            }

            assert_eq!(get_day_and_phase(simulation, partition), (3, Continuous));
            simulation.end_fault(&kill);
            Ok(())
        },
    );
}

#[test]
fn inserts_an_extra_day_only_once_every_partition_has_given_back_the_next_one() {
    let adjust_plan = |plan: &mut Plan| {
        let transitions =
            [(10 * SECOND, Transition::EndDay), (11 * SECOND, Transition::EnterPhase(Continuous))];
        plan.market.calendar = Some(create_calendar(transitions));
    };
    run_cluster((6, 2), adjust_plan, |simulation| {
        let ((_, cut, _), open) =
            (create_cut(simulation), MarketRequest::SetPhase { phase: Continuous });
        repeat_request(simulation, MarketRequest::EndDay { day_number: 1 })?;
        simulation.start_fault(&cut);
        simulation.run_for(SECOND)?;

        repeat_request(simulation, open)?;
        assert_days(simulation, (2, 1, Closed));

        simulation.end_fault(&cut);
        simulation.run_for(3 * SECOND)?;
        repeat_request(simulation, open)?;
        assert_days(simulation, (2, 0, Continuous));
        run_until(simulation, 12 * SECOND)?;
        assert_days(simulation, (3, 1, Continuous));
        Ok(())
    });
}

#[test]
fn asks_when_a_first_schedule_starts_if_it_would_reopen_the_market() {
    let adjust_plan = |plan: &mut Plan| {
        let transitions =
            [(5 * SECOND, Transition::EndDay), (6 * SECOND, Transition::EnterPhase(Continuous))];
        plan.other_calendar = Some(create_calendar(transitions));
    };
    for (start, expected) in [(ScheduleStart::Now, Continuous), (ScheduleStart::NextDay, Closed)] {
        run_cluster((3, 2), adjust_plan, |simulation| {
            repeat_request(simulation, MarketRequest::SetPhase { phase: Closed })?;

            let actual = execute_command(simulation, create_command(0));
            assert!(
                matches!(&actual, Err(PrepareError::Rejected(cause)) if cause.contains("--start")),
                "{actual:?}"
            );
            let command = SettingsCommand { id: 2, start: Some(start), ..create_command(0) };
            assert_eq!(execute_command(simulation, command), Ok(()));

            simulation.run_for(SECOND)?;
            assert_eq!(PARTITIONS.map(|id| get_day_and_phase(simulation, id)), [(1, expected); 2]);
            run_until(simulation, 7 * SECOND)?;
            assert_days(simulation, (2, 1, Continuous));
            Ok(())
        });
    }
}

#[test]
fn issues_further_days_and_stays_closed_after_the_last_one_without_the_control_group() {
    let adjust_plan = |plan: &mut Plan| {
        let transitions = [Transition::EndDay, Transition::EnterPhase(Continuous)].repeat(12);
        plan.market.calendar =
            Some(create_calendar((8..).map(|index| index * SECOND / 4).zip(transitions)));
    };
    run_cluster((6, 2), adjust_plan, |simulation| {
        let (partition, cut, _) = create_cut(simulation);
        simulation.start_fault(&cut);

        run_until(simulation, 9 * SECOND)?;

        let status = simulation.get_market_status(partition).unwrap();
        assert_eq!(
            (status.day_number, status.phase, status.wait_cause),
            (9, Closed, Some(WaitCause::NotIssued))
        );
        simulation.end_fault(&cut);
        simulation.run_for(3 * SECOND)?;
        assert_days(simulation, (13, 12, Continuous));
        Ok(())
    });
}

#[test]
fn follows_the_schedule_by_the_clock_of_a_restarted_sole_survivor() {
    let violations = crate::runner::run_simulation(
        0,
        |plan| {
            plan.nodes = vec![
                crate::plan::NodePlan {
                    zone: 0,
                    is_matching: true,
                    is_gateway: true,
                    drift_ppm: 0
                };
                3
            ];
            plan.nodes.iter_mut().zip(0..).for_each(|(node, zone)| node.zone = zone);
            (plan.partition_count, plan.probe_symbols) = (1, Symbol::list_probes(1));
            schedule_three_days(plan);
        },
        |simulation, _| {
            run_until(simulation, 3 * SECOND)?;
            simulation.start_fault(&create_kill(&[1, 2]));
            run_fault(simulation, &create_kill(&[0]), SECOND)?;
            run_until(simulation, 8 * SECOND)?;

            for group in [lotus_transport::CONTROL_GROUP, lotus_transport::GroupId(PARTITION.0)] {
                assert!(simulation.force_group(0, group, true));
            }

            run_until(simulation, 19 * SECOND)?;
            execute_request(simulation, MarketRequest::SetPhase { phase: PreOpen })?;
            run_until(simulation, 21 * SECOND)?;
            assert_eq!(get_day_and_phase(simulation, PARTITION), (3, Continuous));
            Ok(())
        },
    );
    assert_eq!(violations.violations, Vec::<String>::new());
}

#[test]
fn keeps_the_scheduled_day_whose_end_an_operator_requests_before_its_hours() {
    run_cluster((3, 2), schedule_three_days, |simulation| {
        run_until(simulation, 3 * SECOND)?;
        repeat_request(simulation, MarketRequest::SetPhase { phase: Continuous })?;

        repeat_request(simulation, MarketRequest::EndDay { day_number: 2 })?;

        run_until(simulation, 9 * SECOND)?;
        assert_days(simulation, (3, 1, Continuous));
        run_until(simulation, 21 * SECOND)
    });
}

#[test]
fn rejects_an_opening_whose_day_has_ended_while_it_waited() {
    run_cluster((3, 2), schedule_three_days, |simulation| {
        run_until(simulation, 3 * SECOND)?;
        let (leader, mut pass) =
            (simulation.find_leader(PARTITION).unwrap(), lotus_node::MarketPass::default());
        pass.day_number = Some(1);

        simulation.nodes[leader].access_partition(simulation.now, PARTITION, |node| {
            node.continue_market_pass(
                &mut pass,
                Some(MarketRequest::SetPhase { phase: Continuous }),
            )
        });

        assert_eq!(pass.rejection, Some(lotus_partition::MarketError::DayHasEnded(1)));
        run_until(simulation, 21 * SECOND)
    });
}

#[test]
fn follows_the_schedule_while_half_the_nodes_have_joined_but_not_started() {
    let adjust_plan = |plan: &mut Plan| {
        schedule_three_days(plan);
        (0..3).for_each(|zone| crate::administration::add_spare_node(plan, zone));
    };
    run_cluster((3, 2), adjust_plan, |simulation| {
        let kill = create_kill(&[3, 4, 5]);
        simulation.start_fault(&kill);
        for node in 0..3 {
            assert!(simulation.start_admin_action(node, crate::administration::AdminAction::Join));
            simulation.run_for(200 * MILLISECOND)?;
        }
        assert!(simulation.refresh_layout().placement.is_member(NodeId(5)));

        run_until(simulation, 9 * SECOND)?;

        assert_days(simulation, (2, 1, Continuous));
        simulation.end_fault(&kill);
        simulation.complete_administration()?;
        simulation.run_for(12 * SECOND)
    });
}

#[test]
fn changes_no_day_when_a_committed_command_is_repeated_after_a_later_one() {
    run_cluster((6, 2), schedule_three_days, |simulation| {
        run_until(simulation, 3 * SECOND)?;
        let first = create_command(0);
        for command in [first, SettingsCommand { id: 2, settings: "", ..first }] {
            assert_eq!(execute_command(simulation, command), Ok(()));
        }

        // The simulated command waits for its settings, which must not return.
        assert!(execute_command(simulation, first).is_err());

        run_until(simulation, 9 * SECOND)?;
        assert_days(simulation, (2, 1, Continuous));
        run_until(simulation, 21 * SECOND)
    });
}
