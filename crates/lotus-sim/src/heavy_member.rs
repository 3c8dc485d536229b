//! Members whose requests are costly: one rests more orders than an activation may visit, and then
//! it or another firm sends requests that concern all of them.

use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_options::VenueOptions;
use lotus_partition::MarketRequest;
use lotus_replication::ReplicaOptions;
use lotus_runtime::MAX_ACTIVATION_REDUCTIONS;
use lotus_types::{
    Action, CancelScope, OrderId, OrderOptions, Price, ProtectionAction, Quantity, ReportKind,
    SelfTradePrevention, Side, Symbol, TimeInForce, TradingPhase,
};

/// Only heavy members trade it.
pub(crate) const HEAVY_SYMBOL: Symbol = Symbol(*b"HEAVY\0\0\0");
/// The offered quantity. A loop that charges one reduction for each share exceeds the budget.
const DEPTH: u64 =
    (MAX_ACTIVATION_REDUCTIONS + 1).next_multiple_of(OrderOptions::MAX_ICEBERG_RATIO);
/// Coprime with every level count, so that consecutive offers are scattered over the levels.
const LEVEL_STRIDE: u64 = 4_943;
/// The offers are within 0.1% of this price, and so inside every band.
const BASE_PRICE: u64 = 1_000 * DEPTH;
/// Above the ids of the random workload.
const FIRST_ORDER_ID: u64 = 1 << 32;
const BATCH_SIZE: u64 = 512;
const OWNER: usize = 0;

/// What removes the whole book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HeavyCommand {
    Sweep,
    IcebergSweep,
    Uncross,
    MassCancel,
    KillSwitch,
    EndDay,
}

impl HeavyCommand {
    pub const ALL: [Self; 6] = [
        Self::Sweep,
        Self::IcebergSweep,
        Self::Uncross,
        Self::MassCancel,
        Self::KillSwitch,
        Self::EndDay,
    ];
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct HeavyMemberPlan {
    pub command: HeavyCommand,
    level_count: u64,
    /// Whether the owner loses its connection during the command, and so needs a replay.
    is_reconnecting: bool,
}

impl Plan {
    /// Also raises the limits and buffers that would make such a book slow to build or to copy.
    pub fn enable_heavy_member(&mut self, command: HeavyCommand, random: &mut Random) {
        let (level_count, is_reconnecting) =
            (random.choose(&[1, 100, DEPTH]), random.draw_chance(50));
        self.heavy_member = Some(HeavyMemberPlan { command, level_count, is_reconnecting });
        (self.protection.risk_limits, self.protection.rate_limits) = Default::default();
        self.market.calendar = None;
        // One order takes the whole book, and a mass cancel is one command or a job.
        let max_atomic_cancel_count = if level_count == 100 { 2 * DEPTH as u32 } else { 1000 };
        self.market.work_limits = lotus_types::WorkLimits {
            max_fill_count: 2 * DEPTH as u32,
            max_atomic_cancel_count,
            cancel_step_length: 512,
        };
        // The FIX client sends neither icebergs nor protection requests.
        let allows_fix =
            matches!(command, HeavyCommand::Sweep | HeavyCommand::Uncross | HeavyCommand::EndDay);
        self.fix_garble_percent = self.fix_garble_percent.and(allows_fix.then_some(0));
        self.network.window_size = 256 << 10;
        self.store.segment_size = 128 << 10;
        self.store.archive_file_size = 64 << 10;
        let (venue, replica) = (VenueOptions::default(), ReplicaOptions::default());
        self.venue.ring_capacity = random.choose(&[1 << 10, venue.ring_capacity]);
        self.venue.snapshot_interval_bytes = 128 << 10;
        self.venue.commit_window = venue.commit_window;
        self.venue.mailbox_capacity = venue.mailbox_capacity;
        self.venue.firm_window = venue.firm_window;
        self.replica.max_message_bytes = replica.max_message_bytes;
        self.replica.window_bytes = replica.window_bytes;
        self.replica.archive_batch_bytes = 16 << 10;
        self.replica.max_backlog_bytes = replica.max_backlog_bytes;
        self.replica.catch_up_chunk_bytes = 64 << 10;
    }
}

fn create_order(
    order_index: u64,
    side: Side,
    level: u64,
    quantity: u64,
    time_in_force: TimeInForce,
    display_quantity: u32,
) -> Action {
    let self_trade_prevention = (side == Side::Buy).then_some(SelfTradePrevention::CancelIncoming);
    Action::New {
        order_id: OrderId(FIRST_ORDER_ID + order_index),
        side,
        price: Some(Price(BASE_PRICE + level)),
        quantity: Quantity(quantity),
        time_in_force,
        options: OrderOptions { display_quantity, self_trade_prevention, ..OrderOptions::NONE },
    }
}

impl Simulation {
    fn send_heavy_requests(&mut self, member: usize, actions: impl IntoIterator<Item = Action>) {
        let wildcard = Symbol::create_wildcard(self.plan.get_partition(HEAVY_SYMBOL));
        self.access_member(member, |member, context| {
            for action in actions {
                let is_wildcard = matches!(action, Action::Protection(_));
                let symbol = if is_wildcard { wildcard } else { HEAVY_SYMBOL };
                member.send_request(symbol, action, context);
            }
        });
    }

