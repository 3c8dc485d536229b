//! How the subscribers of a run receive market data.

use anyhow::{Result, ensure};
use lotus_client::{
    Credentials, MoldOptions, SoupOptions, StreamPosition, StreamSubscriber, TlsOptions, Transport,
};
use lotus_config::{ClusterConfig, Settings};
use lotus_itch::{Content, SessionName};
use lotus_types::PartitionId;
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr};

/// An encoding and a transport.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Feed {
    /// Native messages over SoupBinTCP
    NativeSoup,
    /// Native messages over two MoldUDP64 multicast lines
    NativeMold,
    /// ITCH over SoupBinTCP
    ItchSoup,
    /// ITCH over two MoldUDP64 multicast lines
    ItchMold,
}

impl Feed {
    pub(crate) fn is_itch(self) -> bool {
        matches!(self, Self::ItchSoup | Self::ItchMold)
    }

    /// Sets the lines that this feed needs, with groups that no concurrent run has.
    pub(crate) fn configure_lines(self, settings: &mut Settings) {
        let create_line = |index: u32| {
            let group = Ipv4Addr::from_bits(0xef80_0000 + 2 * std::process::id() + index);
            vec![SocketAddr::from((group, 8000))]
        };
        let lines = (create_line(0), create_line(1));
        match self {
            Self::NativeMold => (settings.native_v2_line_a, settings.native_v2_line_b) = lines,
            Self::ItchMold => (settings.itch_line_a, settings.itch_line_b) = lines,
            Self::NativeSoup | Self::ItchSoup => return,
        }
        settings.multicast_ttl = 0;
    }
}

/// A [`Feed`] with the addresses of one cluster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FeedPlan {
    pub feed: Feed,
    soup_addresses: Vec<SocketAddr>,
    lines: Vec<SocketAddr>,
    tls: TlsOptions,
}

impl FeedPlan {
    pub fn new(feed: Feed, config: &ClusterConfig) -> Self {
        Self {
            feed,
            soup_addresses: config.list_itch_addresses(),
            lines: config.settings.list_first_destinations(feed.is_itch()),
            tls: config.get_tls_options(),
        }
    }

    /// Starts to receive `content` of the current day from its first message.
    pub fn start_subscriber(
        &self,
        content: Content,
        partitions: &[PartitionId],
        credentials: Credentials,
    ) -> Result<StreamSubscriber> {
        let is_mold = matches!(self.feed, Feed::NativeMold | Feed::ItchMold);
        let transport = if is_mold && content != Content::Glimpse {
            ensure!(!self.lines.is_empty(), "the cluster has no MoldUDP64 line");
            let interface = Ipv4Addr::LOCALHOST.into();
            Transport::Mold(MoldOptions { lines: self.lines.clone(), interface }, None)
        } else {
            let options = SoupOptions::new(self.soup_addresses.clone(), credentials)?;
            Transport::Soup(SoupOptions { tls: self.tls.clone(), ..options })
        };
        let starts = Vec::from_iter(partitions.iter().map(|&partition| StreamPosition {
            session: SessionName::for_current_day(content, partition),
            sequence: 1,
        }));
        Ok(StreamSubscriber::start(transport, &starts)?)
    }
}
