//! Failures that need an operator or halt an instrument: `lotus admin`, and a poisoned command.

use crate::venue::*;
use lotus_admin::{ClusterStatus, NodeFault};
use lotus_client::SessionEvent;
use lotus_config::Durability;
use lotus_journal::{ClusterId, Identity, OsFileSystem, create_store};
use lotus_replication::GroupStatus;
use lotus_types::{NodeId, PartitionId, Side, Symbol};
use std::fs;
use std::io::{BufRead, BufReader};
use std::sync::Arc;

impl Venue {
    /// A replica can also be forced while a link is still coming up, so this waits until every
    /// running node has answered every probe.
    fn wait_until_operator_is_needed(&self) {
        self.wait_for_status(|status| {
            let is_down = |id: &u16| status.nodes[usize::from(*id)].error.is_some();
            let replicas = status.partitions.iter().flat_map(|partition| &partition.replicas);
            let mut probing_replicas = replicas.filter(|replica| replica.state == "probing");
            probing_replicas.all(|replica| replica.waiting_for.iter().all(is_down))
                && status.partitions.iter().all(|partition| partition.can_force_recovery())
        });
    }

    fn wait_until_sole_survivor(&self, node: u16) {
        self.wait_for_status(|status| {
            let answer = status.nodes[usize::from(node)].status.to_string();
            !answer.contains(r#""can_force_sole_voter":false"#)
        });
    }

    /// Starts `nodes` as if their machine had rebooted, by changing the boot id on their disks.
    fn start_after_reboot(&self, nodes: &[u16]) {
        for &node in nodes {
            let log = self.cluster.get_config().nodes[usize::from(node)].data_directory.join("log");
            for entry in fs::read_dir(&log).unwrap().map(Result::unwrap) {
                if entry.file_name().to_string_lossy().starts_with("unsynced-") {
                    fs::rename(entry.path(), log.join("unsynced-earlier-boot")).unwrap();
                }
            }
            self.cluster.start_node(node).unwrap();
        }
    }

    /// Copies what `lotus init` writes for `node` over its data directory.
    fn copy_initial_data(&self, node: u16) {
        let (config, source) = (self.cluster.get_config(), tempfile::tempdir().unwrap());
        let placement = lotus_admin::compute_placement(config);
        let groups = lotus_replication::list_founded_groups(&placement, NodeId(node));
        let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id: node };
        create_store(Arc::new(OsFileSystem), source.path(), identity, &groups).unwrap();
        let log = config.nodes[usize::from(node)].data_directory.join("log");
        fs::create_dir_all(&log).unwrap();
        for entry in fs::read_dir(source.path().join("log")).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), log.join(entry.file_name())).unwrap();
        }
    }

    /// Asks `node` to override its replica of partition 0, without the command's checks.
    fn force_replica(&self, node: u16, is_majority_lost: bool) -> bool {
        let config = self.cluster.get_config();
        let status = ClusterStatus::fetch(config, TIMEOUT);
        let recovery = lotus_admin::start_recovery(config, &status, TIMEOUT).unwrap();
        let request = lotus_admin::ForceRecoveryRequest { recovery, is_majority_lost };
        self.cluster.get_admin_client(node).force_recovery(PartitionId(0), &request).unwrap()
    }

    fn wait_for_state(&self, partition: usize, state: &str) {
        self.wait_for_status(|status| {
            status.partitions[partition].replicas.iter().all(|replica| replica.state == state)
        });
    }

    fn verify_journals(&self) {
        self.cluster.stop().unwrap();
        self.run_operator_command("journal verify", 0);
    }
}

