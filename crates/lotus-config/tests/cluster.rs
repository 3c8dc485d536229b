//! Creating, loading and validating a cluster directory.

use lotus_config::*;
use lotus_types::{FirmId, Instrument, Price, Quantity, SessionId};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

fn create_reference_data(login_count: u32) -> ReferenceData {
    let symbol = "ACME".parse().unwrap();
    let create_login = |index| Login {
        session: SessionId(index),
        firm: FirmId(7),
        secret: generate_secret(),
        permissions: Default::default(),
    };
    ReferenceData {
        reference_prices: Default::default(),
        instruments: vec![Instrument {
            symbol,
            tick_size: Price(12_500),
            lot_size: Quantity(1000),
        }],
        firms: vec![Firm::new(FirmId(7), "=Müller, \"Söhne\"")],
        logins: (0..login_count).map(create_login).collect(),
    }
}

fn create_cluster(directory: &Path, data: &ReferenceData) -> Result<ClusterConfig, ConfigError> {
    let addresses = [7000, 7010, 7020]
        .map(|port| std::array::from_fn(|offset| ([127, 0, 0, 1], port + offset as u16).into()));
    create_cluster_files(
        directory,
        12,
        lotus_config::Founding::new(&addresses),
        &Settings::default(),
        data,
        |_, _| Ok(()),
    )
}

/// Creates a cluster, replaces the first `old` in one of its files, and returns the load error.
fn load_with_edit(file_name: &str, old: &str, new: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let config = create_cluster(directory.path(), &create_reference_data(2)).unwrap();
    let path = directory.path().join(file_name);
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(old), "{old:?} is not in {text}");
    fs::write(&path, text.replacen(old, new, 1)).unwrap();
    let result = ClusterConfig::load(&config.path).and_then(|config| config.load_reference_data());
    result.unwrap_err().to_string().replace(&format!("{}/", directory.path().display()), "")
}

#[test]
fn loads_what_it_created_with_sixty_thousand_logins() {
    let directory = tempfile::tempdir().unwrap();
    let data = create_reference_data(60_000);
    let config = create_cluster(directory.path(), &data).unwrap();

    assert_eq!(config.load_reference_data().unwrap(), data);
    assert_eq!(config.nodes[2].data_directory, directory.path().join("node-2/data"));
    assert_ne!(config.peer_secret.current, config.admin_secret.current);
    assert!(fs::read_to_string(&config.firms_file).unwrap().contains("\"'=Müller"));
}

#[test]
fn gives_a_restored_cluster_the_version_of_this_release() {
    let directory = tempfile::tempdir().unwrap();
    let path = create_cluster(directory.path(), &create_reference_data(1)).unwrap().path;
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("initial_version =", "# initial_version =")).unwrap();

    ClusterConfig::load(&path).unwrap().mark_restored().unwrap();

    let actual = ClusterConfig::load(&path).unwrap().initial_version;
    assert_eq!(actual, lotus_types::MAX_CLUSTER_VERSION);
}

#[test]
fn refuses_to_replace_an_existing_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_cluster(directory.path(), &create_reference_data(1)).unwrap();

    let error = create_cluster(directory.path(), &create_reference_data(1)).unwrap_err();

    assert!(error.to_string().contains("cluster.toml: the file already exists"), "{error}");
    assert_eq!(ClusterConfig::load(&config.path).unwrap(), config);
}

#[test]
fn selects_a_node_by_node_file_or_by_id() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_cluster(directory.path(), &create_reference_data(1)).unwrap();
    let node_file = get_node_file(directory.path(), 1);
    let load_node = |path: &Path, node_id| {
        ClusterConfig::load_node(path, node_id)
            .map(|(config, node_id)| (config.cluster_id, node_id))
    };

    assert_eq!(load_node(&node_file, None), Ok((config.cluster_id, 1)));
    assert_eq!(load_node(&config.path, Some(2)), Ok((config.cluster_id, 2)));
    for (path, node_id, expected) in [
        (&node_file, Some(2), "configures node 1, but --node is 2"),
        (&config.path, None, "--node must select"),
        (&config.path, Some(3), "the cluster has nodes 0 to 2"),
    ] {
        let actual = load_node(path, node_id).unwrap_err().to_string();
        assert!(actual.contains(expected), "expected {expected:?}, got {actual:?}");
    }
}

