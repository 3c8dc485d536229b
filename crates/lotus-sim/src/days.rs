//! An operator who changes the schedule and opens extra days, and the check of the day numbers.

use crate::market::{ListedCalendar, generate_calendar, list_days};
use crate::network::HostIndex;
use crate::random::{MILLISECOND, Random};
use crate::reference::RESCHEDULED_SETTINGS;
use crate::simulation::{Simulation, Verdict};
use lotus_access::{ChangeRequest, RecordKey, ReferenceChange, ReferenceRecord};
use lotus_days::{ClosedDay, ScheduleStart, TradingCalendar};
use lotus_node::PrepareError;
use lotus_partition::MarketRequest;
use lotus_placement::Change;
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::sync::Arc;

const REPEAT_INTERVAL: u64 = 20 * MILLISECOND;

/// One run of `lotus admin set`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SettingsCommand {
    pub id: u64,
    pub node: HostIndex,
    pub settings: &'static str,
    pub start: Option<ScheduleStart>,
    pub omitted_partitions: &'static [u16],
}

/// Returns `calendar` with a holiday or with other hours, no calendar, or a first one.
pub(crate) fn generate_other_calendar(
    calendar: Option<&dyn TradingCalendar>,
    random: &mut Random,
) -> Option<Arc<dyn TradingCalendar>> {
    let Some(calendar) = calendar else { return generate_calendar(random) };
    let (mut days, mut holidays) = (list_days(calendar), Vec::new());
    match random.draw_uniform(0..=3) {
        0 => return None,
        1 => days.iter_mut().for_each(|(_, hours)| {
            hours.segments[0].retain(|stage| stage.1.get_phase().get_auction().is_none())
        }),
        _ => holidays.push(days[random.draw_index(days.len() - 1)].0),
    }
    Some(Arc::new(ListedCalendar { days, holidays }))
}

/// Repeats its commands during the faults, and abandons some.
pub(crate) struct DayOperator {
    random: Random,
    /// Each with the time at which it is abandoned.
    commands: Vec<(SettingsCommand, u64)>,
    request: Option<(MarketRequest, u64)>,
}

impl DayOperator {
    pub fn new(random: Random) -> Self {
        Self { random, commands: Vec::new(), request: None }
    }

    /// Sometimes starts a change of the schedule.
    pub fn draw_command(&mut self, simulation: &Simulation) {
        let (plan, random) = (&simulation.plan, &mut self.random);
        if plan.has_market_features && plan.heavy_member.is_none() && random.draw_chance(20) {
            let id = random.generate_seed();
            let command = SettingsCommand {
                id,
                node: random.draw_index(plan.nodes.len()),
                settings: random.choose(&["", RESCHEDULED_SETTINGS, RESCHEDULED_SETTINGS]),
                start: random.choose(&[
                    None,
                    Some(ScheduleStart::Now),
                    Some(ScheduleStart::NextDay),
                ]),
                omitted_partitions: if id % 4 == 0 { &[0] } else { &[] },
            };
            self.commands
                .push((command, simulation.now + random.choose(&[50, 3000, 3000]) * MILLISECOND));
        }
    }

    /// Repeats `request` for a while, because an opening can need an extra day.
    pub fn repeat_request(&mut self, request: MarketRequest, now: u64) {
        self.request = Some((request, now + 200 * MILLISECOND));
    }

    pub fn run_until(&mut self, simulation: &mut Simulation, end_time: u64) -> Verdict {
        while simulation.now + REPEAT_INTERVAL < end_time {
            simulation.run_for(REPEAT_INTERVAL)?;
            self.commands.retain(|&(command, deadline)| {
                simulation.now < deadline
                    && matches!(
                        simulation.poll_settings_command(command),
                        Err(PrepareError::Waiting(_))
                    )
            });
            if let Some((request, _)) = self.request.filter(|request| simulation.now < request.1) {
                simulation.submit_market_request(request);
            }
        }
        simulation.run_for(end_time - simulation.now)
    }
}

