//! What operators write: CSV tables, scripts, the cluster file, arguments and admin requests.

use crate::samples::{INSTRUMENT, get_address};
use lotus_access::ReferenceChange;
use lotus_admin::NodeFault;
use lotus_bench::SCRIPT_COLUMNS;
use lotus_bench::fault::ScheduledFault;
use lotus_config::{
    ClusterConfig, ConfigError, Firm, ReferenceData, SettingOverride, Settings,
    create_cluster_files, read_firms, read_instruments, read_logins,
};
use lotus_days::TradingCalendar;
use lotus_node::{NodeStatus, OperatorCommand};
use lotus_partition::{MarketRequest, TradeQuery};
use lotus_types::{FirmId, Price, Quantity, Secret, Symbol, Timestamp};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, str};
use tempfile::TempDir;

const SECRET_HEX: &str = "00112233445566778899aabbccddeeff00112233445566778899aabbccddeeff";

thread_local! {
    /// A temporary directory with a valid cluster, and the cluster's configuration.
    static CLUSTER: (TempDir, ClusterConfig) = {
        let directory = tempfile::tempdir().unwrap();
        let addresses = [0, 16, 32].map(|first| std::array::from_fn(|port| get_address(first + port as u16)));
        let data = ReferenceData { instruments: vec![INSTRUMENT], ..ReferenceData::default() };
        let settings = Settings::default();
        let config = create_cluster_files(directory.path(), 3, lotus_config::Founding::new(&addresses), &settings, &data, |_, _| {
            Ok::<_, ConfigError>(())
        });
        (directory, config.unwrap())
    };
}

fn write_input(input: &[u8]) -> PathBuf {
    let path = CLUSTER.with(|(directory, _)| directory.path().join("input"));
    fs::write(&path, input).unwrap();
    path
}

/// Returns the value, or asserts that the error names a file beside `path` and prints no secret.
fn check_result<T>(path: &Path, result: Result<T, ConfigError>) -> Option<T> {
    let directory = path.parent().unwrap().display().to_string();
    let check_error = |error: &ConfigError| {
        let text = error.to_string();
        assert!(text.starts_with(&directory) && !text.contains(SECRET_HEX), "{text}");
    };
    result.inspect_err(check_error).ok()
}

fn assert_unique<K: Ord>(keys: impl ExactSizeIterator<Item = K>) {
    assert_eq!(keys.len(), keys.collect::<BTreeSet<_>>().len(), "a key is repeated");
}

/// Reads the input as each reference table. Accepted rows are unique and in range.
pub fn check_tables(input: &[u8]) -> bool {
    let path = write_input(input);
    let (instruments, prices) = check_result(&path, read_instruments(&path)).unwrap_or_default();
    assert_unique(instruments.iter().map(|instrument| instrument.symbol));
    for instrument in &instruments {
        assert!((Price(1)..=Price::MAX).contains(&instrument.tick_size), "{instrument:?}");
        assert!((Quantity(1)..=Quantity::MAX).contains(&instrument.lot_size), "{instrument:?}");
        assert_ne!(prices.get(&instrument.symbol), Some(&Price(0)));
    }
    let firms = check_result(&path, read_firms(&path)).unwrap_or_default();
    assert_unique(firms.iter().map(|firm| firm.id));
    let known_firms = [Firm::new(FirmId(1), "Firm")];
    let logins = check_result(&path, read_logins(&path, &known_firms, || None)).unwrap_or_default();
    assert_unique(logins.iter().map(|login| login.session));
    assert!(logins.iter().all(|login| login.firm == FirmId(1)), "{logins:?}");
    instruments.len() + firms.len() + logins.len() > 0
}

pub fn create_table_seeds() -> Vec<Vec<u8>> {
    let utf16 = "\u{feff}firm\tname\r\n1\tMüller\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    vec![
        "symbol,tick_size,lot_size\nACME,0.01,100\nBOLT,1.25,\"1,000,000\"\n".into(),
        "symbol,tick_size,lot_size,reference_price\nACME,0.01,1,20.50\nBOLT,1,1,\n".into(),
        "Title\n\nlot_size;symbol;tick_size\n100;ACME;0,01\n".into(),
        "\u{feff}firm,name\r\n1,\"A, \"\"B\"\"\"\r\n2,'=C\r\n".into(),
        format!("session,firm,secret\n1,1,{SECRET_HEX}\n").into(),
        utf16.collect(),
    ]
}

pub fn check_script(input: &[u8]) -> bool {
    let path = write_input(input);
    check_result(&path, lotus_bench::check_script(&path)).is_some()
}

pub fn create_script_seeds() -> Vec<Vec<u8>> {
    let rows = "0,4,1,new,1,,ACME,B,1000,5,day\n0,9,2,connect,,,,,,,\n10,4,1,replace,1,2,ACME,B,1100,7,\n\
                20,4,1,cancel,2,,ACME,B,,,\n30,9,2,new,1,,BOLT,S,,3,fok\n40,9,2,disconnect,,,,,,,\n";
    vec![format!("{}\n{rows}", SCRIPT_COLUMNS.join(",")).into()]
}

