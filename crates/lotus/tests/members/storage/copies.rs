//! What `lotus journal` and `lotus restore` accept of a backup or an archived day.

use super::list_trade_quantities;
use crate::common::run_lotus;
use crate::venue::*;
use lotus_access::{ReferenceRecord, SecretHashes};
use lotus_config::{ClusterConfig, LoginRow};
use lotus_partition::journal_copy::CopyName;
use lotus_types::{FirmId, PartitionId};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};

const INIT: &str = "init --host 127.0.0.1,127.0.0.1,127.0.0.1 --partitions 3";

impl Venue {
    fn write_backup(&self, name: &str) -> PathBuf {
        let path = self.directory.path().join(name);
        self.run_operator_command(&format!("backup --to {}", path.display()), 0);
        path
    }

    fn trade_quantity(&self, quantity: u64) {
        self.run_command(&format!("order new sell AAPL {quantity} 99 {RETRIES}"), 0);
        self.run_command(&format!("order new buy AAPL {quantity} 99 --session 1 {RETRIES}"), 0);
    }

    /// Returns the directory `name` of the archive, once it has `copy_count` finished copies.
    fn wait_for_archived_copies(&self, name: &str, copy_count: usize) -> PathBuf {
        let cluster_id = hex::encode(self.cluster.get_config().cluster_id);
        let path = self.directory.path().join("archive").join(cluster_id).join(name);
        lotus_testing::wait_until(|| {
            let copies = fs::read_dir(&path).into_iter().flatten().flatten();
            copies.filter(|copy| copy.path().join("log/manifest").exists()).count() == copy_count
        });
        path
    }
}

fn start_archiving_venue() -> Venue {
    Venue::start_with(&[SYMBOL], |settings| settings.archive_directory = Some("archive".into()))
}

#[track_caller]
fn restore_without_choice(backup: &Path, directory: &Path, expected_status: i32) -> String {
    run_lotus(&format!("restore --from {}", backup.display()), directory, expected_status)
}

fn restore_backup(backup: &Path, directory: &Path, expected_status: i32) -> String {
    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        directory,
        expected_status,
    )
}

#[track_caller]
fn assert_backup_refused(backup: &Path, expected: &str) {
    let verification = run_lotus("journal verify", backup, 1);
    for output in [verification, restore_backup(backup, &backup.with_extension("restored"), 1)] {
        assert!(output.contains(expected), "expected {expected:?} in {output}");
    }
}

/// Also converts the description to format 2, which has no checksum and no fingerprints.
fn edit_description(backup: &Path, edit: impl FnOnce(&mut Value)) {
    let path = backup.join("backup.json");
    let mut description: Value = lotus_admin::read_json(&path).unwrap();
    description["format_version"] = 2.into();
    description
        .as_object_mut()
        .unwrap()
        .retain(|key, _| key != "checksum" && key != "fingerprints");
    edit(&mut description);
    fs::write(path, description.to_string()).unwrap();
}

/// Cuts the journal of only `partition`, which must be the only one that its leader leads.
fn cut_partition(venue: &Venue, partition: u16) {
    let status = venue.wait_for_status(|status| {
        let leaders = status.partitions.iter().filter_map(|partition| partition.leader);
        std::collections::BTreeSet::from_iter(leaders).len() == usize::from(PARTITION_COUNT)
    });
    let client =
        venue.cluster.get_admin_client(status.partitions[usize::from(partition)].leader.unwrap());
    let request = lotus_partition::MarketRequest::CutJournal { cut_count: 0 };
    lotus_testing::wait_until(|| {
        let response: lotus_admin::MarketResponse = client.post_json("/market", &request).unwrap();
        response.partitions.iter().any(|status| status.cut_count == 1)
    });
}

fn find_copy(backup: &Path) -> PathBuf {
    let prefix = format!("partition-{}-", SYMBOL.get_partition(PARTITION_COUNT));
    let mut entries = fs::read_dir(backup).unwrap().map(Result::unwrap);
    entries.find(|entry| entry.file_name().to_string_lossy().starts_with(&prefix)).unwrap().path()
}

#[test]
fn refuses_a_backup_with_a_copy_from_an_earlier_one() {
    let venue = Venue::start();
    let stale_copy = find_copy(&venue.write_backup("first"));
    venue.trade_quantity(3);
    let backup = venue.write_backup("second");
    let copy = find_copy(&backup);
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let other_node_copy = backup.join(format!("partition-{partition}-of-3-node-9"));

    fs::rename(stale_copy, &other_node_copy).unwrap();
    assert_backup_refused(&backup, "mixes several backups");

    fs::remove_dir_all(&copy).unwrap();
    fs::rename(other_node_copy, copy).unwrap();
    assert_backup_refused(&backup, "from another backup");
}

#[test]
fn refuses_a_backup_with_a_missing_or_truncated_file() {
    let venue = Venue::start();
    let backup = venue.write_backup("backup");
    for name in ["backup.json", "reference.json", "instruments.csv", "firms.csv", "logins.csv"] {
        let path = backup.join(name);
        let text = fs::read_to_string(&path).unwrap();

        fs::remove_file(&path).unwrap();
        assert_backup_refused(&backup, name);
        fs::write(&path, text.trim_end().rsplit_once('\n').unwrap_or_default().0).unwrap();
        assert_backup_refused(&backup, name);

        fs::write(&path, text).unwrap();
    }
    run_lotus("journal verify", &backup, 0);
}