#[test]
fn names_the_line_and_cause_of_each_cluster_file_error() {
    for (old, new, expected) in [
        ("partition_count", "partitions", "2: unknown field `partitions`"),
        ("count = 12", "count = 0", "2: partition_count 0 is not in 1..=1024"),
        ("cluster_id = \"", "cluster_id = \"x", "1: cluster_id must be 32 hexadecimal digits"),
        ("[settings]", "[settings]\ndeadline = 1", "12: unknown field `deadline`"),
        ("[settings]", "[settings]\norder_deadline = 5", "12: 5 is not a duration"),
        ("[settings]", "[settings]\nfailure_timeout = \"1us\"", "11: failure_timeout 1µs must be"),
        ("[settings]", "[settings]\njournal_segment_size = \"16MB\"", "11: journal_segment_size"),
        ("zone = 1", "zone = 1\nrack = 2", "28: unknown field `rack`"),
        ("zone = 2", "zone = 1", "13: matching nodes must span 3 zones, but span 2"),
        ("\"matching\", ", "", "13: matching nodes must span 3 zones"),
        ("id = 1", "id = 0", "25: node 0: the id is used twice"),
        ("id = 2", "id = 3", "37: node 3: ids must count from 0 without gaps"),
        (
            ":7011",
            ":7002",
            "25: node 1: order_address 127.0.0.1:7002 is also node 0's feed_address",
        ),
        (":7011", ":7010", "25: node 1: order_address 127.0.0.1:7010 is also its peer_address"),
        ("127.0.0.1:7011", "0.0.0.0:7011", "25: node 1: order_address 0.0.0.0:7011 must be"),
        ("node-1/data", "node-0/data", "25: node 1: data_directory is also that of node 0"),
    ] {
        let (actual, expected) =
            (load_with_edit("cluster.toml", old, new), format!("cluster.toml:{expected}"));
        assert!(actual.starts_with(&expected), "expected {expected:?}, got {actual:?}");
    }
}

#[test]
fn names_the_line_and_cause_of_each_reference_data_error() {
    for (file_name, old, new, expected) in [
        ("instruments.csv", "ACME", "ACME,1,1\nACME", "3: symbol ACME is already on line 2"),
        ("instruments.csv", "1.25", "0", "2: tick_size 0.00 is not in"),
        ("instruments.csv", "1000", "0", "2: lot_size 0 is not in"),
        ("instruments.csv", "1000", "1000\nTotal,1.25,1000", "3: the row is the sum"),
        ("firms.csv", "\n7,", "\n7,A\n7,", "3: firm 7 is already on line 2"),
        ("logins.csv", "\n1,7,", "\n0,7,", "3: session 0 is already on line 2"),
        ("logins.csv", "\n1,7,", "\n1,8,", "3: firm 8 is not in the firms file"),
        ("logins.csv", "\n1,7,", "\n5,7,\n1,7,", "3: secret: the value is empty"),
        ("logins.csv", "\n1,7,", "\n1,7,0", "3: secret: a secret must be 64 hexadecimal digits"),
    ] {
        let (actual, expected) =
            (load_with_edit(file_name, old, new), format!("{file_name}:{expected}"));
        assert!(actual.starts_with(&expected), "expected {expected:?}, got {actual:?}");
    }
}

#[test]
fn hides_a_secret_in_the_wrong_column_or_key() {
    let secret = "c0ffee12".repeat(8);
    for (file_name, old, new) in [
        ("logins.csv", "\n1,7,", format!("\n{secret},7,")),
        ("cluster.toml", "peer.secret", secret.clone()),
        ("cluster.toml", "\"peer.secret\"", secret.clone()),
        ("cluster.toml", "count = 12", format!("count = \"{secret}\"")),
        ("admin.secret", "\n", secret.clone()),
    ] {
        let message = load_with_edit(file_name, old, &new);
        assert!(message.starts_with(file_name) && !message.contains("c0ffee12"), "{message}");
    }
}