impl Simulation {
    /// Makes one attempt of `command`, and succeeds once its node has the settings.
    pub fn poll_settings_command(&mut self, command: SettingsCommand) -> Result<(), PrepareError> {
        self.network.wake_host(command.node, self.now);
        let (settings, mut has_submitted) = (command.settings.to_owned(), false);
        let result = self.nodes[command.node].access_venue(self.now, |node| {
            let reference = node.get_reference();
            let ReferenceRecord::Settings(previous) = reference.find_record(RecordKey::Settings)?
            else {
                return None;
            };
            if previous == settings {
                return Some(Ok(()));
            }
            let changes = vec![ReferenceChange::ReplaceSettings {
                previous,
                settings,
                schedule_start: command.start,
                omitted_partitions: command.omitted_partitions.to_vec(),
            }];
            let (command_id, base_version) = (command.id, reference.get_version());
            let request = ChangeRequest { command_id, base_version, first_index: 0, changes };
            match node.prepare_reference_changes(&request)? {
                Ok(prepared) => {
                    drop(node.get_control().submit(Change::WriteRecords(prepared.writes)))
                }
                Err(error) => return Some(Err(error)),
            }
            has_submitted = true;
            None
        });
        self.applied_faults.extend(has_submitted.then(|| "ChangeSchedule".to_owned()));
        result.flatten().unwrap_or(Err(PrepareError::Waiting("the change is not committed".into())))
    }

    /// Returns the days that the leader of `partition` has ended.
    pub fn list_closed_days(&mut self, partition: PartitionId) -> Option<Vec<ClosedDay>> {
        let leader = self.find_leader(partition)?;
        self.nodes[leader].access_partition(self.now, partition, |node| {
            node.find_partition(partition)?
                .access_ledger(|ledger| ledger.days.get_closed_days().to_vec())
        })?
    }

    /// Fails unless all partitions follow the newest days and have ended the same, each under one date.
    pub fn check_days(&mut self) -> Result<(), String> {
        let counts = self.nodes.iter_mut().flat_map(|node| {
            node.access_shards(self.now, |node| {
                let versions = node.list_reference_versions().into_iter();
                versions
                    .filter(|&(_, version)| version >= node.get_reference().get_version())
                    .count()
            })
        });
        if counts.sum::<usize>() < self.plan.partition_count.into() {
            return Err("a partition has yet to follow its settings or days".to_owned());
        }
        let partitions = Vec::from_iter(self.plan.iterate_partitions());
        let lists: Option<Vec<_>> =
            partitions.into_iter().map(|id| self.list_closed_days(id)).collect();
        compare_closed_days(&lists.ok_or("a partition has no leader")?)
    }
}

fn compare_closed_days(lists: &[Vec<ClosedDay>]) -> Result<(), String> {
    let mut dates = BTreeMap::new();
    for days in lists {
        if !days.iter().map(|day| day.number).eq(1..=lists[0].len() as u32) {
            return Err(format!("the partitions have ended different days: {lists:?}"));
        }
        for (number, date) in days.iter().filter_map(|day| Some((day.number, day.date?))) {
            if *dates.entry(number).or_insert(date) != date {
                return Err(format!("day {number} has two dates: {lists:?}"));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::market::create_date;

    #[test]
    fn catches_a_missing_day_and_a_number_with_two_dates() {
        let create_day =
            |index| ClosedDay { number: 1, date: Some(create_date(index)), has_opened: true };
        let compare_with = |other| compare_closed_days(&[vec![create_day(0)], other]);

        assert_eq!(compare_with(vec![create_day(0)]), Ok(()));
        assert!(compare_with(Vec::new()).unwrap_err().contains("different days"));
        assert!(compare_with(vec![create_day(1)]).unwrap_err().contains("two dates"));
    }
}
