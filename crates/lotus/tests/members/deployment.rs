//! What the commands must preserve of a deployment: owners, links, names and secrets.

use crate::common::{ChildGuard, LOTUS, Workspace, capture_output};
use crate::venue::*;
use lotus_admin::{ClusterStatus, NodeFault};
use lotus_testing::{list_files, wait_until};
use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

const INIT: &str = "init --dir cluster --host localhost,localhost,localhost --set force_tls=true";
const SERVICE_USER_ID: u32 = 64_123;

/// Returns another user than the caller. Only root can act as one.
fn select_service_user() -> u32 {
    let user_id = rustix::process::geteuid();
    if user_id.is_root() {
        return SERVICE_USER_ID;
    }
    // The test harness does not capture this.
    let note = b"note: without root, a test of ownership has only one user\n";
    std::io::stderr().write_all(note).unwrap();
    user_id.as_raw()
}

fn run_shell(directory: &Path, script: &str) {
    capture_output(Command::new("sh").args(["-ec", script]).current_dir(directory), 0);
}

impl Venue {
    /// Restarts the nodes as a service manager would, from `./lotus` in the cluster directory.
    fn restart_as_services(&self, adjust_command: impl Fn(&mut Command)) -> [ChildGuard; 3] {
        self.cluster.stop().unwrap();
        let directory = self.directory.path();
        // A service user may be unable to reach the build directory.
        run_shell(directory, &format!("cp '{LOTUS}' lotus"));
        let nodes = [0, 1, 2].map(|node| {
            let mut command = Command::new(directory.join("lotus"));
            command.args(["node", "--config"]).arg(lotus_config::get_node_file(directory, node));
            adjust_command(command.stdout(Stdio::null()).stderr(Stdio::null()));
            ChildGuard(command.spawn().unwrap())
        });
        self.wait_until_replicated();
        nodes
    }
}

fn find_logins_file(workspace: &Workspace, directory: &str) -> std::path::PathBuf {
    let config = lotus_admin::load_cluster_config(&workspace.get_path(directory)).unwrap();
    config.logins_file.canonicalize().unwrap()
}

/// Writes `copy.tar` from the directory `cluster`, following links, and searches it for secrets.
#[track_caller]
fn assert_copy_has_no_secrets(workspace: &Workspace) {
    let logins_file = find_logins_file(workspace, "cluster");
    let secrets = [logins_file.with_file_name("ca.key"), logins_file].map(|path| {
        let text = fs::read_to_string(path).unwrap();
        text.lines().nth(2).unwrap().rsplit(',').next().unwrap().to_owned()
    });

    run_shell(&workspace.get_path(""), "tar --dereference -cf copy.tar cluster");

    let archive = fs::read(workspace.get_path("copy.tar")).unwrap();
    assert!(secrets.iter().all(|text| memchr::memmem::find(&archive, text.as_bytes()).is_none()));
}

#[test]
fn keeps_the_key_of_an_authority_created_after_init_out_of_a_copied_directory() {
    let workspace = Workspace::new();
    let hosts = "192.0.2.1,192.0.2.2,192.0.2.3";
    workspace.run_command(&format!("init --dir cluster --host {hosts} --set private_network=true"));

    workspace.run_command("certificate --dir cluster --node 0");

    assert_copy_has_no_secrets(&workspace);
}

#[test]
fn keeps_the_secrets_of_members_and_the_authority_out_of_a_copied_directory() {
    let workspace = Workspace::new();
    workspace.run_command(INIT);

    assert_copy_has_no_secrets(&workspace);

    workspace.run_command("certificate --dir cluster --node 0");
    run_shell(&workspace.get_path(""), "rm -r cluster cluster.secrets; tar -xf copy.tar");
    workspace.run_command("node --check --config cluster/node-0/node.toml");
    assert!(workspace.run_command("check --config cluster/cluster.toml").contains("8 logins"));
}

