//! What `standby create` and `standby rejoin` check and keep.

use super::*;
use lotus_admin::ClusterStatus;
use std::path::Path;

fn copy_directory(source: &Path, target: &Path) {
    run_tool(std::process::Command::new("cp").arg("-aT").args([source, target]));
}

#[test]
fn exports_expired_lost_trades_from_the_archive_and_keeps_that_at_its_path() {
    let settings = "--set archive_directory=archive --set retained_days=0";
    let sites = Sites::start_primary(&format!("--partitions 1 {settings}"));
    let run = |arguments: &str| sites.0.run_command(arguments);
    let config = load_cluster_config(&sites.0.get_path("east")).unwrap();
    let cluster_id = lotus_journal::ClusterId(config.cluster_id).to_string();
    let [own_path, linked_path] =
        ["east", "west"].map(|name| sites.0.get_path(name).join("archive").join(&cluster_id));
    sites.buy_share("east", 1);
    run("admin cut-journal --dir east");
    lotus_testing::wait_until(|| own_path.exists());
    sites.start_standby();
    sites.wait_until_synchronized("west");
    sites.kill_site("west");
    // Retention then waits for no standby site.
    run("standby remove --dir east");
    let mut lost_trades = vec![sites.buy_share("east", 2).0];
    for order_id in 3..5 {
        run("admin cut-journal --dir east");
        lost_trades.push(sites.buy_share("east", order_id).0);
    }
    retry_until_ok(|| {
        run("down --dir east");
        if sites.list_trades("east") == lost_trades[2..] {
            return Ok(());
        }
        run("up --dir east --detach");
        std::thread::sleep(std::time::Duration::from_secs(1));
        Err("the earlier parts have not expired")
    });
    run("up --dir west --detach");
    sites.promote_site("west");
    copy_directory(&sites.0.get_path("east"), &sites.0.get_path("copy"));

    assert!(run("standby rejoin --dir east --from west").contains("you can delete"));
    assert_eq!(sites.read_lost_trades("east"), lost_trades);
    std::fs::remove_dir_all(sites.0.get_path(&format!("east.superseded-{cluster_id}"))).unwrap();
    assert!(std::fs::read_dir(linked_path).unwrap().count() >= 3);

    run("down --dir east");
    std::fs::remove_dir_all(sites.0.get_path("east")).unwrap();
    std::fs::remove_dir_all(sites.0.get_path("copy/archive")).unwrap();
    std::fs::rename(sites.0.get_path("copy"), sites.0.get_path("east")).unwrap();
    let output = run("standby rejoin --dir east --from west");
    assert!(output.contains("files are incomplete") && !output.contains("delete"), "{output}");
    assert_eq!(sites.read_lost_trades("east"), lost_trades[2..]);
}

#[test]
fn refuses_data_directories_that_never_ran_and_exports_the_gathered_ones_after_a_rotation() {
    let sites = Sites::start_primary("--partitions 1");
    let run = |arguments: &str| sites.0.run_command(arguments);
    let [west, initial, gathered] = ["west", "initial", "gathered"].map(|it| sites.0.get_path(it));
    run("standby create --dir west --from east");
    copy_directory(&west, &initial);
    run("up --dir west --detach");
    run("standby switchover --dir west");
    sites.wait_until_synchronized("east");
    run("down --dir east");
    let (lost_trade, _) = sites.buy_share("west", 1);
    sites.kill_site("west");
    sites.rotate_admin_secret("east", true);
    run("up --dir east --detach");
    sites.promote_site("east");

    std::fs::rename(&west, &gathered).unwrap();
    std::fs::rename(&initial, &west).unwrap();
    sites.0.assert_failure("standby rejoin --dir west", 1, "older than the promotion");

    std::fs::rename(&west, &initial).unwrap();
    std::fs::rename(&gathered, &west).unwrap();
    run("standby rejoin --dir west");
    assert_eq!(sites.read_lost_trades("west"), [lost_trade]);
}

#[test]
fn exports_its_losses_but_replaces_another_standby_site_only_on_request() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    sites.wait_until_synchronized("west");
    sites.kill_site("west");
    let (lost_trade, _) = sites.buy_share("east", 1);
    sites.kill_site("east");
    run("up --dir west --detach");
    sites.promote_site("west");
    run("standby create --dir north --from west --replace");

    sites.0.assert_failure("standby rejoin --dir east", 1, "another standby site");

    assert_eq!(sites.read_lost_trades("east"), [lost_trade]);
    run("standby rejoin --dir east --replace");
    sites.wait_until_synchronized("east");
}