#[test]
fn refuses_a_backup_with_a_flipped_bit_in_its_description() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.set("session_rate", "54321").unwrap();
    });
    let backup = venue.write_backup("backup");
    let path = backup.join("backup.json");
    let text = fs::read_to_string(&path).unwrap();
    for (original, damaged) in [
        (": 54321", ": 14321"),
        ("\"node_count\": 3", "\"node_count\": 7"),
        ("\"format_version\": 4", "\"format_version\": 2"),
        ("\"format_version\": 4", "\"format_version\": 1"),
        ("\"fingerprints\"", "\"gingerprints\""),
        ("\"logins_file\"", "\"mogins_file\""),
        ("\"checksum\"", "\"bhecksum\""),
    ] {
        assert!(text.contains(original), "expected {original} in {text}");
        fs::write(&path, text.replace(original, damaged)).unwrap();

        assert_backup_refused(&backup, "backup.json is damaged");
    }
    fs::write(&path, text.replace('\n', "\r\n")).unwrap();
    run_lotus("journal verify", &backup, 0);
}

#[test]
fn restores_the_venue_settings_into_an_initialized_directory() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.extended_range = true);
    venue.run_command("admin set max_order_quantity=900", 0);
    let (backup, restored) =
        (venue.write_backup("backup"), venue.directory.path().join("restored"));
    run_lotus(&format!("{INIT} --set order_deadline=123ms"), &restored, 0);

    let output = restore_backup(&backup, &restored, 0);

    let actual = lotus_admin::load_cluster_config(&restored).unwrap().settings;
    let expected = lotus_admin::load_cluster_config(venue.directory.path()).unwrap().settings;
    assert_eq!(actual.format_venue_settings(), expected.format_venue_settings());
    assert_eq!(actual.order_deadline.as_millis(), 123);
    assert!(output.contains("max_order_quantity is 900 as in the backup"), "{output}");
}

#[test]
fn refuses_to_restore_into_an_unused_directory_of_the_same_cluster() {
    let (directory, machines) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let options = lotus_admin::LocalClusterOptions {
        node_count: 3,
        partition_count: Some(PARTITION_COUNT),
        settings: create_test_settings(),
        reference_data: Default::default(),
    };
    let _unused_cluster = lotus_admin::LocalCluster::create(directory.path(), &options).unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-aT").args([directory.path(), machines.path()]).status().unwrap().success());
    let venue = Venue::open(machines);

    let output = restore_backup(&venue.write_backup("backup"), directory.path(), 1);

    assert!(output.contains("belongs to the cluster that wrote the backup"), "{output}");
}

#[test]
fn restores_a_login_without_a_firm_as_revoked() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    let backup = venue.write_backup("backup");
    // Release 0.2.0 wrote this after an upgrade from 0.1.0 with a deleted firm.
    edit_description(&backup, |_| {});
    fs::write(backup.join("firms.csv"), "firm,name\n0,A\n1,B\n2,C\n").unwrap();

    restore_backup(&backup, restored.path(), 0);

    drop(venue);
    Venue::open(restored).assert_output("admin firms", 0, "\n3,Deleted firm 3,revoked");
}