    fn wait_for_outcomes(&mut self, member: usize) -> Verdict {
        self.poll_until(20 * SECOND, MILLISECOND, |simulation| {
            let is_idle = simulation.members[member].is_idle();
            is_idle.then_some(()).ok_or(format!("heavy member {member} awaits a response"))
        })
    }

    /// Enters offers until [`DEPTH`] shares rest, on a cluster without faults.
    pub fn build_heavy_book(&mut self, plan: HeavyMemberPlan) -> Verdict {
        self.wait_until_healthy()?;
        let (quantity, display_quantity) = match plan.command {
            HeavyCommand::IcebergSweep => (OrderOptions::MAX_ICEBERG_RATIO, 1),
            _ => (1, 0),
        };
        let create_offer = |index: u64| {
            let level = index * LEVEL_STRIDE % plan.level_count;
            create_order(index, Side::Sell, level, quantity, TimeInForce::Day, display_quantity)
        };
        for first_index in (0..20 * DEPTH).step_by(BATCH_SIZE as usize) {
            self.wait_for_outcomes(OWNER)?;
            let reports = self.members[OWNER].reports.iter();
            let resting_count =
                reports.filter(|report| matches!(report.kind, ReportKind::Accepted { .. })).count();
            let missing_count = DEPTH / quantity - resting_count as u64;
            if missing_count == 0 {
                return Ok(());
            }
            let indexes = first_index..first_index + missing_count.min(BATCH_SIZE);
            self.send_heavy_requests(OWNER, indexes.map(create_offer));
        }
        Err(vec![format!("a healthy cluster did not accept offers of {DEPTH} shares")])
    }

    /// Has another firm send requests that change nothing, but could each visit the whole book.
    fn send_ineffective_requests(&mut self, member: usize) -> Verdict {
        let last_offer = create_order(0, Side::Sell, DEPTH, 1, TimeInForce::Day, 0);
        let fill_or_kill = create_order(1, Side::Buy, DEPTH, DEPTH + 1, TimeInForce::FillOrKill, 0);
        let cancel = Action::Cancel { order_id: last_offer.get_order_id(), side: Side::Sell };
        let mass_cancel = Action::Protection(ProtectionAction::MassCancel {
            scope: CancelScope::Firm,
            side: Some(Side::Buy),
        });
        self.send_heavy_requests(member, [last_offer]);
        // A mass cancel would overtake the orders if it were sent with them.
        for action in [fill_or_kill, mass_cancel] {
            self.send_heavy_requests(member, [action; 4]);
            self.wait_for_outcomes(member)?;
        }
        self.send_heavy_requests(member, [cancel; 64]);
        Ok(())
    }

    /// Starts the command that removes the book, and returns while it is still in progress.
    pub fn start_heavy_command(&mut self, plan: HeavyMemberPlan) -> Verdict {
        let other = self.plan.member_count;
        self.send_ineffective_requests(other)?;
        let sweep = create_order(2, Side::Buy, DEPTH, DEPTH, TimeInForce::Day, 0);
        let request = match plan.command {
            HeavyCommand::Uncross => {
                Some(MarketRequest::SetPhase { phase: TradingPhase::OpeningAuction })
            }
            HeavyCommand::EndDay => Some(MarketRequest::EndDay { day_number: 1 }),
            _ => None,
        };
        let interruption = request.map(|request| Fault::Market { request });
        if let Some(interruption) = &interruption {
            self.start_fault(interruption);
            self.run_for(20 * MILLISECOND)?;
        }
        match plan.command {
            HeavyCommand::Sweep | HeavyCommand::IcebergSweep | HeavyCommand::Uncross => {
                self.send_heavy_requests(other, [sweep])
            }
            HeavyCommand::MassCancel => {
                let action = ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None };
                self.send_heavy_requests(OWNER, [Action::Protection(action)]);
            }
            HeavyCommand::KillSwitch => {
                let actions = [true, true, false]
                    .map(|is_engaged| ProtectionAction::KillSwitch { is_engaged });
                self.send_heavy_requests(OWNER, actions.map(Action::Protection));
            }
            HeavyCommand::EndDay => {}
        }
        if let Some(interruption) = &interruption {
            self.run_for(60 * MILLISECOND)?;
            self.end_fault(interruption);
        }
        if plan.is_reconnecting {
            self.run_for(MILLISECOND)?;
            self.start_fault(&Fault::Reconnect { member: OWNER, is_graceful: false });
        }
        self.applied_faults.insert("HeavyMember".to_owned());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runner::run_plan;
    use lotus_days::{Date, TradingCalendar, TradingHours};
    use lotus_types::{Liquidity, Timestamp, charge_reductions};
    use std::sync::Arc;

