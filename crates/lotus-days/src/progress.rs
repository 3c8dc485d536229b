//! A partition's side: its copy of the register, and how far it has followed the current day.

use crate::{
    DayEnd, DayPlan, DayPosition, DayRecord, DayRegister, Recall, RecallPurpose, RegisterVersion,
    ScheduledTransition, Stage,
};
use jiff::civil::Date;
use lotus_types::{Timestamp, TradingPhase};
use serde::{Deserialize, Serialize};

/// The part of a ledger that a [`DayCommand`] reads and changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct MarketState {
    /// The first day that has not finished ending.
    pub day_number: u32,
    /// The market phase.
    pub phase: TradingPhase,
    /// Whether that day has opened, and is not ending.
    pub has_opened: bool,
    /// Whether its orders are expiring.
    pub is_ending: bool,
}

/// A logged step of one day. The order of fields and variants is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DayCommand {
    /// The schedule has reached this stage.
    EnterStage(Stage),
    /// An operator's phase, which lasts until the next stage.
    SetPhase {
        /// The new market phase.
        phase: TradingPhase,
        /// Whether it applies also while the clocks or the plan do not show the current stage.
        ignores_clocks: bool,
    },
    /// Ends the day, for the schedule or after another partition.
    End {
        /// See [`DayEnd::uncross_deadline`].
        uncross_deadline: Timestamp,
    },
    /// Ends the day for an operator, which all partitions must follow.
    EndOnRequest,
}

/// What a partition's leader has to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DayStep {
    /// Nothing, until this time if there is one.
    Idle(Option<Timestamp>),
    /// Log this command for the current day.
    Propose(DayCommand),
    /// The hours start after the recall. Until then the market keeps its phase.
    Postpone,
    /// A transition may be due, but the leader must not make it.
    Wait(WaitCause),
}

/// Why a partition does not follow its schedule, or cannot open its day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum WaitCause {
    /// It has no record of the day.
    #[error("the control group has not issued the day, which needs its quorum and every partition")]
    NotIssued,
    /// It has given the day back, or does not know which hours apply.
    #[error("a change of the trading days awaits the control group")]
    Recalled,
    /// No majority of the members' clocks shows one stage.
    #[error("no majority of the nodes' clocks agrees on the phase")]
    ClocksDisagree,
    /// Its leader may have missed a change of the settings, the days or a revocation.
    #[error("the partition has yet to catch up with the reference data")]
    ReferenceOutdated,
    /// Its lost history may have given away the credit of its live orders.
    #[error(
        "orders under a credit limit cannot trade until every partition has answered the new generation"
    )]
    CreditUnknown,
}

/// Who has set the market phase. The order is part of the journal format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum PhaseOrigin {
    /// The schedule, or the creation of the venue.
    #[default]
    Automatic,
    Manual,
    ManualWithoutClocks,
}

/// A day that a [`DayCommand`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedDay {
    /// The day number.
    pub number: u32,
    /// Its business date, if the day was [bound](DayPosition::is_bound) in this partition.
    pub date: Option<Date>,
    /// Whether it has opened in this partition.
    pub has_opened: bool,
}

/// The replicated state with which a partition follows the register. It is part of the snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DayProgress {
    version: RegisterVersion,
    register: DayRegister,
    /// The last stage of the current day that was applied. Later hours lower it.
    stage: Option<Stage>,
    highest_stage: Stage,
    phase_origin: PhaseOrigin,
    last_end: DayEnd,
    last_requested_end: DayEnd,
    /// See [`DayPosition::legacy_time`].
    legacy_time: Option<Timestamp>,
    closed_days: Vec<ClosedDay>,
}

impl DayProgress {
    /// Returns the state in which a log of formats 1 to 3 continues. It has followed its schedule up
    /// to `legacy_time`, and does not record who has set its phase.
    pub fn from_legacy_log(
        legacy_time: Option<Timestamp>,
        last_end: DayEnd,
        last_requested_end: DayEnd,
    ) -> Self {
        let phase_origin = PhaseOrigin::Manual;
        Self { legacy_time, last_end, last_requested_end, phase_origin, ..Self::default() }
    }

    /// Returns the copy of the register.
    pub fn get_register(&self) -> &DayRegister {
        &self.register
    }

    /// Returns whether the copy is at least as new as the register at `version`.
    pub fn has_version(&self, version: RegisterVersion) -> bool {
        match self.version.cluster_id == version.cluster_id {
            true => self.version.version >= version.version,
            false => self.version == RegisterVersion::default() && version.version == 0,
        }
    }

    /// Returns the end of the last day that has ended or is ending.
    pub fn get_last_end(&self) -> DayEnd {
        self.last_end
    }

