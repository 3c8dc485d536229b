//! A subscriber to one channel's ITCH 5.0 messages over SoupBinTCP 3.00.

use sha2::{Digest, Sha256};

use super::{Context, Credentials, Disconnect, Protocol};
use crate::record::{BookChange, DisplayedOrder, Record, Side, Symbol};

pub struct ItchSubscriber {
    credentials: Credentials,
    partition: usize,
    next_number: u64,
    is_logged_in: bool,
}

fn write_packet(output: &mut Vec<u8>, packet: &str) {
    output.extend((packet.len() as u16).to_be_bytes());
    output.extend(packet.as_bytes());
}

fn read_integer(bytes: &[u8], offset: usize, length: usize) -> Option<u64> {
    let field = bytes.get(offset..offset + length)?;
    Some(field.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)))
}

fn decode_change(message: &[u8]) -> Option<Record> {
    let field = |offset, length| read_integer(message, offset, length);
    let reference = field(11, 8)?;
    let change = match (message[0], message.len()) {
        (b'A', 36) => {
            let (side, symbol) =
                (Side::parse_letter(&message[19..20])?, Symbol::parse(&message[24..32])?);
            let order =
                DisplayedOrder { symbol, side, price: field(32, 4)?, quantity: field(20, 4)? };
            BookChange::Add { reference, order }
        }
        (b'E', 31) | (b'C', 36) => BookChange::Execute { reference, quantity: field(19, 4)? },
        (b'X', 23) => BookChange::Reduce { reference, quantity: field(19, 4)? },
        (b'U', 35) => BookChange::Replace {
            reference,
            new_reference: field(19, 8)?,
            quantity: field(27, 4)?,
            price: field(31, 4)?,
        },
        (b'D', 19) => BookChange::Delete { reference },
        _ => return None,
    };
    Some(Record::Itch { tracking_number: field(3, 2)? as u16, time_of_day: field(5, 6)?, change })
}

impl ItchSubscriber {
    pub fn new(credentials: Credentials, partition: usize) -> Self {
        Self { credentials, partition, next_number: 1, is_logged_in: false }
    }
}

impl Protocol for ItchSubscriber {
    fn write_login(&mut self, context: &mut Context) {
        self.is_logged_in = false;
        let Self { credentials: Credentials { session, secret }, partition, next_number, .. } =
            *self;
        let digest = Sha256::new().chain_update("SoupBinTCP").chain_update(secret).finalize();
        let password = data_encoding::BASE32.encode(&digest);
        let packet = format!("L{session:<6}{password:.10}I{partition:04}00001{next_number:>20}");
        write_packet(&mut context.output, &packet);
    }

    /// The node does not reply, but sends its own heartbeats 100 ms apart.
    fn write_heartbeat(&mut self, context: &mut Context) {
        write_packet(&mut context.output, "R");
    }

    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect> {
        let length = read_integer(input, 0, 2);
        let Some(packet) = length.and_then(|length| input.get(2..2 + length as usize)) else {
            return Ok(0);
        };
        let create_error = || {
            Disconnect::ProtocolError(format!(
                "unexpected SoupBinTCP packet {}",
                packet.escape_ascii()
            ))
        };
        match packet {
            [b'A', payload @ ..] if payload.len() == 30 => {
                if String::from_utf8_lossy(&payload[10..]).trim().parse() != Ok(self.next_number) {
                    return Err(create_error());
                }
                self.is_logged_in = true;
            }
            b"JS" => return Err(Disconnect::Move),
            [b'H'] | [b'+', ..] => {}
            // System events, the directory, trading actions, imbalances and crosses change no order.
            [b'S', b'S' | b'R' | b'H' | b'I' | b'Q', ..] => self.next_number += 1,
            [b'S', message @ ..] => {
                self.next_number += 1;
                context
                    .recorder
                    .push(self.partition, decode_change(message).ok_or_else(create_error)?);
            }
            _ => return Err(create_error()),
        }
        Ok(2 + packet.len())
    }

    fn is_logged_in(&self) -> bool {
        self.is_logged_in
    }
}
