//! What members see of a real three-node cluster, through the library, raw sockets and commands.

mod client_example;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod concurrent_commands;
mod console;
mod console_api;
mod deployment;
mod disconnect;
mod feed;
mod fix;
mod generations;
mod http;
mod inspection;
mod itch;
mod itch_limits;
mod live_market;
mod manual;
mod monitoring;
mod node_commands;
mod operations;
mod orders;
mod pending_requests;
mod protection;
mod python;
mod quickfix;
mod reference_data;
mod reference_files;
mod sbe;
mod security;
mod soup;
mod storage;
mod tls_failover;
mod trading_day;
mod unreachable_admin;
mod venue;