#[test]
fn trades_after_a_clean_restart_beside_a_dead_node_but_not_from_an_old_copy_of_that_disk() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    venue.cluster.kill_nodes(&[0]).unwrap();
    for (node, order_id) in [(1, 1), (2, 2), (1, 3)] {
        venue.wait_for_status(|status| {
            let groups = status.partitions.iter().chain([&status.control]);
            let mut replicas = groups.flat_map(|group| &group.replicas);
            replicas.all(|replica| replica.node == 0 || replica.is_ready())
        });
        venue.cluster.stop_nodes(&[node]).unwrap();
        venue.cluster.save_node_data(node).unwrap();
        venue.cluster.start_node(node).unwrap();
        venue.wait_for_status(|status| status.is_trading);
        submit_action(&mut venue.connect_client(0, 2), create_order(order_id, Side::Buy, 5, "99"));
    }

    venue.cluster.kill_nodes(&[1]).unwrap();
    venue.cluster.rollback_node(1).unwrap();
    venue.cluster.start_node(1).unwrap();

    venue.wait_until_operator_is_needed();
    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("Partitions [0, 1, 2] wait for nodes [0], without which"), "{text}");
}

#[test]
fn forces_the_recovery_of_a_restarted_node_while_another_is_down() {
    let venue = Venue::start();
    venue.run_command("order new buy AAPL 5 99 --order-id 1", 0);
    venue.wait_until_replicated();
    let text = venue.run_operator_command("admin force-recovery --accept-data-loss", 1);
    assert!(text.contains("no selected partition waits"), "{text}");
    assert!(!venue.force_replica(0, false));

    venue.cluster.kill_nodes(&[0, 1]).unwrap();
    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("wait for nodes [0, 1], without which there is no quorum"), "{text}");
    assert!(!text.contains("force-recovery"), "{text}");
    venue.cluster.cut_power(1).unwrap();
    venue.cluster.start_node(1).unwrap();
    venue.wait_until_operator_is_needed();
    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("Partitions [0, 1, 2] wait for nodes [0], without which"), "{text}");
    assert!(text.contains("lotus admin force-recovery --dir"), "{text}");

    let text = venue.run_operator_command("admin force-recovery", 2);
    assert!(text.contains("are lost permanently") && text.contains("--accept-data-loss"), "{text}");
    venue.run_operator_command("admin force-recovery --partition 3 --accept-data-loss", 2);
    venue.run_operator_command(
        "admin force-recovery --partition 1 --accept-data-loss --unconfirmed keep --was-resumed-without no",
        0,
    );
    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("Partitions [0, 2] wait for nodes [0]"), "{text}");
    let text = venue.run_operator_command(
        "admin force-recovery --accept-data-loss --unconfirmed keep --was-resumed-without no",
        0,
    );
    assert!(text.ends_with("Partitions [0, 2] have recovered, and are closed.\n"), "{text}");

    venue.run_command(&format!("order {RETRIES} cancel buy AAPL 1"), 0);
    venue.cluster.wipe_node(0).unwrap();
    venue.cluster.start_node(0).unwrap();
    venue.wait_until_replicated();
    venue.verify_journals();
}

/// Returns a leader that has logged order 2, and its standbys, whose syncs are delayed.
fn start_with_pending_order() -> (Venue, u16, Vec<u16>) {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    let partition = usize::from(SYMBOL.get_partition(PARTITION_COUNT).0);
    let leader = venue.wait_until_replicated().partitions[partition].leader.unwrap();
    let standbys = Vec::from_iter((0..3).filter(|&node| node != leader));
    let mut client = venue.connect_client(0, leader.into());
    submit_action(&mut client, create_order(1, Side::Buy, 5, "99"));
    for &node in &standbys {
        let fault = NodeFault::SetSyncDelay { delay_us: 60_000_000 };
        venue.cluster.get_admin_client(node).inject_fault(&fault).unwrap();
    }
    client.send(SYMBOL, create_order(2, Side::Buy, 7, "98")).unwrap();
    while !matches!(client.receive(TIMEOUT).unwrap().unwrap(), SessionEvent::Pending { .. }) {}
    (venue, leader, standbys)
}

