//! Explores every interleaving of two partitions, the control group and an operator. A partition that
//! takes no step, or copies nothing, is down or cut off.

use super::*;
use std::collections::{BTreeMap, HashSet};

const TIMES: [(i8, u64); 3] = [(1, 1800), (2, 1100), (3, 1100)];
const CALENDARS: [Calendar; 2] = [REGULAR, Calendar { holiday: 2, ..REGULAR }];
const SCHEDULE_RECALL: RecallPurpose = RecallPurpose::Schedule { command_id: 1, hold_time: None };

#[derive(Clone, Copy, Debug, PartialEq)]
enum PlantedBug {
    AcceptsOldAnswer,
    AcceptsOneAnswer,
    OpensDuringRecall,
    IgnoresDifference,
}

#[derive(Clone, Serialize)]
struct World {
    register: DayRegister,
    calendar_index: usize,
    time_index: usize,
    partitions: [Partition; 2],
    version: u64,
    answers: [Option<(u64, DayPosition)>; 2],
    recall_count: u64,
    /// The date under which some partition has bound each number.
    dates: BTreeMap<u32, Option<Date>>,
}

impl World {
    fn get_time(&self) -> Timestamp {
        create_time(TIMES[self.time_index].0, TIMES[self.time_index].1)
    }

    fn start_recall(&mut self, purpose: RecallPurpose) -> Option<()> {
        (self.register.recall.is_none() && self.recall_count < 2).then(|| {
            self.recall_count += 1;
            self.register.recall = Some(Recall { id: self.recall_count, purpose });
        })
    }

    fn commit_change(&mut self, bug: Option<PlantedBug>) -> Option<()> {
        let (recall, now) = (self.register.recall?, self.get_time());
        let mut answers = Vec::from_iter(std::mem::take(&mut self.answers).into_iter().flatten());
        answers.retain(|answer| answer.0 == recall.id || bug == Some(PlantedBug::AcceptsOldAnswer));
        (answers.len() + usize::from(bug == Some(PlantedBug::AcceptsOneAnswer)) >= 2)
            .then_some(())?;
        let position = DayPosition::merge_positions(answers.into_iter().map(|answer| answer.1));
        if let RecallPurpose::ExtraDay(number, action) = recall.purpose {
            self.register.insert_extra_day(
                (number, action),
                &position,
                &CALENDARS[self.calendar_index],
                now,
            );
            return Some(());
        }
        let mut register = self.register.clone();
        register
            .change_schedule(&position, Some(&CALENDARS[self.calendar_index ^ 1]), now, None)
            .ok()?;
        if let RecallPurpose::Schedule { command_id, hold_time } = recall.purpose
            && let (Some(plan), Some(new_plan)) = (&self.register.plan, &register.plan)
            && let Some(time) = plan.find_first_difference(new_plan, now)
            && hold_time.is_none_or(|hold_time| time < hold_time)
            && bug != Some(PlantedBug::IgnoresDifference)
        {
            let purpose = RecallPurpose::Schedule { command_id, hold_time: Some(time) };
            self.register.recall = Some(Recall { id: recall.id + 10, purpose });
        } else {
            (self.register, self.calendar_index) = (register, self.calendar_index ^ 1);
        }
        Some(())
    }