#[test]
fn keeps_the_zone_and_roles_of_each_machine() {
    let sites = Sites::start_primary("--partitions 1");
    let run = |arguments: &str| sites.0.run_command(arguments);
    let list_zones = || {
        let nodes = load_cluster_config(&sites.0.get_path("west")).unwrap().nodes;
        Vec::from_iter(nodes.into_iter().map(|node| (node.peer_address, node.zone, node.roles)))
    };
    run("standby create --dir west --from east");
    sites.edit_cluster_file(
        "west",
        "zone = 1\nroles = [\"matching\", \"gateway\"]",
        "zone = 7\nroles = [\"matching\"]",
    );
    let expected = list_zones();

    run("standby rejoin --dir west");

    assert_eq!(list_zones(), expected);
}

#[test]
fn refuses_a_backup_from_before_a_switchover_and_keeps_the_standby_site() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    run("backup --dir east --to backup");
    ["west", "east"].iter().for_each(|name| _ = run(&format!("standby switchover --dir {name}")));

    let command = "standby create --dir north --from east --backup backup --replace";
    sites.0.assert_failure(command, 1, "take a new backup");

    sites.buy_share("east", 1);
    sites.wait_until_synchronized("west");
}

#[test]
fn refuses_more_replicas_than_the_standby_site_can_hold() {
    let sites = Sites::start_primary("--partitions 1 --nodes 5");
    let run = |arguments: &str| sites.0.run_command(arguments);
    run("backup --dir east --to backup");
    let reserved = Vec::from_iter((0..3).map(|_| lotus_admin::reserve_addresses().unwrap()));
    let addresses = Vec::from_iter(reserved.iter().map(|(addresses, _)| *addresses));
    let primary = load_cluster_config(&sites.0.get_path("east")).unwrap();
    let options = lotus_admin::StandbyOptions {
        directory: &sites.0.get_path("west"),
        backup_directory: Some(&sites.0.get_path("backup")),
        nodes: lotus_config::Founding::new(&addresses).nodes,
        host_names: Vec::new(),
        settings: primary.settings.clone(),
    };
    lotus_admin::create_standby_site(&primary, options).unwrap();
    run("up --dir west --detach");

    sites.0.assert_failure("admin set replicas=5 --dir east", 1, "other site");
}

fn start_unfinalized_sites() -> Sites {
    let workspace = Workspace::new();
    let reserved = Vec::from_iter((0..3).map(|_| lotus_admin::reserve_addresses().unwrap()));
    let addresses = Vec::from_iter(reserved.iter().map(|(addresses, _)| *addresses));
    let options = lotus_admin::LocalClusterOptions {
        node_count: 3,
        partition_count: Some(1),
        settings: lotus_config::Settings { fault_injection: true, ..create_test_settings() },
        reference_data: Default::default(),
    };
    lotus_admin::create_cluster(&workspace.get_path("east"), &addresses, &options, |_, _| Ok(()))
        .unwrap();
    let sites = Sites(workspace, Credentials { session: SessionId(1), secret: Secret([0; 32]) });
    let [old, new] =
        [MIN_CLUSTER_VERSION, MAX_CLUSTER_VERSION].map(|it| format!("initial_version = {it}"));
    sites.edit_cluster_file("east", &new, &old);
    sites.0.run_command("up --dir east --detach");
    sites.start_standby();
    sites
}

#[test]
fn asks_before_it_promotes_a_restarted_site_that_logs_no_refusal() {
    let sites = start_unfinalized_sites();
    sites.wait_until_synchronized("west");
    ["east", "west"].into_iter().for_each(|name| sites.kill_site(name));
    sites.0.run_command("up --dir west --detach");
    let promotion = "standby promote --dir west --primary-is-stopped";

    sites.0.assert_failure(promotion, 1, "--accept-divergence");

    sites.0.run_command(&format!("{promotion} --accept-divergence"));
}

#[test]
fn gives_a_new_standby_site_the_version_of_the_primary_and_finalizes_both_together() {
    let sites = start_unfinalized_sites();
    let config = load_cluster_config(&sites.0.get_path("west")).unwrap();
    let fetch_version = || ClusterStatus::fetch(&config, TIMEOUT).get_cluster_version();
    assert_eq!(fetch_version(), Some(MIN_CLUSTER_VERSION));
    crate::stopped_replicas::stop_replica(&config, 0, 0);
    sites.0.assert_failure("admin upgrade finalize --dir east --timeout 1", 1, "has stopped");
    sites.0.run_command("admin rolling-restart --dir west --node 0");
    // No peer confirms a restarted node at this version, so the command does.
    sites.kill_site("west");
    sites.0.run_command("admin rolling-restart --node 0 --dir east --timeout 40");
    sites.0.run_command("up --dir west --detach");

    sites.0.run_command("admin upgrade finalize --dir east");

    // `lotus node --check` of the previous release refuses only a finalized version.
    lotus_testing::wait_until(|| fetch_version() == Some(MAX_CLUSTER_VERSION));
}