    /// Returns the last end that an operator has requested here.
    pub fn get_last_requested_end(&self) -> DayEnd {
        self.last_requested_end
    }

    /// Returns whether only this partition's hours have caused its last end. The others then need not
    /// follow, because they may have later hours or no schedule.
    pub fn is_end_scheduled(&self) -> bool {
        let shared_number =
            self.last_requested_end.day_number.max(self.register.last_end.day_number);
        self.last_end.day_number > shared_number && self.last_end.uncross_deadline != Timestamp(0)
    }

    /// See [`DayPosition::planned_deadline`].
    fn find_planned_deadline(&self, number: u32) -> Option<Timestamp> {
        let plan = self.register.plan.as_ref()?;
        let end_time = plan.find_end_time(number).unwrap_or(Timestamp(u64::MAX));
        (plan.days.is_empty() || plan.find_day(number).is_some())
            .then(|| DayEnd::from_schedule(number, end_time).uncross_deadline)
    }

    fn is_undated(&self) -> bool {
        self.register.plan.as_ref().is_some_and(|plan| plan.days.is_empty())
    }

    /// Returns the ended days, oldest first.
    pub fn get_closed_days(&self) -> &[ClosedDay] {
        &self.closed_days
    }

    /// Returns whether day `number` has ended without opening, as during an outage.
    pub fn has_missed_day(&self, number: u32) -> bool {
        let index = self.closed_days.binary_search_by_key(&number, |day| day.number);
        index.is_ok_and(|index| !self.closed_days[index].has_opened)
    }

    /// Returns the record of day `number`.
    pub fn find_day(&self, number: u32) -> Option<&DayRecord> {
        self.register.plan.as_ref()?.find_day(number)
    }

    /// Returns the next transition that changes the market.
    pub fn find_next_transition(&self, state: MarketState) -> Option<ScheduledTransition> {
        let plan = self.register.plan.as_ref()?;
        let (time, transition) = match state.is_ending {
            true => plan.find_transition(state.day_number + 1, None),
            false => {
                let stages = plan.find_day(state.day_number)?.hours.get_stages().iter();
                let is_omitted = |&stage: &Stage| {
                    Some(stage) <= self.stage
                        || !self.is_stage_effective(stage, state)
                        || stage <= self.highest_stage && stage.get_phase() == state.phase
                };
                let last_omitted = stages.map(|&(_, stage)| stage).take_while(is_omitted).last();
                plan.find_transition(state.day_number, last_omitted)
            }
        }?;
        let time = jiff::Timestamp::from_nanosecond(time.0.into()).ok()?;
        Some(ScheduledTransition { time, transition })
    }

    /// Returns whether the schedule can no longer open the current day.
    fn has_started(&self, state: MarketState) -> bool {
        self.highest_stage > Stage::BeforeStart
            || self.find_day(state.day_number).is_some_and(|day| day.is_extra)
    }

    /// See [`DayPosition::is_bound`].
    pub fn is_bound(&self, state: MarketState) -> bool {
        state.has_opened && self.has_started(state)
    }

    /// Returns whether the partition has given back its current day.
    pub fn is_recalled(&self, state: MarketState) -> bool {
        self.register.recall.is_some() && !self.is_bound(state)
    }

    /// Fails if an operator must not open the current day.
    pub fn check_opening(&self, state: MarketState) -> Result<(), WaitCause> {
        let last_day = self.register.plan.as_ref().and_then(|plan| plan.days.last());
        if state.has_opened {
            Ok(())
        } else if self.is_recalled(state) {
            Err(WaitCause::Recalled)
        } else if last_day.is_some_and(|day| day.number < state.day_number) {
            Err(WaitCause::NotIssued)
        } else {
            Ok(())
        }
    }

    /// Returns whether the day still trades continuously, and has yet to enter its closing auction.
    pub fn precedes_closing_auction(&self, state: MarketState) -> bool {
        let stages = self.find_day(state.day_number).map_or(&[][..], |day| day.hours.get_stages());
        state.phase == TradingPhase::Continuous
            && self.stage < Some(Stage::ClosingAuction)
            && stages.iter().any(|&(_, stage)| stage == Stage::ClosingAuction)
    }

    /// Returns whether an operator has set the phase during a [`DayStep::Wait`].
    pub fn ignores_clocks(&self) -> bool {
        self.phase_origin == PhaseOrigin::ManualWithoutClocks
    }

