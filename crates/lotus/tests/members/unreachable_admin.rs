//! What the commands do with a healthy cluster whose admin API does not answer.

use crate::common::{ChildGuard, create_command, wait_for_line};
use crate::node_commands::intercept_commands;
use crate::reference_data::edit_file;
use crate::venue::*;
use lotus_admin::ReferenceFiles;
use lotus_testing::wait_until;
use std::process::Stdio;

#[test]
fn reports_partitions_as_unknown_if_only_the_admin_ports_are_unreachable() {
    let venue = Venue::start();
    venue.wait_for_status(|status| {
        status.is_replicated()
            && status.partitions.iter().any(|partition| partition.leader != Some(2))
    });
    let (closed_addresses, _reservation) = lotus_admin::reserve_addresses().unwrap();
    for (node, address) in venue.cluster.get_config().nodes[..2].iter().zip(closed_addresses) {
        edit_file(&venue, "cluster.toml", |text| {
            text.replace(&node.admin_address.to_string(), &address.to_string())
        });
    }

    let output = venue.run_operator_command("status", 0);

    let expected = "are unknown from here, because the admin ports of nodes [0, 1] do not answer";
    assert!(output.contains(expected), "{output}");
    assert!(!output.contains("quorum") && !output.contains(" down "), "{output}");
}

#[test]
fn keeps_the_cluster_running_if_up_cannot_read_the_instruments() {
    let venue = Venue::start();
    for node in 0..3 {
        intercept_commands(&venue, node, |line| {
            line.contains("/reference/").then(|| "?".to_owned())
        });
    }

    let output = venue.run_operator_command("up --detach", 0);

    assert!(output.contains("is running: 3 nodes, 3 partitions."), "{output}");
    let mut command = create_command("up --dir");
    let command = command.arg(venue.directory.path()).stdout(Stdio::piped());
    wait_for_line(&mut ChildGuard(command.spawn().unwrap()).0.stdout, "Press Ctrl-C");
}

/// Restarts `venue` with `up --set`, and calls `inject_fault` once it trades, before the change.
fn restart_with_setting(venue: &Venue, inject_fault: impl FnOnce()) -> ChildGuard {
    venue.cluster.stop().unwrap();
    let _lock = ReferenceFiles::lock_directory(venue.cluster.get_config(), TIMEOUT).unwrap();
    let mut command = create_command("up --detach --set max_order_quantity=77 --dir");
    let child = command.arg(venue.directory.path()).stderr(Stdio::piped()).spawn().unwrap();
    let (descriptors, guard) = (format!("/proc/{}/fd", child.id()), ChildGuard(child));
    venue.wait_for_status(|status| status.is_replicated());
    // The command has the directory open while it waits for the lock.
    wait_until(|| {
        let mut entries = std::fs::read_dir(&descriptors).unwrap().flatten();
        entries
            .any(|entry| entry.path().read_link().is_ok_and(|path| path == venue.directory.path()))
    });
    inject_fault();
    guard
}

#[test]
fn keeps_the_cluster_running_if_up_cannot_apply_a_setting() {
    let venue = Venue::start();
    let mut command =
        restart_with_setting(&venue, || edit_file(&venue, "cluster.toml", |_| "?".to_owned()));

    wait_for_line(&mut command.0.stderr, "may not be in effect");

    assert_eq!(command.0.wait().unwrap().code(), Some(1));
    let running_nodes = venue.cluster.list_running_nodes().unwrap();
    venue.cluster.stop().unwrap();
    assert_eq!(running_nodes, [0, 1, 2]);
}
