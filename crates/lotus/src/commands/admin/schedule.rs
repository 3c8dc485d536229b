//! Chooses and reports the first day to which a new schedule applies.

use crate::commands::UsageError;
use anyhow::Result;
use lotus_access::ReferenceChange;
use lotus_config::ClusterConfig;
use lotus_days::ScheduleStart;

#[derive(clap::Args)]
pub struct ScheduleArguments {
    /// When a new schedule starts to apply [default: now, unless that would reopen a closed market]
    #[arg(long, value_name = "WHEN", ignore_case = true)]
    start: Option<StartArgument>,
    /// Change the hours although these partitions do not answer. One that is cut off keeps the old hours
    #[arg(long = "without-partitions", value_name = "IDS", value_delimiter = ',')]
    pub omitted_partitions: Vec<u16>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum StartArgument {
    /// Hours in progress apply, even after an operator's close outside a schedule or today's end of day
    Now,
    /// Today keeps its hours, or stays without any
    NextDay,
}

impl ScheduleArguments {
    /// Adds the choices to `change`, and returns whether that can change the trading days.
    pub fn apply_choices(
        &self,
        change: &mut ReferenceChange,
        config: &ClusterConfig,
    ) -> Result<bool> {
        if let Some(id) = self.omitted_partitions.iter().find(|&&id| id >= config.partition_count) {
            let cause = format!("--without-partitions names {id}, but there is no such partition");
            return Err(UsageError(cause).into());
        }
        let ReferenceChange::ReplaceSettings {
            previous,
            settings,
            schedule_start,
            omitted_partitions,
        } = change
        else {
            return Ok(false);
        };
        omitted_partitions.clone_from(&self.omitted_partitions);
        *schedule_start = self.start.map(|start| match start {
            StartArgument::Now => ScheduleStart::Now,
            StartArgument::NextDay => ScheduleStart::NextDay,
        });
        let parse_schedule = |text| config.settings.with_venue_settings(text).map(|it| it.schedule);
        let schedule = parse_schedule(settings)?;
        let starts_now = schedule.is_some() && *schedule_start == Some(ScheduleStart::Now);
        Ok(starts_now || parse_schedule(previous)? != schedule)
    }
}

/// Returns a sentence with the first day of the last change, unless no node answers.
pub fn describe_schedule_start(config: &ClusterConfig) -> Option<String> {
    let plan = lotus_admin::fetch_day_register(config).ok()?.plan?;
    let number = plan.first_changed_number;
    Some(match plan.find_day(number).and_then(|day| day.date) {
        Some(date) => format!("The schedule applies from trading day {number}, {date}."),
        None => format!("From trading day {number} on, only operators open and end the days."),
    })
}