/// Kills the returned standbys of a leader that has logged order 2, and has not committed it.
fn start_with_unconfirmed_order() -> (Venue, Vec<u16>) {
    let (venue, leader, standbys) = start_with_pending_order();
    venue.cluster.kill_nodes(&standbys).unwrap();
    venue.wait_until_sole_survivor(leader);
    (venue, standbys)
}

#[test]
fn asks_whether_a_group_has_resumed_before_it_keeps_the_numbers_of_a_standbys_last_entries() {
    for (answer, expected_status) in [("no", 0), ("yes", 2)] {
        let (venue, leader, standbys) = start_with_pending_order();
        let wait_for_survivor = |is_met: fn(&GroupStatus) -> bool| {
            venue.wait_for_status(|status| {
                let node = status.nodes[usize::from(standbys[0])].parsed_status.as_ref();
                node.into_iter().flat_map(|node| &node.partitions).any(|view| {
                    view.partition == SYMBOL.get_partition(PARTITION_COUNT) && is_met(&view.replica)
                })
            })
        };
        wait_for_survivor(|replica| replica.last_index > replica.commit_index);
        venue.cluster.kill_nodes(&[standbys[1]]).unwrap();
        venue.cluster.kill_nodes(&[leader]).unwrap();
        venue.cluster.get_admin_client(standbys[0]).inject_fault(&NodeFault::Clear).unwrap();
        wait_for_survivor(|replica| replica.durable_index == replica.last_index);
        venue.wait_until_sole_survivor(standbys[0]);
        let command = "admin force-recovery --majority-lost --accept-data-loss";

        let text = venue.run_operator_command(command, 2);

        assert!(text.contains("may have run in another copy"), "{text}");
        let command = format!("{command} --was-resumed-without {answer}");
        let text = venue.run_operator_command(&command, expected_status);
        assert_eq!(text.contains("--unconfirmed keep or"), answer == "yes", "{text}");
    }
}

#[test]
fn lists_the_unconfirmed_requests_of_a_survivor_and_requires_a_choice() {
    let (venue, standbys) = start_with_unconfirmed_order();

    let command = "admin force-recovery --majority-lost --accept-data-loss";
    let text = venue.run_operator_command(command, 2);

    assert!(text.contains("--unconfirmed keep or --unconfirmed discard"), "{text}");
    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("who must keep or discard unconfirmed requests"), "{text}");
    let text = venue.run_operator_command(&format!("{command} --unconfirmed discard"), 0);
    assert!(text.contains("unconfirmed-requests-1.csv"), "{text}");
    let table =
        fs::read_to_string(venue.directory.path().join("unconfirmed-requests-1.csv")).unwrap();
    assert_eq!(table.lines().count(), 2, "{table}");
    assert!(table.ends_with(",,new,2,,AAPL,B,980000,7,day\n"), "{table}");
    for node in standbys {
        venue.cluster.wipe_node(node).unwrap();
        venue.cluster.start_node(node).unwrap();
    }
    venue.wait_until_replicated();
    venue.verify_journals();
    let commands = venue.run_operator_command("journal export --kind commands", 0);
    assert!(commands.contains(",new,1,") && !commands.contains(",new,2,"), "{commands}");
}

