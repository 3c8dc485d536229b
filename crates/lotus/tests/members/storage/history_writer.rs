//! Continues the previous version's history through a finalized upgrade, and stores the result.

use super::fixture_writer::{TEST_SECRET, pack_cluster};
use super::upgrade::extract_cluster;
use crate::common::{capture_output, create_command};
use crate::venue::*;
use lotus_config::{WriteMode, write_file};
use lotus_testing::{get_repository_path, list_files};
use lotus_types::MAX_CLUSTER_VERSION;
use std::fs;
use std::path::Path;

const PREVIOUS_HISTORY: &str = "crates/lotus/tests/histories/format-4.tar.gz";

/// Each has its exit status. They use only sessions that have never logged in, whose epochs therefore
/// do not depend on the clock. `$SEQUENCE` stands for the last trade that a command has printed.
const COMMANDS: &[(&str, i32)] = &[
    ("order new buy STOP 1 101 --session 35", 0),
    ("admin upgrade finalize", 0),
    ("admin set-limits 3 --max-traded-notional 9000000", 0),
    ("admin set-limits 3 --max-traded-notional 400000", 0),
    ("order new buy STOP 5000 90 --session 35", 3),
    ("order market buy QUOTE 10 --session 35", 0),
    ("admin list-instrument LATER --tick-size 0.01 --lot-size 1 --reference-price 50", 0),
    ("order new sell LATER 30 50 --display 10 --tif gtc --order-id 1 --session 45", 0),
    ("order new buy LATER 2 51 --stop 50 --order-id 1 --session 35", 0),
    ("order new buy LATER 12 50 --order-id 2 --session 35", 0),
    ("order new buy LATER 5 49 --order-id 2 --session 45", 0),
    ("order new sell LATER 3 49 --stp cancel-resting --order-id 3 --session 45", 0),
    ("order replace sell LATER 3 4 52 --new-order-id 4 --session 45", 0),
    ("admin break-trade LATER $SEQUENCE", 0),
    ("admin cancel-order LATER 4 --session 45", 0),
    ("admin halt --all", 0),
    ("admin resume --all --auction 0", 0),
    ("admin kill-switch engage 3", 0),
    ("admin kill-switch release 3", 0),
    ("order new buy LATER 4 50 --tif close --order-id 3 --session 35", 0),
    ("admin phase closing-auction", 0),
    ("admin phase closed", 0),
    ("admin end-day", 0),
    ("admin phase continuous", 0),
    ("order quote LATER 6 48 53 6 --session 35", 0),
    ("order new sell LATER 2 48 --order-id 5 --session 45", 0),
    ("order new sell LATER 1 40 --stop 48 --tif gtc --order-id 6 --session 45", 0),
    ("order new buy LATER 7 47 --expire-date 2099-01-01 --order-id 4 --session 35", 0),
    ("admin cut-journal", 0),
    ("order new buy LATER 1 50 --order-id 5 --session 35", 0),
    ("admin delist-instrument STOP", 0),
];

/// Replaces what each file in `outputs/name` has after its command. A stream gets its new length.
fn update_outputs(root: &Path, name: &str) {
    let run_command = |arguments: &str| {
        let [output, _] = capture_output(create_command(arguments).arg("--dir").arg(root), 0);
        output
    };
    for path in list_files(&root.join("outputs").join(name)) {
        let mut arguments = fs::read_to_string(&path).unwrap().lines().next().unwrap().to_owned();
        if let Some((start, _)) = arguments.split_once(" --count") {
            let count = run_command(&format!("{start} --seconds 10")).lines().count();
            arguments = format!("{start} --count {count} --seconds 120 --timeout 60");
        }
        fs::write(path, format!("{arguments}\n{}", run_command(&arguments))).unwrap();
    }
}

#[test]
#[ignore = "scripts/write-fixtures runs it once for each release"]
fn writes_the_history_of_this_version() {
    let venue = Venue::open(extract_cluster(PREVIOUS_HISTORY));
    let root = venue.directory.path();
    let mut sequence = String::new();
    for &(command, status) in COMMANDS {
        let retries = if command.starts_with("order") { RETRIES } else { "" };
        let command = command.replace("$SEQUENCE", &sequence);
        let output = venue.run_command(&format!("{command} {retries}"), status);
        if let Some((start, _)) = output.rsplit_once(" executed:") {
            sequence = start.rsplit(' ').next().unwrap().to_owned();
        }
    }
    // The test of the stored history needs sessions that have never logged in.
    let secret_path = root.join("member.secret");
    write_file(&secret_path, TEST_SECRET.expose_hex().as_bytes(), WriteMode::Create).unwrap();
    for (session, firm) in [(16, 1), (36, 3)] {
        let options = format!("--firm {firm} --secret-file {}", secret_path.display());
        venue.run_command(&format!("admin add-login {session} {options}"), 0);
    }

    update_outputs(root, "online");
    venue.wait_until_replicated();
    venue.cluster.stop().unwrap();
    fs::write(root.join("outputs/offline/05"), "journal book LATER --json\n").unwrap();
    update_outputs(root, "offline");

    let path = format!("crates/lotus/tests/histories/version-{MAX_CLUSTER_VERSION}.tar.gz");
    // Without the recorded output, every read replays the log.
    pack_cluster(root, &get_repository_path(&path), &["output-*"]);
}
