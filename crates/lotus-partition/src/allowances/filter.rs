//! Separates the cancels that may change something from those that cannot.
//!
//! The filter sees a firm's requests in log order, just before they are sequenced. It identifies a
//! repetition by connection, so the copy that is resent after a fence or a new login is not one.

use crate::leader::admission::Target;
use lotus_ledger::{InstrumentIndex, RequestCommand, get_wildcard_symbol};
use lotus_runtime::Time;
use lotus_types::{Action, CancelScope, ProtectionAction, SessionId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Covers the orders that were not yet applied when the filter started, and ordinary mistakes.
pub(super) const INITIAL_CREDIT_COUNT: u32 = 64;
const MAX_CREDIT_COUNT: u32 = 2048;
/// How long a second request for a live target counts as a repetition.
const REPETITION_WINDOW: Duration = Duration::from_millis(100);
/// Follows three bits for each [`CancelScope`]: both sides, bids and offers.
const KILL_SWITCH_BIT: u16 = 1 << 9;

/// The session epoch and the gateway epoch.
type Connection = (u64, u32);
type TargetKey = (SessionId, Connection, InstrumentIndex, Target);

/// What the filter knows about a firm.
#[derive(Default)]
pub(super) struct FirmState {
    /// Increases whenever a repeated mass cancel or kill switch request may have an effect again.
    pub version: u64,
    /// The `version` at which the filter last started.
    start_version: u64,
}

impl FirmState {
    /// Invalidates the state of the firm's sessions, because the filter has missed requests.
    pub fn restart(&mut self) {
        self.version += 1;
        self.start_version = self.version;
    }
}

#[derive(Default)]
struct SessionState {
    start_version: u64,
    /// Requests that pass without a visible target. Each order earns one, so its cancel passes even
    /// before the order is applied, or after it has traded.
    credit_count: u32,
    /// The firm's version and the connection for which `scope_masks` holds.
    masks_key: (u64, Connection),
    /// One bit for each kind of mass cancel that was sequenced: for all instruments, then for each.
    scope_masks: Vec<u16>,
}

impl SessionState {
    fn add_credits(&mut self, count: u32) {
        self.credit_count = MAX_CREDIT_COUNT.min(self.credit_count + count);
    }

    fn take_credit(&mut self) -> bool {
        self.credit_count.checked_sub(1).inspect(|&count| self.credit_count = count).is_some()
    }

    /// Sets a bit of `scope_masks`, and returns whether it was clear.
    fn insert_scope(&mut self, key: (u64, Connection), index: usize, bit: u16) -> bool {
        if std::mem::replace(&mut self.masks_key, key) != key {
            self.scope_masks.clear();
        }
        self.scope_masks.resize(self.scope_masks.len().max(index + 1), 0);
        let is_new = self.scope_masks[index] & bit == 0;
        self.scope_masks[index] |= bit;
        is_new
    }
}

/// Its maps are trees, because growing a hash table would stall the scheduler.
#[derive(Default)]
pub(super) struct CancelFilter {
    sessions: BTreeMap<SessionId, SessionState>,
    recent_targets: RecentTargets,
}

/// The live targets for which a request was sequenced.
#[derive(Default)]
struct RecentTargets {
    /// The end of each one's repetition window.
    end_times: BTreeMap<TargetKey, Time>,
    /// In ascending order.
    expiries: VecDeque<(Time, TargetKey)>,
}

impl RecentTargets {
    /// Returns false for a repetition.
    fn insert_target(&mut self, key: TargetKey, now: Time) -> bool {
        for _ in 0..2 {
            if let Some((time, key)) = self.expiries.pop_front_if(|(time, _)| *time <= now)
                && self.end_times.get(&key) == Some(&time)
            {
                self.end_times.remove(&key);
            }
        }
        let is_new = self.end_times.get(&key).is_none_or(|&time| time <= now);
        if is_new {
            self.end_times.insert(key, now + REPETITION_WINDOW);
            self.expiries.push_back((now + REPETITION_WINDOW, key));
        }
        is_new
    }
}

fn get_session_state<'a>(
    sessions: &'a mut BTreeMap<SessionId, SessionState>,
    session: SessionId,
    firm: &FirmState,
) -> &'a mut SessionState {
    let state = sessions.entry(session).or_default();
    if std::mem::replace(&mut state.start_version, firm.start_version) != firm.start_version {
        state.credit_count = INITIAL_CREDIT_COUNT;
    }
    state
}