#[test]
fn restores_the_archive_directory_but_no_market_data_destination() {
    let venue = Venue::start();
    let backup = venue.write_backup("backup");
    let archive_directory = venue.directory.path().join("archive");
    edit_description(&backup, |value| {
        value["settings"]["itch_line_a"] = ["239.192.0.1:9000", "127.0.0.1:9000"].into();
        value["settings"]["archive_directory"] = archive_directory.to_str().into();
        value["settings"]["rerequest_rate"] = 77.into();
    });
    for uses_init in [false, true] {
        let restored = venue.directory.path().join(format!("restored-{uses_init}"));
        if uses_init {
            let hosts = "--host 127.0.0.1 --host 127.0.0.2 --host 127.0.0.3";
            let command =
                &format!("init {hosts} --partitions 3 --set itch_line_a=239.192.0.1:9000");
            crate::common::run_lotus(command, &restored, 0);
        }

        let output = restore_backup(&backup, &restored, 0);

        let settings = lotus_admin::load_cluster_config(&restored).unwrap().settings;
        assert_eq!(settings.itch_line_a, []);
        assert!(output.contains(r#"add `itch_line_a = ["239.192.0.1:9000""#), "{output}");
        assert_eq!(settings.archive_directory.as_ref(), Some(&archive_directory));
        assert_eq!(output.contains("rerequest_rate is 5000 from"), uses_init, "{output}");
    }
}

#[test]
fn prints_the_book_of_an_instrument_that_was_listed_after_a_restore() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    drop(venue);
    let venue = Venue::open(restored);
    venue.run_command("admin phase continuous", 0);
    let symbols = (0..).map(|number| format!("N{number}").parse::<lotus_types::Symbol>().unwrap());
    let symbol = { symbols }
        .find(|symbol| {
            symbol.get_partition(PARTITION_COUNT) == SYMBOL.get_partition(PARTITION_COUNT)
        })
        .unwrap();
    venue.run_command(&format!("admin list-instrument {symbol} --tick-size 0.01 --lot-size 1"), 0);
    venue.run_command(&format!("order new buy {symbol} 7 12.34 {RETRIES}"), 0);
    venue.cluster.stop().unwrap();

    assert!(venue.run_operator_command(&format!("journal book {symbol}"), 0).contains("12.34"));
}

#[test]
fn fails_the_verification_of_an_archived_day_with_one_incomplete_copy() {
    let venue = start_archiving_venue();
    for quantity in [3, 4] {
        venue.run_command("admin phase continuous", 0);
        venue.trade_quantity(quantity);
        venue.run_operator_command("admin end-day", 0);
    }
    let day = venue.wait_for_archived_copies("day-000002", 9);
    venue.cluster.stop().unwrap();
    let paths = lotus_testing::list_files(&find_copy(&day));
    assert!(paths.len() >= 4, "{paths:?}");

    for path in paths {
        let contents = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        run_lotus("journal verify", &day, 1);
        fs::write(&path, contents).unwrap();
    }
    assert_eq!(list_trade_quantities(&day), [4]);
}

#[test]
fn exports_no_trade_that_a_later_part_of_the_day_breaks() {
    let venue = start_archiving_venue();
    venue.trade_quantity(3);
    venue.trade_quantity(4);
    for command in ["cut-journal", "break-trade AAPL 3", "end-day"] {
        venue.run_operator_command(&format!("admin {command}"), 0);
    }

    let [first_part, last_part] = ["day-000001-part-000001", "day-000001-part-000002"]
        .map(|name| venue.wait_for_archived_copies(name, 9));
    venue.cluster.stop().unwrap();

    assert_eq!(list_trade_quantities(&first_part), [4]);
    let last_piece = last_part.with_file_name("incomplete-day-000001-part-000002");
    fs::rename(&last_part, &last_piece).unwrap();
    assert_eq!(list_trade_quantities(&first_part), [4]);
    fs::rename(last_piece, &last_part).unwrap();
    let piece = first_part.with_file_name("incomplete-day-000001-part-000001");
    fs::rename(first_part, &piece).unwrap();
    assert_eq!(list_trade_quantities(&piece), [4]);
    let export_piece = || run_lotus("journal export --kind trades", &piece, 0);
    assert!(!export_piece().contains("may break"));
    for (name, expected) in [
        ("unreplayable-day-000001-part-000002-from-80", "request the break of trade AAPL#3"),
        ("moved", "may break some of these trades"),
    ] {
        fs::rename(&last_part, piece.with_file_name(name)).unwrap();
        let output = export_piece();
        assert!(output.contains(expected), "{output}");
        fs::rename(piece.with_file_name(name), &last_part).unwrap();
    }
    // A file cannot be read as a directory.
    fs::write(piece.with_file_name("incomplete-day-000001-part-000001-from-90"), "").unwrap();
    let output = run_lotus("journal export --kind trades", &piece, 0);
    assert!(output.contains("cannot be read") && output.contains("AAPL#3 was broken"), "{output}");
}

#[test]
fn reads_the_intact_partitions_of_a_day_once_beside_the_pieces_of_another() {
    let venue = start_archiving_venue();
    venue.trade_quantity(3);
    venue.run_operator_command("admin end-day", 0);
    let day = venue.wait_for_archived_copies("day-000001", 9);
    venue.cluster.stop().unwrap();
    let partition = PartitionId((SYMBOL.get_partition(PARTITION_COUNT).0 + 1) % PARTITION_COUNT);
    let pieces =
        ["", "-from-90"].map(|end| day.with_file_name(format!("incomplete-day-000001{end}")));
    for node in 0..3 {
        let name = CopyName { partition, partition_count: PARTITION_COUNT, node }.to_string();
        let piece = &pieces[usize::from(node.min(1))];
        fs::create_dir_all(piece).unwrap();
        fs::rename(day.join(&name), piece.join(&name)).unwrap();
    }

    assert_eq!(list_trade_quantities(&pieces[0]), [3]);
    let output = run_lotus("journal export --kind trades", &pieces[1], 0);
    assert!(
        output.contains("has no entries of partitions") && !output.contains("AAPL"),
        "{output}"
    );
    let error = run_lotus("journal export --kind trades", &day, 1);
    assert!(error.contains("incomplete-day-000001, which includes"), "{error}");

    // The partition now has no replayable entry of the day.
    let unreplayable_directory = day.with_file_name("unreplayable-day-000001-from-90");
    fs::remove_dir_all(&pieces[0]).unwrap();
    fs::rename(&pieces[1], &unreplayable_directory).unwrap();
    let output = run_lotus("journal export --kind trades", &day, 0);
    assert!(output.contains("cannot be replayed") && output.contains("AAPL"), "{output}");
    run_lotus("journal verify", &day, 1);
    fs::remove_dir_all(unreplayable_directory).unwrap();
    run_lotus("journal export --kind trades", &day, 1);

    // The partition has lost the whole day.
    let marker = format!("unreplayable-day-000001/lost-partition-{partition}");
    fs::create_dir_all(day.with_file_name(marker)).unwrap();
    assert_eq!(run_lotus("journal export --kind trades", &day, 0), output);
}

/// Moves the copies of the partition of `SYMBOL` from `source_day` to `target_day`, and deletes
/// those that were there.
fn replace_copies(source_day: &Path, target_day: &Path) {
    for _ in 0..3 {
        fs::remove_dir_all(find_copy(target_day)).unwrap();
    }
    for _ in 0..3 {
        let copy = find_copy(source_day);
        fs::rename(&copy, target_day.join(copy.file_name().unwrap())).unwrap();
    }
}

#[test]
fn reads_a_day_whose_partitions_were_archived_before_and_after_a_restore() {
    let (venue, restored) = (start_archiving_venue(), tempfile::tempdir().unwrap());
    venue.trade_quantity(3);
    venue.run_operator_command("admin end-day", 0);
    let old_day = venue.wait_for_archived_copies("day-000001", 9);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    venue.cluster.stop().unwrap();
    let restored = Venue::open(restored);
    let day = restored.wait_for_archived_copies("day-000001", 9);
    restored.cluster.stop().unwrap();

    replace_copies(&old_day, &day);

    assert_eq!(list_trade_quantities(&day), [3]);
    run_lotus("journal verify", &day, 0);
    let copy = fs::read_dir(old_day).unwrap().next().unwrap().unwrap();
    fs::rename(copy.path(), day.join(format!("{}0", copy.file_name().display()))).unwrap();
    assert!(run_lotus("journal verify", &day, 1).contains("more than one cluster"));
}

#[test]
fn refuses_a_day_with_partitions_of_unrelated_clusters() {
    let venues = [(); 2].map(|()| start_archiving_venue());
    venues.iter().for_each(|venue| _ = venue.run_operator_command("admin end-day", 0));
    let [other_day, day] = venues.each_ref().map(|venue| {
        let day = venue.wait_for_archived_copies("day-000001", 9);
        venue.cluster.stop().unwrap();
        day
    });

    replace_copies(&other_day, &day);

    assert!(run_lotus("journal verify", &day, 1).contains("more than one cluster"));
}

#[test]
fn reads_an_archived_day_that_was_cut_in_only_one_partition() {
    let venue = start_archiving_venue();
    venue.trade_quantity(3);
    let partition = (SYMBOL.get_partition(PARTITION_COUNT).0 + 1) % PARTITION_COUNT;
    cut_partition(&venue, partition);
    venue.run_operator_command("admin end-day", 0);
    let [day, first_part, last_part] =
        [("", 6), ("-part-000001", 3), ("-part-000002", 3)].map(|(suffix, count)| {
            venue.wait_for_archived_copies(&format!("day-000001{suffix}"), count)
        });
    venue.cluster.stop().unwrap();

    assert_eq!(list_trade_quantities(&first_part), [3]);
    assert!(list_trade_quantities(&last_part).is_empty());
    run_lotus("journal verify", &day, 0);
    assert!(run_lotus("journal export --kind trades", &day, 1).contains("read each of its parts"));
    fs::remove_dir_all(day).unwrap();
    for part in [first_part, last_part] {
        assert!(run_lotus("journal verify", &part, 1).contains("has no finished copy"));
    }
}

#[test]
fn runs_exported_commands_as_a_script_with_the_same_trades() {
    let venue = Venue::start();
    venue.trade_quantity(3);
    venue.run_command(&format!("order new sell AAPL 9 99 {RETRIES}"), 0);
    venue.run_command(&format!("order mass-cancel {RETRIES}"), 0);
    venue.run_command(&format!("order new buy AAPL 5 99 --session 1 {RETRIES}"), 0);
    venue.cluster.stop().unwrap();
    let [script, replayed] =
        ["script.csv", "replayed"].map(|name| venue.directory.path().join(name));
    fs::write(&script, venue.run_operator_command("journal export --kind commands", 0)).unwrap();

    let options = "--nodes 3 --set order_deadline=5s --set cancel_deadline=10s --set failure_timeout=1s \
                   --set election_timeout=2s";
    run_lotus(&format!("bench {options} --script {}", script.display()), &replayed, 0);

    assert_eq!(list_trade_quantities(&replayed), [3]);
}

#[test]
fn refuses_to_restore_into_a_cluster_file_with_a_joined_node() {
    let venue = Venue::start();
    let (backup, directory) = (venue.write_backup("backup"), venue.directory.path().join("new"));
    run_lotus(&INIT.replace("--host ", "--host 127.0.0.1,"), &directory, 0);
    let path = directory.join("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("\nid = 3\n", "\nid = 3\njoined = true\n")).unwrap();

    let output = restore_backup(&backup, &directory, 1);

    assert!(output.contains("lists joined nodes"), "{output}");
}

#[test]
fn imports_nothing_after_a_restore_without_the_restored_records() {
    let venue = Venue::start();
    let backup = venue.write_backup("backup");
    let [created, initialized] = ["created", "initialized"].map(|name| backup.with_file_name(name));
    run_lotus(INIT, &initialized, 0);
    for directory in [created, initialized] {
        restore_backup(&backup, &directory, 0);
        let config = lotus_admin::load_cluster_config(&directory).unwrap();
        assert!(lotus_admin::load_initial_records(&config).unwrap().is_some());

        fs::remove_file(directory.join("restored-reference.json")).unwrap();

        assert_eq!(lotus_admin::load_initial_records(&config).unwrap(), None);
    }
}

#[test]
fn imports_no_restored_records_of_another_cluster() {
    let venue = Venue::start();
    venue.run_operator_command("admin revoke-firm 1", 0);
    let backup = venue.write_backup("backup");
    let [restored, new] = ["restored", "new"].map(|name| backup.with_file_name(name));
    restore_backup(&backup, &restored, 0);
    run_lotus(INIT, &new, 0);
    let config = lotus_admin::load_cluster_config(&new).unwrap();
    let expected = lotus_admin::load_initial_records(&config).unwrap();

    let [source, target] = [restored, new].map(|path| path.join("restored-reference.json"));
    fs::copy(source, target).unwrap();

    assert_eq!(lotus_admin::load_initial_records(&config).unwrap(), expected);
}

#[test]
fn locks_or_revokes_what_a_newer_logins_file_changes_at_the_first_start_after_a_restore() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    let replace_secret = |session: u32, name: &str| {
        let path = venue.directory.path().join(name);
        let command = format!("admin replace-secret {session} --secret-file {}", path.display());
        venue.run_command(&command, 0);
    };
    replace_secret(0, "deleted.secret");
    replace_secret(1, "leaked.secret");
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    replace_secret(1, "current.secret");
    let text = fs::read_to_string(&venue.cluster.get_config().logins_file).unwrap();
    let rows = text.split_inclusive('\n').filter(|row| !row.starts_with("0,"));
    drop(venue);

    fs::write(restored.path().join("logins.csv"), String::from_iter(rows)).unwrap();

    Venue::open(restored).assert_output(
        "admin logins",
        0,
        "\n0,0,revoked\n1,1,locked\n2,2,active\n",
    );
}

#[test]
fn refuses_the_secrets_of_a_backup_that_a_newer_logins_file_replaces_or_omits() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    let read_logins = || fs::read_to_string(&venue.cluster.get_config().logins_file).unwrap();
    let (outdated_text, path) = (read_logins(), restored.path().join("logins.csv"));
    let secret_file = venue.directory.path().join("new.secret");
    venue
        .run_command(&format!("admin replace-secret 1 --secret-file {}", secret_file.display()), 0);
    let omit_row = |text: &str, prefix: &str| {
        String::from_iter(text.split_inclusive('\n').filter(|row| !row.starts_with(prefix)))
    };
    let text = omit_row(&read_logins(), "0,");
    drop(venue);
    fs::write(&path, &text).unwrap();
    let venue = Venue::open(restored);

    for (prefix, status, expected) in [
        ("1,", 0, "session 1 is in the file, but locked in the venue"),
        ("0,", 0, "session 0 is in the file, but revoked in the venue"),
    ] {
        let outdated_row = outdated_text.lines().find(|row| row.starts_with(prefix)).unwrap();
        fs::write(&path, omit_row(&text, prefix) + outdated_row).unwrap();

        let output = venue.run_operator_command("admin apply-files --confirm", status);

        assert!(output.contains(expected), "{output}");
    }
    let logins = venue.run_operator_command("admin logins", 0);
    assert!(
        logins.lines().any(|row| row.starts_with("0,") && row.ends_with(",revoked")),
        "{logins}"
    );

    // The revocation alone would not keep the old secret out once the login is restored.
    let secret_file = venue.directory.path().join("restored.secret");
    venue
        .run_command(&format!("admin replace-secret 0 --secret-file {}", secret_file.display()), 0);
    let outdated_row = outdated_text.lines().find(|row| row.starts_with("0,")).unwrap();
    fs::write(&path, text + outdated_row).unwrap();
    let output = venue.run_operator_command("admin apply-files --confirm", 1);
    assert!(output.contains("no file changes the secret of session 0"), "{output}");
}