#[test]
fn continues_from_one_survivor_and_regains_three_copies() {
    let venue = Venue::start();
    venue.run_command("order new buy AAPL 5 99 --order-id 1", 0);
    venue.wait_for_status(|status| {
        let mut replicas = status.partitions.iter().flat_map(|partition| &partition.replicas);
        status.is_replicated() && replicas.all(|replica| replica.lag == Some(0))
    });
    let command = "admin force-recovery --majority-lost --was-resumed-without no";
    let text = venue.run_operator_command(&format!("{command} --accept-data-loss"), 1);
    assert!(text.contains("cannot reach a majority"), "{text}");
    assert!(!venue.force_replica(2, true));

    venue.cluster.kill_nodes(&[0, 1]).unwrap();
    venue.wait_for_status(|status| {
        !status.nodes[2].status.to_string().contains(r#""can_force_sole_voter":false"#)
    });
    let text = venue.run_operator_command(command, 2);
    assert!(text.contains("Partition 1 continues from node 2; entries after"), "{text}");
    assert!(text.contains("The control group") && text.contains("on one disk only"), "{text}");
    venue.run_operator_command(&format!("{command} --accept-data-loss --unconfirmed keep"), 0);
    venue.wait_for_status(|status| status.is_trading);

    for node in [0, 1] {
        venue.cluster.wipe_node(node).unwrap();
        venue.cluster.start_node(node).unwrap();
    }
    venue.run_command(&format!("order {RETRIES} cancel buy AAPL 1"), 0);
    venue.wait_for_status(|status| {
        let count_settled = |node: &lotus_admin::NodeReport| {
            node.status.to_string().matches(r#""is_settled":true"#).count()
        };
        status.nodes.iter().map(count_settled).sum::<usize>() == usize::from(PARTITION_COUNT) + 1
    });
    venue.cluster.kill_nodes(&[2]).unwrap();
    venue.assert_output(&format!("order {RETRIES} new buy AAPL 5 99 --order-id 2"), 3, "closed");
    venue.run_command("admin phase continuous", 0);
    venue.run_command(&format!("order {RETRIES} new buy AAPL 5 99 --order-id 2"), 0);
    venue.verify_journals();
}

#[test]
fn fails_a_forced_recovery_that_leaves_the_control_group_without_a_survivor() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    venue.cluster.stop().unwrap();
    let config = venue.cluster.get_config();
    let placement = lotus_admin::compute_placement(config);
    let mut groups = lotus_replication::list_founded_groups(&placement, NodeId(0));
    groups.retain(|(group, _)| *group != lotus_transport::CONTROL_GROUP);
    (0..3).for_each(|node| venue.cluster.wipe_node(node).unwrap());
    let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id: 0 };
    create_store(Arc::new(OsFileSystem), &config.nodes[0].data_directory, identity, &groups)
        .unwrap();
    venue.cluster.start_node(0).unwrap();
    venue.wait_for_status(|status| {
        let text = status.nodes[0].status.to_string();
        text.matches(r#""can_force_sole_voter":true"#).count() == usize::from(PARTITION_COUNT)
    });

    let text = venue.run_operator_command(
        "admin force-recovery --majority-lost --accept-data-loss --unconfirmed keep --was-resumed-without no",
        1,
    );

    assert!(text.contains("the control group has not recovered"), "{text}");
}

#[test]
fn hands_over_its_partitions_before_it_exits_on_sigterm() {
    let venue = Venue::start();
    // With only two nodes running, a failover after the stop could not elect a leader.
    venue.wait_until_replicated();
    venue.cluster.kill_nodes(&[2]).unwrap();
    let before = venue.wait_for_status(|status| status.is_trading);
    venue.cluster.stop_nodes(&[0]).unwrap();

    let after = venue.wait_for_status(|status| status.nodes[1].error.is_none());
    let terms = before.partitions.iter().zip(&after.partitions);
    let moved: Vec<_> = terms.filter(|(before, _)| before.leader == Some(0)).collect();
    assert!(!moved.is_empty() && moved.iter().all(|(old, new)| new.term > old.term), "{moved:?}");
}

#[test]
fn waits_for_an_operator_only_if_a_majority_rebooted_with_unsynced_data() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.durability = Durability::Written);
    venue.run_command("order new buy AAPL 5 99 --order-id 1", 0);
    venue.wait_until_replicated();

    venue.cluster.stop().unwrap();
    venue.start_after_reboot(&[0, 1, 2]);
    venue.wait_until_replicated();

    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();
    venue.start_after_reboot(&[0]);
    (1..3).for_each(|node| venue.cluster.start_node(node).unwrap());
    venue.wait_until_replicated();

    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();
    venue.start_after_reboot(&[0, 1, 2]);
    venue.wait_until_operator_is_needed();
    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("an operator, because nodes [0, 1, 2], a majority, may have"), "{text}");

    venue.run_operator_command(
        "admin force-recovery --accept-data-loss --unconfirmed keep --was-resumed-without no",
        0,
    );
    venue.run_command(&format!("order {RETRIES} cancel buy AAPL 1"), 0);
    venue.wait_until_replicated();
    venue.verify_journals();
}

