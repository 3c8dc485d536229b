//! The `[settings.schedule]` table: the local times and the days at which the market trades.

use jiff::SignedDuration;
use jiff::civil::{Date, Time, Weekday};
use jiff::tz::{TimeZone, TimeZoneDatabase};
use lotus_days::{Stage, TradingCalendar, TradingHours};
use lotus_types::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const WEEKDAY_NAMES: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// The table as written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScheduleTable {
    time_zone: String,
    trading_days: Option<Vec<String>>,
    holidays: Option<Vec<Text>>,
    overnight: Option<bool>,
    pre_open: Option<Text>,
    opening_auction: Option<Text>,
    open: Text,
    closing_auction: Option<Text>,
    close: Text,
    end_of_day: Option<Text>,
}

/// A date or a time of day, with or without quotes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "toml::Value")]
struct Text(String);

impl From<toml::Value> for Text {
    fn from(value: toml::Value) -> Self {
        Self(match value {
            toml::Value::String(text) => text,
            toml::Value::Datetime(datetime) => datetime.to_string(),
            other => other.to_string(),
        })
    }
}

/// A validated schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "ScheduleTable", into = "ScheduleTable")]
pub struct Schedule {
    table: ScheduleTable,
    time_zone: TimeZone,
    trading_days: Vec<Weekday>,
    holidays: BTreeSet<Date>,
    /// By strictly increasing time.
    transitions: Vec<LocalTransition>,
}

/// The local time since the start of the business date, and the stage or, for the end of day, `None`.
type LocalTransition = (SignedDuration, Option<Stage>);

impl From<Schedule> for ScheduleTable {
    fn from(schedule: Schedule) -> Self {
        schedule.table
    }
}

impl TryFrom<ScheduleTable> for Schedule {
    type Error = String;

    fn try_from(table: ScheduleTable) -> Result<Self, String> {
        let name = &table.time_zone;
        // The machine's database has the newest rules, but can lack names that other nodes know.
        let time_zone = TimeZone::get(name).or_else(|_| find_bundled_time_zone(name))?;
        let trading_days: Vec<_> = match &table.trading_days {
            Some(names) => {
                names.iter().map(|name| parse_weekday(name)).collect::<Result<_, _>>()?
            }
            None => Weekday::Monday.cycle_forward().take(5).collect(),
        };
        if trading_days.is_empty() {
            return Err("trading_days must name at least one day".to_owned());
        }
        let holidays = table.holidays.iter().flatten().map(parse_date).collect::<Result<_, _>>()?;
        Ok(Self {
            transitions: list_transitions(&table)?,
            table,
            time_zone,
            trading_days,
            holidays,
        })
    }
}

impl crate::Settings {
    /// Fails if the schedule has another time zone than in `previous`, and only this machine's
    /// database knows it. Another node could then not apply the settings.
    pub fn check_time_zone(&self, previous: &Self) -> Result<(), String> {
        let [name, previous_name] = [self, previous]
            .map(|settings| settings.schedule.as_ref().map(|schedule| &schedule.table.time_zone));
        let new_name = name.filter(|_| name != previous_name);
        new_name.map_or(Ok(()), |name| find_bundled_time_zone(name).map(drop))
    }
}

fn find_bundled_time_zone(name: &str) -> Result<TimeZone, String> {
    TimeZoneDatabase::bundled().get(name).map_err(|_| {
        format!("time_zone {name:?} is not an IANA time zone, such as \"America/New_York\"")
    })
}

fn parse_weekday(text: &str) -> Result<Weekday, String> {
    let is_match =
        |name: &str| [name, &name[..3]].iter().any(|form| text.eq_ignore_ascii_case(form));
    let mut weekdays = WEEKDAY_NAMES.into_iter().zip(Weekday::Monday.cycle_forward());
    let weekday = weekdays.find_map(|(name, weekday)| is_match(name).then_some(weekday));
    weekday.ok_or_else(|| format!("trading day {text:?} is not a day of the week, such as \"mon\""))
}

/// A numeric date must start with the year, because `01/02/2027` depends on the locale.
fn parse_date(Text(text): &Text) -> Result<Date, String> {
    let words = text.split([' ', '-', '/', '.', ',']).filter(|word| !word.is_empty());
    let normalized = words.collect::<Vec<_>>().join(" ");
    let formats = ["%Y %m %d", "%d %B %Y", "%d %b %Y", "%B %d %Y", "%b %d %Y"];
    let mut dates =
        formats.into_iter().filter_map(|format| Date::strptime(format, &normalized).ok());
    dates.find(|date| date.year() >= 1970).ok_or_else(|| {
        format!(
            "holiday {text:?} is not an unambiguous date; write year-month-day, such as 2027-12-25"
        )
    })
}