/// An accepted cluster has consecutive node ids, and settings that survive a round trip.
pub fn check_cluster_file(input: &[u8]) -> bool {
    // Loading opens the files that the input names. They must be in the temporary directory.
    let Ok(text) = str::from_utf8(input) else { return false };
    let is_confined = |(key, value): (&String, &toml::Value)| {
        !key.ends_with("_file")
            || value.as_str().is_none_or(|name| !name.contains('/') && name != "..")
    };
    if text
        .trim_start_matches('\u{feff}')
        .parse()
        .is_ok_and(|table: toml::Table| !table.iter().all(is_confined))
    {
        return false;
    }
    let Ok((config, _)) = ClusterConfig::load_node(&write_input(input), Some(0)) else {
        return false;
    };
    assert!(
        config.partition_count > 0 && config.nodes.iter().zip(0..).all(|(node, id)| node.id == id),
        "{config:?}"
    );
    assert_settings_round_trip(&config.settings);
    for time in [0, 1 << 60, u64::MAX].map(Timestamp) {
        if let Some(schedule) = &config.settings.schedule
            && let Some((date, hours)) = schedule.find_day(schedule.get_date(time))
        {
            assert!(date >= schedule.get_date(time), "{date} precedes {time}");
            assert!(hours.get_start_time() < hours.end_time, "{hours:?}");
        }
    }
    true
}

fn assert_settings_round_trip(settings: &Settings) {
    assert_eq!(toml::from_str(&toml::to_string(settings).unwrap()).as_ref(), Ok(settings));
}

pub fn create_cluster_file_seeds() -> Vec<Vec<u8>> {
    let text = CLUSTER.with(|(_, config)| fs::read_to_string(&config.path).unwrap());
    let mut table: toml::Table = text.parse().unwrap();
    table.insert("cluster_id".to_owned(), SECRET_HEX[..32].into());
    let mut settings = Settings::default();
    let schedule = "{ time_zone = 'Europe/London', open = '08:00', close = '16:30', \
                    trading_days = ['mon'], holidays = [2027-12-27] }";
    settings.set("schedule", schedule).unwrap();
    table.insert("settings".to_owned(), toml::Value::try_from(settings).unwrap());
    let node_file = format!("cluster_file = \"{}\"\nnode = 0\n", lotus_config::CLUSTER_FILE_NAME);
    vec![table.to_string().into(), node_file.into()]
}

/// Parses the input as each kind of command-line value, and parses what that value prints.
pub fn check_argument(input: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(input) else { return false };
    let fault = text.parse().ok().map(|fault: ScheduledFault| {
        // Printing may round a duration, so only the target is compared.
        let printed: ScheduledFault = fault.to_string().parse().unwrap();
        assert_eq!(printed.fault.target, fault.fault.target);
    });
    let setting = text.parse().ok().map(|SettingOverride { key, value }| {
        let mut settings = Settings::default();
        // A key inside a table is valid only together with the others.
        assert!(settings.set(&key, &value).is_ok() || key.contains('.'));
        assert_settings_round_trip(&settings);
    });
    let price = Price::parse_decimal(text)
        .ok()
        .map(|price| assert_eq!(Price::parse_decimal(&price.format_decimal()), Ok(price)));
    let symbol = text.parse().ok().map(|symbol: Symbol| assert_eq!(symbol.to_string(), text));
    let secret = text
        .parse()
        .ok()
        .map(|secret: Secret| assert_eq!(secret.expose_hex().parse().ok(), Some(secret)));
    fault.or(setting).or(price).or(symbol).or(secret).is_some()
}

pub fn create_argument_seeds() -> Vec<Vec<u8>> {
    let faults = [
        "12.5:slow-disk=50:standby=A:B:3",
        "1:kill:all",
        "2:delay=0.5:link=ACME",
        "3:wipe:zone=1:2",
    ];
    let mut seeds: Vec<Vec<u8>> =
        faults.into_iter().chain(["101.25", "BTC/USD", SECRET_HEX]).map(Vec::from).collect();
    let settings = toml::Table::try_from(Settings::default()).unwrap();
    seeds.extend(
        settings
            .iter()
            .map(|(key, value)| format!("{key}={}", value.to_string().trim_matches('"')).into()),
    );
    seeds
}

fn check_json<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
    let normalize =
        |bytes: &[u8]| serde_json::to_vec(&serde_json::from_slice::<T>(bytes).ok()?).ok();
    normalize(input).inspect(|bytes| assert_eq!(normalize(bytes).as_ref(), Some(bytes))).is_some()
}

/// The operator's requests and a status response survive a round trip.
pub fn check_admin_json(input: &[u8]) -> bool {
    check_json::<NodeFault>(input)
        || check_json::<MarketRequest>(input)
        || check_json::<NodeStatus>(input)
        || check_json::<OperatorCommand>(input)
        || check_json::<ReferenceChange>(input)
        || check_json::<TradeQuery>(input)
}

pub fn create_admin_json_seeds() -> Vec<Vec<u8>> {
    let faults = [
        r#"{"kind":"set_blocked_peers","inbound":[1],"outbound":[1,2]}"#,
        r#"{"kind":"set_peer_delays","delays":[]}"#,
        r#"{"kind":"set_sync_delay","delay_us":50000}"#,
        r#"{"kind":"crash_process","target":{"instrument":"ACME"}}"#,
        r#"{"kind":"clear"}"#,
        r#"{"command_id":1,"action":{"kill_switch":{"firm":2,"is_engaged":true}}}"#,
        r#"{"add_firm":[7,"Seven"]}"#,
        r#"{"day_number":1,"firm":null,"after_index":0}"#,
    ];
    let status = serde_json::to_vec(&crate::node::start_cluster().1[0].get_status([])).unwrap();
    let market_request = r#"{"type":"resume","symbol":"ACME","auction_ms":500}"#.into();
    faults.map(Vec::from).into_iter().chain([status, market_request]).collect()
}