#[test]
fn halts_only_the_instrument_whose_command_panics_on_every_replica() {
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let find_symbol = |is_in_partition| {
        let mut symbols = (0..).map(|index| format!("S{index}").parse::<Symbol>().unwrap());
        symbols
            .find(|symbol| (symbol.get_partition(PARTITION_COUNT) == partition) == is_in_partition)
    };
    let symbols = [SYMBOL, find_symbol(true).unwrap(), find_symbol(false).unwrap()];
    let venue = Venue::start_with(&symbols, |settings| settings.fault_injection = true);
    for symbol in symbols {
        venue.run_command(&format!("order {RETRIES} new buy {symbol} 5 99 --order-id 1"), 0);
    }

    // Only the leader accepts the fault, and leadership can still be moving to its preferred node.
    let fault = NodeFault::PoisonInstrument { symbol: SYMBOL.to_string() };
    venue.wait_for_status(|status| {
        let leader = status.partitions[usize::from(partition.0)].leader;
        let inject_fault = |node| venue.cluster.get_admin_client(node).inject_fault(&fault).is_ok();
        status.is_replicated() && leader.is_some_and(inject_fault)
    });

    let text = venue.run_command(&format!("order {RETRIES} new sell AAPL 5 99"), 3);
    assert!(text.contains("halted"), "{text}");
    for symbol in &symbols[1..] {
        let text = venue
            .run_command(&format!("order {RETRIES} market sell {symbol} 5 --stp off --json"), 0);
        assert!(text.contains(r#""executed""#), "{text}");
    }
    let text = venue.run_command(&format!("order {RETRIES} cancel buy AAPL 1"), 0);
    assert!(text.contains("canceled: order 1, 5 removed"), "{text}");

    // The halt survives a rebuild from the journal.
    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.wait_until_replicated();
    let text = venue.run_command(&format!("order {RETRIES} new sell AAPL 5 99"), 3);
    assert!(text.contains("halted"), "{text}");
    venue.verify_journals();
}

#[test]
fn sends_no_command_to_an_unresponsive_node_or_with_another_partition_count() {
    let venue = Venue::start();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = venue.cluster.get_config().clone();
    config.nodes[2].admin_address = listener.local_addr().unwrap();
    config.settings.failure_timeout = lotus_config::Settings::default().failure_timeout;

    lotus_admin::fetch_market_status(&config).unwrap();

    listener.set_nonblocking(true).unwrap();
    let read_request = |stream| BufReader::new(stream).lines().next().unwrap().unwrap();
    let requests = Vec::from_iter(listener.incoming().map_while(Result::ok).map(read_request));
    assert_eq!(requests, ["GET /layout HTTP/1.1"]);
    config.partition_count = 2;
    let error = lotus_admin::fetch_market_status(&config).unwrap_err().to_string();
    assert!(error.contains("partition_count is 2, but the cluster was created with 3"), "{error}");
}

#[test]
fn clears_faults_while_a_node_is_starting() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    venue.cluster.kill_nodes(&[0]).unwrap();
    venue.cluster.start_node(0).unwrap();
    lotus_bench::fault::clear_faults(&venue.cluster).unwrap();
    assert_eq!(venue.cluster.list_running_nodes().unwrap(), [0, 1, 2]);
}

#[test]
fn hands_over_the_partitions_of_a_node_with_slow_links() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.fault_injection = true;
        settings.set("order_deadline", "100ms").unwrap();
    });
    let count_leaderships = |status: &ClusterStatus| {
        status.partitions.iter().filter(|partition| partition.leader == Some(0)).count()
    };
    venue.wait_for_status(|status| count_leaderships(status) > 0);

    venue.run_operator_command("fault delay=60:node=0", 0);

    venue.wait_for_status(|status| status.is_trading && count_leaderships(status) == 0);
    venue.run_command(&format!("order {RETRIES} new buy AAPL 5 99"), 0);
    venue.verify_journals();
}

