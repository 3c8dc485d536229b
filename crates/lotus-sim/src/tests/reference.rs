//! The venue has one set of rules and logins, whatever the nodes' files say.

use super::scenarios::{
    PARTITION, Roles, create_order, find_violations, list_reports, send_action,
};
use super::trading_day::issued_days::execute_command;
use crate::days::SettingsCommand;
use crate::fault::Fault;
use crate::market::create_calendar;
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::SECOND;
use crate::reference::{EDITED_SETTINGS, EDITED_SYMBOL};
use crate::simulation::{Simulation, Verdict};
use lotus_access::{ChangeRequest, RecordKey, ReferenceChange};
use lotus_types::{
    CancelReason, FeedEvent, FeedMessage, Instrument, JournalRecord, PartitionId, Price,
    ProtectionEvent, Quantity, RejectReason, ReportKind, Side, TradingPhase, Transition,
};
use std::time::Duration;

/// The edited rules close the market then.
const CLOSE_TIME: u64 = 8 * SECOND;

/// The edited rules also limit an order to a quantity of 5.
fn run_script(script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    let adjust_plan = |plan: &mut Plan| {
        plan.venue.order_deadline = Duration::from_millis(100);
        plan.edited_rules.protection.risk_limits.max_order_quantity = 5;
        let close = (CLOSE_TIME, Transition::EnterPhase(TradingPhase::Closed));
        plan.edited_rules.market.calendar = Some(create_calendar([close]));
    };
    for seed in 0..2 {
        assert_eq!(
            find_violations(seed, adjust_plan, &script),
            Vec::<String>::new(),
            "seed {seed}"
        );
    }
}

/// Enters an order for 10, and returns why it was rejected.
fn find_rejection(
    simulation: &mut Simulation,
    id: u64,
) -> Result<Option<RejectReason>, Vec<String>> {
    send_action(simulation, create_order(id, Side::Buy, 10))?;
    let outcome = list_reports(simulation).into_iter().find_map(|kind| match kind {
        ReportKind::Accepted { order_id, .. } if order_id.0 == id => Some(None),
        ReportKind::Rejected { order_id, reason, .. } if order_id.0 == id => Some(Some(reason)),
        _ => None,
    });
    outcome.ok_or(vec![format!("order {id} has no outcome")])
}

fn create_stop(nodes: impl Into<Vec<usize>>, damage: Option<Damage>) -> Fault {
    Fault::Stop { nodes: nodes.into(), is_power_loss: false, damage }
}

#[test]
fn ignores_edited_files_after_a_restart_and_on_a_successor_that_has_lost_its_disk() {
    run_script(|simulation, roles| {
        simulation.plan.edited_nodes = vec![0, 1, 2, 3];
        for stop in
            [create_stop([0, 1, 2, 3], None), create_stop([roles.successor], Some(Damage::Wipe))]
        {
            simulation.start_fault(&stop);
            simulation.end_fault(&stop);
            simulation.wait_until_healthy()?;
        }
        let kill = create_stop([roles.leader], None);
        simulation.start_fault(&kill);
        simulation.run_for(CLOSE_TIME)?;

        assert_eq!(find_rejection(simulation, 1)?, None);
        let record = simulation.nodes[roles.successor].access_venue(simulation.now, |node| {
            node.get_reference().find_record(RecordKey::Instrument(EDITED_SYMBOL))
        });
        assert_eq!(record, Some(None));
        simulation.end_fault(&kill);
        Ok(())
    });
}

fn apply_edited_settings(
    simulation: &mut Simulation,
    node: usize,
    omitted_partitions: &'static [u16],
) -> Verdict {
    let (id, settings) = (simulation.now, EDITED_SETTINGS);
    let command = SettingsCommand { id, node, settings, start: None, omitted_partitions };
    assert_eq!(execute_command(simulation, command), Ok(()));
    simulation.run_for(SECOND)
}

#[test]
fn applies_the_changes_of_an_outage_before_any_transition_or_request() {
    let adjust_plan = |plan: &mut Plan| {
        plan.market.calendar = Some(create_calendar([(6 * SECOND, Transition::EndDay)]));
        plan.edited_rules.market.calendar = Some(create_calendar([]));
        plan.edited_rules.protection.risk_limits.max_order_quantity = 5;
    };
    super::administration::run_cluster((6, 8), adjust_plan, |simulation| {
        let placement = simulation.refresh_layout().placement.clone();
        let (partition, voters) =
            (PartitionId(0), placement.get_voters(lotus_transport::GroupId(0)));
        let nodes = [voters[1], voters[2]].map(|voter| voter.get_index());
        let stop = create_stop(nodes, None);
        simulation.start_fault(&stop);
        apply_edited_settings(simulation, voters[0].get_index(), &[0, 1, 2, 3, 4, 5, 6, 7])?;
        simulation.run_for(6 * SECOND - simulation.now)?;
        simulation.end_fault(&stop);
        simulation.wait_until_healthy()?;
        simulation.run_for(SECOND)?;

        let status = simulation.get_market_status(partition).unwrap();
        assert_eq!((status.day_number, status.phase), (1, TradingPhase::Continuous));
        let restart_time = crate::clock::WALL_TIME_ORIGIN + 6 * SECOND;
        let journal = simulation.read_journals().unwrap().remove(partition.0.into());
        let first = journal.iter().find(|record| match record {
            JournalRecord::Protection(time, _) => time.0 >= restart_time,
            JournalRecord::Request(request) => request.timestamp.0 >= restart_time,
            _ => false,
        });
        assert!(
            matches!(first, Some(JournalRecord::Protection(_, ProtectionEvent::DefaultLimits(_)))),
            "{first:?}"
        );
        Ok(())
    });
}

