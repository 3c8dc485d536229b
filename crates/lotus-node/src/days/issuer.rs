//! The process that reports for a shard's partitions and, on shard 0 of the control group's leader,
//! issues the days.

use super::absent_nodes::AbsentNodes;
use super::recall::format_answer_key;
use super::{Days, create_write};
use crate::shards::ShardGroup;
use lotus_days::{DayRegister, Recall, RecallPurpose};
use lotus_partition::Partitions;
use lotus_runtime::{Class, Context, Outcome, Process, ProcessOptions, Restart, Supervisor, Time};
use lotus_transport::CONTROL_GROUP;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The interval during a recall, which keeps the partitions from opening.
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A recall that has lasted this long is aborted, because a partition or its command has failed.
const RECALL_TIMEOUT: Duration = Duration::from_secs(5);
/// So is one that holds the partitions for this long after their answers.
const HOLD_TIMEOUT: Duration = Duration::from_millis(250);
/// The answers in one commit. Each can hold a plan of a month.
const ANSWER_BATCH_LENGTH: usize = 12;

pub(crate) struct DayIssuer {
    days: Rc<Days>,
    partitions: Partitions,
    shards: Arc<ShardGroup>,
    is_main_shard: bool,
    absent_nodes: AbsentNodes,
    /// The last recall that this node has seen, and when it aborts that.
    recall_deadline: Option<(Recall, Time)>,
}

impl DayIssuer {
    pub fn start(
        parent: &Supervisor,
        days: Rc<Days>,
        partitions: Partitions,
        shards: Arc<ShardGroup>,
        shard: usize,
    ) {
        let options = ProcessOptions::with_class(Class::Background);
        let address = parent.get_system().create_address("days", options);
        parent.start_child(&address, Restart::Permanent, move || Self {
            days: days.clone(),
            partitions: partitions.clone(),
            shards: shards.clone(),
            is_main_shard: shard == 0,
            absent_nodes: AbsentNodes::default(),
            recall_deadline: None,
        });
    }

    /// Submits the answers to the recall, or else an operator's end of day that `register` lacks.
    fn report_partitions(&self, register: &mut DayRegister) {
        let (days, mut answers, mut has_new_end) = (&self.days, Vec::new(), false);
        for partition in self.partitions.list_partitions() {
            partition.read_serving_ledger(|ledger| {
                has_new_end |= register.record_end(ledger.days.get_last_requested_end());
                if answers.len() < ANSWER_BATCH_LENGTH
                    && !days.has_newer_register(ledger)
                    && let Some((recall, position)) =
                        ledger.days.answer_recall(ledger.trading_day.get_state())
                    && register.recall == Some(recall)
                    && days.find_answer(partition.id.0, recall).is_none()
                    // A new schedule would cancel a due transition, which others have made.
                    && (!matches!(recall.purpose, RecallPurpose::Schedule { .. })
                        || partition.has_applied_settings(ledger))
                {
                    let key = format_answer_key(partition.id.0);
                    let version = days.get_stored_version(&key);
                    answers.push(create_write(key, &(recall.id, position), Some(version)));
                }
            });
        }
        days.submit_writes(answers);
        if has_new_end {
            days.submit_register(register);
        }
    }

    /// Makes the change of `register` that is due, and returns `None` if there is none.
    fn issue_days(&mut self, register: &mut DayRegister, now: Time) -> Option<()> {
        if let Some(recall) = register.recall {
            self.recall_deadline.take_if(|(previous, _)| *previous != recall);
            let (_, deadline) = self.recall_deadline.get_or_insert((recall, now + RECALL_TIMEOUT));
            if self.days.is_holding_for_command(recall) {
                *deadline = (*deadline).min(now + HOLD_TIMEOUT);
            }
            if now >= *deadline {
                tracing::warn!(?recall, "aborting a change of the trading days");
                return register.recall.take().map(drop);
            }
        }
        let (days, purpose) = (&self.days, register.recall.map(|recall| recall.purpose));
        let (calendar, time) = (days.find_calendar()?, days.find_time()?);
        if register.plan.is_none() {
            // Between two attempts, the partitions follow the days that they have.
            let is_pausing = |(_, deadline)| (deadline..deadline + RECALL_TIMEOUT).contains(&now);
            (!self.recall_deadline.is_some_and(is_pausing)).then_some(())?;
            let position = days.poll_recall(register, RecallPurpose::FirstDays, &[]).ok()?;
            register.issue_first_days(&position, &*calendar, time);
        } else if let Some(purpose @ RecallPurpose::ExtraDay(number, action)) = purpose {
            let position = days.poll_recall(register, purpose, &[]).ok()?;
            register.insert_extra_day((number, action), &position, &*calendar, time);
        } else if !register.extend_plan(&*calendar, time) {
            return None;
        }
        Some(())
    }

    /// Returns the delay until the next call.
    fn advance_days(&mut self, now: Time) -> Duration {
        let days = self.days.clone();
        self.absent_nodes.detect_forced_groups(&days, &self.partitions, &self.shards);
        let absent_nodes_write =
            self.is_main_shard.then(|| AbsentNodes::update_nodes(&days, &self.shards)).flatten();
        let Some((leader, _)) = days.peers.get_leader(CONTROL_GROUP) else { return POLL_INTERVAL };
        if !days.reference.is_imported() {
            return POLL_INTERVAL;
        } else if !days.is_reference_current() || days.is_submitting() {
            return RECALL_POLL_INTERVAL;
        }
        days.submit_writes(Vec::from_iter(absent_nodes_write));
        if !crate::site::is_primary(&days.reference.control) {
            return POLL_INTERVAL;
        }
        let mut register = days.read_register();
        self.report_partitions(&mut register);
        if self.is_main_shard
            && leader == days.peers.get_local_node()
            && self.issue_days(&mut register, now).is_some()
        {
            days.submit_register(&register);
        }
        if register.recall.is_some() { RECALL_POLL_INTERVAL } else { POLL_INTERVAL }
    }
}

impl Process for DayIssuer {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        context.set_timer(now + self.advance_days(now));
        Ok(())
    }
}