    /// Returns the recall that the partition has logged, and its answer.
    pub fn answer_recall(&self, state: MarketState) -> Option<(Recall, DayPosition)> {
        let recall = self.register.recall?;
        let day_number = state.day_number - u32::from(!state.is_ending);
        let is_manual = self.phase_origin != PhaseOrigin::Automatic
            || !state.has_opened && self.find_day(day_number + 1).is_none();
        let position = DayPosition {
            last_end: DayEnd { day_number, ..self.last_end },
            has_opened: state.has_opened,
            is_bound: self.is_bound(state),
            manual_phase: is_manual.then_some(state.phase),
            plan: self.register.plan.clone().filter(|_| recall.purpose == RecallPurpose::FirstDays),
            legacy_time: self.legacy_time,
            is_end_scheduled: self.is_end_scheduled(),
            planned_deadline: self.find_planned_deadline(day_number + 1),
            later_days: Vec::new(),
        };
        Some((recall, position))
    }

    /// Replaces the copy of the register, unless it is as new. An operator last set a phase at
    /// `phase_time`.
    pub fn set_register(
        &mut self,
        version: RegisterVersion,
        register: DayRegister,
        state: MarketState,
        phase_time: Timestamp,
    ) {
        if self.has_version(version) {
            return;
        }
        // Without a schedule, it is the operator who has not opened the day.
        if self.is_undated() && !state.has_opened {
            self.phase_origin = PhaseOrigin::Manual;
        }
        let old_hours = self.find_day(state.day_number).map(|day| day.hours.clone());
        let plan = register.plan.or(self.register.plan.take());
        (self.version, self.register) = (version, DayRegister { plan, ..register });
        let Some(plan) = &self.register.plan else { return };
        let legacy_time = self.legacy_time.take();
        let hours = plan.find_day(state.day_number).map(|day| &day.hours);
        match hours.filter(|hours| hours.get_start_time().is_some() && !state.is_ending) {
            None => (self.stage, self.highest_stage) = (None, Stage::BeforeStart),
            Some(hours) if let Some(time) = legacy_time => {
                self.highest_stage = hours.find_stage(time);
                self.stage = Some(self.highest_stage);
            }
            // The record of an extra day that has not opened can be replaced by a scheduled one.
            Some(_) if !state.has_opened => {
                (self.stage, self.highest_stage) = (None, Stage::BeforeStart)
            }
            // A stage that later hours have moved into the future applies again. If the copy arrives
            // late, an operator's phase may have followed that stage already.
            Some(hours) if old_hours.as_ref() != Some(hours) => {
                self.stage =
                    self.stage.min(Some(hours.find_stage(plan.change_time.max(phase_time))));
            }
            Some(_) => {}
        }
    }

    /// Returns the next step. A majority of the members' clocks has reached the first of `times`,
    /// and a majority has not passed the second.
    pub fn plan_step(
        &self,
        state: MarketState,
        has_schedule: bool,
        times: Option<[Timestamp; 2]>,
    ) -> DayStep {
        let (number, last_end) = (state.day_number, self.register.last_end);
        let end_day = |uncross_deadline| DayStep::Propose(DayCommand::End { uncross_deadline });
        let first_day = self.register.plan.as_ref().and_then(|plan| plan.days.first());
        if state.is_ending {
            return DayStep::Idle(None);
        } else if number == last_end.day_number {
            return end_day(last_end.uncross_deadline);
        } else if number < last_end.day_number.max(first_day.map_or(0, |day| day.number)) {
            return end_day(Timestamp(0));
        }
        let Some(plan) = &self.register.plan else {
            return if has_schedule {
                DayStep::Wait(WaitCause::NotIssued)
            } else {
                DayStep::Idle(None)
            };
        };
        let follow_plan = |times| self.follow_plan(plan, number, times);
        match self.register.recall.map(|recall| recall.purpose) {
            Some(RecallPurpose::Schedule { hold_time: Some(hold_time), .. }) => {
                let Some(times) = times else { return DayStep::Wait(WaitCause::ClocksDisagree) };
                let last_time = Timestamp(hold_time.0.saturating_sub(1));
                match follow_plan(Some(times.map(|time| time.min(last_time)))) {
                    DayStep::Idle(_) if times[1] >= hold_time => DayStep::Wait(WaitCause::Recalled),
                    DayStep::Idle(time) => DayStep::Idle(time.into_iter().chain([hold_time]).min()),
                    step => step,
                }
            }
            Some(RecallPurpose::Schedule { hold_time: None, .. }) => follow_plan(times),
            _ => match follow_plan(times) {
                DayStep::Propose(command) if self.is_recalled(state) => {
                    restrict_recalled_command(command, state)
                }
                step => step,
            },
        }
    }