#[test]
fn keeps_a_day_whose_end_was_postponed_twice_during_one_outage() {
    let adjust_plan = |plan: &mut Plan| {
        let open = Transition::EnterPhase(TradingPhase::Continuous);
        [plan.market.calendar, plan.edited_rules.market.calendar, plan.other_calendar] = [5, 9, 15]
            .map(|second| {
                Some(create_calendar([(second * SECOND, Transition::EndDay), (16 * SECOND, open)]))
            });
    };
    super::administration::run_cluster((6, 2), adjust_plan, |simulation| {
        let voters =
            simulation.refresh_layout().placement.get_voters(lotus_transport::GroupId(0)).to_vec();
        let [node, stopped @ ..] = [0, 1, 2].map(|index| voters[index].get_index());
        simulation.start_fault(&create_stop(stopped, None));
        apply_edited_settings(simulation, node, &[0, 1])?;
        simulation.run_for(7 * SECOND - simulation.now)?;
        let settings = crate::reference::RESCHEDULED_SETTINGS;
        assert_eq!(
            execute_command(
                simulation,
                SettingsCommand { id: 2, node, settings, start: None, omitted_partitions: &[0, 1] }
            ),
            Ok(())
        );
        simulation.run_for(3 * SECOND)?;

        simulation.end_fault(&create_stop(stopped, None));

        for (delay, expected) in [(4 * SECOND, 1), (2 * SECOND, 2)] {
            simulation.run_for(delay)?;
            assert_eq!(simulation.get_market_status(PartitionId(0)).unwrap().day_number, expected);
        }
        Ok(())
    });
}

