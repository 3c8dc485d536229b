//! Nodes that return with a history that a forced recovery has discarded.

use super::fix_requests::FixConnection;
use super::generations::{add_other_partitions, set_phase};
use super::logins::Connection;
use super::scenarios::*;
use crate::fault::{Fault, list_two_way_links};
use crate::node::Damage;
use crate::plan::{Plan, SECRET};
use crate::random::SECOND;
use crate::reference::EDITED_SETTINGS;
use crate::simulation::Simulation;
use lotus_access::{RecordKey, ReferenceChange, ReferenceRecord, SecretHashes};
use lotus_placement::Control;
use lotus_runtime::JobQueue;
use lotus_transport::{CONTROL_GROUP, GroupId};
use lotus_types::{
    FirmId, Instrument, JournalRecord, PartitionId, ProtectionEvent, SessionId, Side, Symbol,
    TradingPhase,
};

/// Runs for `duration`, and ignores the clients that report a lost history.
fn run_without_clients(simulation: &mut Simulation, duration: u64) {
    let end_time = simulation.now + duration;
    while simulation.now < end_time {
        let _client_events = simulation.run_for(end_time - simulation.now);
    }
}

/// Restarts `voters`, all but the first with empty disks, and forces the control group and partition 0.
fn force_groups(simulation: &mut Simulation, voters: &[usize]) {
    simulation.start_fault(&create_kill(voters));
    voters[1..].iter().for_each(|&node| simulation.nodes[node].damage_disk(Damage::Wipe));
    simulation.end_fault(&create_kill(voters));
    run_without_clients(simulation, 4 * SECOND);
    for &node in voters {
        simulation.force_group(node, CONTROL_GROUP, false);
        force_partition(simulation, node);
    }
    run_without_clients(simulation, 3 * SECOND);
}

/// Ends the stop of `nodes`, and restarts those that replace their records, as `lotus node` does.
fn start_nodes(simulation: &mut Simulation, nodes: &[usize]) {
    simulation.end_fault(&create_kill(nodes));
    run_without_clients(simulation, 3 * SECOND);
    for node in 0..simulation.nodes.len() {
        if simulation.nodes[node].get_control().is_some_and(Control::needs_restart) {
            simulation.start_fault(&create_kill(&[node]));
            simulation.end_fault(&create_kill(&[node]));
        }
    }
    run_without_clients(simulation, 5 * SECOND);
}

fn set_clock_offsets(simulation: &mut Simulation, seconds: i64) {
    let offset = seconds * SECOND as i64;
    (0..4).for_each(|node| simulation.start_fault(&Fault::StepClock { node, offset }));
}

#[test]
fn keeps_a_revocation_and_serves_when_a_gateway_returns_from_an_earlier_override() {
    // With an offset, the earlier override has the later clock reading.
    for offset_seconds in [0, 3600] {
        let script = |simulation: &mut Simulation, _| {
            const FIRM: FirmId = FirmId(2);
            simulation.run_for(SECOND)?;
            simulation.nodes[0].back_up_disk();
            set_clock_offsets(simulation, offset_seconds);
            force_groups(simulation, &REPLICAS);
            force_groups(simulation, &REPLICAS);
            assert!(simulation.change_reference(0, ReferenceChange::SetFirmRevoked(FIRM, false)));
            run_without_clients(simulation, 2 * SECOND);
            simulation.start_fault(&create_kill(&[0, 1, 2, GATEWAY]));
            simulation.nodes[0].damage_disk(Damage::Rollback);
            set_clock_offsets(simulation, 0);
            simulation.end_fault(&create_kill(&REPLICAS));
            force_groups(simulation, &REPLICAS);
            assert!(simulation.change_reference(0, ReferenceChange::SetFirmRevoked(FIRM, true)));
            run_without_clients(simulation, SECOND);

            start_nodes(simulation, &[GATEWAY]);

            let membership = simulation.nodes[GATEWAY].get_status().expect("it runs").membership;
            assert_eq!(membership.excluding_nodes.len(), REPLICAS.len());
            assert!(membership.links.iter().all(|link| link.link_count == 0));
            simulation.start_fault(&create_kill(&[GATEWAY]));
            simulation.nodes[GATEWAY].damage_disk(Damage::Wipe);
            start_nodes(simulation, &[GATEWAY]);
            for node in 0..4 {
                let record = simulation.nodes[node].access_venue(simulation.now, |node| {
                    node.get_reference().find_record(RecordKey::Firm(FIRM))
                });
                assert!(
                    matches!(&record, Some(Some(ReferenceRecord::Firm(_, firm))) if firm.is_revoked),
                    "node {node} has {record:?}"
                );
            }
            assert!(simulation.find_leader(PARTITION).is_some());
            Ok(())
        };
        assert_eq!(run_script(0, |_| {}, script), Vec::<String>::new());
    }
}