fn parse_time(key: &str, Text(text): &Text) -> Result<Time, String> {
    let formats = ["%H:%M", "%H:%M:%S%.f", "%I:%M %p", "%I:%M:%S %p", "%I %p"];
    let time = formats.into_iter().find_map(|format| Time::strptime(format, text.trim()).ok());
    time.ok_or_else(|| format!("{key} {text:?} is not a time of day, such as \"16:00\""))
}

fn list_transitions(table: &ScheduleTable) -> Result<Vec<LocalTransition>, String> {
    const DAY: SignedDuration = SignedDuration::from_hours(24);
    let (open, close) = (parse_time("open", &table.open)?, parse_time("close", &table.close)?);
    let is_overnight = table.overnight == Some(true);
    let mut transitions: Vec<LocalTransition> = Vec::new();
    let (mut previous, mut date_offset, mut close_offset) =
        (None, SignedDuration::ZERO, SignedDuration::ZERO);
    for (key, text, (base, default_minutes), stage) in [
        ("pre_open", &table.pre_open, (open, -30), Some(Stage::PreOpen)),
        ("opening_auction", &table.opening_auction, (open, -5), Some(Stage::OpeningAuction)),
        ("open", &None, (open, 0), Some(Stage::Continuous)),
        ("closing_auction", &table.closing_auction, (close, -5), Some(Stage::ClosingAuction)),
        ("close", &None, (close, 0), Some(Stage::AfterClose)),
        ("end_of_day", &table.end_of_day, (close, 15), None),
    ] {
        let delay = SignedDuration::from_mins(default_minutes);
        let default_time =
            if is_overnight { base.wrapping_add(delay) } else { base.saturating_add(delay) };
        let time = text.as_ref().map_or(Ok(default_time), |text| parse_time(key, text))?;
        match previous.replace((key, time)) {
            // A phase of length zero is omitted.
            Some((_, previous_time)) if previous_time == time && stage.is_some() => {
                transitions.pop();
            }
            Some((_, previous_time)) if previous_time >= time && is_overnight => date_offset += DAY,
            Some((previous_key, previous_time)) if previous_time >= time => {
                return Err(format!(
                    "{key} {time} must be after {previous_key} {previous_time} on the same day; \
                     for hours that span midnight, set overnight = true"
                ));
            }
            _ => {}
        }
        let offset = date_offset + time.duration_since(Time::midnight());
        if transitions.first().is_some_and(|&(first_offset, _)| offset - first_offset >= DAY) {
            return Err(format!(
                "{key} {time} must be less than 24 hours after the day's first phase"
            ));
        } else if stage == Some(Stage::AfterClose) {
            close_offset = date_offset;
        }
        transitions.push((offset, stage));
    }
    Ok(transitions.into_iter().map(|(offset, stage)| (offset - close_offset, stage)).collect())
}

impl Schedule {
    /// A local time that a clock change repeats counts at its first occurrence, and one that it
    /// skips counts at the change.
    fn convert_time(&self, date: Date, offset: SignedDuration) -> Option<Timestamp> {
        let local_time = date.to_datetime(Time::midnight()).checked_add(offset).ok()?;
        let ambiguous = self.time_zone.to_ambiguous_timestamp(local_time);
        let (earlier, mut instant) = (ambiguous.earlier().ok()?, ambiguous.compatible().ok()?);
        if instant != earlier {
            instant = self.time_zone.following(earlier).next()?.timestamp();
        }
        instant.as_nanosecond().try_into().ok().map(Timestamp)
    }
}

impl TradingCalendar for Schedule {
    fn get_date(&self, time: Timestamp) -> Date {
        let instant = jiff::Timestamp::from_nanosecond(time.0.into());
        self.time_zone.to_datetime(instant.expect("u64 nanoseconds end in the year 2554")).date()
    }