#[test]
fn copies_the_cluster_into_an_existing_service_directory_as_the_manual_says() {
    let workspace = Workspace::new();
    workspace.run_command(INIT);
    let steps = crate::manual::list_code_blocks("docs/operators/deployment.md", "sh").concat();
    let command = steps.split(['\n', '&']).find(|step| step.contains("cluster /var/lib/lotus"));

    let script = format!("mkdir lotus; {}", command.unwrap().replace("/var/lib/", ""));
    run_shell(&workspace.get_path(""), &script);

    workspace.run_command("node --check --config lotus/node-0/node.toml");
}

#[test]
fn keeps_the_owner_of_rewritten_files() {
    let (venue, user_id) = (Venue::start(), select_service_user());
    let directory = venue.directory.path();
    run_shell(directory, &format!("chown {user_id} . cluster.toml firms.csv; rm instruments.csv"));

    for command in ["set price_band=10%", "add-firm 7 Seven", "write-files"] {
        venue.run_command(&format!("admin {command}"), 0);
    }
    venue.run_operator_command("certificate --node 0", 0);

    for name in ["cluster.toml", "firms.csv", "instruments.csv", "tls", "tls/node-0.key"] {
        assert_eq!(fs::metadata(directory.join(name)).unwrap().uid(), user_id, "{name}");
    }
}

#[test]
fn backs_up_nodes_that_run_as_a_service_user() {
    let (venue, backups, user_id) =
        (Venue::start(), tempfile::tempdir().unwrap(), select_service_user());
    fs::set_permissions(&backups, fs::Permissions::from_mode(0o755)).unwrap();
    venue.cluster.stop().unwrap();
    run_shell(venue.directory.path(), &format!("chown -R {user_id} ."));
    let _nodes = venue.restart_as_services(|command| _ = command.uid(user_id));
    let backup = backups.path().join("monday");

    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);

    crate::common::run_lotus("journal verify", &backup, 0);
    assert!(list_files(&backup).iter().all(|path| path.metadata().unwrap().mode() & 0o002 == 0));
}

#[test]
fn fails_to_stop_nodes_that_a_service_manager_runs() {
    let venue = Venue::start();
    let _nodes = venue.restart_as_services(|_| {});

    let output = venue.run_operator_command("down", 1);

    assert!(output.contains("nodes [0, 1, 2] are still running"), "{output}");
}

#[test]
fn accepts_a_time_zone_only_if_every_machine_knows_it() {
    let venue = Venue::start();
    let zone_directory = venue.directory.path().join("zoneinfo");
    let counts = [0_u32, 0, 0, 0, 1, 4].map(u32::to_be_bytes).concat();
    let zone = [b"TZif".as_slice(), &[0; 16], &counts, &[0; 6], b"UTC\0"].concat();
    fs::create_dir(&zone_directory).unwrap();
    fs::write(zone_directory.join("Office"), zone).unwrap();
    let _nodes = venue.restart_as_services(|command| _ = command.env("TZDIR", &zone_directory));
    let set = "admin set schedule.open=09:30 schedule.close=16:00 schedule.time_zone";

    let mut command = crate::common::create_command(&format!("{set}=Office --dir ."));
    capture_output(command.current_dir(&venue.directory).env("TZDIR", &zone_directory), 1);
    venue.run_command(&format!("{set}=America/New_York"), 0);

    let status = ClusterStatus::fetch(venue.cluster.get_config(), TIMEOUT);
    assert!(status.nodes.iter().all(|node| node.error.is_none()));
}

#[test]
fn restarts_into_the_binary_that_a_link_now_leads_to() {
    let venue = Venue::start();
    let directory = venue.directory.path();
    venue.cluster.stop().unwrap();
    run_shell(directory, &format!("cp '{LOTUS}' old; ln -s old lotus"));
    let mut command = Command::new(directory.join("lotus"));
    command.args(["up", "--dir", "."]).current_dir(directory).stdout(Stdio::piped());
    let mut child = ChildGuard(command.spawn().unwrap());
    crate::common::wait_for_line(&mut child.0.stdout, "Press Ctrl-C");
    fs::remove_file(directory.join("lotus")).unwrap();
    symlink(LOTUS, directory.join("lotus")).unwrap();

    venue.run_operator_command("admin rolling-restart", 0);

    let pid = venue.cluster.find_pid(0).unwrap().unwrap();
    assert_eq!(
        fs::read_link(format!("/proc/{pid}/exe")).unwrap(),
        fs::canonicalize(LOTUS).unwrap()
    );
}