    fn apply_partition_action(
        &mut self,
        index: usize,
        action: usize,
        bug: Option<PlantedBug>,
    ) -> Option<()> {
        let (now, calendar) = (self.get_time(), CALENDARS[self.calendar_index]);
        let partition = &mut self.partitions[index];
        let state = partition.state;
        match action {
            0 => partition.copy_register(self.version, &self.register),
            1 => {
                let mut planner = partition.clone();
                if bug == Some(PlantedBug::OpensDuringRecall) {
                    let register =
                        DayRegister { recall: None, ..partition.progress.get_register().clone() };
                    planner.copy_register(u64::MAX, &register);
                }
                let DayStep::Propose(command) =
                    planner.progress.plan_step(state, true, Some([now; 2]))
                else {
                    return None;
                };
                partition.apply_command(command, now);
            }
            2 => {
                let (recall, position) = partition.progress.answer_recall(state)?;
                self.answers[index].take_if(|answer| answer.0 != recall.id);
                self.answers[index].get_or_insert((recall.id, position));
            }
            _ if state.has_opened || self.time_index != 0 => return None,
            _ if partition.progress.get_register().plan.as_ref()?.needs_extra_day(
                (state.day_number, DayAction::Open),
                &calendar,
                now,
            ) =>
            {
                return self
                    .start_recall(RecallPurpose::ExtraDay(state.day_number, DayAction::Open));
            }
            _ => {
                partition.progress.check_opening(state).ok()?;
                let phase = TradingPhase::Continuous;
                partition.apply_command(DayCommand::SetPhase { phase, ignores_clocks: false }, now);
            }
        }
        Some(())
    }

    fn create_successor(
        &self,
        action: usize,
        purpose: RecallPurpose,
        bug: Option<PlantedBug>,
    ) -> Option<Self> {
        let mut next = self.clone();
        match action {
            0..8 => next.apply_partition_action(action % 2, action / 2, bug)?,
            8 => {
                next.time_index = Some(self.time_index + 1).filter(|&index| index < TIMES.len())?
            }
            9 => next.start_recall(purpose)?,
            10 => next.commit_change(bug)?,
            _ => drop(next.register.recall.take()?),
        }
        next.version += u64::from(next.register != self.register);
        Some(next)
    }

    /// Returns whether each bound day has the date under which any partition has ever bound it.
    fn check_dates(&mut self) -> bool {
        self.partitions.iter().filter(|partition| partition.state.has_opened).all(|partition| {
            let number = partition.state.day_number;
            (partition.progress.find_day(number))
                .is_none_or(|day| *self.dates.entry(number).or_insert(day.date) == day.date)
        })
    }
}

/// Returns the number of reachable states, or `None` if one violates the invariant.
fn explore_states(purpose: RecallPurpose, bug: Option<PlantedBug>) -> Option<usize> {
    let create_world = |calendar_index| {
        let mut venue = Venue::create(Some(CALENDARS[calendar_index]), 1, 1100);
        venue.run_until(1, 1800);
        let Venue { register, version, partition, .. } = venue;
        let partitions = [partition.clone(), partition];
        let (time_index, answers, recall_count, dates) = Default::default();
        World {
            register,
            calendar_index,
            time_index,
            partitions,
            version,
            answers,
            recall_count,
            dates,
        }
    };
    let (mut stack, mut visited) = (Vec::from([0, 1].map(create_world)), HashSet::new());
    while let Some(mut world) = stack.pop() {
        world.check_dates().then_some(())?;
        if visited.insert(postcard::to_extend(&world, Vec::new()).unwrap()) {
            stack.extend((0..12).filter_map(|action| world.create_successor(action, purpose, bug)));
        }
    }
    Some(visited.len())
}

fn assert_one_date(purpose: RecallPurpose) {
    let state_count = explore_states(purpose, None).expect("a number has two dates");
    println!("{state_count} states");
    assert!(state_count > 1000, "only {state_count} states");
}

#[test]
fn binds_each_number_to_one_date_in_every_interleaving() {
    assert_one_date(SCHEDULE_RECALL);
}

#[test]
fn binds_each_number_to_one_date_with_the_recall_of_version_4() {
    assert_one_date(RecallPurpose::Command(1));
}

#[test]
fn finds_two_dates_for_a_number_if_any_rule_of_the_recall_is_omitted() {
    for bug in
        [PlantedBug::AcceptsOldAnswer, PlantedBug::AcceptsOneAnswer, PlantedBug::OpensDuringRecall]
    {
        for purpose in [RecallPurpose::Command(1), SCHEDULE_RECALL] {
            assert_eq!(explore_states(purpose, Some(bug)), None, "{purpose:?} with {bug:?}");
        }
    }
    assert_eq!(explore_states(SCHEDULE_RECALL, Some(PlantedBug::IgnoresDifference)), None);
}
