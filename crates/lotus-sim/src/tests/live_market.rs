//! An operator's interventions and a member's mass status, across a failover and a restart.

use super::scenarios::*;
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MICROSECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_node::OperatorCommand;
use lotus_partition::{BreakSearch, MarketRequest, TradeState};
use lotus_types::*;

/// The delays of the fault range from before a command's first write until after its commit.
const STEP_COUNT: u64 = 12;

/// A power loss that follows a command after `delay`.
struct PowerLoss {
    fault: Fault,
    delay: u64,
}

impl PowerLoss {
    fn new(nodes: &[usize], delay: u64) -> Self {
        Self {
            fault: Fault::Stop { nodes: nodes.into(), is_power_loss: true, damage: None },
            delay,
        }
    }

    fn inject_fault(&self, simulation: &mut Simulation) -> Verdict {
        simulation.run_for(self.delay)?;
        simulation.start_fault(&self.fault);
        simulation.run_for(10 * ROUND_TRIP)?;
        simulation.end_fault(&self.fault);
        simulation.wait_until_healthy()
    }
}

/// Leaves only the scripted member, and lets it trade with itself.
fn allow_self_trades(plan: &mut Plan) {
    (plan.member_count, plan.market, plan.protection) = Default::default();
    plan.protection.cancel_on_disconnect = false;
    plan.market.rules.self_trade_prevention = SelfTradePrevention::Off;
    plan.instruments[0].lot_size = Quantity(1);
}

/// Runs `script` with power losses of the leader and of all replicas, and checks each history.
/// Before it, the scripted member's bid 1 has traded 4 of 10, and its bid 2 rests.
fn run_with_power_losses(script: impl Fn(&mut Simulation, PowerLoss) -> Verdict) {
    for (step, is_restart) in (0..STEP_COUNT).flat_map(|step| [(step, false), (step, true)]) {
        let violations = find_violations(step % 4, allow_self_trades, |simulation, roles| {
            for (order_id, side, quantity) in
                [(1, Side::Buy, 10), (2, Side::Buy, 10), (3, Side::Sell, 4)]
            {
                send_action(simulation, create_order(order_id, side, quantity))?;
            }
            let nodes = if is_restart { &REPLICAS[..] } else { &[roles.leader] };
            script(simulation, PowerLoss::new(nodes, step * step * 40 * MICROSECOND))
        });
        assert_eq!(violations, Vec::<String>::new(), "step {step}, is_restart {is_restart}");
    }
}

fn select_reports<T>(simulation: &Simulation, select: impl Fn(ReportKind) -> Option<T>) -> Vec<T> {
    list_reports(simulation).into_iter().filter_map(select).collect()
}

/// Makes one attempt at the leader, as the admin API does. Succeeds if the trade is broken already.
fn attempt_break(
    simulation: &mut Simulation,
    symbol: Symbol,
    sequence: Sequence,
) -> Result<(), String> {
    let partition = symbol.get_partition(simulation.plan.partition_count);
    let leader = simulation.find_leader(partition).ok_or("the partition has no leader")?;
    let mut search = BreakSearch::new(symbol, sequence);
    let is_broken = simulation.nodes[leader].access_partition(simulation.now, partition, |node| {
        let Some(history) = node.capture_history(partition) else { return false };
        loop {
            match search.run_step(&history).unwrap() {
                None => {}
                Some(TradeState::Missing | TradeState::BeforeGeneration | TradeState::Expired) => {
                    panic!("trade {sequence} is missing")
                }
                Some(TradeState::Broken) => return true,
                Some(TradeState::Standing(command)) => {
                    // An operator's repetition can be logged before the first command is applied.
                    node.propose_trade_break(partition, command.clone());
                    node.propose_trade_break(partition, command);
                    return false;
                }
            }
        }
    });
    simulation.network.wake_host(leader, simulation.now);
    (is_broken == Some(true)).then_some(()).ok_or(format!("trade {sequence} stands"))
}

#[test]
fn breaks_a_trade_once_across_a_failover_or_restart() {
    run_with_power_losses(|simulation, power_loss| {
        let symbol = simulation.plan.instruments[0].symbol;
        let sequence = select_reports(simulation, |kind| match kind {
            ReportKind::Executed { sequence, .. } => Some(sequence),
            _ => None,
        })[0];

        attempt_break(simulation, symbol, sequence).unwrap_err();
        power_loss.inject_fault(simulation)?;
        simulation
            .wait_until(10 * SECOND, |simulation| attempt_break(simulation, symbol, sequence))?;
        PowerLoss::new(&REPLICAS, 0).inject_fault(simulation)?;

        assert_eq!(attempt_break(simulation, symbol, sequence), Ok(()));
        let actual = select_reports(simulation, |kind| match kind {
            ReportKind::TradeBroken(side) => Some((side.order_id.0, side.remaining_quantity.0)),
            _ => None,
        });
        assert_eq!(actual, [(1, 6), (3, 0)]);
        Ok(())
    });
}

