//! Every action has an explicit role, throttle and order.

use crate::request_queue::{must_precede_cancels, removes_orders};
use crate::requests::spans_instruments;
use crate::throttle::Throttle;
use lotus_runtime::Time;
use lotus_types::ProtectionAction::*;
use lotus_types::*;

const GROUP: RiskGroupId = RiskGroupId(7);
/// How many requests pass at once under each [`RateClass`], of 1,000.
const SESSION_BURST: usize = 30;
const MASS_CANCEL_BURST: usize = 20;
const QUOTE_BURST: usize = 300;
const UNTHROTTLED: usize = 1000;

/// Which of the logins of [`list_permitted_logins`] may send an action.
type Logins = [bool; 4];
const ANY: Logins = [true; 4];
const TRADE: Logins = [true, false, true, false];
const RISK: Logins = [false, true, false, true];
const FIRM: Logins = [true, true, false, false];
const FIRM_RISK: Logins = [false, true, false, false];

#[derive(Debug, PartialEq)]
enum Precedence {
    /// Never follows a later cancel in its scope.
    BeforeCancels,
    /// Does not wait for a replay.
    Immediate,
    Unordered,
}

/// Returns the logins, the burst and the precedence of `action`, and whether it spans instruments.
fn get_expected_row(action: Action) -> (Logins, usize, Precedence, bool) {
    use Precedence::*;
    match action {
        Action::New { .. } | Action::Replace { .. } => (TRADE, SESSION_BURST, BeforeCancels, false),
        Action::Cancel { .. } => (ANY, UNTHROTTLED, Immediate, false),
        Action::MassQuote { .. } => (ANY, QUOTE_BURST, BeforeCancels, false),
        Action::Protection(action) => match action {
            MassCancel { scope: CancelScope::Session | CancelScope::Firm, .. } => {
                (ANY, MASS_CANCEL_BURST, Immediate, false)
            }
            MassCancel { scope: CancelScope::Quotes, .. } => (ANY, UNTHROTTLED, Immediate, false),
            KillSwitch { is_engaged: true } => (ANY, UNTHROTTLED, Immediate, true),
            KillSwitch { is_engaged: false } => (RISK, MASS_CANCEL_BURST, BeforeCancels, true),
            GroupKillSwitch { is_engaged: true, .. } => (FIRM_RISK, UNTHROTTLED, Immediate, true),
            GroupKillSwitch { is_engaged: false, .. } => {
                (FIRM_RISK, MASS_CANCEL_BURST, BeforeCancels, true)
            }
            SetLimit { .. } | SetQuoteLimits(_) => (FIRM_RISK, SESSION_BURST, BeforeCancels, false),
            ResetQuoteProtection { .. } => (FIRM, SESSION_BURST, BeforeCancels, false),
            RiskStatus { risk_group: RiskGroupId::NONE | GROUP }
            | OrderStatus { .. }
            | MassStatus { .. }
            | KillSwitchStatus => (ANY, SESSION_BURST, Unordered, false),
            RiskStatus { .. } => (FIRM, SESSION_BURST, Unordered, false),
        },
    }
}

fn list_actions() -> Vec<Action> {
    let (order_id, side, price, quantity) = (OrderId(1), Side::Buy, Price(1), Quantity(1));
    let (time_in_force, options, risk_group) = (TimeInForce::Day, OrderOptions::NONE, GROUP);
    let mut actions = vec![
        OrderStatus { order_id },
        MassStatus { side: None },
        KillSwitchStatus,
        SetQuoteLimits(QuoteLimits::default()),
        ResetQuoteProtection { trigger_id: 1 },
        SetLimit { risk_group, kind: LimitKind::MaxOpenOrders, value: 1 },
    ];
    for scope in [CancelScope::Session, CancelScope::Firm, CancelScope::Quotes] {
        actions.extend([None, Some(side)].map(|side| MassCancel { scope, side }));
    }
    for is_engaged in [false, true] {
        actions.extend([KillSwitch { is_engaged }, GroupKillSwitch { risk_group, is_engaged }]);
    }
    actions.extend([0, GROUP.0, 8].map(|id| RiskStatus { risk_group: RiskGroupId(id) }));
    Vec::from_iter(actions.into_iter().map(Action::Protection).chain([
        Action::New { order_id, side, price: Some(price), quantity, time_in_force, options },
        Action::create_replace(order_id, side, price, quantity),
        Action::Cancel { order_id, side },
        Action::MassQuote { entry_count: 1, digest: 0 },
    ]))
}

/// The logins have only `trade` and only `risk`, first without a risk group and then in [`GROUP`].
fn list_permitted_logins(action: Action, rules_version: u16) -> Logins {
    std::array::from_fn(|index| {
        let roles = [LoginRoles::TRADE, LoginRoles::RISK][index % 2];
        let risk_group = [RiskGroupId::NONE, GROUP][index / 2];
        Permissions { roles, risk_group }.allows_action(&action, rules_version)
    })
}

#[test]
fn gives_every_action_its_roles_throttle_and_order() {
    let limits = RateLimits {
        session_rate: SESSION_BURST as u32,
        firm_rate: 0,
        mass_cancel_rate: MASS_CANCEL_BURST as u32,
    };
    let mismatches = list_actions().into_iter().filter_map(|action| {
        let request = Request { request_id: RequestId(1), symbol: "A".parse().unwrap(), action };
        let throttle = Throttle::new((limits, 0), Default::default(), 1).unwrap();
        let burst = (0..1000).filter(|_| throttle.admit(&request, Time(0)).is_ok()).count();
        let precedence = match (must_precede_cancels(&action), removes_orders(&action)) {
            (true, _) => Precedence::BeforeCancels,
            (false, true) => Precedence::Immediate,
            (false, false) => Precedence::Unordered,
        };
        let logins = list_permitted_logins(action, lotus_ledger::RULES_VERSION);
        let actual = (logins, burst, precedence, spans_instruments(request.symbol, &action));
        (actual != get_expected_row(action)).then_some((action, actual))
    });

    assert_eq!(Vec::from_iter(mismatches), []);
}

#[test]
fn keeps_the_permissions_of_rules_version_4() {
    for action in list_actions() {
        let is_changed = matches!(action, Action::Protection(SetQuoteLimits(_)));
        let expected = if is_changed { FIRM } else { get_expected_row(action).0 };
        assert_eq!(list_permitted_logins(action, 4), expected, "{action:?}");
    }
}