#[test]
fn keeps_a_replaced_secret_out_of_the_first_start_after_a_restore() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    let outdated_file = fs::read(&venue.cluster.get_config().logins_file).unwrap();
    let secret_file = venue.directory.path().join("new.secret");
    venue
        .run_command(&format!("admin replace-secret 1 --secret-file {}", secret_file.display()), 0);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    drop(venue);

    fs::write(restored.path().join("logins.csv"), outdated_file).unwrap();

    let venue = Venue::open(restored);
    venue.assert_output("admin apply-files --confirm", 0, "session 1 is in the file, but locked");
    venue.assert_output("order status AAPL 1 --session 1", 1, "the secret is wrong");
}

/// Returns a backup after which session 1 got a new secret and session 2 was revoked.
fn change_logins_after_backup(venue: &Venue) -> std::path::PathBuf {
    let directory = venue.directory.path();
    for session in [1, 2] {
        let path = directory.join(format!("old-{session}.secret"));
        lotus_config::write_secret(&path, &venue.get_credentials(session).secret).unwrap();
    }
    venue.run_command(&format!("order new buy AAPL 10 99 --order-id 1 --session 1 {RETRIES}"), 0);
    let backup = venue.write_backup("backup");
    let secret_file = directory.join("new.secret");
    venue
        .run_command(&format!("admin replace-secret 1 --secret-file {}", secret_file.display()), 0);
    for command in ["revoke-login 2", "add-firm 7 Seven", "write-files"] {
        venue.run_command(&format!("admin {command}"), 0);
    }
    backup
}