#[test]
fn refuses_secret_files_that_others_can_read() {
    for file_name in ["peer.secret", "admin.secret", "logins.csv"] {
        let directory = tempfile::tempdir().unwrap();
        let config = create_cluster(directory.path(), &create_reference_data(1)).unwrap();
        fs::set_permissions(directory.path().join(file_name), PermissionsExt::from_mode(0o640))
            .unwrap();

        let result =
            ClusterConfig::load(&config.path).and_then(|config| config.load_reference_data());

        let message = result.unwrap_err().to_string();
        assert!(message.contains(file_name) && message.contains("mode 0640"), "{message}");
    }
}

#[test]
fn updates_settings_and_keeps_comments() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_cluster(directory.path(), &create_reference_data(1)).unwrap();
    fs::write(&config.path, format!("# Note\n{}", fs::read_to_string(&config.path).unwrap()))
        .unwrap();
    let overrides = [
        "durability=written",
        "order_deadline=20ms",
        "busy_poll=true",
        "journal_segment_size=2MiB",
    ];
    let mut settings = config.settings.clone();
    settings.apply_overrides(&overrides.map(|text| text.parse().unwrap())).unwrap();

    update_settings(&config, &settings).unwrap();
    update_settings(&config, &Settings { journal_segment_size: 1, ..settings }).unwrap_err();

    let expected = Settings {
        durability: Durability::Written,
        order_deadline: Duration::from_millis(20),
        busy_poll: true,
        journal_segment_size: 2 << 20,
        ..Settings::default()
    };
    assert_eq!(ClusterConfig::load(&config.path).unwrap().settings, expected);
    assert!(fs::read_to_string(&config.path).unwrap().starts_with("# Note\n"));
}

#[test]
fn rejects_invalid_overrides() {
    for (text, expected) in [
        ("durability", "expected KEY=VALUE"),
        ("durabilty=written", "unknown field `durabilty`, expected one of `durability`"),
        ("durability=fast", "expected `synced` or `written`"),
        ("order_deadline=0ms", "is not a duration"),
    ] {
        let actual = text.parse::<SettingOverride>().unwrap_err().to_string();
        assert!(actual.contains(expected), "expected {expected:?}, got {actual:?}");
    }
}

#[test]
fn names_the_cause_of_an_unusable_certificate_without_quoting_its_key() {
    let create_tls_cluster = |directory: &Path| {
        let config = create_cluster(directory, &create_reference_data(1)).unwrap();
        assert_eq!(config.get_tls_options().ca_file, None);
        update_settings(&config, &Settings { force_tls: true, ..Settings::default() }).unwrap()
    };
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [config, other] = [0, 1].map(|index| create_tls_cluster(directories[index].path()));
    let (node, now) = (&config.nodes[0], std::time::SystemTime::now());
    let assert_error = |node, time, expected: &str| {
        let actual = config.load_tls_server(node, time).unwrap_err().to_string();
        assert!(actual.contains(expected), "{actual}");
    };
    let get_key_file = |node_id| config.get_certificate_file(node_id).with_extension("key");
    assert!(config.load_tls_server(node, now).unwrap().is_some());

    assert_error(node, now + Duration::from_hours(826 * 24), "expired");
    let moved_node = NodeConfig { feed_address: "127.0.0.2:1".parse().unwrap(), ..node.clone() };
    assert_error(&moved_node, now, "not valid for name");
    fs::copy(other.get_ca_file(), config.get_ca_file()).unwrap();
    assert_error(node, now, "UnknownIssuer");
    let key = fs::read_to_string(get_key_file(0)).unwrap();
    assert!(config.issue_certificate(0, &[node.peer_address.ip()].into(), &[]).is_err());
    assert!(key == fs::read_to_string(get_key_file(0)).unwrap());
    fs::copy(get_key_file(1), get_key_file(0)).unwrap();
    assert_error(node, now, "KeyMismatch");
    fs::write(get_key_file(0), key.replace('\n', " ")).unwrap();
    assert_error(node, now, "node-0.key: expected an unencrypted private key in PEM format");
    fs::set_permissions(get_key_file(0), fs::Permissions::from_mode(0o640)).unwrap();
    assert_error(node, now, "chmod 600");
}

