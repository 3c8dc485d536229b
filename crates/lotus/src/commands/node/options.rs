//! Translates the configuration into the options of each layer.

use anyhow::{Context, Result};
use lotus_access::{AddressBook, MemberAddresses};
use lotus_config::{ClusterConfig, Durability, Role, Settings};
use lotus_driver::{DriverOptions, NodeTls};
use lotus_feed::MoldOptions;
use lotus_journal::StoreOptions;
use lotus_node::NodeOptions;
use lotus_options::{MarketOptions, ProtectionOptions, RulesParser, VenueOptions, VenueRules};
use lotus_placement::ControlOptions;
use lotus_replication::ReplicaOptions;
use lotus_runtime::RuntimeOptions;
use lotus_tls::TlsClient;
use lotus_transport::{ClusterId, ClusterOptions, DetectorOptions};
use lotus_types::NodeId;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// The log may grow to at least this many segments before the node stops.
const MIN_SEGMENT_LIMIT: u64 = 16;
const RENEWAL_PERIOD: Duration = Duration::from_hours(90 * 24);

fn generate_seed<const N: usize>() -> Result<[u8; N]> {
    let mut seed = [0; N];
    getrandom::fill(&mut seed).context("cannot read the system's random number generator")?;
    Ok(seed)
}

pub fn create_node_options(
    config: &ClusterConfig,
    node_id: u16,
    thread_count: usize,
) -> Result<NodeOptions> {
    let (settings, node) = (&config.settings, &config.nodes[usize::from(node_id)]);
    let loader_config = config.clone();
    settings.describe_removed_settings().iter().for_each(|message| tracing::warn!("{message}"));
    let admin_secret = &config.admin_secret;
    Ok(NodeOptions {
        site_secrets: Vec::from_iter(
            [admin_secret.previous, Some(admin_secret.current), admin_secret.next]
                .into_iter()
                .flatten(),
        ),
        thread_count,
        cluster: ClusterOptions {
            node: NodeId(node_id),
            cluster_id: ClusterId(config.cluster_id),
            secret: config.peer_secret.current.0,
            other_secrets: config.peer_secret.iterate_accepted().skip(1).map(|it| it.0).collect(),
            random_seed: generate_seed()?,
            addresses: config.nodes.iter().map(|node| node.peer_address).collect(),
            placement: lotus_admin::compute_placement(config),
            detector: DetectorOptions {
                heartbeat_interval: settings.peer_heartbeat_interval,
                failure_timeout: settings.failure_timeout,
                order_deadline: settings.order_deadline,
            },
        },
        control: ControlOptions {
            heal_delay: settings.heal_delay,
            balance_threshold: settings.balance_threshold.into(),
            initial_version: config.initial_version,
            ..ControlOptions::default()
        },
        replica: ReplicaOptions {
            election_timeout: settings.election_timeout,
            leader_return_delay: settings.leader_return_delay,
            ..ReplicaOptions::default()
        },
        venue: VenueOptions {
            order_deadline: settings.order_deadline,
            cancel_deadline: settings.cancel_deadline,
            session_heartbeat_interval: settings.session_heartbeat_interval,
            ..VenueOptions::default()
        },
        archive_directory: get_archive_directory(config),
        rules_parser: RulesParser::new(parse_rules),
        address_book: AddressBook {
            configured_nodes: config.nodes.iter().map(get_member_addresses).collect(),
            parse_description: |text| Some(get_member_addresses(&serde_json::from_str(text).ok()?)),
        },
        fix_address: node.fix_address,
        mold: MoldOptions {
            itch_lines: [settings.itch_line_a.clone(), settings.itch_line_b.clone()],
            native_lines: [settings.native_v2_line_a.clone(), settings.native_v2_line_b.clone()],
            multicast_ttl: settings.multicast_ttl,
            rerequest_sources: settings.rerequest_sources.clone(),
            rerequest_rate: settings.rerequest_rate,
        },
        feed_addresses: config.nodes.iter().map(|node| node.feed_address).collect(),
        load_initial_records: Rc::new(move || {
            for warning in lotus_admin::ReferenceFiles::describe_ignored_columns(&loader_config) {
                tracing::warn!("{warning}");
            }
            let records = lotus_admin::load_initial_records(&loader_config);
            if loader_config.is_restored && matches!(records, Ok(None)) {
                tracing::warn!(
                    "this node imports no reference data, because a CSV file or this cluster's \
                     restored-reference.json is missing; the first start after a restore waits for \
                     a node that has them"
                );
            }
            records.map_err(|error| format!("{error:#}"))
        }),
    })
}