#[test]
fn exceeds_the_numbers_of_a_lost_generation_that_a_gateway_knows_after_the_clocks_go_back() {
    let script = |simulation: &mut Simulation, _| {
        let get_feed_number = |simulation: &Simulation| {
            simulation.nodes[0].get_status().expect("it is running").partitions[0].feed_number
        };
        simulation.run_for(SECOND)?;
        simulation.nodes[0].back_up_disk();
        set_clock_offsets(simulation, 3600);
        force_groups(simulation, &REPLICAS);
        run_without_clients(simulation, 3 * SECOND);
        let lost_number = get_feed_number(simulation);
        simulation.start_fault(&create_kill(&REPLICAS));
        simulation.nodes[0].damage_disk(Damage::Rollback);
        set_clock_offsets(simulation, 1800);
        simulation.end_fault(&create_kill(&REPLICAS));

        force_groups(simulation, &REPLICAS);

        let number = get_feed_number(simulation);
        assert!(number > lost_number, "feed number {number} is not above the lost {lost_number}");
        Ok(())
    };
    assert_eq!(run_script(0, |_| {}, script), Vec::<String>::new());
}

#[test]
fn stores_no_term_of_a_recovery_before_its_id() {
    const LATE_NODE: usize = 2;
    let script = |simulation: &mut Simulation, _| {
        simulation.start_fault(&create_kill(&[LATE_NODE]));
        run_fault(simulation, &create_kill(&[1]), SECOND)?;
        assert!(simulation.force_group(0, GroupId(PARTITION.0), true));
        run_without_clients(simulation, 3 * SECOND);
        let old_term = get_stored_term(simulation, LATE_NODE);
        let cut = Fault::Cut { links: list_two_way_links(&[LATE_NODE], &[0, 1, GATEWAY]) };
        simulation.start_fault(&cut);
        simulation.end_fault(&create_kill(&[LATE_NODE]));
        run_without_clients(simulation, SECOND);
        simulation.nodes[LATE_NODE].occupy_job_queue(JobQueue::Write, simulation.now, 4 * SECOND);

        simulation.end_fault(&cut);
        run_without_clients(simulation, 3 * SECOND);

        assert_eq!(get_stored_term(simulation, LATE_NODE), old_term);
        assert_eq!(get_status(simulation, LATE_NODE).term, old_term);
        run_without_clients(simulation, 5 * SECOND);
        assert_eq!(get_stored_term(simulation, LATE_NODE), get_status(simulation, 0).term);
        Ok(())
    };
    assert_eq!(run_script(0, |_| {}, script), Vec::<String>::new());
}

fn get_stored_term(simulation: &mut Simulation, node: usize) -> u64 {
    let store = simulation.read_store(node).expect("the disk is intact");
    store.get_group(lotus_journal::GroupId(PARTITION.0)).hard_state.term
}