    /// Returns the step that `plan` has for day `number`, regardless of a recall.
    fn follow_plan(&self, plan: &DayPlan, number: u32, times: Option<[Timestamp; 2]>) -> DayStep {
        let Some(day) = plan.find_day(number) else { return DayStep::Idle(None) };
        let plan_step_at = |time| match (plan.find_end_time(number), day.hours.find_stage(time)) {
            (Some(end_time), _) if end_time <= time => {
                let uncross_deadline = DayEnd::from_schedule(number, end_time).uncross_deadline;
                DayStep::Propose(DayCommand::End { uncross_deadline })
            }
            (_, stage) if Some(stage) > self.stage && day.hours.get_start_time().is_some() => {
                DayStep::Propose(DayCommand::EnterStage(stage))
            }
            _ => DayStep::Idle(plan.find_transition(number, self.stage).map(|(time, _)| time)),
        };
        match times.map(|times| times.map(plan_step_at)) {
            Some([step, other_step]) if step == other_step => step,
            _ => DayStep::Wait(WaitCause::ClocksDisagree),
        }
    }

    /// Applies `command` at the log time `now` to the current day, which must not be ending.
    pub fn apply_command(&mut self, command: DayCommand, state: &mut MarketState, now: Timestamp) {
        let day_number = state.day_number;
        match command {
            DayCommand::EnterStage(stage) => self.enter_stage(stage, state),
            DayCommand::SetPhase { phase, ignores_clocks } if phase.is_market_phase() => {
                state.phase = phase;
                state.has_opened |= phase != TradingPhase::Closed;
                self.phase_origin = match ignores_clocks {
                    true => PhaseOrigin::ManualWithoutClocks,
                    false => PhaseOrigin::Manual,
                };
            }
            DayCommand::SetPhase { .. } => {}
            DayCommand::End { uncross_deadline } => {
                self.end_day(DayEnd { day_number, uncross_deadline }, state);
            }
            DayCommand::EndOnRequest => {
                let mut end = DayEnd::from_request(day_number, now);
                if let Some(plan) = &self.register.plan
                    && let Some(end_time) = plan.find_end_time(day_number).filter(|&it| now < it)
                {
                    let scheduled_end = DayEnd::from_schedule(day_number, end_time);
                    end.uncross_deadline = end.uncross_deadline.min(scheduled_end.uncross_deadline);
                }
                self.last_requested_end = end;
                self.end_day(end, state);
            }
        }
    }

    /// Later hours neither reopen a day nor return it to its opening phases.
    fn is_stage_effective(&self, stage: Stage, state: MarketState) -> bool {
        !self.has_started(state)
            || state.phase != TradingPhase::Closed
                && stage >= self.highest_stage.clamp(Stage::PreOpen, Stage::ClosingAuction)
    }

    fn enter_stage(&mut self, stage: Stage, state: &mut MarketState) {
        if Some(stage) <= self.stage {
            return;
        }
        let is_effective = self.is_stage_effective(stage, *state);
        state.has_opened |= !self.has_started(*state) && stage > Stage::BeforeStart;
        (self.stage, self.highest_stage) = (Some(stage), self.highest_stage.max(stage));
        if self.ignores_clocks() {
            self.phase_origin = PhaseOrigin::Manual;
        }
        if is_effective && state.phase != stage.get_phase() {
            // The end of an operator's closing auction is that operator's close.
            if std::mem::replace(&mut state.phase, stage.get_phase())
                != TradingPhase::ClosingAuction
            {
                self.phase_origin = PhaseOrigin::Automatic;
            }
        }
    }

    fn end_day(&mut self, end: DayEnd, state: &mut MarketState) {
        let day = self.find_day(end.day_number).filter(|_| self.is_bound(*state));
        let (date, has_opened) = (day.and_then(|day| day.date), state.has_opened);
        self.closed_days.push(ClosedDay { number: end.day_number, date, has_opened });
        (self.stage, self.highest_stage) = (None, Stage::BeforeStart);
        (self.last_end, self.phase_origin) = (end, PhaseOrigin::Automatic);
        (state.phase, state.has_opened, state.is_ending) = (TradingPhase::Closed, false, true);
    }
}

/// Returns what replaces the due `command` on a day that is given back, and must stay unbound.
fn restrict_recalled_command(command: DayCommand, state: MarketState) -> DayStep {
    let phase = TradingPhase::Closed;
    match command {
        DayCommand::EnterStage(Stage::BeforeStart) => DayStep::Propose(command),
        DayCommand::EnterStage(Stage::AfterClose) | DayCommand::End { .. }
            if state.phase != phase =>
        {
            DayStep::Propose(DayCommand::SetPhase { phase, ignores_clocks: false })
        }
        DayCommand::EnterStage(_) => DayStep::Postpone,
        _ => DayStep::Wait(WaitCause::Recalled),
    }
}