#[test]
fn locks_a_login_that_the_original_logins_file_has_changed_since_the_backup() {
    let (original, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    let backup = change_logins_after_backup(&original);
    let directory = original.directory.path().display();

    let output = restore_backup(&backup, restored.path(), 0);

    assert!(output.contains("session 1, session 2: locked"), "{output}");
    let venue = Venue::open(restored);
    for (session, name) in [(1, "old-1"), (1, "new"), (2, "old-2")] {
        let login = format!("--session {session} --secret-file {directory}/{name}.secret");
        venue.assert_output(&format!("order status AAPL 1 {login}"), 1, "the secret is wrong");
    }
    let secret_file = format!("--secret-file {directory}/third.secret");
    venue.run_command(&format!("admin replace-secret 1 {secret_file}"), 0);
    venue.assert_output(&format!("order status AAPL 1 --session 1 {secret_file}"), 0, "10 open");
}

#[test]
fn keeps_the_files_that_the_operator_gave_to_init_and_names_their_differences() {
    let venue = Venue::start();
    let backup = change_logins_after_backup(&venue);
    let (directory, restored) = (venue.directory.path().display(), backup.with_file_name("new"));
    run_lotus(
        &format!("{INIT} --firms {directory}/firms.csv --logins {directory}/logins.csv"),
        &restored,
        0,
    );
    fs::remove_file(&venue.cluster.get_config().logins_file).unwrap();
    let config = lotus_admin::load_cluster_config(&restored).unwrap();
    let read_files =
        || [&config.firms_file, &config.logins_file].map(|path| fs::read(path).unwrap());
    let expected_files = read_files();

    let output = restore_backup(&backup, &restored, 0);

    for expected in ["session 1: locked", "session 2: revoked", "firm 7: added"] {
        assert!(output.contains(expected), "{output}");
    }
    assert!(read_files() == expected_files && !output.contains("instrument"), "{output}");
    let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();
    assert_eq!(find_hashes(&records, [1, 2]), [Some(Some(SecretHashes::LOCKED)), Some(None)]);
}

#[test]
fn revokes_a_firm_that_either_the_backup_or_the_firms_file_has_revoked() {
    let venue = Venue::start();
    // The limits give firm 1 a record in the backup, besides its row.
    for command in ["set-limits 1 --max-order-quantity 5", "revoke-firm 2"] {
        venue.run_operator_command(&format!("admin {command}"), 0);
    }
    let backup = venue.write_backup("backup");
    for command in ["revoke-firm 0", "revoke-firm 1", "restore-firm 2", "write-files"] {
        venue.run_operator_command(&format!("admin {command}"), 0);
    }
    venue.assert_output("admin apply-files", 0, "The files agree");
    let (directory, restored) = (venue.directory.path().display(), backup.with_file_name("new"));
    let files = format!("--firms {directory}/firms.csv --logins {directory}/logins.csv");
    run_lotus(&format!("{INIT} {files}"), &restored, 0);

    let output = restore_backup(&backup, &restored, 0);

    assert!(output.contains("firm 0, firm 1: revoked"), "{output}");
    let config = lotus_admin::load_cluster_config(&restored).unwrap();
    let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();
    let revoked_ids = records.iter().filter_map(|record| match record {
        ReferenceRecord::Firm(id, firm) if firm.is_revoked => Some(id.0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(revoked_ids), [0, 1, 2]);
}

#[test]
fn keeps_revocations_and_delistings_after_the_backup_without_write_files() {
    let venue = Venue::start_with(&[SYMBOL, "MSFT".parse().unwrap()], |_| {});
    let backup = venue.write_backup("backup");
    for command in ["revoke-login 1", "revoke-firm 2", "delist-instrument AAPL"] {
        venue.run_operator_command(&format!("admin {command}"), 0);
    }
    let directory = venue.directory.path().display();
    let files = ["instruments", "firms", "logins"].map(|it| format!("--{it} {directory}/{it}.csv"));
    let [with_files, without_files] = ["with", "without"].map(|name| backup.with_file_name(name));
    run_lotus(&format!("{INIT} {}", files.join(" ")), &with_files, 0);

    let output = restore_backup(&backup, &with_files, 0);
    assert!(output.contains("instrument AAPL"), "{output}");
    restore_backup(&backup, &without_files, 0);

    for restored in [with_files, without_files] {
        let config = lotus_admin::load_cluster_config(&restored).unwrap();
        let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();
        let [kept, revoked] = find_hashes(&records, [0, 1]).map(Option::unwrap);
        assert_eq!(kept, Some(SecretHashes::compute(&venue.get_credentials(0).secret)));
        assert!(revoked.is_none_or(|hashes| hashes == SecretHashes::LOCKED), "{restored:?}");
        let is_revoked =
            |it: &_| matches!(it, ReferenceRecord::Firm(FirmId(2), firm) if firm.is_revoked);
        assert!(records.iter().any(is_revoked), "{restored:?}");
    }
}

#[test]
fn asks_about_the_logins_if_no_file_shows_the_revocations_after_the_backup() {
    let venue = Venue::start();
    let (backup, config) = (venue.write_backup("backup"), venue.cluster.get_config());
    for session in 0..4 {
        venue.run_operator_command(&format!("admin revoke-login {session}"), 0);
    }
    let [empty_file, created, initialized] =
        ["empty.csv", "created", "initialized"].map(|name| backup.with_file_name(name));
    fs::rename(&config.logins_file, &empty_file).unwrap();
    let files =
        format!("--firms {} --logins {}", config.firms_file.display(), empty_file.display());
    run_lotus(&format!("{INIT} {files}"), &initialized, 0);
    let backup_hashes = {
        let rows = lotus_config::read_login_rows(&backup.join("logins.csv"), None, |_| None);
        let lotus_config::Credential::Hashes(bytes) = rows.unwrap()[1].credential else { panic!() };
        SecretHashes::from_bytes(bytes)
    };

    for (directory, choice, expected) in
        [(&created, "keep", backup_hashes), (&initialized, "lock", SecretHashes::LOCKED)]
    {
        let output = restore_without_choice(&backup, directory, 1);
        assert!(output.contains("logins were revoked"), "{output}");

        let command = format!("restore --from {} --unconfirmed-logins {choice}", backup.display());
        run_lotus(&command, directory, 0);
        let config = lotus_admin::load_cluster_config(directory).unwrap();
        let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();
        // The directory's empty file is replaced, so that no login loses its orders.
        assert_eq!(find_hashes(&records, [1, 1])[0], Some(Some(expected)));
    }
}

#[test]
fn does_not_trust_original_files_that_lack_a_revocation_with_another_directory() {
    let (venue, operator_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    for entry in fs::read_dir(venue.directory.path()).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_file() {
            fs::copy(entry.path(), operator_directory.path().join(entry.file_name())).unwrap();
        }
    }
    let backup = venue.write_backup("backup");
    run_lotus("admin revoke-login 1", operator_directory.path(), 0);
    let [created, initialized, trusted] =
        ["created", "initialized", "trusted"].map(|name| backup.with_file_name(name));
    let directory = venue.directory.path().display();
    let init = format!("{INIT} --firms {directory}/firms.csv --logins {directory}/logins.csv");
    run_lotus(&init, &initialized, 0);
    run_lotus(&init, &trusted, 0);

    for directory in [&created, &initialized] {
        let output = restore_without_choice(&backup, directory, 1);
        assert!(output.contains("no file shows which firms and logins were revoked"), "{output}");
    }
    let output = restore_backup(&backup, &trusted, 0);
    assert!(output.contains("which the restore cannot verify"), "{output}");

    for restored in [created, initialized] {
        let command = format!("restore --from {} --unconfirmed-logins lock", backup.display());
        run_lotus(&command, &restored, 0);
        let config = lotus_admin::load_cluster_config(&restored).unwrap();
        let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();
        assert_eq!(find_hashes(&records, [0, 1]), [Some(Some(SecretHashes::LOCKED)); 2]);
    }
}

fn find_hashes(
    records: &[ReferenceRecord],
    sessions: [u32; 2],
) -> [Option<Option<SecretHashes>>; 2] {
    sessions.map(|expected| {
        records.iter().find_map(|record| match record {
            ReferenceRecord::Login(session, login) if session.0 == expected => Some(login.hashes),
            _ => None,
        })
    })
}

#[test]
fn revokes_or_delists_the_rows_that_the_files_omit_after_a_restore() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    venue.run_operator_command("admin set-limits 1 --max-order-quantity 5", 0);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    let config = lotus_admin::load_cluster_config(restored.path()).unwrap();
    let mut files = lotus_admin::ReferenceFiles::load(&config).unwrap();
    let firms = Vec::from_iter(files.firms.as_mut().unwrap().drain(..2).map(|firm| firm.id));
    let logins = files.logins.as_mut().unwrap().extract_if(.., |row| firms.contains(&row.firm));
    let mut keys = Vec::from_iter(logins.map(|row| format!("session {}", row.session)));
    assert!(!keys.is_empty());
    let instrument = &mut files.instruments.as_mut().unwrap()[0];
    let symbol = std::mem::replace(&mut instrument.symbol, "OTHER".parse().unwrap());
    keys.extend(firms.iter().map(|firm| format!("firm {firm}")));
    keys.push(format!("instrument {symbol}"));
    files.store_files(&config).unwrap();

    let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();

    let mut directory = lotus_admin::Directory::default();
    directory.extend(records.into_iter().rev());
    let inactive = directory.iterate_records().filter(|record| !directory.is_active(record));
    let mut inactive_keys = Vec::from_iter(inactive.map(|record| record.get_key().to_string()));
    inactive_keys.sort();
    keys.sort();
    assert_eq!(inactive_keys, keys);
}

/// Calls `edit` on the rows of the logins file of the restored cluster in `directory`.
fn edit_logins(directory: &Path, edit: impl FnOnce(&mut Vec<LoginRow>)) -> ClusterConfig {
    let config = lotus_admin::load_cluster_config(directory).unwrap();
    let mut files = lotus_admin::ReferenceFiles::load(&config).unwrap();
    edit(files.logins.as_mut().unwrap());
    files.store_files(&config).unwrap();
    config
}

#[test]
fn compares_the_logins_file_for_the_sessions_of_a_revoked_firm_after_a_restore() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    for session in [1, 2] {
        let path = venue.directory.path().join(format!("{session}.secret"));
        let command = format!("admin replace-secret {session} --secret-file {}", path.display());
        venue.run_operator_command(&command, 0);
        venue.run_operator_command(&format!("admin revoke-firm {session}"), 0);
    }
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    let secret = lotus_config::generate_secret();
    let config = edit_logins(restored.path(), |rows| {
        rows[2].credential = lotus_config::Credential::Secret(secret);
        rows.remove(1);
    });

    let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();

    assert_eq!(find_hashes(&records, [1, 2]), [Some(None), Some(Some(SecretHashes::LOCKED))]);
}

#[test]
fn refuses_a_row_that_gives_a_session_of_the_backup_to_another_firm() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    let config = edit_logins(restored.path(), |rows| rows[1].firm = FirmId(2));

    let error = lotus_admin::load_initial_records(&config).unwrap_err().to_string();

    assert!(error.contains("session 1 has firm 2, but belongs to firm 1"), "{error}");
}

