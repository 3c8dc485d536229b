//! Calendar dates of trading days.

use crate::Timestamp;
use chrono::{DateTime, Datelike, NaiveDate};
use serde::{Deserialize, Serialize};
use std::fmt;

const SECONDS_PER_DAY: u64 = 86_400;

/// A date as the number of days since 1970-01-01. Its text form is `YYYY-MM-DD`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BusinessDate(pub u16);

/// A text or number that is not a [`BusinessDate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a date from 1970-01-02 to 2149-06-06, as YYYY-MM-DD or YYYYMMDD")]
pub struct DateError;

impl BusinessDate {
    /// Stands for no date.
    pub const NONE: Self = Self(0);

    /// Converts a year, a month from 1 and a day from 1.
    pub fn from_parts(year: i32, month: u32, day: u32) -> Result<Self, DateError> {
        let date = NaiveDate::from_ymd_opt(year, month, day).ok_or(DateError)?;
        let day_count = (date - DateTime::UNIX_EPOCH.date_naive()).num_days();
        day_count.try_into().ok().and_then(|count| Self(count).to_option()).ok_or(DateError)
    }

    /// Returns the date of `timestamp` in UTC.
    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        Self((timestamp.0 / 1_000_000_000 / SECONDS_PER_DAY).try_into().unwrap_or(u16::MAX))
    }

    /// Returns the date, unless it is [`NONE`](Self::NONE).
    pub fn to_option(self) -> Option<Self> {
        Some(self).filter(|&date| date != Self::NONE)
    }

    /// Returns the number whose decimal digits are `YYYYMMDD`.
    pub fn to_digits(self) -> u32 {
        let date = DateTime::UNIX_EPOCH + chrono::Days::new(self.0.into());
        date.year() as u32 * 10_000 + date.month() * 100 + date.day()
    }
}

impl fmt::Display for BusinessDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = self.to_digits();
        write!(formatter, "{}-{:02}-{:02}", digits / 10_000, digits / 100 % 100, digits % 100)
    }
}

impl std::str::FromStr for BusinessDate {
    type Err = DateError;

    fn from_str(text: &str) -> Result<Self, DateError> {
        let format = if text.len() == 8 && !text.contains('-') { "%Y%m%d" } else { "%Y-%m-%d" };
        let date = NaiveDate::parse_from_str(text, format).map_err(|_| DateError)?;
        Self::from_parts(date.year(), date.month(), date.day())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_exactly_the_dates_that_fit() {
        for (day_count, text) in [(1, "1970-01-02"), (20_828, "2027-01-10"), (65_535, "2149-06-06")]
        {
            assert_eq!(BusinessDate(day_count).to_string(), text);
            assert_eq!(text.parse(), Ok(BusinessDate(day_count)));
            assert_eq!(text.replace('-', "").parse(), Ok(BusinessDate(day_count)));
        }
        for text in ["1970-01-01", "2149-06-07", "2027-02-29", "10/01/2027", "2027110", ""] {
            assert_eq!(text.parse::<BusinessDate>(), Err(DateError), "{text}");
        }
    }
}
