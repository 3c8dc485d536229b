//! One host that receives every channel in both encodings over both transports, and from snapshots.

use super::Driver;
use crate::market_data::{MarketDataPlan, StreamRecord};
use crate::network::{HostIndex, Network, Service, get_address};
use crate::plan::{Plan, SECRET};
use crate::random::{MILLISECOND, Random, SECOND};
use lotus_client::{
    Credentials, MoldReceiver, SoupOptions, SoupReceiver, StreamEvent, StreamPosition,
};
use lotus_itch::mold::{END_OF_SESSION, Packet};
use lotus_itch::{Content, SessionName};
use lotus_types::{PartitionId, SessionId};
use std::net::SocketAddr;

pub(crate) struct Receivers {
    host: HostIndex,
    mold: Vec<(MoldReceiver, StreamRecord)>,
    /// Each with the time at which it starts.
    soup: Vec<(u64, Driver<SoupReceiver>, StreamRecord)>,
    pub request_count: u64,
    pub datagram_count: u64,
    /// The datagrams that have announced the end of a session.
    pub session_end_count: u64,
}

impl Receivers {
    pub fn new(plan: &Plan, market_data: MarketDataPlan, network: &mut Network) -> Self {
        let (host, mut random) = (plan.get_receiver_host(), Random::new(market_data.seed));
        network.set_datagram_faults(market_data.faults, random.fork());
        // The receivers must learn the nodes that join later.
        let addresses =
            (0..plan.get_founder_count()).map(|node| get_address(node, Service::Itch)).collect();
        let credentials = Credentials { session: SessionId(0), secret: SECRET };
        let soup_options = SoupOptions::new(addresses, credentials).expect("the login is valid");
        let lines = plan.create_mold_options();
        let mut receivers = Self {
            host,
            mold: Vec::new(),
            soup: Vec::new(),
            request_count: 0,
            datagram_count: 0,
            session_end_count: 0,
        };
        for partition in plan.iterate_partitions() {
            let create_record = |content, day| {
                let session = SessionName { content, partition, day };
                StreamRecord {
                    start: StreamPosition { session, sequence: 1 },
                    events: Vec::new(),
                    expired_position: None,
                }
            };
            for (content, [line, _]) in
                [(Content::Itch, &lines.itch_lines), (Content::Native, &lines.native_lines)]
            {
                network
                    .join_group(host, SocketAddr::new(line[0].ip(), line[0].port() + partition.0));
                let record = create_record(content, 1);
                receivers.mold.push((MoldReceiver::new(record.start), record));
            }
            for (content, day) in [(Content::Itch, 1), (Content::Native, 0), (Content::Glimpse, 0)]
            {
                let record = create_record(content, day);
                let driver =
                    Driver::new(host, SoupReceiver::new(soup_options.clone(), record.start));
                let start_time = random.draw_logarithmic(50 * MILLISECOND..=SECOND);
                receivers.soup.push((start_time, driver, record));
            }
        }
        receivers
    }

    pub fn run(&mut self, network: &mut Network, now: u64) {
        while let Some(datagram) = network.receive_datagram(self.host, now) {
            self.datagram_count += 1;
            let packet = Packet::decode(&datagram.bytes);
            self.session_end_count +=
                u64::from(packet.is_ok_and(|it| it.header.count == END_OF_SESSION));
            for (receiver, record) in &mut self.mold {
                receiver.handle_datagram(now, datagram.source, &datagram.bytes, &mut record.events);
            }
        }
        for (receiver, _) in &mut self.mold {
            if let Some((request, server)) = receiver.poll_request(now) {
                self.request_count += 1;
                network.send_datagram(get_address(self.host, Service::Itch), server, &request, now);
            }
            network.wake_host(self.host, receiver.get_next_deadline().unwrap_or(u64::MAX));
        }
        for (start_time, driver, record) in &mut self.soup {
            if now < *start_time {
                network.wake_host(self.host, *start_time);
            } else {
                record.events.extend(driver.poll_events(network, now));
                driver.flush(network, now);
            }
        }
        network.schedule_next_arrival(self.host, now);
    }

    pub fn list_records(&self, partition: PartitionId) -> Vec<StreamRecord> {
        let mold_records = self.mold.iter().map(|(_, record)| record);
        let records = mold_records.chain(self.soup.iter().map(|(.., record)| record));
        let mut records: Vec<_> =
            records.filter(|record| record.start.session.partition == partition).cloned().collect();
        for record in &mut records {
            record.events.retain(|event| {
                !matches!(event, StreamEvent::Started(..) | StreamEvent::Warning(..))
            });
            if let Some(&StreamEvent::Expired(position)) = record.events.last() {
                record.expired_position = Some(position);
                record.events.pop();
            }
        }
        records
    }
}