    /// Runs `command` without faults, and checks that it had an event for every share.
    fn find_violations(
        seed: u64,
        command: HeavyCommand,
        adjust_plan: impl FnOnce(&mut Plan),
    ) -> Vec<String> {
        let create_plan = |plan: &mut Plan| {
            plan.enable_heavy_member(command, &mut Random::new(seed));
            adjust_plan(plan);
        };
        let result = run_plan(seed, create_plan, |simulation, _| {
            let plan = simulation.plan.heavy_member.unwrap();
            simulation.build_heavy_book(plan)?;
            simulation.start_heavy_command(plan)?;
            simulation.check_history()?;
            let removals =
                simulation.members[OWNER].reports.iter().filter(|report| match report.kind {
                    ReportKind::Executed { liquidity, .. } => {
                        (liquidity == Liquidity::Auction) == (command == HeavyCommand::Uncross)
                    }
                    kind => matches!(kind, ReportKind::Canceled { .. }),
                });
            assert_eq!(removals.count(), DEPTH as usize);
            Ok(())
        });
        result.violations
    }

    /// `create_fault` gets the partition's leader. Its fault follows the start of the mass cancel.
    fn check_cancel_during_mass_cancel(create_fault: fn(usize) -> Option<Fault>) {
        let create_plan = |plan: &mut Plan| {
            plan.enable_heavy_member(HeavyCommand::MassCancel, &mut Random::new(0));
            let limits = &mut plan.market.work_limits;
            (limits.max_atomic_cancel_count, limits.cancel_step_length) = (1000, 8);
        };
        let result = run_plan(0, create_plan, |simulation, _| {
            let (plan, other) =
                (simulation.plan.heavy_member.unwrap(), simulation.plan.member_count);
            simulation.build_heavy_book(plan)?;
            let offer = create_order(0, Side::Sell, DEPTH, 1, TimeInForce::Day, 0);
            simulation.send_heavy_requests(other, [offer]);
            simulation.wait_for_outcomes(other)?;
            let action = ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None };
            simulation.send_heavy_requests(OWNER, [Action::Protection(action)]);
            simulation.run_for(20 * MILLISECOND)?;
            let leader = simulation.find_leader(simulation.plan.get_partition(HEAVY_SYMBOL));
            create_fault(leader.unwrap()).inspect(|fault| simulation.start_fault(fault));
            // Any other request would have caused a fence by then.
            simulation.run_for(680 * MILLISECOND)?;

            let cancel = Action::Cancel { order_id: offer.get_order_id(), side: Side::Sell };
            simulation.send_heavy_requests(other, [cancel]);
            simulation.run_for(10 * MILLISECOND)?;

            let last_kind = simulation.members[other].reports.last().unwrap().kind;
            assert!(matches!(last_kind, ReportKind::Canceled { .. }), "{last_kind:?}");
            assert!(!simulation.members[OWNER].is_idle(), "the mass cancel is complete");
            let purchase = create_order(1, Side::Buy, DEPTH, 1, TimeInForce::ImmediateOrCancel, 0);
            simulation.send_heavy_requests(other, [purchase]);
            simulation.check_history()
        });
        assert_eq!(result.violations, Vec::<String>::new());
    }

    #[test]
    fn answers_another_firms_cancel_during_a_large_mass_cancel() {
        check_cancel_during_mass_cancel(|_| None);
    }

    #[test]
    fn continues_a_mass_cancel_in_steps_after_its_requester_has_reconnected() {
        check_cancel_during_mass_cancel(|_| {
            Some(Fault::Reconnect { member: OWNER, is_graceful: false })
        });
    }

    #[test]
    fn continues_a_mass_cancel_in_steps_after_a_fence() {
        check_cancel_during_mass_cancel(|node| {
            Some(Fault::CrashProcess { node, name: "instrument-HEAVY".to_owned() })
        });
    }

    /// Plants a loop over the whole book, without a yield, in the process that reads the calendar.
    #[derive(Debug)]
    struct UnboundedCalendar;

    impl TradingCalendar for UnboundedCalendar {
        fn get_date(&self, _: Timestamp) -> Date {
            crate::market::create_date(0)
        }

        fn find_day(&self, _: Date) -> Option<(Date, TradingHours)> {
            charge_reductions(DEPTH as usize);
            None
        }
    }

    #[test]
    fn catches_an_activation_that_charges_for_the_whole_book() {
        let plant_loop = |plan: &mut Plan| plan.market.calendar = Some(Arc::new(UnboundedCalendar));
        let violations = find_violations(0, HeavyCommand::Sweep, plant_loop).concat();
        assert!(violations.contains("reductions, above the limit"), "{violations}");
    }

    #[test]
    fn every_heavy_command_removes_the_book_within_the_activation_budget() {
        let results = (0..)
            .zip(HeavyCommand::ALL)
            .map(|(seed, command)| (command, find_violations(seed, command, |_| {})));
        assert_eq!(Vec::from_iter(results.filter(|(_, violations)| !violations.is_empty())), []);
    }
}
