//! Separates the cancels that may change something from those that cannot.
//!
//! The filter sees a firm's requests in log order, just before they are sequenced. It identifies a
//! repetition by connection, so the copy that is resent after a fence or a new login is not one.

use lotus_ledger::{InstrumentIndex, RequestCommand, get_wildcard_symbol};
use lotus_runtime::Time;
use lotus_types::{Action, CancelScope, OrderId, ProtectionAction, SessionId, Side};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Covers the orders that were not yet applied when the filter started, and ordinary mistakes.
pub(super) const INITIAL_CREDIT_COUNT: u32 = 64;
const MAX_CREDIT_COUNT: u32 = 2048;
/// How long a second cancel of a live order counts as a repetition.
const REPETITION_WINDOW: Duration = Duration::from_millis(100);
const KILL_SWITCH_BIT: u8 = 1 << 6;
const QUOTE_CANCEL_BIT: u8 = 1 << 7;

/// The session epoch and the gateway epoch.
type Connection = (u64, u32);
type OrderKey = (SessionId, Connection, InstrumentIndex, OrderId);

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
    scope_masks: Vec<u8>,
}

impl SessionState {
    /// Sets a bit of `scope_masks`, and returns whether it was clear.
    fn insert_scope(&mut self, key: (u64, Connection), index: usize, bit: u8) -> bool {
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
    /// The live orders whose cancel was sequenced, and the end of their repetition window.
    canceled_orders: BTreeMap<OrderKey, Time>,
    /// In ascending order.
    expiries: VecDeque<(Time, OrderKey)>,
}

impl CancelFilter {
    /// Records `command`, and returns whether to sequence it. With `has_allowance` it always does.
    pub fn admit_request(
        &mut self,
        command: &RequestCommand,
        firm: &mut FirmState,
        has_allowance: bool,
        now: Time,
        live_target: Option<OrderId>,
    ) -> bool {
        let connection = (command.login_token, command.gateway_epoch);
        let get_key = |order_id| (command.session, connection, command.instrument, order_id);
        let session = self.sessions.entry(command.session).or_default();
        if std::mem::replace(&mut session.start_version, firm.start_version) != firm.start_version {
            session.credit_count = INITIAL_CREDIT_COUNT;
        }
        let may_have_effect = match command.action {
            Action::New { order_id, .. } | Action::Replace { new_order_id: order_id, .. } => {
                self.canceled_orders.remove(&get_key(order_id));
                session.credit_count = MAX_CREDIT_COUNT.min(session.credit_count + 1);
                firm.version += 1;
                true
            }
            Action::MassQuote { entry_count, .. } => {
                session.credit_count =
                    MAX_CREDIT_COUNT.min(session.credit_count + 2 * u32::from(entry_count));
                firm.version += 1;
                true
            }
            Action::Protection(ProtectionAction::MassCancel {
                scope: CancelScope::Quotes,
                side,
            }) => {
                side.is_none()
                    && get_wildcard_symbol(command.instrument).is_some()
                    && session.insert_scope((firm.version, connection), 0, QUOTE_CANCEL_BIT)
            }
            // A session that sends more orders than cancels needs no lookups.
            Action::Cancel { .. } if session.credit_count > MAX_CREDIT_COUNT / 2 => false,
            Action::Cancel { .. } => {
                for _ in 0..2 {
                    if let Some((time, key)) = self.expiries.pop_front_if(|(time, _)| *time <= now)
                        && self.canceled_orders.get(&key) == Some(&time)
                    {
                        self.canceled_orders.remove(&key);
                    }
                }
                let target = live_target
                    .map(get_key)
                    .filter(|key| self.canceled_orders.get(key).is_none_or(|&time| time <= now));
                if let Some(key) = target {
                    self.canceled_orders.insert(key, now + REPETITION_WINDOW);
                    self.expiries.push_back((now + REPETITION_WINDOW, key));
                }
                target.is_some()
            }
            Action::Protection(ProtectionAction::MassCancel { scope, side }) => {
                let index = match get_wildcard_symbol(command.instrument) {
                    Some(_) => 0,
                    None => command.instrument as usize + 1,
                };
                let side_index = side.map_or(0, |side| 1 + u8::from(side == Side::Sell));
                let bit = 1 << (side_index * 2 + u8::from(scope == CancelScope::Firm));
                session.insert_scope((firm.version, connection), index, bit)
            }
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: true }) => {
                session.insert_scope((firm.version, connection), 0, KILL_SWITCH_BIT)
            }
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: false }) => {
                firm.version += u64::from(has_allowance || session.credit_count > 0);
                false
            }
            Action::Protection(
                ProtectionAction::GroupKillSwitch { .. } | ProtectionAction::SetLimit { .. },
            ) => true,
            Action::Protection(
                ProtectionAction::RiskStatus { .. }
                | ProtectionAction::OrderStatus { .. }
                | ProtectionAction::MassStatus { .. }
                | ProtectionAction::KillSwitchStatus
                | ProtectionAction::SetQuoteLimits(_)
                | ProtectionAction::ResetQuoteProtection { .. },
            ) => true,
        };
        may_have_effect
            || has_allowance
            || (session.credit_count.checked_sub(1))
                .inspect(|&count| session.credit_count = count)
                .is_some()
    }
}