#[test]
fn refuses_a_row_that_gives_a_session_of_the_backup_a_risk_group() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    let group = lotus_types::RiskGroupId(7);
    let config = edit_logins(restored.path(), |rows| rows[1].permissions.risk_group = group);

    let error = lotus_admin::load_initial_records(&config).map(drop).unwrap_err().to_string();

    assert!(error.contains("session 1 has risk_group 7, but has risk_group 0"), "{error}");
}

#[test]
fn applies_the_new_name_of_a_firm_with_limits() {
    let venue = Venue::start();
    venue.run_operator_command("admin set-limits 2 --max-order-quantity 5", 0);
    let backup = venue.write_backup("backup");
    let (config, restored) = (venue.cluster.get_config(), backup.with_file_name("new"));
    let (firms, text) = (backup.with_file_name("new.csv"), fs::read_to_string(&config.firms_file));
    fs::write(&firms, text.unwrap().replace("Firm 2", "Renamed")).unwrap();
    let files = format!("--firms {} --logins {}", firms.display(), config.logins_file.display());
    run_lotus(&format!("{INIT} {files}"), &restored, 0);

    let output = restore_backup(&backup, &restored, 0);

    assert!(output.contains("firm 2: as in the files"), "{output}");
    let config = lotus_admin::load_cluster_config(&restored).unwrap();
    let records = lotus_admin::load_initial_records(&config).unwrap().unwrap();
    assert!(records.iter().any(|record| {
        matches!(record, ReferenceRecord::Firm(_, firm) if firm.name == "Renamed" && firm.limits.is_some())
    }));
}