#[test]
fn sends_a_fix_member_the_reports_between_two_recoveries_that_follow_its_lost_generation() {
    let adjust_plan = |plan: &mut Plan| {
        add_other_partitions(plan);
        super::logins::list_tradable_probes(plan);
        plan.network.split_percent = 0;
    };
    let violations = run_script(0, adjust_plan, |simulation, _| {
        let (all_nodes, symbol) = (Vec::from_iter(0..10), simulation.plan.probe_symbols[0]);
        let recover_partition = |simulation: &mut Simulation| {
            force_groups(simulation, &REPLICAS);
            let _client_events = set_phase(simulation, TradingPhase::Continuous);
        };
        let log_on = |simulation: &mut Simulation| {
            let connection = FixConnection::connect_to(simulation, 9);
            let fields = format!("98=0|108=30|141=Y|554={}", SECRET.expose_hex());
            connection.send_message(simulation, "A", 1, &fields);
            run_without_clients(simulation, SECOND / 2);
            connection
        };
        let pause_member = |simulation: &mut Simulation, index| {
            simulation.access_member(index, |member, context| {
                member.disconnect(context);
                member.pause_until(u64::MAX, context);
            })
        };
        pause_member(simulation, 0);
        simulation.run_for(SECOND)?;
        simulation.nodes[0].back_up_disk();
        set_clock_offsets(simulation, 3600);
        recover_partition(simulation);
        let mut connection = log_on(simulation);
        connection.expect_message(simulation, "35=B")?;
        run_without_clients(simulation, 2 * SECOND);
        let test_request_id = connection.receive_test_request(simulation)?;
        connection.send_message(simulation, "0", 2, &format!("112={test_request_id}"));
        run_without_clients(simulation, SECOND);
        // Only the session's checkpoint, in another partition, remembers that generation.
        simulation.start_fault(&create_kill(&all_nodes));
        simulation.nodes[0].damage_disk(Damage::Rollback);
        for node in 3..10 {
            for name in ["committed-positions", lotus_journal::RECOVERIES_FILE_NAME] {
                let path = std::path::Path::new(crate::plan::DATA_DIRECTORY).join(name);
                simulation.nodes[node].corrupt_byte(&path, 20);
            }
        }
        (1..3).for_each(|node| simulation.nodes[node].damage_disk(Damage::Wipe));
        set_clock_offsets(simulation, 0);
        simulation.end_fault(&create_kill(&all_nodes));
        recover_partition(simulation);
        let epoch = (crate::clock::WALL_TIME_ORIGIN + simulation.now) / 1000;
        let native = Connection::log_in_as(simulation, SessionId(0), 9, epoch, Vec::new());
        run_without_clients(simulation, SECOND / 4);
        native.send_requests(simulation, 1, [(symbol, create_order(77, Side::Buy, 10))]);
        run_without_clients(simulation, SECOND);
        recover_partition(simulation);

        let mut connection = log_on(simulation);

        connection.expect_message(simulation, "35=8|150=0|38=10")
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn copies_the_surviving_records_again_to_a_ledger_that_has_discarded_ones() {
    let adjust_plan = |plan: &mut Plan| {
        add_other_partitions(plan);
        super::logins::list_tradable_probes(plan);
        plan.edited_rules.protection.risk_limits.max_order_quantity = 5;
        plan.venue.session_heartbeat_interval = std::time::Duration::from_secs(10);
    };
    let violations = run_script(0, adjust_plan, |simulation, _| {
        let placement = simulation.refresh_layout().placement.clone();
        let get_voters =
            |group| Vec::from_iter(placement.get_voters(group).iter().map(|node| node.get_index()));
        let voters = get_voters(CONTROL_GROUP);
        let is_separate = |id: &u16| get_voters(GroupId(*id)).iter().all(|n| !voters.contains(n));
        let partition = PartitionId((0..3).find(is_separate).expect("a partition is separate"));
        let get_quantity_limit = |simulation: &mut Simulation| {
            let journal = simulation.read_journals().unwrap().remove(partition.0.into());
            journal.iter().rev().find_map(|record| match record {
                JournalRecord::Protection(_, ProtectionEvent::DefaultLimits(limits)) => {
                    Some(limits.max_order_quantity)
                }
                _ => None,
            })
        };
        simulation.run_for(SECOND)?;
        let expected = get_quantity_limit(simulation);
        simulation.start_fault(&create_kill(&voters[..1]));
        let (previous, settings) = (String::new(), EDITED_SETTINGS.to_owned());
        let change = ReferenceChange::ReplaceSettings {
            previous,
            settings,
            schedule_start: None,
            omitted_partitions: Vec::new(),
        };
        assert!(simulation.change_reference(voters[1], change));
        simulation.run_for(3 * SECOND)?;
        assert_eq!(get_quantity_limit(simulation), Some(5));
        let count_listings = |simulation: &Simulation| {
            simulation.get_market_status(partition).map(|status| status.listed_instrument_count)
        };
        let listing_count = count_listings(simulation);
        let symbol = (0..)
            .map(|number| format!("NEW{number}").parse::<Symbol>().unwrap())
            .find(|symbol| symbol.get_partition(simulation.plan.partition_count) == partition);
        let instrument = Instrument { symbol: symbol.unwrap(), ..simulation.plan.instruments[0] };
        assert!(
            simulation.change_reference(voters[1], ReferenceChange::ListInstrument(instrument))
        );
        simulation.run_for(SECOND)?;
        assert_eq!(count_listings(simulation), listing_count.map(|count| count + 1));
        let sessions @ [_, discarded_session] = [0, 99].map(SessionId);
        let change = ReferenceChange::AddLogin(
            discarded_session,
            FirmId(1),
            SecretHashes::compute(&SECRET),
            Default::default(),
        );
        assert!(simulation.change_reference(voters[1], change));
        simulation.access_member(0, crate::client::Member::disconnect);
        simulation.run_for(SECOND)?;
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        for session in sessions {
            let login_epoch = (crate::clock::WALL_TIME_ORIGIN + simulation.now) / 1000;
            let connection = Connection::log_in_as(simulation, session, 9, login_epoch, Vec::new());
            simulation.run_for(SECOND / 2)?;
            connection.send_action(simulation, partition.0, 1, create_order(1, Side::Buy, 1));
            simulation.run_for(ROUND_TRIP)?;
        }
        let count_open_orders = |simulation: &mut Simulation| {
            let leader = simulation.find_leader(partition)?;
            simulation.nodes[leader].access_partition(simulation.now, partition, |node| {
                node.find_partition(partition)?.access_ledger(|ledger| {
                    sessions.map(|session| ledger.sessions.get(session).unwrap().open_order_count)
                })
            })?
        };
        assert_eq!(count_open_orders(simulation), Some([1, 1]));
        let others = Vec::from_iter((0..10).filter(|node| !voters.contains(node)));
        simulation.start_fault(&create_kill(&others));
        simulation.end_fault(&create_kill(&voters[..1]));
        force_groups(simulation, &voters);

        start_nodes(simulation, &others);

        assert_eq!(get_quantity_limit(simulation), expected);
        assert_eq!(count_listings(simulation), listing_count);
        assert_eq!(count_open_orders(simulation), Some([1, 0]));
        let leader = simulation.find_leader(partition).expect("the partition has a leader");
        let versions =
            simulation.nodes[leader].access_partition(simulation.now, partition, |node| {
                (node.list_reference_versions(), node.get_reference().get_version())
            });
        let (ledger_versions, version) = versions.expect("the leader is running");
        assert!(ledger_versions.contains(&(partition, version)), "{ledger_versions:?}, {version}");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn trades_on_a_survivor_that_an_operator_has_made_the_only_voter() {
    for forces_control_group in [true, false] {
        let script = |simulation: &mut Simulation, _| {
            simulation.run_for(SECOND)?;
            simulation.start_fault(&create_kill(&[0, 1]));
            run_without_clients(simulation, 4 * SECOND);
            assert!(!forces_control_group || simulation.force_group(2, CONTROL_GROUP, true));
            assert!(simulation.force_group(2, GroupId(PARTITION.0), true));

            run_without_clients(simulation, 3 * SECOND);

            assert!(is_trading(simulation, PARTITION));
            Ok(())
        };
        assert_eq!(run_script(0, |_| {}, script), Vec::<String>::new());
    }
}