#[test]
fn hands_over_the_partitions_of_a_node_whose_links_lose_packets() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.fault_injection = true;
        // A retransmission then makes the node neither slow nor suspected.
        settings.set("order_deadline", "1s").unwrap();
        settings.set("failure_timeout", "3s").unwrap();
    });
    let count_leaderships = |status: &ClusterStatus| {
        status.partitions.iter().filter(|partition| partition.leader == Some(0)).count()
    };
    venue.wait_for_status(|status| count_leaderships(status) > 0);

    venue.run_operator_command("fault loss=10:node=0", 0);

    venue.wait_for_status(|status| status.is_trading && count_leaderships(status) == 0);
    venue.run_command(&format!("order {RETRIES} new buy AAPL 5 99"), 0);
    venue.run_operator_command("fault --clear", 0);
    venue.verify_journals();
}

#[test]
fn neither_loses_nor_counts_a_log_because_of_the_directory_from_init() {
    let venue = Venue::start();
    venue.run_command("order new buy AAPL 5 99 --order-id 1", 0);
    venue.cluster.stop().unwrap();
    (0..3).for_each(|node| venue.copy_initial_data(node));
    venue.cluster.start().unwrap();
    venue.wait_until_replicated();
    venue.run_command(&format!("order {RETRIES} cancel buy AAPL 1"), 0);

    venue.cluster.stop().unwrap();
    for node in 0..2 {
        venue.cluster.wipe_node(node).unwrap();
        venue.copy_initial_data(node);
    }
    venue.cluster.start().unwrap();
    (0..3).for_each(|partition| venue.wait_for_state(partition, "majority_lost_data"));
}

#[test]
fn stops_a_partition_whose_old_disks_lack_an_acknowledged_order() {
    let venue = Venue::start();
    let (cluster, partition) = (&venue.cluster, SYMBOL.get_partition(PARTITION_COUNT));
    venue.wait_until_replicated();
    cluster.stop().unwrap();
    (0..2).for_each(|node| cluster.save_node_data(node).unwrap());
    cluster.start().unwrap();
    venue.wait_until_replicated();
    cluster.cut_power(2).unwrap();
    venue.run_command(&format!("order {RETRIES} new buy AAPL 5 99 --order-id 1"), 0);
    venue.wait_for_status(|status| {
        let get_commit_index = |node: usize| {
            let partitions = &status.nodes[node].parsed_status.as_ref()?.partitions;
            Some(partitions[usize::from(partition.0)].replica.commit_index)
        };
        get_commit_index(0) == get_commit_index(1)
    });

    // Without node 1, node 2 learns the commit position of node 0 but copies no entry.
    cluster.kill_nodes(&[1]).unwrap();
    cluster.start_node(2).unwrap();
    venue.wait_until_operator_is_needed();
    cluster.kill_nodes(&[0]).unwrap();
    for node in 0..2 {
        cluster.rollback_node(node).unwrap();
        cluster.start_node(node).unwrap();
    }
    venue.wait_for_state(partition.0.into(), "loss_proven");

    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("provably lost") && text.contains("force-recovery"), "{text}");
    let body = venue.send_http(0, "GET /ready", &[]).body;
    assert!(body.contains("has lost committed entries"), "{body}");
    let series = format!("lotus_partition_loss_proven{{partition=\"{partition}\"}}");
    assert_eq!(crate::monitoring::sum_series(&venue, &[0, 1, 2], &series), 3);

    venue.run_operator_command(
        "admin force-recovery --accept-data-loss --unconfirmed keep --was-resumed-without no",
        0,
    );
    venue.wait_until_replicated();
    venue.verify_journals();
}

