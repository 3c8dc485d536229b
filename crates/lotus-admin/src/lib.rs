//! Operates clusters from the outside: creates them, runs their nodes as local processes, and
//! calls the nodes' admin API.

mod admin;
mod backup;
mod broadcast;
mod command_ids;
mod copies;
mod cpus;
mod create;
mod day_parts;
mod fault;
mod fence_terms;
mod incomplete_days;
mod inspection;
mod interrupt;
mod journals;
mod legacy_restrictions;
mod listed_orders;
mod local_cluster;
mod market;
mod members;
mod names;
mod nodes;
mod ports;
mod process;
mod protection;
mod recovery;
mod reference;
mod replicas;
mod restart_lease;
mod secrets;
mod standby;
mod status;
mod stop_command;
mod stream;
mod threads;
mod trades;
mod unconfirmed;
mod watchdog;

pub use admin::{AdminClient, BINARY_MEDIA_TYPE, SiteLink};
pub use backup::{
    BackupRequest, StandbyOptions, back_up_cluster, create_standby_site, read_json, restore_cluster,
};
pub use command_ids::{CommandAges, CommandReceipts, fetch_command_ids};
pub use cpus::{CpuReservation, avoid_pinned_cpus, pin_thread, reserve_cpus, run_on_unpinned_cpus};
pub use create::{LocalClusterOptions, compute_placement, convert_node, create_cluster};
pub use day_parts::DayParts;
pub use fault::{CrashTarget, NodeFault, PeerDelay, PeerLoss};
pub use fence_terms::FenceTerms;
pub use inspection::{
    InstrumentQuery, InstrumentView, MAX_RECENT_TRADE_COUNT, NodeSample, SampleCursor, TradeView,
    has_traded,
};
pub use interrupt::Interrupt;
pub use journals::{OpenedJournals, open_journal_copies, open_journals};
pub use legacy_restrictions::check_legacy_restrictions;
pub use listed_orders::cancel_listed_order;
pub use local_cluster::{LocalCluster, load_cluster_config};
pub use market::{
    DaysResponse, MarketResponse, MarketSubmission, execute_market_request, fetch_day_register,
    fetch_market_status, list_leaderless_partitions, release_disk_reserves, select_day_to_end,
    wait_for_any_market_status, wait_for_market_status,
};
pub use members::{
    ConnectionList, MAX_ORDER_COUNT, OrderList, OrderView, QueryTimeouts, TraceView, cancel_order,
    fetch_connections, fetch_open_orders, fetch_traces,
};
pub use names::{check_action, check_names};
pub use nodes::{
    MissingCertificate, NodeAdministration, discover_nodes, merge_nodes, refresh_nodes,
};
pub use ports::reserve_addresses;
pub use protection::{
    OperatorRequest, execute_operator_action, execute_started_action, fetch_firm_risks,
};
pub use recovery::{ChoiceRequest, ForceRecoveryRequest, ForceRecoveryResponse, start_recovery};
pub use reference::{
    BACKUP_RECORDS_FILE, ChangeResponse, Difference, Directory, MAX_CHANGE_COUNT, RecordPage,
    ReferenceFiles, ReferenceVersions, UnconfirmedLogins, check_firm_unused, check_format_1_rows,
    check_login_firms, check_missing_rows, commit_changes_since, commit_reference_changes,
    delist_instrument, fetch_reference_version, is_new_firm, load_initial_records,
    prepare_settings_change, read_reference_records, record_sample_files,
    wait_for_reference_version,
};
pub use restart_lease::{LeaseRequest, PinRequest, RestartLease, run_with_restart_lease};
pub use secrets::{NodeSecrets, SecretReport};
pub use standby::{
    PromotionOptions, PromotionResult, SiteView, check_other_site_ledgers,
    check_other_site_version, describe_site_role, find_other_directory, list_peer_nodes,
    promote_site, read_first_site_record, release_other_site_reserves, remove_standby_site,
    replay_losses, resume_site, switch_over, wait_for_shared_secret, wait_for_standby_copy,
    wait_for_standby_version,
};
pub use status::{
    ClusterStatus, FileReport, MissingRestriction, NodeReport, PartitionSummary, RelayedLink,
    ReplicaSummary, StatusResponse, can_accept_logins, has_working_disks,
};
pub use stop_command::{run_stop_command, unpin_restart_lease};
pub use stream::{
    DayTotals, PartitionCursor, REPLAY_ERROR_PREFIX, StreamEvent, StreamPage, StreamReader,
};
pub use threads::map_concurrently;
pub use trades::{
    BreakParty, BreakRequest, BreakResponse, BreakSummary, break_trade, visit_trades,
};
pub use unconfirmed::UnconfirmedCommand;