#[test]
fn cancels_one_order_once_across_a_failover_or_restart() {
    run_with_power_losses(|simulation, power_loss| {
        let action = OperatorAction::CancelOrder {
            symbol: simulation.plan.instruments[0].symbol,
            session: SessionId(0),
            order_id: OrderId(1),
        };
        let attempt_cancel = |simulation: &mut Simulation| {
            let counts =
                simulation.poll_operator_command(OperatorCommand { command_id: 7, action });
            (counts.get(&PARTITION) == Some(&1)).then_some(()).ok_or(format!("canceled {counts:?}"))
        };

        attempt_cancel(simulation).unwrap_err();
        power_loss.inject_fault(simulation)?;
        simulation.wait_until(10 * SECOND, attempt_cancel)?;
        // A late repetition must not cancel a new order with the same id.
        send_action(simulation, create_order(1, Side::Buy, 9))?;
        PowerLoss::new(&REPLICAS, 0).inject_fault(simulation)?;
        simulation.wait_until(10 * SECOND, attempt_cancel)?;
        simulation.run_for(ROUND_TRIP)?;

        let reports = list_reports(simulation);
        let [
            ..,
            ReportKind::Executed { .. },
            ReportKind::Canceled { order_id, reason, .. },
            ReportKind::Accepted { .. },
        ] = reports[..]
        else {
            panic!("expected one cancel before the new order: {reports:?}")
        };
        assert_eq!((order_id, reason), (OrderId(1), CancelReason::Operator));
        Ok(())
    });
}

#[test]
fn halts_and_resumes_everything_across_a_failover_or_restart() {
    run_with_power_losses(|simulation, power_loss| {
        let list_halted = |simulation: &Simulation| {
            let interruptions = simulation.get_market_status(PARTITION).unwrap().interruptions;
            Vec::from_iter(interruptions.iter().map(|interruption| interruption.symbol))
        };
        let symbol = simulation.plan.instruments[0].symbol;

        simulation.submit_market_request(MarketRequest::HaltAll);
        power_loss.inject_fault(simulation)?;
        execute_request(simulation, MarketRequest::HaltAll)?;
        PowerLoss::new(&REPLICAS, 0).inject_fault(simulation)?;

        send_action(simulation, create_order(4, Side::Sell, 1))?;
        let report = list_reports(simulation).pop();
        assert!(
            matches!(report, Some(ReportKind::Rejected { reason: RejectReason::Halted, .. })),
            "{report:?}"
        );

        execute_request(simulation, MarketRequest::Halt { symbol })?;
        let resume = MarketRequest::ResumeAll { auction_ms: Some(0) };
        simulation.submit_market_request(resume);
        power_loss.inject_fault(simulation)?;
        execute_request(simulation, resume)?;
        simulation.run_for(5 * ROUND_TRIP)?;

        assert_eq!(list_halted(simulation), [symbol]);
        Ok(())
    });
}

#[test]
fn answers_a_mass_status_completely_or_not_at_all_across_a_failover_or_restart() {
    run_with_power_losses(|simulation, power_loss| {
        let list_statuses = |simulation: &Simulation| {
            select_reports(simulation, |kind| match kind {
                ReportKind::OrderStatus { order_id, open_quantity, .. } => {
                    Some((order_id.0, open_quantity.0))
                }
                _ => None,
            })
        };
        let (symbol, expected) = (simulation.plan.instruments[0].symbol, [(1, 6), (2, 10)]);
        let action = Action::Protection(ProtectionAction::MassStatus { side: None });

        simulation.access_member(0, |member, context| {
            member.send_request(symbol, action, context);
        });
        power_loss.inject_fault(simulation)?;
        let first_statuses = list_statuses(simulation);
        send_action(simulation, action)?;

        assert!(first_statuses.is_empty() || first_statuses == expected, "{first_statuses:?}");
        assert_eq!(list_statuses(simulation)[first_statuses.len()..], expected);
        Ok(())
    });
}