#[test]
fn publishes_indicative_prices_at_a_shortened_interval_at_once() {
    let adjust_plan = |plan: &mut Plan| {
        plan.market.imbalance_interval = Duration::from_secs(60);
        plan.edited_rules.market.imbalance_interval = Duration::from_millis(100);
    };
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        apply_edited_settings(simulation, 3, &[])?;
        let phase = TradingPhase::ClosingAuction;
        simulation.submit_market_request(lotus_partition::MarketRequest::SetPhase { phase });
        simulation.run_for(SECOND)?;

        let is_imbalance = |record: &&JournalRecord| {
            matches!(
                record,
                JournalRecord::Feed(FeedMessage { event: FeedEvent::Imbalance { .. }, .. })
            )
        };
        let count = simulation.read_journals().unwrap()[0].iter().filter(is_imbalance).count();
        assert!(count >= 9 * simulation.plan.instruments.len(), "{count} indicative prices");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn confirms_changed_settings_only_once_their_rules_are_applied() {
    let adjust_plan = |plan: &mut Plan| {
        plan.store.durability = lotus_journal::Durability::Synced;
        plan.edited_rules.market.rules.reopening_auction_ms = 12_345;
    };
    let violations = find_violations(0, adjust_plan, |simulation, Roles { leader, .. }| {
        let faults = [0, 1, 2].map(|node| Fault::SlowDisk { node, delay: SECOND / 20 });
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        let (previous, settings) = (String::new(), EDITED_SETTINGS.to_owned());
        assert!(simulation.change_reference(
            3,
            ReferenceChange::ReplaceSettings {
                previous,
                settings,
                schedule_start: None,
                omitted_partitions: Vec::new()
            }
        ));

        let read_confirmed_value = |node: &lotus_node::Node| {
            let (partition, version) = *node.list_reference_versions().first()?;
            node.find_partition(partition)?.access_ledger(|ledger| {
                (ledger.get_settings() == Some(EDITED_SETTINGS)
                    && version >= node.get_reference().get_version())
                .then_some(ledger.trading_day.rules.reopening_auction_ms)
            })?
        };
        let mut value = None;
        while value.is_none() {
            assert!(simulation.now < 10 * SECOND, "the change is not confirmed");
            simulation.run_for(SECOND / 1000)?;
            value = simulation.nodes[leader]
                .access_partition(simulation.now, PARTITION, read_confirmed_value)
                .flatten();
        }

        assert_eq!(value, Some(12_345));
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn makes_no_transition_that_an_uncommitted_change_of_the_schedule_has_removed() {
    let adjust_plan = |plan: &mut Plan| {
        let close = (3 * SECOND, Transition::EnterPhase(TradingPhase::Closed));
        plan.market.calendar = Some(create_calendar([close]));
        plan.edited_rules.market.calendar = Some(create_calendar([]));
    };
    super::administration::run_cluster((6, 1), adjust_plan, |simulation| {
        simulation.set_trading(false);
        simulation.run_for(26 * SECOND / 10 - simulation.now)?;
        let voters = simulation.layout.placement.get_voters(lotus_transport::GroupId(0)).to_vec();
        let faults =
            [1, 2].map(|index| Fault::SlowDisk { node: voters[index].get_index(), delay: SECOND });
        faults.iter().for_each(|fault| simulation.start_fault(fault));

        apply_edited_settings(simulation, 3, &[0])?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        simulation.run_for(3 * SECOND)?;

        let status = simulation.get_market_status(PartitionId(0)).unwrap();
        assert_eq!(status.phase, TradingPhase::Continuous);
        Ok(())
    });
}

#[test]
fn applies_changed_settings_at_once_and_follows_their_schedule_after_a_failover() {
    run_script(|simulation, roles| {
        assert_eq!(find_rejection(simulation, 1)?, None);
        apply_edited_settings(simulation, 3, &[])?;
        assert_eq!(find_rejection(simulation, 2)?, Some(RejectReason::QuantityLimit));

        let kill = create_stop([roles.leader], None);
        simulation.start_fault(&kill);
        simulation.run_for(CLOSE_TIME)?;
        let statuses = simulation.nodes.iter_mut().filter_map(|node| {
            node.access_partition(simulation.now, PARTITION, |node| {
                crate::market::run_market_pass(node, None)
            })
        });
        assert_eq!(
            Vec::from_iter(statuses.flatten().map(|status| status.phase)),
            [TradingPhase::Closed]
        );
        simulation.end_fault(&kill);
        Ok(())
    });
}

#[test]
fn cancels_the_orders_of_a_delisted_instrument_and_keeps_it_halted_when_it_is_listed_again() {
    run_script(|simulation, _| {
        let instrument = simulation.plan.instruments[0];
        assert_eq!(find_rejection(simulation, 1)?, None);
        assert!(
            simulation.change_reference(3, ReferenceChange::DelistInstrument(instrument.symbol))
        );
        simulation.run_for(SECOND)?;
        let report = list_reports(simulation).pop();
        assert!(matches!(
            report,
            Some(ReportKind::Canceled { reason: CancelReason::Operator, .. })
        ));

        assert!(simulation.change_reference(3, ReferenceChange::ListInstrument(instrument)));
        simulation.run_for(SECOND)?;
        assert_eq!(find_rejection(simulation, 2)?, Some(RejectReason::Halted));
        Ok(())
    });
}

/// The simulator fails an activation that exceeds its budget, as one that visits every login does.
#[test]
fn imports_and_revokes_60_000_logins_within_the_budget_of_each_activation() {
    let adjust_plan = |plan: &mut Plan| {
        (plan.venue.order_deadline, plan.idle_login_count) = (Duration::from_millis(100), 60_000);
        (plan.store.segment_size, plan.store.max_log_size) = (1 << 20, 64 << 20);
        (plan.replica, plan.network.window_size) = (Default::default(), 256 << 10);
    };
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        let member = simulation.plan.member_count;
        assert_eq!(find_rejection(simulation, 1)?, None);
        simulation.access_member(member, crate::client::Member::disconnect);
        for is_revoked in [true, false] {
            let change =
                ReferenceChange::SetFirmRevoked(simulation.plan.get_firm(member), is_revoked);
            assert!(simulation.change_reference(3, change));
            simulation.run_for(SECOND)?;
        }
        simulation.access_member(member, |member, context| member.reconnect(false, context));
        simulation.run_for(SECOND)?;
        let report = list_reports(simulation).pop();
        assert!(matches!(
            report,
            Some(ReportKind::Canceled { reason: CancelReason::Operator, .. })
        ));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn rejects_only_the_new_listings_beyond_the_limit() {
    run_script(|simulation, roles| {
        let results = simulation.nodes[roles.leader].access_venue(simulation.now, |node| {
            let reference = node.get_reference();
            let records = reference.read_records(0, false);
            let keys = records.decode_records().map(|record| record.get_key());
            let symbols = Vec::from_iter(keys.filter_map(|key| match key {
                RecordKey::Instrument(symbol) => Some(symbol),
                _ => None,
            }));
            reference.max_instrument_count.set(symbols.len() + 1);
            let prepare_changes = |changes: &[ReferenceChange]| {
                let (base_version, changes) = (reference.get_version(), changes.to_vec());
                let request =
                    ChangeRequest { command_id: 1, base_version, first_index: 0, changes };
                reference.prepare_request(&request).is_ok()
            };
            let [first, second] = ["NEW1", "NEW2"].map(|name| {
                let (symbol, tick_size, lot_size) = (name.parse().unwrap(), Price(1), Quantity(1));
                ReferenceChange::ListInstrument(Instrument { symbol, tick_size, lot_size })
            });
            let delisting = ReferenceChange::DelistInstrument(symbols[0]);
            [prepare_changes(&[first.clone(), delisting]), prepare_changes(&[first, second])]
        });
        assert_eq!(results, Some([true, false]));
        Ok(())
    });
}
