//! What each kind of heavy member prepares, and what it then sends.

use super::bystander;
use crate::{HeavyMemberKind, worker::HeavyMemberPlan};
use lotus_types::{
    Action, CancelScope, OrderId, OrderOptions, PROBE_ORDER, Price, ProtectionAction, Quantity,
    SelfTradePrevention, Side, TimeInForce,
};

/// Indexes in [`HeavyMemberPlan::logins`]. Only the first heavy session sends during the load.
pub(super) const HEAVY_SESSIONS: [usize; 2] = [0, 1];
const COUNTERPARTY_SESSION: usize = 2;
pub(super) const BYSTANDER_SESSION: usize = 3;

/// The bystander bids at this price, and all offers are above it.
const BASE_PRICE: u64 = 100_000;
/// The offers stay inside the default volatility band.
const LEVEL_COUNT: u64 = 8_000;
/// Coprime with [`LEVEL_COUNT`], so that consecutive offers are scattered over all levels.
const LEVEL_STRIDE: u64 = 4_943;
const ICEBERG_QUANTITY: u64 = OrderOptions::MAX_ICEBERG_RATIO;
/// Each order of the sweep is for this fraction of the book, within the default `max_order_quantity`.
/// They repeat throughout the run, because `max_fills_per_order` ends each one early.
const SWEEP_DIVISOR: u64 = 10;

/// One step of the preparation. It starts when all requests of the previous one are answered.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// Sends `create_action(index)` for each index below `count`, and repeats refused requests.
    Send {
        session: usize,
        count: u64,
        create_action: fn(u64) -> Action,
    },
    DisconnectBystander,
}

pub(super) struct Behavior {
    pub stages: Vec<Stage>,
    /// What the member repeats during the load.
    pub action: Action,
    /// Requests per second.
    pub rate: f64,
    /// The requests are sent in groups of this size.
    pub burst_size: u64,
    /// The member stops when this many requests have been journaled.
    pub request_limit: u64,
    /// After that, each of its sessions logs in this many times without a position.
    pub replay_limit: u64,
}

pub(super) fn create_order(
    index: u64,
    side: Side,
    level: u64,
    quantity: u64,
    time_in_force: TimeInForce,
    options: OrderOptions,
) -> Action {
    let (order_id, price) = (OrderId(index + 1), Some(Price(BASE_PRICE + level)));
    Action::New { order_id, side, price, quantity: Quantity(quantity), time_in_force, options }
}

fn create_scattered_offer(index: u64) -> Action {
    let level = 1 + index * LEVEL_STRIDE % LEVEL_COUNT;
    create_order(index, Side::Sell, level, 1, TimeInForce::Day, OrderOptions::NONE)
}

fn create_last_offer(index: u64) -> Action {
    create_order(index, Side::Sell, LEVEL_COUNT + 1, 1, TimeInForce::Day, OrderOptions::NONE)
}

fn create_iceberg(index: u64) -> Action {
    let options = OrderOptions { display_quantity: 1, ..OrderOptions::NONE };
    create_order(index, Side::Sell, 1, ICEBERG_QUANTITY, TimeInForce::Day, options)
}

fn create_sale_to_bystander(index: u64) -> Action {
    create_order(index, Side::Sell, 0, 1, TimeInForce::ImmediateOrCancel, OrderOptions::NONE)
}

/// Returns a purchase that reaches every offer.
fn create_sweep(quantity: u64, time_in_force: TimeInForce) -> Action {
    let self_trade_prevention = Some(SelfTradePrevention::CancelIncoming);
    let options = OrderOptions { self_trade_prevention, ..OrderOptions::NONE };
    create_order(1, Side::Buy, LEVEL_COUNT + 1, quantity, time_in_force, options)
}

fn create_stage(session: usize, count: u64, create_action: fn(u64) -> Action) -> Stage {
    Stage::Send { session, count, create_action }
}

impl Behavior {
    /// Starts with the stages in which the bystander misses a fill, so that the rest of the
    /// preparation moves that report into the partition's history.
    pub fn new(plan: &HeavyMemberPlan) -> Self {
        let mut behavior = Self::create_for_kind(plan);
        let mut stages = vec![
            create_stage(BYSTANDER_SESSION, 2, bystander::create_bid),
            Stage::DisconnectBystander,
            create_stage(COUNTERPARTY_SESSION, 1, create_sale_to_bystander),
        ];
        stages.append(&mut behavior.stages);
        let rate = plan.rate.unwrap_or(behavior.rate);
        Self { stages, rate, burst_size: behavior.burst_size.min(rate.ceil() as u64), ..behavior }
    }

    fn create_for_kind(plan: &HeavyMemberPlan) -> Self {
        let scale_count = |count: u64| (count as f64 * plan.scale).ceil() as u64;
        let repeat_action = |action, rate, stages| Self {
            stages,
            action,
            rate,
            burst_size: 1,
            request_limit: u64::MAX,
            replay_limit: 0,
        };
        let heavy_session = HEAVY_SESSIONS[0];
        let mass_cancel = Action::Protection(ProtectionAction::MassCancel {
            scope: CancelScope::Firm,
            side: None,
        });
        let flood_rate = scale_count(1_000_000) as f64;
        match plan.kind {
            HeavyMemberKind::FillOrKill => {
                let depth = scale_count(37_000);
                let stages = vec![
                    create_stage(COUNTERPARTY_SESSION, depth, create_scattered_offer),
                    create_stage(heavy_session, 1, create_last_offer),
                ];
                let action = create_sweep(depth + 1, TimeInForce::FillOrKill);
                Self { burst_size: 200, ..repeat_action(action, 200.0, stages) }
            }
            HeavyMemberKind::EmptyMassCancel => {
                let stage = create_stage(
                    COUNTERPARTY_SESSION,
                    scale_count(1_000_000),
                    create_scattered_offer,
                );
                repeat_action(mass_cancel, 240.0, vec![stage])
            }
            HeavyMemberKind::MassCancel => {
                let stage =
                    create_stage(heavy_session, scale_count(1_000_000), create_scattered_offer);
                Self { request_limit: 1, ..repeat_action(mass_cancel, 10.0, vec![stage]) }
            }
            HeavyMemberKind::IcebergSweep => {
                let depth = scale_count(100_000);
                let stage = create_stage(COUNTERPARTY_SESSION, depth, create_iceberg);
                let action = create_sweep(
                    depth * ICEBERG_QUANTITY / SWEEP_DIVISOR,
                    TimeInForce::ImmediateOrCancel,
                );
                Self { replay_limit: 1, ..repeat_action(action, 1_000.0, vec![stage]) }
            }
            HeavyMemberKind::FullReplay => {
                let mut stages = Vec::from(
                    HEAVY_SESSIONS.map(|session| create_stage(session, 1, |_| PROBE_ORDER)),
                );
                let history =
                    create_stage(COUNTERPARTY_SESSION, scale_count(5_000_000), |_| PROBE_ORDER);
                // A report at each end makes a replay read the whole history.
                stages.extend([history, stages[0], stages[1]]);
                Self {
                    request_limit: 0,
                    replay_limit: u64::MAX,
                    ..repeat_action(PROBE_ORDER, 1.0, stages)
                }
            }
            HeavyMemberKind::UnknownCancel => repeat_action(
                Action::Cancel { order_id: OrderId(1), side: Side::Buy },
                flood_rate,
                Vec::new(),
            ),
            HeavyMemberKind::KillSwitch => {
                let action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
                repeat_action(action, flood_rate, Vec::new())
            }
        }
    }
}