    fn find_day(&self, first_date: Date) -> Option<(Date, TradingHours)> {
        let date =
            std::iter::successors(Some(first_date), |date| date.tomorrow().ok()).find(|date| {
                self.trading_days.contains(&date.weekday()) && !self.holidays.contains(date)
            })?;
        let (mut stages, mut time) = (Vec::new(), Timestamp(0));
        for &(offset, stage) in &self.transitions {
            // Skipped local times share one instant. A nanosecond between them keeps their order.
            time = self.convert_time(date, offset)?.max(Timestamp(time.0.checked_add(1)?));
            stages.extend(stage.map(|stage| (time, stage)));
        }
        Some((date, TradingHours { segments: vec![stages], end_time: Some(time) }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::Transition;

    const NEW_YORK: &str = "time_zone = 'America/New_York'\nopen = '9:30'\nclose = 16:00:00\n";

    fn list_next(text: &str, after: &str, count: usize) -> Vec<String> {
        let schedule: Schedule = toml::from_str(text).unwrap();
        let after = Timestamp(after.parse::<jiff::Timestamp>().unwrap().as_nanosecond() as u64);
        let first_day = schedule.find_day(schedule.get_date(after));
        std::iter::successors(first_day, |(date, _)| schedule.find_day(date.tomorrow().unwrap()))
            .flat_map(|(_, hours)| {
                let stages = hours.segments.concat().into_iter();
                let phases =
                    stages.map(|(time, stage)| (time, Transition::EnterPhase(stage.get_phase())));
                phases.chain([(hours.end_time.unwrap(), Transition::EndDay)])
            })
            .filter(|&(time, _)| time > after)
            .take(count)
            .map(|(time, transition)| {
                format!(
                    "{:.0} {transition:?}",
                    jiff::Timestamp::from_nanosecond(time.0.into()).unwrap()
                )
            })
            .collect()
    }

    #[test]
    fn skips_weekends_and_holidays_and_follows_daylight_saving_time() {
        let text = format!("{NEW_YORK}holidays = [2027-03-15, '2027-03-16']");
        let expected = [
            "2027-03-12T20:55:00Z EnterPhase(ClosingAuction)",
            "2027-03-12T21:00:00Z EnterPhase(Closed)",
            "2027-03-12T21:15:00Z EndDay",
            "2027-03-17T13:00:00Z EnterPhase(PreOpen)",
            "2027-03-17T13:25:00Z EnterPhase(OpeningAuction)",
            "2027-03-17T13:30:00Z EnterPhase(Continuous)",
        ];
        assert_eq!(list_next(&text, "2027-03-12T14:30:00Z", 6), expected);
    }

    #[test]
    fn keeps_transitions_in_a_skipped_hour_and_omits_phases_of_length_zero() {
        let text = "time_zone = 'America/New_York'\ntrading_days = ['Sun']\n\
                    open = '02:45'\nclosing_auction = '03:10'\nclose = '03:10'";
        let expected = [
            "2027-03-14T07:00:00Z EnterPhase(PreOpen)",
            "2027-03-14T07:00:00Z EnterPhase(OpeningAuction)",
            "2027-03-14T07:00:00Z EnterPhase(Continuous)",
            "2027-03-14T07:10:00Z EnterPhase(Closed)",
        ];
        assert_eq!(list_next(text, "2027-03-10T00:00:00Z", 4), expected);
    }

    #[test]
    fn dates_overnight_hours_by_their_close() {
        let text = NEW_YORK.replace("9:30", "18:00") + "overnight = true\nholidays = [2027-03-16]";
        let actual = list_next(&text, "2027-03-13T00:00:00Z", 7);
        assert_eq!(actual[0], "2027-03-14T21:30:00Z EnterPhase(PreOpen)");
        assert_eq!(actual[5], "2027-03-15T20:15:00Z EndDay");
        assert_eq!(actual[6], "2027-03-16T21:30:00Z EnterPhase(PreOpen)");

        let text = NEW_YORK.replace("16:00", "23:55") + "overnight = true";
        assert_eq!(list_next(&text, "2027-03-13T12:00:00Z", 6)[5], "2027-03-16T04:10:00Z EndDay");
    }

    #[test]
    fn parses_unambiguous_spellings_of_dates_and_times() {
        let parse = |text: &str| parse_date(&Text(text.to_owned())).ok();
        for text in
            ["2027-02-01", "20270201", "2027/2/1", "1 February 2027", "01-FEB-2027", "Feb. 1, 2027"]
        {
            assert_eq!(parse(text), Some(jiff::civil::date(2027, 2, 1)), "{text}");
        }
        for text in ["01/02/2027", "1.2.27", "01-Feb-27", "2027-02-30"] {
            assert_eq!(parse(text), None, "{text}");
        }
        for text in ["16:00", " 16:00:00", "4:00 PM", "4:00:00 pm", "4pm"] {
            let actual = parse_time("close", &Text(text.to_owned()));
            assert_eq!(actual, Ok(jiff::civil::time(16, 0, 0, 0)), "{text}");
        }
    }

    #[test]
    fn names_the_key_and_value_of_each_error() {
        for (text, expected) in [
            (NEW_YORK.replace("America/", ""), "time_zone \"New_York\""),
            (NEW_YORK.replace("9:30", "9.30"), "open \"9.30\""),
            (
                NEW_YORK.replace("9:30", "17:00"),
                "closing_auction 15:55:00 must be after open 17:00:00",
            ),
            (format!("{NEW_YORK}end_of_day = '16:00'"), "end_of_day 16:00:00 must be after close"),
            (
                NEW_YORK.replace("9:30", "16:40") + "overnight = true",
                "end_of_day 16:15:00 must be less than 24 hours",
            ),
            (format!("{NEW_YORK}holidays = ['1/2/2027']"), "holiday \"1/2/2027\""),
            (format!("{NEW_YORK}trading_days = ['mo']"), "trading day \"mo\""),
            (format!("{NEW_YORK}trading_days = []"), "at least one day"),
        ] {
            let actual = toml::from_str::<Schedule>(&text).unwrap_err().to_string();
            assert!(actual.contains(expected), "expected {expected:?}, got {actual:?}");
        }
    }
}