#[test]
fn starts_a_cluster_again_without_its_csv_files() {
    let venue = Venue::start();
    venue.run_command("admin instruments", 0);
    venue.cluster.stop().unwrap();
    run_shell(venue.directory.path(), "rm *.csv");

    let mut command = crate::common::create_command("up --dir .");
    let child = command.current_dir(&venue.directory).stdout(Stdio::piped()).spawn().unwrap();

    crate::common::wait_for_line(&mut ChildGuard(child).0.stdout, "new buy AAPL");
}

#[test]
fn keeps_the_host_names_of_a_renewed_certificate() {
    let workspace = Workspace::new();
    workspace.run_command(INIT);
    workspace.run_command("certificate --dir cluster --node 0 --host 127.0.0.9");

    workspace.run_command("certificate --dir cluster --node 0");

    let hosts = lotus_tls::read_certificate_hosts(&workspace.get_path("cluster/tls/node-0.pem"));
    assert_eq!(hosts.unwrap(), ["127.0.0.1", "127.0.0.9", "localhost"]);
}

#[test]
fn clears_the_faults_of_nodes_that_a_service_manager_has_started() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    let _nodes = venue.restart_as_services(|_| {});
    let fault = NodeFault::SetBlockedPeers { inbound: vec![1, 2], outbound: vec![1, 2] };
    venue.cluster.get_admin_client(0).inject_fault(&fault).unwrap();
    let count_suspects = |status: &ClusterStatus| {
        let links = &status.nodes[0].parsed_status.as_ref()?.membership.links;
        Some(links.iter().filter(|link| link.is_suspected).count())
    };
    venue.wait_for_status(|status| count_suspects(status) == Some(2));

    lotus_bench::fault::clear_faults(&venue.cluster).unwrap();

    assert!(venue.cluster.list_running_nodes().unwrap().is_empty());
    venue.wait_for_status(|status| count_suspects(status) == Some(0));
}

#[test]
fn issues_a_certificate_with_the_authority_of_an_earlier_cluster() {
    let workspace = Workspace::new();
    workspace.run_command(INIT);
    workspace.run_command(&INIT.replace("cluster", "restored"));
    run_shell(&workspace.get_path(""), "rm -r restored/tls; cp -a cluster/tls restored");

    workspace.run_command("certificate --dir restored --node 0");

    workspace.run_command("check --config restored/cluster.toml");
}

#[test]
fn issues_a_certificate_after_a_second_restore_or_names_the_missing_key() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("");
    for name in ["cluster", "first", "second"] {
        workspace.run_command(&INIT.replace("cluster", name));
    }
    run_shell(&directory, "rm -r first/tls; cp -a cluster/tls first");
    workspace.run_command("certificate --dir first --node 0");
    run_shell(&directory, "cp cluster.secrets/*/ca.key first.secrets/*/; rm -r cluster.secrets");
    run_shell(&directory, "rm -r second/tls; cp -a first/tls second");
    let command = "certificate --dir second --node 0";

    workspace.run_command(command);

    run_shell(&directory, "rm -r first.secrets");
    let entry = fs::read_dir(workspace.get_path("second.secrets")).unwrap().next().unwrap();
    let key_path = format!("{}/ca.key", entry.unwrap().file_name().display());
    workspace.assert_failure(command, 1, &key_path);
}

