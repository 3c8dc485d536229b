//! How commands keep the operator's files current, and what `lotus admin apply-files` reads in them.

use crate::common::{capture_output, create_command, run_lotus};
use crate::reference_data::{edit_file, remove_row};
use crate::venue::*;
use std::fs;

impl Venue {
    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name)).unwrap()
    }
}

#[test]
fn updates_spreadsheet_files_and_keeps_their_layout() {
    let venue = Venue::start();
    edit_file(&venue, "logins.csv", |text| text.replace(',', ";"));
    let instruments = "\u{feff}Listings\nLot Size;Note;Symbol;Tick Size\n1;\"a;b\";AAPL;0,01\n";
    edit_file(&venue, "instruments.csv", |_| instruments.to_owned());
    edit_file(&venue, "firms.csv", |text| text.replace(',', "\t").replace("firm", "\"Firm\""));
    let secret_file = venue.directory.path().join("new.secret");

    venue
        .run_command(&format!("admin replace-secret 1 --secret-file {}", secret_file.display()), 0);
    venue.run_command(
        "admin list-instrument NEW --tick-size 1.125 --lot-size 5 --reference-price 9",
        0,
    );
    venue.run_command("admin add-firm 7 Seven", 0);

    venue.assert_output("admin apply-files", 0, "The files agree");
    assert!(
        venue.read_file("logins.csv").contains(&format!("\n1;1;{}", venue.read_file("new.secret")))
    );
    assert_eq!(
        venue.read_file("instruments.csv"),
        "\u{feff}Listings\nLot Size;Note;Symbol;Tick Size;reference_price\n\
         1;\"a;b\";AAPL;0,01;\n5;;NEW;1,1250;9,00\n"
    );
}

#[test]
fn revokes_a_deleted_login_of_a_revoked_firm() {
    let venue = Venue::start();
    venue.run_command("admin revoke-firm 2", 0);
    edit_file(&venue, "logins.csv", |text| remove_row(text, "2,"));

    venue.run_command("admin apply-files --confirm", 0);
    venue.run_command("admin restore-firm 2", 0);

    venue.assert_output("admin logins", 0, "\n2,2,revoked\n");
}

#[test]
fn names_the_rows_of_delisted_and_revoked_records_without_applying_them() {
    let venue = Venue::start();
    let paths = ["instruments.csv", "logins.csv"].map(|name| venue.directory.path().join(name));
    let old_files = paths.map(|path| (std::fs::read(&path).unwrap(), path));
    venue.run_command("admin delist-instrument AAPL", 0);
    venue.run_command("admin revoke-login 2", 0);
    venue.assert_output("admin apply-files", 0, "The files agree");
    old_files.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());

    let output = venue.run_command("admin apply-files --confirm", 0);

    for expected in ["ignore: instrument AAPL", "ignore: session 2", "The other rows agree"] {
        assert!(output.contains(expected), "{output}");
    }
    venue.assert_output("admin logins", 0, "\n2,2,revoked\n");
}