impl CancelFilter {
    /// Returns whether to sequence a request that cannot have an effect.
    pub fn admit_no_op(&mut self, session: SessionId, firm: &FirmState) -> bool {
        get_session_state(&mut self.sessions, session, firm).take_credit()
    }

    /// Records `command`, and returns whether to sequence it. With `has_allowance` it always does.
    pub fn admit_request(
        &mut self,
        command: &RequestCommand,
        firm: &mut FirmState,
        has_allowance: bool,
        now: Time,
        live_target: Option<Target>,
    ) -> bool {
        let connection = (command.login_token, command.gateway_epoch);
        let get_key = |target| match target {
            Target::Order(_) | Target::Quotes => {
                (command.session, connection, command.instrument, target)
            }
            Target::Group(_) => (command.session, connection, 0, target),
        };
        let Self { sessions, recent_targets } = self;
        let session = get_session_state(sessions, command.session, firm);
        let is_wildcard = get_wildcard_symbol(command.instrument).is_some();
        let mut insert_target =
            || live_target.is_some_and(|it| recent_targets.insert_target(get_key(it), now));
        let may_have_effect = match command.action {
            Action::New { order_id, .. } | Action::Replace { new_order_id: order_id, .. } => {
                recent_targets.end_times.remove(&get_key(Target::Order(order_id)));
                session.add_credits(1);
                firm.version += 1;
                true
            }
            Action::MassQuote { entry_count, .. } => {
                session.add_credits(2 * u32::from(entry_count));
                firm.version += 1;
                true
            }
            // A session that sends more orders than cancels needs no lookups.
            Action::Cancel { .. } if session.credit_count > MAX_CREDIT_COUNT / 2 => false,
            Action::Cancel { .. }
            | Action::Protection(ProtectionAction::GroupKillSwitch { is_engaged: true, .. }) => {
                insert_target()
            }
            // No gateway limits these, so a bit for each instrument would admit too many no-ops.
            Action::Protection(ProtectionAction::MassCancel {
                scope: CancelScope::Quotes, ..
            }) if !is_wildcard => insert_target(),
            Action::Protection(ProtectionAction::MassCancel { scope, side }) => {
                let index = if is_wildcard { 0 } else { command.instrument as usize + 1 };
                let bit = 1 << (3 * scope as u8 + side.map_or(0, |side| 1 + side as u8));
                session.insert_scope((firm.version, connection), index, bit)
            }
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: true }) => {
                session.insert_scope((firm.version, connection), 0, KILL_SWITCH_BIT)
            }
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: false }) => {
                firm.version += u64::from(has_allowance || session.credit_count > 0);
                false
            }
            // The credit lets the next engagement pass before this release is applied.
            Action::Protection(ProtectionAction::GroupKillSwitch {
                risk_group,
                is_engaged: false,
            }) => {
                recent_targets.end_times.remove(&get_key(Target::Group(risk_group)));
                session.add_credits(1);
                true
            }
            Action::Protection(
                ProtectionAction::SetLimit { .. }
                | ProtectionAction::RiskStatus { .. }
                | ProtectionAction::OrderStatus { .. }
                | ProtectionAction::MassStatus { .. }
                | ProtectionAction::KillSwitchStatus
                | ProtectionAction::SetQuoteLimits(_)
                | ProtectionAction::ResetQuoteProtection { .. },
            ) => true,
        };
        may_have_effect || has_allowance || session.take_credit()
    }
}