#[test]
fn rejects_market_data_lines_that_cannot_work() {
    for (settings, expected) in [
        ("itch_line_a = '239.1.1.1'", "\"239.1.1.1\" is not an address and port"),
        ("itch_line_a = ['239.1.1.1:65530']", "the port must be in 1..=65524"),
        ("itch_line_b = '192.0.2.1:9000'", "node 0 cannot reach it from its itch_address"),
        (
            "itch_line_a = '239.1.1.1:9000'\nnative_v2_line_a = '239.1.1.1:9011'",
            "overlaps native_v2_line_a",
        ),
        ("rerequest_sources = ['10.0.0.0/33']", "is not an address or a network"),
    ] {
        let error =
            load_with_edit("cluster.toml", "[settings]", &format!("[settings]\n{settings}"));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn refuses_a_file_with_more_instruments_than_the_limit() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let rows = (0..=lotus_types::MAX_INSTRUMENT_COUNT).map(|index| format!("S{index},1,1\n"));
    fs::write(&file, format!("symbol,tick_size,lot_size\n{}", String::from_iter(rows))).unwrap();

    let error = lotus_config::read_instruments(file.path()).unwrap_err().to_string();

    assert!(error.contains("2000002") && error.contains("limit of 2000000 instruments"), "{error}");
    assert_eq!(lotus_config::read_venue_instruments(file.path()).unwrap().0.len(), 2_000_001);
}

#[test]
fn generates_secrets_for_a_logins_file_without_that_column() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "Session;Firm\n1;7\n").unwrap();
    let (firms, secret) = (create_reference_data(0).firms, generate_secret());

    let logins = read_logins(file.path(), &firms, || Some(secret)).unwrap();

    assert_eq!(
        logins,
        [Login { session: SessionId(1), firm: FirmId(7), secret, permissions: Default::default() }]
    );
    let error = read_logins(file.path(), &firms, || None).unwrap_err().to_string();
    assert!(error.ends_with("2: secret: the header lacks this column"), "{error}");
}

#[test]
fn reads_the_hashes_file_only_where_the_logins_file_is_absent() {
    let (directory, data) = (tempfile::tempdir().unwrap(), create_reference_data(1));
    let config = create_cluster(directory.path(), &data).unwrap();
    let row = LoginRow::from(data.logins[0]);
    let hashed_row = LoginRow { credential: Credential::Hashes([7; 64]), ..row };
    fs::write(config.get_login_hashes_file(), format_login_rows(&[hashed_row])).unwrap();

    assert_eq!(config.load_login_rows(None, |_| None).unwrap(), [row]);
    fs::remove_file(&config.logins_file).unwrap();
    assert_eq!(config.load_login_rows(None, |_| None).unwrap(), [hashed_row]);
}

#[test]
fn tells_to_save_a_workbook_as_csv() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for contents in [&b"PK\x03\x04\x14\0\x06\0"[..], b"\xD0\xCF\x11\xE0\xA1\xB1\x1A\xE1"] {
        fs::write(&file, contents).unwrap();
        let error = read_instruments(file.path()).unwrap_err().to_string();
        assert!(error.ends_with("save the sheet as CSV UTF-8"), "{error}");
    }
}

#[test]
fn refuses_only_columns_that_resemble_a_missing_optional_one() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (instruments, firms, logins) = (0, 1, 2);
    for (table, header, expected) in [
        (instruments, "symbol,tick_size,lot_size,ref_price", Some("reference_price")),
        (instruments, "symbol,tick_size,lot_size,Referance Pirce", Some("reference_price")),
        (instruments, "symbol,tick_size,lot_size,ref_price,reference_price", None),
        (instruments, "symbol,tick_size,lot_size,ref,price,strike_price,currency,isin", None),
        (firms, "firm,name,revoked", Some("is_revoked")),
        (firms, "firm,name,id,notes,is_active", None),
        (logins, "session,firm,secret,role", Some("roles")),
        (logins, "session,firm,secret,group", Some("risk_group")),
        (logins, "session,firm,secret,notes,owner,desk", None),
    ] {
        fs::write(&file, format!("{header}\n")).unwrap();
        let mut paths = [None; 3];
        paths[table] = Some(file.path());

        let error = lotus_config::check_ignored_columns(paths).err().map(|error| error.to_string());

        assert_eq!(error.is_some(), expected.is_some(), "{header}: {error:?}");
        if let Some((error, column)) = error.zip(expected) {
            assert!(error.contains(&format!("rename it to {column},")), "{error}");
        }
    }
}