#[test]
fn states_the_cluster_version_of_a_backup_and_refuses_a_later_one() {
    let venue = Venue::start();
    let backup = venue.write_backup("backup");

    edit_description(&backup, |description| {
        assert_eq!(description["cluster_version"], lotus_types::MAX_CLUSTER_VERSION);
        description["cluster_version"] = (lotus_types::MAX_CLUSTER_VERSION + 1).into();
    });

    assert_backup_refused(&backup, "use the release that wrote the backup");
}

#[test]
fn restores_no_more_replicas_than_the_nodes_can_hold() {
    let venue = Venue::start();
    let backup = venue.write_backup("backup");
    edit_description(&backup, |description| description["settings"]["replicas"] = 5.into());
    let [initialized, created] = ["initialized", "created"].map(|name| backup.with_file_name(name));
    run_lotus(INIT, &initialized, 0);

    let [output, _] = [&initialized, &created].map(|it| restore_backup(&backup, it, 0));

    let configs = [initialized, created].map(|it| lotus_admin::load_cluster_config(&it).unwrap());
    assert_eq!(configs.map(|it| (it.settings.replicas, it.nodes.len())), [(3, 3), (5, 5)]);
    assert!(output.contains("replicas stays 3"), "{output}");
}

#[test]
fn refuses_a_row_that_gives_a_revoked_session_of_the_backup_to_another_firm() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    venue.run_operator_command("admin revoke-login 1", 0);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    let config = edit_logins(restored.path(), |rows| {
        rows.push(LoginRow { session: lotus_types::SessionId(1), firm: FirmId(2), ..rows[0] });
    });

    let error = lotus_admin::load_initial_records(&config).map(drop).unwrap_err().to_string();

    assert!(error.contains("session 1 has firm 2, but belongs to firm 1"), "{error}");
}

