//! FIX members. The history checker holds them to the same promises as native ones.

use crate::clock::WALL_TIME_ORIGIN;
use crate::network::Service;
use crate::plan::Plan;
use crate::random::Random;
use lotus_client::{FixSessionState, OrderSession, SessionOptions, SessionState};
use lotus_types::Timestamp;
use std::net::SocketAddr;

const CHECKSUM_START: &[u8] = b"\x0110=";

impl Plan {
    /// Makes every second trading member use FIX.
    pub fn enable_fix(&mut self, random: &mut Random) {
        self.fix_garble_percent = Some(random.choose(&[0, 0, 2, 10]));
    }

    /// Returns a member's stopped session, and the damage to its messages.
    pub fn create_session(&self, mut options: SessionOptions) -> (OrderSession, Option<Garbler>) {
        let (index, wall_time) =
            (options.credentials.session.0 as usize, Timestamp(WALL_TIME_ORIGIN));
        let is_selected = index.is_multiple_of(2) && index < self.member_count;
        let Some(percent) = self.fix_garble_percent.filter(|_| is_selected) else {
            // It must learn the gateways that join later.
            let founders = Vec::from_iter(
                (0..self.get_founder_count())
                    .map(|node| crate::network::get_address(node, Service::Order)),
            );
            options.gateways = options
                .gateways
                .iter()
                .copied()
                .filter(|address| founders.contains(address))
                .collect();
            return (OrderSession::Native(SessionState::new(options, None, 0, wall_time)), None);
        };
        let convert_address =
            |address: &SocketAddr| SocketAddr::new(address.ip(), Service::Fix as u16);
        options.gateways = options.gateways.iter().map(convert_address).collect();
        let garbler = Garbler {
            random: Random::new(options.seed),
            percent,
            is_enabled: false,
            scripted_fields: Vec::new(),
            transcript: None,
        };
        let state = FixSessionState::new(options, self.partition_count, 0, wall_time);
        (OrderSession::Fix(Box::new(state)), Some(garbler))
    }
}

/// Breaks checksums, which opens gaps in the sequence numbers of a live connection.
pub(crate) struct Garbler {
    random: Random,
    percent: u32,
    /// Off during a logon, whose loss would only end the connection.
    pub is_enabled: bool,
    /// Each `tag=value` damages the next message that contains it, in either direction.
    pub scripted_fields: Vec<&'static str>,
    /// If set, it collects the messages of both directions.
    pub transcript: Option<String>,
}

impl Garbler {
    /// May damage one message of `bytes`. It is never the last, so the receiver sees the gap soon.
    pub fn damage_message(&mut self, bytes: &mut [u8]) {
        let format_bytes = || String::from_utf8_lossy(bytes).replace('\x01', "|");
        tracing::debug!(bytes = %format_bytes());
        self.transcript.iter_mut().for_each(|transcript| *transcript += &format_bytes());
        self.scripted_fields.retain(|field| damage_message_with_field(bytes, field).is_none());
        if !self.is_enabled || !self.random.draw_chance(self.percent) {
            return;
        }
        let indexes = (0..bytes.len()).filter(|&index| bytes[index..].starts_with(CHECKSUM_START));
        if let [candidates @ .., _] = &Vec::from_iter(indexes)[..]
            && !candidates.is_empty()
        {
            bytes[self.random.choose(candidates) + CHECKSUM_START.len()] = b'9';
        }
    }
}

/// Returns `None` if `bytes` does not contain `field` and the checksum after it.
fn damage_message_with_field(bytes: &mut [u8], field: &str) -> Option<()> {
    let find_end = |start: usize, pattern: &[u8]| {
        let offset = bytes[start..].windows(pattern.len()).position(|window| window == pattern)?;
        Some(start + offset + pattern.len())
    };
    let field_end = find_end(0, format!("\x01{field}\x01").as_bytes())?;
    let checksum_index = find_end(field_end - 1, CHECKSUM_START)?;
    *bytes.get_mut(checksum_index)? = b'9';
    Some(())
}
