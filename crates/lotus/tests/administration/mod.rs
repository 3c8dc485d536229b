//! Healing, joining, draining, removing and restarting nodes, under load and with the history checked.

use crate::common::{LOTUS, Workspace, format_output};
use crate::lock_cluster;
use lotus_admin::{ClusterStatus, LocalCluster};
use lotus_types::NodeId;
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(90);

struct Cluster {
    workspace: Workspace,
    _guard: MutexGuard<'static, ()>,
}

impl Cluster {
    fn start(options: &str) -> Self {
        let cluster = Self { _guard: lock_cluster(), workspace: Workspace::new() };
        cluster.run_command(&format!(
            "up --dir cluster --partitions 4 --enable-faults --detach --set order_deadline=500ms \
             --set journal_segment_size=1MiB --set leader_return_delay=100ms {options}"
        ));
        cluster
    }

    fn fetch_status(&self) -> ClusterStatus {
        ClusterStatus::fetch(self.open_cluster().get_config(), Duration::from_secs(5))
    }

    #[track_caller]
    fn wait_until(&self, condition: impl Fn(&ClusterStatus) -> bool) {
        let start = Instant::now();
        while !condition(&self.fetch_status()) {
            assert!(start.elapsed() < TIMEOUT, "{}", self.run_command("status --dir cluster"));
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Starts `operate` together with a load, whose history must have no violation.
    fn run_under_load(&self, load: &str, operate: impl FnOnce()) {
        let mut command = self.create_command(&format!("bench --cluster cluster {load}"));
        let mut bench = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
        let mut log: Vec<_> =
            lines.by_ref().take_while(|line| !line.starts_with("Applying")).collect();
        operate();
        log.extend(lines);
        let output = bench.wait_with_output().unwrap();
        assert!(output.status.success(), "{}\n{}", log.join("\n"), format_output(&output));
    }
}

impl std::ops::Deref for Cluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

fn count_replicas(status: &ClusterStatus, node: u16) -> usize {
    status.layout.iterate_hosted_groups(NodeId(node)).count()
}

fn format_load(seconds: u32) -> String {
    format!("--scenario steady --scale 0.005 --seconds {seconds}")
}

#[test]
fn heals_a_lost_node_and_then_survives_the_loss_of_its_partner() {
    let cluster = Cluster::start("--nodes 4 --set heal_delay=500ms");
    let status = cluster.fetch_status();
    assert!(count_replicas(&status, 0) >= 3 && count_replicas(&status, 1) == 5);

    cluster.run_under_load(&format_load(4), || {
        cluster.run_command("fault --dir cluster cut:node=0");
        cluster.wait_until(|status| count_replicas(status, 0) == 0);
        cluster.run_command("fault --dir cluster cut:node=0 cut:node=1");
        cluster.wait_until(|status| {
            let mut groups = status.partitions.iter().chain([&status.control]);
            groups.all(|group| group.leader >= Some(2))
        });
        cluster.run_command("fault --dir cluster --clear");
    });

    cluster.wait_until(|status| count_replicas(status, 0) >= 2 && status.is_replicated());
}

#[test]
fn replaces_a_node_and_restarts_without_it() {
    let cluster = Cluster::start("--nodes 3");
    cluster.assert_failure("admin remove --dir cluster 1", 1, "add a node to its zone first");

    cluster.run_under_load(&format_load(4), || {
        assert!(cluster.run_command("admin drain --dir cluster 2").contains("keeps its replicas"));
        let client = cluster.open_cluster().get_admin_client(2);
        let error = format!("{:#}", client.get_json::<()>("/ready").unwrap_err());
        assert!(error.contains("the node is draining"), "{error}");
        cluster.wait_until(|status| status.nodes[2].status["gateway"]["session_count"] == 0);
        cluster.run_command("admin undrain --dir cluster 2");
        assert!(cluster.run_command("admin replace --dir cluster 1").contains("3 in zone 1"));
    });

    cluster.wait_until(|status| status.nodes[1].error.is_some() && count_replicas(status, 3) == 5);
    cluster.assert_failure("admin undrain --dir cluster 1", 2, "has no node 1");
    cluster.run_command("down --dir cluster");
    cluster.run_command("up --dir cluster --detach");
    assert_eq!(cluster.open_cluster().list_running_nodes().unwrap(), [0, 2, 3]);
    // Every peer of the target takes a delay, except the removed one.
    cluster.run_command("fault --dir cluster delay=1:node=0");
    cluster.run_command("fault --dir cluster kill:zone=1:0.1");
    cluster.run_command("down --dir cluster");
    // The removed node's data is not needed, even with another zone missing.
    [1, 2].into_iter().for_each(|node| cluster.open_cluster().wipe_node(node).unwrap());
    let commands = cluster.run_command("journal export --dir cluster --kind commands");
    assert!(commands.lines().count() > 100, "{commands}");
}

#[test]
fn joins_through_a_seed_over_tls_and_leaves_again() {
    let cluster = Cluster::start("--nodes 3 --set force_tls=true");
    let seed = cluster.open_cluster().get_config().nodes[1].admin_address;
    let (addresses, _reservation) = lotus_admin::reserve_addresses().unwrap();
    let join = format!(
        "join --dir machine --seed {seed} --ca-file cluster/tls/ca.pem --host 127.0.0.1 \
         --base-port {} --zone 2 --secret-file cluster",
        addresses[0].port()
    );
    cluster.assert_failure(&format!("{join}/peer.secret"), 1, "401");
    assert!(!cluster.get_path("machine").exists());
    let [key_file, offline_key_file] =
        ["cluster/tls/ca.key", "ca.key"].map(|name| cluster.get_path(name));
    std::fs::rename(&key_file, &offline_key_file).unwrap();
    cluster.assert_failure(&format!("{join}/admin.secret"), 1, "--node 3 --host 127.0.0.1");
    assert_eq!(cluster.fetch_status().nodes.len(), 3);
    // Only the directory for the certificate remains.
    let count_entries = |name| cluster.get_path(name).read_dir().unwrap().count();
    assert_eq!(["machine", "machine/tls"].map(count_entries), [1, 0]);
    std::fs::rename(&offline_key_file, &key_file).unwrap();
    assert!(cluster.run_command(&format!("{join}/admin.secret")).contains("node 3 in zone 2"));
    // An interrupted command has not stored the certificate.
    std::fs::remove_dir_all(cluster.get_path("machine")).unwrap();
    assert!(cluster.run_command(&format!("{join}/admin.secret")).contains("node 3 in zone 2"));
    let machine = LocalCluster::open(&cluster.get_path("machine")).unwrap();
    let machine = machine.with_executable(LOTUS);
    machine.start_node(3).unwrap();
    // The operator's cluster file does not have the node.
    let itch_address = machine.get_config().nodes[3].itch_address.unwrap().to_string();
    assert!(cluster.run_command("feed --dir cluster --print-login").contains(&itch_address));

    cluster.run_under_load(&format_load(3), || {
        cluster.wait_until(|status| {
            status.partitions.iter().any(|partition| partition.leader == Some(3))
        });
        cluster.run_command("admin remove --dir cluster 3");
    });

    cluster.wait_until(|_| machine.find_pid(3).unwrap().is_none());
    assert!(machine.check_running(3).unwrap_err().to_string().contains("exit status: 0"));
    assert!(cluster.run_command("check --config cluster/cluster.toml").contains(" 3 nodes"));
}

#[test]
fn restarts_every_node_in_turn_but_none_while_another_is_down() {
    let cluster = Cluster::start("--nodes 3");
    let list_incarnations = || {
        let nodes = cluster.fetch_status().nodes.into_iter();
        BTreeSet::from_iter(
            nodes.filter_map(|node| node.status["membership"]["incarnation"].as_u64()),
        )
    };
    let old_incarnations = list_incarnations();

    cluster.run_under_load(&format_load(3), || {
        cluster.run_command("admin rolling-restart --dir cluster");
    });

    assert_eq!(list_incarnations().union(&old_incarnations).count(), 6);
    let restart = "admin rolling-restart --dir cluster --node 0";
    cluster.assert_failure(&format!("{restart} --command false"), 1, "--command failed for node 0");
    let incarnations = list_incarnations();
    let node_file = cluster.get_path("cluster/node-2/node.toml");
    std::fs::write(node_file, "cluster_file = \"missing.toml\"\nnode = 2").unwrap();
    cluster.assert_failure("admin rolling-restart --dir cluster", 1, "missing.toml");
    assert_eq!(list_incarnations(), incarnations);
    cluster.open_cluster().stop_nodes(&[2]).unwrap();
    cluster.assert_failure(restart, 1, "refusing to restart node 0");
}

fn has_replica_count(status: &ClusterStatus, count: usize) -> bool {
    status.is_replicated()
        && status.partitions.iter().all(|it| it.is_settled && it.replicas.len() == count)
}

#[test]
fn survives_two_failures_with_five_replicas_and_changes_their_number_under_load() {
    let cluster = Cluster::start("--nodes 5 --replicas 5");
    cluster.wait_until(|status| status.tolerated_failure_count == 2);

    cluster.run_under_load(&format_load(6), || {
        cluster.run_command("fault --dir cluster cut:node=0");
        cluster.wait_until(|status| status.tolerated_failure_count == 1);
        cluster.run_command("fault --dir cluster cut:node=0 cut:node=1");
        cluster.wait_until(|status| {
            status.iterate_groups().all(|group| group.leader >= Some(2))
                && status.stoppable_nodes.is_empty()
        });
        cluster.run_command("fault --dir cluster --clear");
        for count in [3, 5] {
            cluster.run_command(&format!("admin set --dir cluster replicas={count}"));
            cluster.wait_until(|status| has_replica_count(status, count));
        }
    });

    cluster.run_command("down --dir cluster");
    cluster.run_command("up --dir cluster --detach --replicas 3");
    cluster.wait_until(|status| has_replica_count(status, 3));
    cluster.run_command("down --dir cluster");
    let path = cluster.get_path("cluster/cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap().replace("initial_replicas = 5", "");
    std::fs::write(path, text).unwrap();
    cluster.assert_failure("up --dir cluster --detach", 1, "initial_replicas is 3");
}

#[test]
fn restarts_four_of_five_replicas_while_the_fifth_is_down() {
    let cluster = Cluster::start("--nodes 5 --replicas 5");
    cluster.wait_until(|status| status.tolerated_failure_count == 2);
    let nodes = cluster.open_cluster();
    nodes.kill_nodes(&[4]).unwrap();
    cluster.wait_until(|status| status.nodes[4].is_down && status.tolerated_failure_count == 1);

    let output = cluster.run_command("admin rolling-restart --dir cluster");

    assert!(output.contains("Restarted node 3") && output.contains("Skipped node 4"), "{output}");
    cluster.wait_until(|status| status.is_trading && status.tolerated_failure_count == 1);
    let output = cluster.run_command("admin upgrade status --dir cluster");
    assert!(
        output.contains("Node 3 supports versions 4 to 5.\nNode 4 does not answer"),
        "{output}"
    );
    assert!(cluster.run_command("admin upgrade finalize --dir cluster").contains("has version 5"));
    cluster.assert_failure("admin rotate-secrets --dir cluster", 1, "node 4 does not answer");
    nodes.kill_nodes(&[3]).unwrap();
    cluster.assert_failure(
        "admin rolling-restart --dir cluster --node 0",
        1,
        "refusing to restart",
    );
}

#[test]
fn rotates_the_secrets_under_load_and_refuses_a_secret_that_was_only_replaced() {
    let cluster = Cluster::start("--nodes 3");
    cluster.wait_until(ClusterStatus::is_replicated);
    let load_config = || cluster.open_cluster().get_config().clone();
    let old = load_config();
    let call_node = |secret, path: &str| {
        let client = lotus_admin::AdminClient::new(
            old.nodes[0].admin_address,
            secret,
            old.get_tls_options(),
        );
        client.get_json::<serde_json::Value>(path).map_err(|error| format!("{error:#}"))
    };
    let write_peer_secret = |secret: lotus_types::Secret| {
        std::fs::write(&old.peer_secret.path, secret.expose_hex()).unwrap();
    };
    write_peer_secret(lotus_config::generate_secret());
    cluster.assert_failure(
        "admin rolling-restart --dir cluster",
        1,
        "another peer or admin secret",
    );
    cluster.assert_failure("admin rotate-secrets --dir cluster", 1, "newer or other secrets");
    write_peer_secret(old.peer_secret.current);

    cluster.run_under_load(&format_load(2), || {
        // As after an interruption between the two files.
        old.peer_secret.add_next(None).unwrap();
        cluster.run_command("admin rotate-secrets --dir cluster");
        assert!(call_node(old.admin_secret.current, "/layout").is_ok());
        let error = call_node(old.admin_secret.current, "/cluster-files").unwrap_err();
        assert!(error.contains("being rotated"), "{error}");
    });
    cluster.run_command("admin rotate-secrets --dir cluster --retire");

    let new = load_config();
    assert_ne!(new.peer_secret.current, old.peer_secret.current);
    assert!(!new.peer_secret.is_rotating() && !new.admin_secret.is_rotating());
    assert!(call_node(old.admin_secret.current, "/layout").unwrap_err().contains("401"));
    assert!(call_node(new.admin_secret.current, "/cluster-files").is_ok());
    // As in a copy of the directory from before the retirement.
    let path = old.peer_secret.path.with_added_extension("previous");
    lotus_config::write_secret(&path, &old.peer_secret.current).unwrap();
    cluster.assert_failure("admin rotate-secrets --dir cluster", 1, "newer or other secrets");
}

#[test]
fn refuses_five_replicas_without_five_nodes() {
    let cluster = Cluster::start("--nodes 4");

    for (command, status, expected) in [
        ("admin set --dir cluster replicas=5", 1, "5 replicas need 5 matching nodes"),
        ("admin set --dir cluster replicas=4", 1, "replicas must be 3 or 5"),
        ("up --dir other --nodes 4 --replicas 5", 1, "5 replicas need 5 matching nodes"),
        ("up --dir other --replicas 4", 2, "expected 3 or 5"),
    ] {
        cluster.assert_failure(command, status, expected);
    }
}

/// Another path of the data directory stands for another machine, because it has its own record.
#[test]
fn resumes_a_moved_node_only_once_its_old_machine_is_erased_and_also_beside_a_cut_off_node() {
    let cluster = Cluster::start("--nodes 3");
    let resume = "admin resume-without --dir cluster 0 --disks-are-current";
    let restart_node = |nodes: &LocalCluster| {
        nodes.start_node(1).unwrap();
        cluster.wait_until(|status| {
            status.iterate_groups().all(|it| it.replicas.iter().any(|it| it.can_resume_without))
        });
    };
    cluster.wait_until(ClusterStatus::is_replicated);
    let nodes = cluster.open_cluster();
    nodes.kill_nodes(&[0, 1]).unwrap();
    let data_directory = &nodes.get_config().nodes[1].data_directory;
    std::fs::rename(data_directory, cluster.get_path("moved")).unwrap();
    std::os::unix::fs::symlink(cluster.get_path("moved"), data_directory).unwrap();
    for _ in 0..2 {
        restart_node(&nodes);
        cluster.assert_failure(resume, 2, "the data of node 1 last ran on another machine");
        let client = nodes.get_admin_client(1);
        assert!(!client.resume_without(lotus_types::PartitionId(0), &[0]).unwrap());
        nodes.cut_power(1).unwrap();
    }
    restart_node(&nodes);

    cluster.run_command(&format!("{resume} --old-machines-are-erased"));

    // A reboot at the new path is no move.
    cluster.wait_until(|_| {
        let mut files = std::fs::read_dir(data_directory).unwrap().flatten();
        !files.any(|file| file.file_name().to_string_lossy().starts_with("moved-"))
    });
    nodes.start_node(0).unwrap();
    cluster.wait_until(ClusterStatus::is_replicated);
    cluster.run_command("fault --dir cluster 0:cut:node=0");
    nodes.cut_power(1).unwrap();
    restart_node(&nodes);
    cluster.run_command(resume);
}

/// The data directory of node 1 is a link to one of two copies, which stand for two machines.
#[test]
fn fills_an_order_once_if_a_moved_node_returns_to_its_first_machine() {
    let cluster = Cluster::start("--nodes 3");
    let resume = "admin resume-without --dir cluster 0 --disks-are-current";
    let is_purchase_filled = || {
        let purchase = "order new buy AAPL 10 100 --tif ioc --dir cluster --session 2 --json";
        format_output(&cluster.create_command(purchase).output().unwrap()).contains("\"executed\"")
    };
    cluster.wait_until(ClusterStatus::is_replicated);
    cluster.run_command("order new sell AAPL 10 100 --tif gtc --dir cluster --session 1");
    cluster.wait_until(|status| {
        status.iterate_groups().flat_map(|it| &it.replicas).all(|it| it.lag == Some(0))
    });
    let nodes = cluster.open_cluster();
    let link = &nodes.get_config().nodes[1].data_directory;
    let [first, second] = ["first", "second"].map(|name| cluster.get_path(name));
    let select_machine = |path| {
        std::fs::remove_file(link).unwrap();
        std::os::unix::fs::symlink(path, link).unwrap();
    };
    nodes.kill_nodes(&[1]).unwrap();
    std::fs::rename(link, &first).unwrap();
    std::os::unix::fs::symlink(&first, link).unwrap();
    nodes.start_node(1).unwrap();
    cluster.wait_until(ClusterStatus::is_replicated);
    // Node 0 needs a tick to learn the new lineage id.
    std::thread::sleep(nodes.get_config().settings.election_timeout);
    nodes.kill_nodes(&[0, 1]).unwrap();
    lotus_testing::run_tool(std::process::Command::new("cp").arg("-a").args([&first, &second]));
    select_machine(&second);
    nodes.start_node(1).unwrap();
    cluster.wait_until(|status| {
        status.iterate_groups().all(|it| it.replicas.iter().any(|it| it.can_resume_without))
    });

    // The operator reboots the first machine only if the command demands that.
    let output = cluster.create_command(resume).output().unwrap();
    if format_output(&output).contains("--old-machines-are-erased") {
        lotus_journal::erase_machine_memory(&first).unwrap();
        cluster.run_command(&format!("{resume} --old-machines-are-erased"));
    }
    cluster.wait_until(|status| status.is_trading);
    assert!(is_purchase_filled());
    nodes.kill_nodes(&[1, 2]).unwrap();
    select_machine(&first);
    [0, 1].into_iter().try_for_each(|node| nodes.start_node(node)).unwrap();
    cluster.wait_until(|status| {
        let is_waiting =
            |it: &lotus_admin::ReplicaSummary| it.is_blocked() && it.waiting_for == [2];
        status.is_trading || status.iterate_groups().all(|it| it.replicas.iter().any(is_waiting))
    });

    assert!(!is_purchase_filled());
    nodes.start_node(2).unwrap();
    cluster.wait_until(ClusterStatus::is_replicated);
    assert!(!is_purchase_filled());
}

#[test]
fn resumes_after_a_crash_beside_a_dead_node_and_after_a_power_cut_on_request() {
    let cluster = Cluster::start("--nodes 3");
    let is_serving = |status: &ClusterStatus| status.is_trading && status.control.leader.is_some();
    let resume = "admin resume-without --dir cluster 2";
    cluster.wait_until(ClusterStatus::is_replicated);
    cluster.run_command("order new buy AAPL 7 100 --dir cluster --session 1");
    cluster.assert_failure(resume, 1, "node 2 is running");
    let nodes = cluster.open_cluster();
    nodes.kill_nodes(&[2]).unwrap();
    cluster.wait_until(is_serving);

    nodes.kill_nodes(&[1]).unwrap();
    nodes.start_node(1).unwrap();
    cluster.wait_until(is_serving);
    [0, 1].into_iter().try_for_each(|node| nodes.cut_power(node)).unwrap();
    [0, 1].into_iter().try_for_each(|node| nodes.start_node(node).map(drop)).unwrap();
    cluster.wait_until(|status| {
        status.iterate_groups().all(|group| group.replicas.iter().any(|it| it.can_resume_without))
    });
    assert!(cluster.run_command("status --dir cluster").contains("resume-without --dir cluster 2"));
    cluster.assert_failure(resume, 2, "add --disks-are-current");
    cluster.run_command(&format!("{resume} --disks-are-current"));

    // The market is still open, and the numbers continue.
    let text = cluster.run_command("order new sell AAPL 7 100 --dir cluster --session 2 --json");
    assert!(text.contains("\"sequence\":3,") && text.contains("executed"), "{text}");
    nodes.wipe_node(1).unwrap();
    nodes.start_node(1).unwrap();
    cluster.wait_until(|status| status.nodes[1].error.is_none() && status.control.leader.is_none());
    cluster.assert_failure(&format!("{resume} --disks-are-current"), 1, "5 groups cannot resume");
    nodes.start_node(2).unwrap();
    cluster.wait_until(ClusterStatus::is_replicated);

    // A forced recovery sends the stored terms first.
    nodes.kill_nodes(&[0, 1]).unwrap();
    cluster.wait_until(|status| {
        !status.nodes[2].status.to_string().contains(r#""can_force_sole_voter":false"#)
    });
    let force = "admin force-recovery --dir cluster --majority-lost --accept-data-loss";
    let path = cluster.get_path("cluster/fence-terms.json");
    let terms = std::fs::read(&path).unwrap();
    std::fs::write(&path, "{").unwrap();
    cluster.assert_failure(force, 1, "fence-terms.json");
    std::fs::write(&path, terms).unwrap();
    cluster.run_command(&format!("{force} --unconfirmed keep --was-resumed-without no"));
}
