//! The logged version of the rules.
//!
//! Reports and feed messages are recomputed from the log, so a command must keep the outcome that it
//! had. Every changed rule therefore depends on the version that the log has set before the command.

use crate::versioned::{AddedIn, ChangedIn};
use crate::{ApplyError, Books, Ledger, OutputSink, Step};
use serde::{Deserialize, Deserializer};

/// The newest rules that this build applies. It is the last cluster version that has changed a rule, a
/// command or the state.
pub const RULES_VERSION: u16 = 5;

impl Ledger {
    /// Returns the highest version of an applied [`Command::SetRules`](crate::Command::SetRules), or
    /// 0 in a log of format 1. State that a later version adds keeps its default.
    #[inline]
    pub fn get_rules_version(&self) -> u16 {
        self.rules_version
    }

    pub(crate) fn set_rules_version(
        &mut self,
        version: u16,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if version > RULES_VERSION {
            return Err(ApplyError::UnknownRules(version));
        } else if version <= self.rules_version {
            return Ok(());
        }
        if !self.follows_issued_days() && version >= crate::days::ISSUED_DAYS_VERSION {
            self.start_issued_days();
        }
        if self.rules_version < 4 {
            self.sessions.id_history = Default::default();
        }
        if version >= 4 {
            self.adopt_reserved_ids(step)?;
        }
        if version >= 5 {
            self.start_upgrade_day(step.timestamp);
            self.record_generation_report_counts();
        }
        if !self.has_group_numbers() && version >= crate::group_counts::GROUP_NUMBERS_VERSION {
            self.start_group_numbers();
        }
        self.rules_version = version;
        self.sessions.labels.rules_version = version;
        step.books.get_pool().rules_version = version;
        step.sink.handle_rules_version(version);
        self.start_tracking(None);
        Ok(())
    }
}

/// The rules version in snapshots of versions 2 and 3.
#[derive(Deserialize)]
struct RuleFlags {
    has_format_2_rules: bool,
    #[serde(deserialize_with = "AddedIn::<3>::deserialize")]
    has_format_3_rules: bool,
}

impl From<RuleFlags> for u16 {
    fn from(flags: RuleFlags) -> Self {
        match (flags.has_format_2_rules, flags.has_format_3_rules) {
            (_, true) => 3,
            (true, false) => 2,
            (false, false) => 0,
        }
    }
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u16, D::Error> {
    ChangedIn::<4, RuleFlags>::deserialize(deserializer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{Item, append_encoded};
    use crate::{Command, EntryHeader, Replay};
    use lotus_types::Timestamp;

    fn apply_command(replay: &mut Replay, command: Command) -> Result<u16, ApplyError> {
        let (index, mut entry) = (replay.ledger.applied_index + 1, Vec::new());
        append_encoded(&mut entry, &EntryHeader::Commands { timestamp: Timestamp(1) });
        command.append_to(&mut entry);
        replay.ledger.apply_entry(index, &entry, &mut replay.books, &mut ())?;
        let restored = Replay::decode_snapshot(&replay.encode_snapshot(), 1).unwrap();
        Ok(restored.books.pool.rules_version)
    }

    #[test]
    fn never_lowers_the_rules_version_and_refuses_an_unknown_one() {
        let replay = &mut Replay::new(1);

        assert_eq!(apply_command(replay, Command::StartFormat2), Ok(2));
        assert_eq!(apply_command(replay, Command::SetRules(4)), Ok(4));
        assert_eq!(apply_command(replay, Command::StartFormat3), Ok(4));
        let actual = apply_command(replay, Command::SetRules(RULES_VERSION + 1));
        assert_eq!(actual, Err(ApplyError::UnknownRules(RULES_VERSION + 1)));
    }
}