/// Returns the directory of this cluster's archived days, if the node writes any.
pub fn get_archive_directory(config: &ClusterConfig) -> Option<std::path::PathBuf> {
    let directory = config.path.with_file_name(config.settings.archive_directory.as_ref()?);
    Some(directory.join(ClusterId(config.cluster_id).to_string()))
}

fn get_member_addresses(node: &lotus_config::NodeConfig) -> MemberAddresses {
    let order_address = node.has_role(Role::Gateway).then_some(node.order_address);
    MemberAddresses { order_address, itch_address: node.itch_address }
}

/// Venue settings come from `text`, which the control group stores, and never from the node's file.
pub fn parse_rules(text: &str) -> Result<VenueRules, String> {
    let settings =
        Settings::default().with_venue_settings(text).map_err(|error| error.to_string())?;
    Ok(VenueRules {
        replica_count: Some(settings.replicas.into()),
        retention: lotus_options::RetentionPolicy {
            retained_day_count: settings.retained_days,
            discards_unarchived_days: settings.discard_unarchived_days,
        },
        protection: ProtectionOptions {
            cancel_on_disconnect: settings.cancel_on_disconnect,
            disconnect_grace_period: settings.disconnect_grace_period,
            risk_limits: settings.get_risk_limits(),
            rate_limits: settings.get_rate_limits(),
        },
        market: MarketOptions {
            rules: settings.get_trading_rules(),
            work_limits: lotus_types::WorkLimits {
                max_fill_count: settings.max_fills_per_order,
                ..lotus_types::WorkLimits::STANDARD
            },
            imbalance_interval: settings.imbalance_interval,
            calendar: settings.schedule.map(|schedule| Arc::new(schedule) as _),
        },
    })
}

pub fn create_store_options(settings: &Settings) -> StoreOptions {
    let (defaults, segment_size) = (StoreOptions::default(), settings.journal_segment_size);
    StoreOptions {
        durability: match settings.durability {
            Durability::Synced => lotus_journal::Durability::Synced,
            Durability::Written => lotus_journal::Durability::Written,
        },
        segment_size,
        max_log_size: defaults.max_log_size.max(segment_size.saturating_mul(MIN_SEGMENT_LIMIT)),
        disk_warning_size: settings.disk_warning_size,
        disk_reserve_size: settings.disk_reserve_size,
        ..defaults
    }
}

/// Returns `None` if no listener of the node uses TLS.
pub fn load_tls(config: &ClusterConfig, node_id: u16) -> Result<Option<NodeTls>> {
    let (node, now) = (&config.nodes[usize::from(node_id)], SystemTime::now());
    let server = config.load_tls_server(node, now);
    let server =
        server.context("the node has no valid TLS certificate; see `lotus certificate`")?;
    let Some(server) = server else { return Ok(None) };
    if config.load_tls_server(node, now + RENEWAL_PERIOD).is_err() {
        tracing::warn!("the TLS certificate expires within 90 days; see `lotus certificate`");
    }
    Ok(Some(NodeTls { server, client: TlsClient::load(&config.get_tls_options())? }))
}

pub fn create_driver_options(config: &ClusterConfig, node_id: u16) -> Result<DriverOptions> {
    let seed = u64::from_le_bytes(generate_seed()?);
    Ok(DriverOptions {
        runtime: RuntimeOptions { seed, ..RuntimeOptions::default() },
        busy_poll: config.settings.busy_poll,
        max_connections: None,
        tls: load_tls(config, node_id)?,
        peer_address: Some(config.nodes[usize::from(node_id)].peer_address),
    })
}
