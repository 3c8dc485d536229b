//! A bounded list of violations.

use lotus_types::PartitionId;
use std::fmt;

/// One defect can cause millions of violations, of which only the first are informative.
const MAX_LISTED_COUNT: usize = 20;

pub(crate) struct Violations {
    partition: PartitionId,
    listed: Vec<String>,
    omitted_count: u64,
}

impl Violations {
    pub(crate) fn new(partition: PartitionId) -> Self {
        Self { partition, listed: Vec::new(), omitted_count: 0 }
    }

    pub(crate) fn add_message(&mut self, message: fmt::Arguments<'_>) {
        if self.listed.len() < MAX_LISTED_COUNT {
            self.listed.push(format!("partition {}: {message}", self.partition));
        } else {
            self.omitted_count += 1;
        }
    }

    pub(crate) fn into_messages(mut self) -> Vec<String> {
        if self.omitted_count > 0 {
            let Self { partition, omitted_count, .. } = self;
            self.listed.push(format!("partition {partition}: {omitted_count} more violations"));
        }
        self.listed
    }
}

/// Adds a formatted message to a [`Violations`].
macro_rules! add_violation {
    ($violations:expr, $($format:tt)*) => { $violations.add_message(format_args!($($format)*)) };
}
pub(crate) use add_violation;