#[test]
fn adds_no_new_firm_with_an_id_that_only_a_partition_knows() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    venue.trade_quantity(3);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    drop(venue);
    let config = edit_logins(restored.path(), |rows| rows.retain(|row| row.firm != FirmId(1)));
    let original_files = lotus_admin::ReferenceFiles::load(&config).unwrap();
    let mut files = lotus_admin::ReferenceFiles::load(&config).unwrap();
    let firms = files.firms.as_mut().unwrap();
    let former_firm = firms.remove(firms.iter().position(|row| row.id == FirmId(1)).unwrap());
    files.store_files(&config).unwrap();
    // As after a forced recovery, the control group then lacks the firm.
    fs::write(restored.path().join("restored-reference.json"), "[]").unwrap();
    let venue = Venue::open(restored);

    let output = venue.run_operator_command("admin add-firm 1 Other", 1);

    assert!(output.contains("belongs to a firm whose record is lost"), "{output}");
    original_files.store_files(&config).unwrap();
    let mut command = crate::common::create_command("admin add-firm 1");
    command.arg(former_firm.name).arg("--dir").arg(venue.directory.path());
    crate::common::capture_output(&mut command, 0);
}

#[test]
fn adds_a_login_that_only_a_partition_knows_for_no_other_firm() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    venue.trade_quantity(3);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    drop(venue);
    edit_logins(restored.path(), |rows| _ = rows.remove(1));
    // Release 0.2.0 wrote this. As after a forced recovery, the control group then lacks the login.
    fs::write(restored.path().join("restored-reference.json"), "[]").unwrap();
    let venue = Venue::open(restored);
    let path = venue.directory.path().join("new.secret");
    let command = format!("admin add-login 1 --secret-file {} --firm", path.display());

    let output = venue.run_operator_command(&format!("{command} 2"), 1);

    assert!(output.contains("session 1 has traded for firm 1"), "{output}");
    // During an election, only the check after the commit reaches the partition.
    if !output.contains("is committed") {
        venue.run_operator_command(&format!("{command} 1"), 0);
    }
}

#[test]
fn keeps_the_trades_of_a_login_that_only_a_partition_knows_in_its_risk_group() {
    let (venue, restored) = (Venue::start(), tempfile::tempdir().unwrap());
    let lost_login = venue.add_client_login(8, "--risk-group 1");
    venue.run_command(&format!("order new sell AAPL 3 99 {lost_login} {RETRIES}"), 0);
    venue.run_command(&format!("order new buy AAPL 3 99 --session 1 {RETRIES}"), 0);
    restore_backup(&venue.write_backup("backup"), restored.path(), 0);
    drop(venue);
    edit_logins(restored.path(), |rows| rows.retain(|row| row.session.0 != 8));
    // As after a forced recovery, the control group then lacks the login.
    fs::write(restored.path().join("restored-reference.json"), "[]").unwrap();
    let venue = Venue::open(restored);
    let [secret, trades] = ["new.secret", "trades.csv"].map(|it| venue.directory.path().join(it));

    let command =
        format!("admin add-login 8 --firm 0 --risk-group 2 --secret-file {}", secret.display());
    let output = venue.run_operator_command(&command, 1);

    assert!(output.contains("session 8 has traded for firm 0 in risk group 1"), "{output}");
    for (session, risk_group, expected) in [(21, 1, "1 row"), (22, 2, "0 rows")] {
        let login = venue.add_client_login(session, &format!("--risk-group {risk_group}"));
        let command = format!("trade-file {} --day 1 {login}", trades.display());
        venue.assert_output(&command, 0, expected);
    }
}
