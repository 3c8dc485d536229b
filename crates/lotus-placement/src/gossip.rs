//! Brings a node's records up to date from whichever peer has newer ones.
//!
//! Only committed records exist, and discarded ones have lower versions, so every source is correct.
//! A transfer is applied when its last page has arrived: a page omits the keys that a later version
//! has overwritten, so a prefix of the pages is not a state that the cluster ever had.

use super::message::Message;
use super::records::{RecordList, Records};
use lotus_runtime::Time;
use lotus_transport::Peers;
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

const PAGE_LENGTH: usize = 32 << 10;
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);

struct Transfer {
    source: NodeId,
    after_version: u64,
    records: RecordList,
    deadline: Time,
}

#[derive(Default)]
pub(super) struct Gossip {
    peer_versions: BTreeMap<NodeId, u64>,
    announced_version: u64,
    transfer: Option<Transfer>,
    /// The version after which the latest transfer has started.
    pub start_version: u64,
}

pub(super) fn create_page(records: &Records, after_version: u64) -> Message {
    let page = records
        .list_changes(after_version, PAGE_LENGTH, |key, record| key.len() + record.value.len());
    let last_version = page.last().map_or(after_version, |(_, record)| record.version);
    Message::Page { after_version, records: page, is_last: last_version == records.get_version() }
}

impl Gossip {
    /// Sends `version` to every peer, unless that was done before.
    pub fn announce_version(&mut self, peers: &Peers, version: u64) {
        if std::mem::replace(&mut self.announced_version, version) != version {
            Self::broadcast_version(peers, version);
        }
    }

    pub fn broadcast_version(peers: &Peers, version: u64) {
        peers.iterate_remote_nodes().for_each(|node| Message::Version(version).send(peers, node));
    }

    pub fn record_version(&mut self, node: NodeId, version: u64) {
        self.peer_versions.insert(node, version);
    }

    /// Iterates over the reachable peers that may have records newer than `version`.
    pub fn iterate_possible_sources(
        &self,
        peers: &Peers,
        version: u64,
    ) -> impl Iterator<Item = NodeId> {
        peers.iterate_remote_nodes().filter(move |node| {
            !peers.is_suspected(*node)
                && self.peer_versions.get(node).is_none_or(|&peer_version| peer_version > version)
        })
    }

    /// Starts a transfer after `start_version`, if none is under way and a peer is ahead of `version`.
    pub fn start_transfer(&mut self, peers: &Peers, version: u64, start_version: u64) {
        self.transfer.take_if(|transfer| {
            peers.get_time() >= transfer.deadline || peers.is_suspected(transfer.source)
        });
        let sources = (self.peer_versions.iter())
            .filter(|&(&node, &peer_version)| peer_version > version && !peers.is_suspected(node));
        if self.transfer.is_none()
            && let Some((&source, _)) = sources.max_by_key(|&(_, version)| version)
        {
            self.start_version = start_version;
            self.fetch_page(peers, source, start_version, RecordList::new());
        }
    }

    /// Returns the records of the whole transfer after its last page.
    pub fn handle_page(
        &mut self,
        peers: &Peers,
        (from, after_version): (NodeId, u64),
        page: RecordList,
        is_last: bool,
    ) -> Option<RecordList> {
        let Transfer { mut records, .. } = self.transfer.take_if(|transfer| {
            (transfer.source, transfer.after_version) == (from, after_version)
        })?;
        let Some(last_version) = page.last().map(|(_, record)| record.version) else {
            // The source has restarted with older records.
            self.peer_versions.remove(&from);
            return None;
        };
        records.extend(page);
        if is_last {
            return Some(records);
        }
        self.fetch_page(peers, from, last_version, records);
        None
    }

    fn fetch_page(
        &mut self,
        peers: &Peers,
        source: NodeId,
        after_version: u64,
        records: RecordList,
    ) {
        Message::Fetch { after_version }.send(peers, source);
        let deadline = peers.get_time() + PAGE_TIMEOUT;
        self.transfer = Some(Transfer { source, after_version, records, deadline });
    }
}