#[test]
fn refuses_a_certificate_only_if_its_own_authority_has_expired() {
    let workspace = Workspace::new();
    workspace.run_command(INIT);
    let config = workspace.open_cluster().get_config().clone();
    let (ca_file, check) = (config.get_ca_file(), "check --config cluster/cluster.toml");
    let key = fs::read_to_string(config.logins_file.with_file_name("ca.key")).unwrap();
    let mut parameters = rcgen::CertificateParams::default();
    let name = format!("Lotus Exchange CA {}", hex::encode(config.cluster_id));
    parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    parameters.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let expired = parameters.self_signed(&rcgen::KeyPair::from_pem(&key).unwrap()).unwrap().pem();

    fs::write(&ca_file, expired.clone() + &fs::read_to_string(&ca_file).unwrap()).unwrap();
    workspace.run_command(check);

    fs::write(&ca_file, expired).unwrap();
    for command in [check, "node --check --config cluster/node-0/node.toml"] {
        workspace.assert_failure(command, 1, "has expired");
    }
}

#[test]
fn logs_plaintext_clients_of_a_tls_admin_port() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.force_tls = true);
    let address = venue.cluster.get_config().nodes[0].admin_address;
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    let source = stream.local_addr().unwrap().to_string();

    stream.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    // The node may reset the connection.
    let _ = stream.read_to_end(&mut Vec::new());

    wait_until(|| {
        let log = fs::read_to_string(venue.cluster.get_log_file(0)).unwrap();
        log.lines().any(|line| line.contains("a handshake failed") && line.contains(&source))
    });
}

#[test]
fn finds_the_secrets_after_both_directories_have_moved() {
    let workspace = Workspace::new();
    workspace.run_command(INIT);

    run_shell(&workspace.get_path(""), "mkdir moved; mv cluster* moved");

    workspace.run_command("certificate --dir moved/cluster --node 0");
    assert!(find_logins_file(&workspace, "moved/cluster").ends_with("logins.csv"));
}

#[test]
fn initializes_a_directory_whose_parent_is_not_writable() {
    let workspace = Workspace::new();
    // Unlike a file mode, this also stops root.
    fs::write(workspace.get_path("cluster.secrets"), "").unwrap();
    let home_directory = workspace.get_path("").canonicalize().unwrap().join("home");

    capture_output(workspace.create_command(INIT).env("HOME", &home_directory), 0);

    assert!(find_logins_file(&workspace, "cluster").starts_with(home_directory));
}

#[test]
fn starts_no_node_that_joined_from_another_directory() {
    let (venue, workspace) = (Venue::start(), Workspace::new());
    let (seed, directory) =
        (venue.cluster.get_config().nodes[0].admin_address, venue.directory.path());
    let secret_file = directory.join("admin.secret");
    workspace.run_command(&format!(
        "join --dir cluster --role gateway --seed {seed} --secret-file {}",
        secret_file.display()
    ));

    venue.run_command("admin set price_band=10%", 0);

    let cluster = lotus_admin::LocalCluster::open(directory).unwrap();
    assert_eq!(cluster.get_config().nodes.len(), 4);
    assert_eq!(Vec::from_iter(cluster.iterate_member_ids()), [0, 1, 2]);
}

#[test]
fn injects_a_fault_and_joins_with_a_cluster_file_that_lacks_the_seed() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    let (_added_nodes, config) =
        (crate::node_commands::AddedNodes(&venue), venue.cluster.get_config());
    let mut text = std::fs::read_to_string(&config.path).unwrap();
    let workspace = Workspace::new();
    let secret_file = venue.directory.path().join("admin.secret");
    let join = format!("join --role gateway --secret-file {} --seed", secret_file.display());
    workspace.run_command(&format!("{join} {} --dir cluster", config.nodes[0].admin_address));
    let seed = workspace.open_cluster().get_config().nodes[3].admin_address;
    venue.wait_for_status(|status| status.nodes.len() == 4 && status.is_trading);

    venue.run_operator_command("fault delay=1:node=0:0.1", 0);

    let (unused_addresses, _reservation) = lotus_admin::reserve_addresses().unwrap();
    for (node, address) in config.nodes.iter().zip(unused_addresses) {
        text = text.replace(&node.admin_address.to_string(), &address.to_string());
    }
    std::fs::write(&config.path, text).unwrap();
    let output = venue.run_operator_command(&format!("{join} {seed}"), 0);
    assert!(output.contains("Node 4 is running"), "{output}");
}
