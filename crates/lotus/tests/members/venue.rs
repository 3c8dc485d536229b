//! The cluster of one test, and functions that trade on it.

use lotus_admin::ClusterStatus;
use lotus_admin::{LocalCluster, LocalClusterOptions};
use lotus_client::*;
use lotus_config::{Firm, Login, ReferenceData, Settings, generate_secret};
use lotus_testing::retry_until_ok;
use lotus_types::*;
use std::time::Duration;
use tempfile::TempDir;

pub use lotus_testing::TIMEOUT;

/// Makes `lotus order` outlast a failover or a recovery.
pub const RETRIES: &str = "--retries 1000";
pub const SYMBOL: Symbol = Symbol(*b"AAPL\0\0\0\0");
pub const PARTITION_COUNT: u16 = 3;
/// Sessions 0 to 3 belong to the firms with the same ids.
const SESSION_COUNT: u32 = 4;

pub struct Venue {
    pub cluster: LocalCluster,
    logins: Vec<Login>,
    pub directory: TempDir,
}

impl Venue {
    /// Starts a cluster that lists [`SYMBOL`] with a tick of 0.01, and waits until it trades.
    pub fn start() -> Self {
        Self::start_with(&[SYMBOL], |_| {})
    }

    /// Like [`start`](Self::start), with other symbols and settings.
    pub fn start_with(symbols: &[Symbol], adjust_settings: impl FnOnce(&mut Settings)) -> Self {
        Self::start_with_logins(SESSION_COUNT, symbols, adjust_settings)
    }

    /// Like [`start_with`](Self::start_with), with `login_count` sessions and firms.
    pub fn start_with_logins(
        login_count: u32,
        symbols: &[Symbol],
        adjust_settings: impl FnOnce(&mut Settings),
    ) -> Self {
        let (cluster, directory) = Self::create_cluster(login_count, symbols, adjust_settings);
        Self::start_cluster(cluster, directory)
    }

    /// Like [`start`](Self::start), with the cluster version of the previous release.
    pub fn start_before_finalization(adjust_settings: impl FnOnce(&mut Settings)) -> Self {
        let (cluster, directory) = Self::create_cluster(SESSION_COUNT, &[SYMBOL], adjust_settings);
        let path = cluster.get_config().path.clone();
        drop(cluster);
        let [old, new] =
            [MIN_CLUSTER_VERSION, MAX_CLUSTER_VERSION].map(|it| format!("initial_version = {it}"));
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&new, &old)).unwrap();
        Self::open(directory)
    }

    fn create_cluster(
        login_count: u32,
        symbols: &[Symbol],
        adjust_settings: impl FnOnce(&mut Settings),
    ) -> (LocalCluster, TempDir) {
        let create_login = |id| Login {
            session: SessionId(id),
            firm: FirmId(id),
            secret: generate_secret(),
            permissions: Default::default(),
        };
        let create_firm = |id| Firm::new(FirmId(id), format!("Firm {id}"));
        let logins: Vec<_> = (0..login_count).map(create_login).collect();
        let create_instrument =
            |&symbol| Instrument { symbol, tick_size: Price(100), lot_size: Quantity(1) };
        let mut settings = create_test_settings();
        adjust_settings(&mut settings);
        let options = LocalClusterOptions {
            node_count: 3,
            partition_count: Some(PARTITION_COUNT),
            settings,
            reference_data: ReferenceData {
                reference_prices: Default::default(),
                instruments: symbols.iter().map(create_instrument).collect(),
                firms: (0..login_count).map(create_firm).collect(),
                logins,
            },
        };
        let directory = tempfile::tempdir().unwrap();
        (LocalCluster::create(directory.path(), &options).unwrap(), directory)
    }

    /// Starts the stopped cluster in `directory`, and waits until it trades.
    pub fn open(directory: TempDir) -> Self {
        Self::start_cluster(LocalCluster::open(directory.path()).unwrap(), directory)
    }

    fn start_cluster(cluster: LocalCluster, directory: TempDir) -> Self {
        let logins = cluster.get_config().load_reference_data().unwrap().logins;
        let cluster = cluster.with_executable(env!("CARGO_BIN_EXE_lotus"));
        cluster.start().unwrap();
        cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
        Self { cluster, logins, directory }
    }

    #[track_caller]
    pub fn wait_for_status(&self, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        retry_until_ok(|| {
            let status = ClusterStatus::fetch(self.cluster.get_config(), TIMEOUT);
            if condition(&status) { Ok(status) } else { Err(format!("{:?}", status.partitions)) }
        })
    }

    pub fn wait_until_replicated(&self) -> ClusterStatus {
        self.wait_for_status(|status| status.is_trading && status.is_replicated())
    }

    pub fn get_credentials(&self, session: usize) -> Credentials {
        Credentials { session: self.logins[session].session, secret: self.logins[session].secret }
    }

    /// Returns options for a session that uses only the gateway of `node`.
    pub fn create_session_options(&self, session: usize, node: usize) -> SessionOptions {
        let gateway = self.cluster.get_config().nodes[node].order_address;
        let options = SessionOptions::new([gateway], self.get_credentials(session));
        let tls = self.cluster.get_config().get_tls_options();
        SessionOptions { tls, login_timeout: Duration::from_secs(5), ..options }
    }

    pub fn connect_client(&self, session: usize, node: usize) -> Client {
        Client::connect(self.create_session_options(session, node), None, TIMEOUT).unwrap()
    }

    pub fn connect_subscriber(&self) -> Subscriber {
        let addresses = self.cluster.get_config().list_feed_addresses();
        let options = SubscriberOptions::new(addresses, self.get_credentials(0));
        let tls = self.cluster.get_config().get_tls_options();
        Subscriber::connect(SubscriberOptions { tls, ..options }, TIMEOUT).unwrap()
    }
}

/// A busy test machine must cause neither refusals nor failovers.
pub fn create_test_settings() -> Settings {
    Settings {
        threads: Some(3),
        order_deadline: Duration::from_secs(5),
        cancel_deadline: Duration::from_secs(10),
        failure_timeout: Duration::from_secs(1),
        election_timeout: Duration::from_secs(2),
        journal_segment_size: 1 << 20,
        ..Settings::default()
    }
}

pub fn create_order(order_id: u64, side: Side, quantity: u64, price: &str) -> Action {
    Action::New {
        order_id: OrderId(order_id),
        side,
        price: Some(Price::parse_decimal(price).unwrap()),
        quantity: Quantity(quantity),
        time_in_force: TimeInForce::Day,
        options: OrderOptions::NONE,
    }
}

/// Submits `action` until it is journaled, and returns its report.
pub fn submit_action(client: &mut Client, action: Action) -> Report {
    retry_until_ok(|| match client.submit(SYMBOL, action, TIMEOUT).unwrap() {
        Outcome::Report(report) => Ok(report),
        Outcome::Invalid(reason) => panic!("{action:?} is invalid: {reason}"),
        outcome => Err(format!("{action:?} got {outcome:?}")),
    })
}

/// Returns the next report that is not the outcome of a `submit`.
pub fn receive_report(client: &mut Client) -> Report {
    loop {
        match client.receive(TIMEOUT).unwrap().expect("no report arrived") {
            SessionEvent::Report { report, .. } => return report,
            SessionEvent::Anomaly(anomaly) => panic!("{anomaly}"),
            _ => {}
        }
    }
}
