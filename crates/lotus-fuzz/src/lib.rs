//! The bodies and seed inputs of the fuzz targets, which cover the parsers of network and disk
//! bytes. `fuzz/` links them with libFuzzer, and this crate's tests run them on mutated seeds.
//!
//! Linking this crate installs a counting global allocator. `docs/internals/contributing.md` lists the
//! commands and what each target asserts.

mod chunks;
mod client;
mod fix;
mod formats;
mod market_data;
mod node;
mod peer;
mod protocol;
mod samples;
mod storage;
mod text;
mod venue;

/// An input may occupy this much heap at once, plus [`MAX_BYTES_PER_INPUT_BYTE`] for each of its
/// bytes. A length field that is trusted for an allocation exceeds the bound.
const MAX_BASE_BYTES: u64 = 32 << 20;
const MAX_BYTES_PER_INPUT_BYTE: u64 = 1024;

/// One parser, or a group of parsers that read the same bytes.
#[derive(Clone, Copy)]
pub struct Target {
    /// The name of its file in `fuzz/fuzz_targets`.
    pub name: &'static str,
    /// Returns valid inputs, encoded by the current code wherever it has an encoder.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
    check: fn(&[u8]) -> bool,
}

impl Target {
    const fn new(
        name: &'static str,
        check: fn(&[u8]) -> bool,
        create_seeds: fn() -> Vec<Vec<u8>>,
    ) -> Self {
        Self { name, create_seeds, check }
    }

    /// Runs the target and returns whether the parser accepted `input`.
    ///
    /// # Panics
    /// If the parser panics, violates an invariant or allocates out of proportion to `input`.
    pub fn check_input(&self, input: &[u8]) -> bool {
        let mut is_accepted = false;
        let peak_bytes =
            allocation_counter::measure(|| is_accepted = (self.check)(input)).bytes_max;
        let limit = MAX_BASE_BYTES + MAX_BYTES_PER_INPUT_BYTE * input.len() as u64;
        assert!(peak_bytes <= limit, "{} input bytes allocated {peak_bytes} bytes", input.len());
        is_accepted
    }
}

/// Every target.
pub const TARGETS: &[Target] = &[
    Target::new("client_messages", protocol::check_client_messages, protocol::create_client_seeds),
    Target::new("server_messages", protocol::check_server_messages, protocol::create_server_seeds),
    Target::new("member_ports", node::check_member_ports, node::create_seeds),
    Target::new("fix_session", fix::check_session, fix::create_seeds),
    Target::new("client_session", client::check_session, client::create_session_seeds),
    Target::new("client_subscriber", client::check_subscriber, client::create_subscriber_seeds),
    Target::new("mold_receiver", market_data::check_mold_receiver, market_data::create_mold_seeds),
    Target::new(
        "soup_receiver",
        market_data::check_soup_receiver,
        market_data::create_soup_receiver_seeds,
    ),
    Target::new("soup_port", market_data::check_soup_port, market_data::create_soup_port_seeds),
    Target::new("peer_handshake", peer::check_handshake, peer::create_handshake_seeds),
    Target::new("peer_frames", peer::check_frames, peer::create_frame_seeds),
    Target::new(
        "replica_messages",
        lotus_replication::fuzzing::check_replica_frame,
        lotus_replication::fuzzing::create_replica_frames,
    ),
    Target::new(
        "control_messages",
        lotus_placement::fuzzing::check_control_message,
        lotus_placement::fuzzing::create_control_messages,
    ),
    Target::new("venue_frames", formats::check_frame, venue::create_frame_seeds),
    Target::new("log_entries", venue::check_log, venue::create_log_seeds),
    Target::new("venue_snapshot", formats::check_snapshot, venue::create_snapshot_seeds),
    Target::new("book", venue::check_book, venue::create_book_seeds),
    Target::new("store", storage::check_store, storage::create_seeds),
    Target::new("reference_tables", text::check_tables, text::create_table_seeds),
    Target::new("script", text::check_script, text::create_script_seeds),
    Target::new("cluster_file", text::check_cluster_file, text::create_cluster_file_seeds),
    Target::new("arguments", text::check_argument, text::create_argument_seeds),
    Target::new("admin_json", text::check_admin_json, text::create_admin_json_seeds),
];

/// Returns the target with this name.
///
/// # Panics
/// If there is none.
pub fn get_target(name: &str) -> &'static Target {
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("there is no fuzz target {name:?}"))
}
