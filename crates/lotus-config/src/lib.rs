//! Cluster configuration: one TOML file, two secrets, and reference data in CSV files.
//! `docs/operators/configuration.md` describes the formats.
//!
//! Every [`ConfigError`] names the file, the line where there is one, and the cause, and never
//! contains a secret.

mod cluster;
mod create;
mod error;
mod files;
mod logins;
mod market_data;
mod nodes;
mod operator_secrets;
mod percentage;
mod reference;
mod removed_settings;
mod retention_upgrade;
mod rotation;
mod schedule;
mod setting_keys;
mod settings;
mod table;
mod tls;
mod transaction;
mod validation;

pub use cluster::{ClusterConfig, NodeConfig, Role};
pub use create::{
    CLUSTER_FILE_NAME, Founding, create_cluster_files, get_node_directory, get_node_file,
};
pub use create::{NODE_PORT_COUNT, NodeAddresses, ZONE_COUNT, replace_settings, update_settings};
pub use error::ConfigError;
pub use files::{
    WriteMode, create_directories, generate_secret, open_text, publish_file, read_secret,
    write_file, write_secret,
};
pub use logins::{
    Credential, Login, LoginRow, format_login_rows, read_login_rows, read_logins,
    remove_login_rows, update_login_rows,
};
pub use nodes::{ClusterFiles, write_cluster_files};
pub use reference::{
    Firm, ReferenceData, ReferencePrices, check_ignored_columns, check_totals_row,
    describe_ignored_columns, escape_cell, read_firms, read_instruments, read_venue_instruments,
    remove_instruments, update_firms, update_instruments,
};
pub use removed_settings::RemovedSetting;
pub use retention_upgrade::PendingRetention;
pub use rotation::{RotatingSecret, SecretFingerprints};
pub use schedule::Schedule;
pub use setting_keys::{SettingError, SettingOverride};
pub use settings::{Durability, Settings};
pub use table::{Row, TableReader};
pub use transaction::Transaction;
pub use validation::MAX_NODE_COUNT;
pub use validation::{check_replica_count, check_replica_zones};