#[test]
fn generates_a_secret_only_for_a_new_session() {
    let venue = Venue::start();
    edit_file(&venue, "logins.csv", |_| "session,firm\n0,0\n1,1\n2,2\n3,3\n9,3\n".to_owned());

    venue.run_command("admin apply-files --confirm", 0);

    venue.connect_client(1, 0);
    venue.run_command(&format!("order new buy AAPL 1 99 --session 9 {RETRIES}"), 0);
    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn updates_the_login_hashes_when_it_applies_the_logins() {
    let venue = Venue::start();
    let config = venue.cluster.get_config();
    lotus_admin::ReferenceFiles::load(config).unwrap().write_login_hashes(config).unwrap();
    edit_file(&venue, "logins.csv", |text| {
        format!("{}9,1,{}\n", remove_row(text, "2,"), "ab".repeat(32))
    });

    venue.run_command("admin apply-files --confirm", 0);

    fs::remove_file(&config.logins_file).unwrap();
    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn refuses_a_row_of_totals_but_not_a_listed_instrument_of_that_name() {
    let venue = Venue::start();
    let [instruments, backup, restored] =
        ["instruments.csv", "backup", "restored"].map(|name| venue.directory.path().join(name));
    edit_file(&venue, "instruments.csv", |text| format!("{text}TOTAL,0.01,1\n"));
    venue.assert_output("admin apply-files", 1, "is the sum of the rows above");
    let init = format!(
        "init --host 127.0.0.1 --set development=true --instruments {}",
        instruments.display()
    );
    assert!(run_lotus(&init, &restored, 1).contains("is the sum of the rows above"));

    venue.run_command("admin list-instrument TOTAL --tick-size 0.01 --lot-size 1", 0);

    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        &restored,
        0,
    );
    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn adds_joined_nodes_to_a_rewritten_cluster_file_and_reports_a_file_without_its_node() {
    let venue = Venue::start();
    let stale_text = venue.read_file("cluster.toml");
    let (addresses, _reservation) = lotus_admin::reserve_addresses().unwrap();
    let mut nodes = lotus_admin::NodeAdministration::new(venue.cluster.get_config().clone());
    nodes.add_node(addresses, None, &[lotus_config::Role::Gateway], None).unwrap();
    let cluster = lotus_admin::LocalCluster::open(venue.directory.path()).unwrap();
    let cluster = cluster.with_executable(crate::common::LOTUS);
    cluster.start_node(3).unwrap();
    cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();

    for command in ["set price_band=10%", "write-files", "apply-files --confirm"] {
        edit_file(&venue, "cluster.toml", |_| stale_text.clone());
        venue.wait_for_status(|status| {
            status.nodes[3].warnings.iter().any(|warning| warning.contains("could not start again"))
        });

        venue.run_command(&format!("admin {command}"), 0);

        let mut check = create_command("node --check --config node-3/node.toml");
        capture_output(check.current_dir(&venue.directory), 0);
    }
}

#[test]
fn refuses_a_replaced_secret_from_an_export_for_a_revoked_login() {
    let venue = Venue::start();
    let directory = venue.directory.path().display();
    fs::write(format!("{directory}/export.json"), venue.run_command("admin export-reference", 0))
        .unwrap();
    venue.run_command(&format!("admin replace-secret 3 --secret-file {directory}/new.secret"), 0);
    venue.run_command("admin revoke-login 3", 0);

    venue.assert_output(
        &format!("admin import-reference {directory}/export.json"),
        0,
        "another secret for session 3, which was not imported",
    );

    venue.assert_output("admin logins", 0, "\n3,3,revoked\n");
}

#[test]
fn names_a_logins_file_that_is_a_link_without_a_target() {
    let venue = Venue::start();
    let path = &venue.cluster.get_config().logins_file;
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("../moved/logins.csv", path).unwrap();
    let replacement = format!("admin replace-secret 3 --secret-file {}.secret", path.display());

    for command in [&replacement, "admin apply-files", "admin write-files"] {
        let output = venue.run_operator_command(command, 0);
        assert!(output.contains("../moved/logins.csv is missing"), "{output}");
    }
}

#[test]
fn adds_the_missing_row_of_a_new_logins_firm() {
    let venue = Venue::start();
    venue.run_command("admin add-firm 7 Seven", 0);
    edit_file(&venue, "firms.csv", |text| remove_row(text, "7,"));

    venue.add_login(70, 7);

    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn rejects_an_imported_record_that_changes_a_secret() {
    use lotus_access::{LoginRecord, ReferenceChange, ReferenceRecord, SecretHashes};
    let venue = Venue::start();
    let hashes = Some(SecretHashes::compute(&lotus_config::generate_secret()));
    let login =
        LoginRecord { firm: lotus_types::FirmId(1), hashes, permissions: Default::default() };
    let change = ReferenceChange::Import(ReferenceRecord::Login(lotus_types::SessionId(1), login));

    let result =
        lotus_admin::commit_reference_changes(venue.cluster.get_config(), &[change], TIMEOUT);

    assert!(result.unwrap_err().to_string().contains("only `lotus admin replace-secret`"));
    venue.connect_client(1, 0);
}

#[test]
fn imports_an_export_of_format_3_with_replaced_secrets() {
    let venue = Venue::start();
    let path = venue.directory.path().join("export.json");
    let records = r#"[{"retired_secrets": [1, [[1, 2, 3, 4, 5, 6, 7, 8]]]},
        {"firm": [7, {"name": "Seven", "is_revoked": false, "limits": null}]}]"#;
    fs::write(&path, records).unwrap();

    venue.run_command(&format!("admin import-reference {}", path.display()), 0);

    venue.assert_output("admin firms", 0, "\n7,Seven,active,");
}

#[test]
fn trims_the_name_of_a_new_firm_as_the_firms_file_does() {
    let venue = Venue::start();
    let mut command = create_command("admin add-firm 7");

    capture_output(command.args([" Seven ", "--dir"]).arg(venue.directory.path()), 0);

    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn imports_no_files_with_a_login_that_has_no_secret() {
    let directory = tempfile::tempdir().unwrap();
    let options = lotus_admin::LocalClusterOptions {
        node_count: 3,
        partition_count: Some(1),
        settings: create_test_settings(),
        reference_data: lotus_config::ReferenceData {
            firms: vec![lotus_config::Firm::new(lotus_types::FirmId(1), "One")],
            ..Default::default()
        },
    };
    let cluster = lotus_admin::LocalCluster::create(directory.path(), &options).unwrap();
    let config = cluster.get_config();
    fs::write(&config.logins_file, "session,firm,secret\n9,1,\n").unwrap();

    let error = lotus_admin::load_initial_records(config).map(drop).unwrap_err();

    assert!(format!("{error:#}").contains("secret: the value is empty"), "{error:#}");
}

#[test]
fn refuses_a_misspelled_optional_column_in_a_new_file() {
    let venue = Venue::start();
    let instruments = "symbol,tick_size,lot_size,ref_price\nAAPL,0.01,1,9\n";
    edit_file(&venue, "instruments.csv", |_| instruments.to_owned());
    let mut init = create_command(
        "init --dir new --host 127.0.0.1,127.0.0.1,127.0.0.1 --instruments instruments.csv",
    );

    let [_, init_output] = capture_output(init.current_dir(&venue.directory), 1);

    for output in [init_output, venue.run_operator_command("admin apply-files --confirm", 1)] {
        assert!(output.contains(r#""ref_price" would have no effect; rename it"#), "{output}");
    }
}

#[test]
fn names_the_ignored_columns_of_every_file() {
    let venue = Venue::start();
    let instruments = "Listings\n;symbol;tick_size;strike;lot_size;Price Band\n0;AAPL;0,01;9;1;5\n";
    edit_file(&venue, "instruments.csv", |_| instruments.to_owned());
    edit_file(&venue, "firms.csv", |text| text.replacen('\n', ",max_order_quantity\n", 1));
    edit_file(&venue, "logins.csv", |text| text.replacen('\n', ",revoked\n", 1));
    let mut init = create_command(
        "init --dir new --host 127.0.0.1,127.0.0.1,127.0.0.1 --instruments instruments.csv \
         --firms firms.csv --logins logins.csv",
    );

    let [_, init_output] = capture_output(init.current_dir(&venue.directory), 0);

    for output in [init_output, venue.run_operator_command("admin apply-files", 0)] {
        for expected in [
            r#"instruments.csv:2: ignoring the columns ["strike", "Price Band"]; only symbol, "#,
            r#"firms.csv:1: ignoring the columns ["max_order_quantity"]"#,
            r#"logins.csv:1: ignoring the columns ["revoked"]"#,
        ] {
            assert!(output.contains(expected), "{output}");
        }
    }
}