#[test]
fn reports_that_no_gateway_accepts_logins() {
    let venue = Venue::start();
    let has_warning = || venue.run_operator_command("status", 0).contains("No gateway accepts");
    lotus_testing::wait_until(|| !has_warning());

    venue.cluster.kill_nodes(&[0, 1]).unwrap();

    lotus_testing::wait_until(has_warning);
}

#[test]
fn fails_a_forced_recovery_that_leaves_a_partition_without_a_survivor() {
    let venue = Venue::start();
    venue.wait_for_status(|status| {
        let mut replicas = status.iterate_groups().flat_map(|group| &group.replicas);
        status.is_replicated() && replicas.all(|replica| replica.lag == Some(0))
    });
    venue.cluster.kill_nodes(&[0, 1]).unwrap();
    venue.wait_for_status(|status| {
        let node = &status.nodes[2];
        node.error.is_none() && !node.status.to_string().contains(r#""can_force_sole_voter":false"#)
    });
    // The command sees no replica of partition 1.
    let client = venue.cluster.get_admin_client(2);
    crate::node_commands::intercept_commands(&venue, 2, move |line| {
        let path = line.split(' ').nth(1).filter(|path| path.starts_with("/status"))?;
        let mut status: serde_json::Value = client.get_json(path).unwrap_or_default();
        if let Some(partitions) = status["partitions"].as_array_mut() {
            partitions.retain(|partition| partition["partition"] != 1);
        }
        Some(status.to_string())
    });

    // The command has no effect if its first status request times out.
    let text = lotus_testing::retry_until_ok(|| {
        let text = venue.run_operator_command(
            "admin force-recovery --majority-lost --accept-data-loss --unconfirmed keep --was-resumed-without no",
            1,
        );
        if text.contains("no selected partition") { Err(text) } else { Ok(text) }
    });

    assert!(text.contains("Partitions [1] have no replica that can continue alone"), "{text}");
    assert!(text.contains("the survivors lead, but partitions [1] have not recovered"), "{text}");
}

#[test]
fn forces_no_survivor_that_is_only_cut_off_from_an_answering_majority() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    venue.wait_for_status(|status| {
        let mut replicas = status.iterate_groups().flat_map(|group| &group.replicas);
        status.is_replicated() && replicas.all(|replica| replica.lag == Some(0))
    });
    let cut = NodeFault::SetBlockedPeers { inbound: vec![0, 1], outbound: vec![0, 1] };
    venue.cluster.get_admin_client(2).inject_fault(&cut).unwrap();
    venue.wait_for_status(|status| {
        let node = &status.nodes[2];
        node.error.is_none() && !node.status.to_string().contains(r#""can_force_sole_voter":false"#)
    });

    let text = venue.run_operator_command("admin force-recovery --majority-lost", 1);

    assert!(text.contains("no selected partition"), "{text}");
}

#[test]
fn attributes_no_status_to_a_node_at_whose_address_another_answers() {
    let venue = Venue::start();
    let mut config = venue.cluster.get_config().clone();
    config.nodes[0].admin_address = config.nodes[1].admin_address;

    let status = ClusterStatus::fetch(&config, std::time::Duration::from_secs(60));

    assert_eq!(status.nodes[0].error.as_deref(), Some("node 1 answers at its address"));
    assert_eq!(Vec::from_iter(status.iterate_answers().map(|(node, _)| node.id)), [1, 2]);
}
