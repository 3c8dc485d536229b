//! SoupBinTCP 3.00, and the login of 4.10: a session's messages on a TCP connection.

use crate::field::{DecimalSequence, Field, check_end, normalize_text, parse_digits, take_block};
use crate::{DecodeError, SessionName, append_block};
use lotus_types::{Secret, SessionId};
use sha2::{Digest, Sha256};
use std::fmt;
use subtle::ConstantTimeEq;

/// The longest packet that is decoded, without its length prefix.
const MAX_PACKET_LENGTH: usize = 1024;
/// The length of the heartbeat timeout that version 4.10 appends to a login.
const HEARTBEAT_TIMEOUT_LENGTH: usize = 5;

/// A member session's id in decimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Username([u8; 6]);

impl Username {
    /// Returns `None` if `session` has more than six digits.
    pub fn new(session: SessionId) -> Option<Self> {
        let text = session.to_string();
        (text.len() <= 6).then(|| Self(normalize_text(text.as_bytes())))
    }

    /// Returns `None` if the username is not a number.
    pub fn get_session(&self) -> Option<SessionId> {
        let digits = Some(self.0.trim_ascii()).filter(|digits| !digits.is_empty())?;
        Some(SessionId(parse_digits(digits)? as u32))
    }
}

/// Ten case-insensitive characters. Equality takes constant time, and `Debug` hides the value.
#[derive(Clone, Copy)]
pub struct Password([u8; 10]);

impl Password {
    /// Returns the first ten Base32 characters of the SHA-256 hash of `SoupBinTCP` and `secret`.
    /// The password reveals nothing about the secret, so it gives access to market data only.
    pub fn derive(secret: &Secret) -> Self {
        const ALPHABET: &[u8; 32] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
        let hash = Sha256::new_with_prefix(b"SoupBinTCP").chain_update(secret.0).finalize();
        let bits = u64::from_be_bytes(std::array::from_fn(|index| hash[index]));
        Self(std::array::from_fn(|index| ALPHABET[(bits >> (59 - 5 * index)) as usize % 32]))
    }

    /// Returns the characters in upper case, padded on the right with spaces.
    pub fn expose_bytes(&self) -> &[u8; 10] {
        &self.0
    }
}

impl PartialEq for Password {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for Password {}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Password(<hidden>)")
    }
}

/// The fields of a login request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Login {
    /// Who logs in.
    pub username: Username,
    /// Its password.
    pub password: Password,
    /// A [`SessionName`] or spaces. Other text is well-formed, but names no session.
    pub session: [u8; 10],
    /// The first message to send, or 0 for the most recent one.
    pub sequence: u64,
}

/// A packet from a client. A market data session has no unsequenced data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientPacket<'a> {
    /// `L`: the first packet.
    Login(Login),
    /// `R`: sent after a second of silence.
    Heartbeat,
    /// `O`: asks the server to close the connection.
    Logout,
    /// `+`: text for people.
    Debug(&'a [u8]),
}

impl<'a> ClientPacket<'a> {
    /// Appends the packet.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Login(login) => append_packet(output, b'L', |output| {
                login.username.0.write(output);
                login.password.0.write(output);
                login.session.write(output);
                DecimalSequence(login.sequence).write(output);
            }),
            Self::Heartbeat => append_packet(output, b'R', |_| {}),
            Self::Logout => append_packet(output, b'O', |_| {}),
            Self::Debug(text) => append_packet(output, b'+', |output| output.extend(*text)),
        }
    }

    /// Removes one packet from the start of `input`. Returns `None` if it is incomplete.
    pub fn decode(input: &mut &'a [u8]) -> Result<Option<Self>, DecodeError> {
        decode_packet(input, |packet_type, payload| match packet_type {
            b'L' => {
                let login = Login {
                    username: Username(normalize_text(&<[u8; 6]>::read(payload)?)),
                    password: Password(normalize_text(&<[u8; 10]>::read(payload)?)),
                    session: Field::read(payload)?,
                    sequence: DecimalSequence::read(payload)?.0,
                };
                if payload.len() == HEARTBEAT_TIMEOUT_LENGTH {
                    *payload = &[];
                }
                Ok(Self::Login(login))
            }
            b'R' => Ok(Self::Heartbeat),
            b'O' => Ok(Self::Logout),
            b'+' => Ok(Self::Debug(std::mem::take(payload))),
            other => Err(DecodeError::UnknownType(other)),
        })
    }
}

/// Why a login was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum RejectReason {
    /// The username or password is wrong.
    NotAuthorized = b'A',
    /// This server cannot serve the session now.
    SessionUnavailable = b'S',
}

/// A packet from a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerPacket<'a> {
    /// `A`: the login succeeded.
    LoginAccepted {
        /// The session, with its day.
        session: SessionName,
        /// Number of the first message that follows.
        sequence: u64,
    },
    /// `J`: the login failed, and the server closes the connection.
    LoginRejected(RejectReason),
    /// `S`: the session's next message.
    Sequenced(&'a [u8]),
    /// `H`: sent after a second of silence.
    Heartbeat,
    /// `Z`: the session has no more messages.
    EndOfSession,
    /// `+`: text for people.
    Debug(&'a [u8]),
}

impl<'a> ServerPacket<'a> {
    /// Appends the packet.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::LoginAccepted { session, sequence } => append_packet(output, b'A', |output| {
                session.write(output);
                DecimalSequence(sequence).write(output);
            }),
            Self::LoginRejected(reason) => {
                append_packet(output, b'J', |output| output.push(reason as u8));
            }
            Self::Sequenced(message) => append_sequenced(output, |output| output.extend(message)),
            Self::Heartbeat => append_packet(output, b'H', |_| {}),
            Self::EndOfSession => append_packet(output, b'Z', |_| {}),
            Self::Debug(text) => append_packet(output, b'+', |output| output.extend(text)),
        }
    }

    /// Removes one packet from the start of `input`. Returns `None` if it is incomplete.
    pub fn decode(input: &mut &'a [u8]) -> Result<Option<Self>, DecodeError> {
        decode_packet(input, |packet_type, payload| match packet_type {
            b'A' => Ok(Self::LoginAccepted {
                session: Field::read(payload)?,
                sequence: DecimalSequence::read(payload)?.0,
            }),
            b'J' => match u8::read(payload)? {
                b'A' => Ok(Self::LoginRejected(RejectReason::NotAuthorized)),
                b'S' => Ok(Self::LoginRejected(RejectReason::SessionUnavailable)),
                _ => Err(DecodeError::InvalidField("reject reason")),
            },
            b'S' => Ok(Self::Sequenced(std::mem::take(payload))),
            b'H' => Ok(Self::Heartbeat),
            b'Z' => Ok(Self::EndOfSession),
            b'+' => Ok(Self::Debug(std::mem::take(payload))),
            other => Err(DecodeError::UnknownType(other)),
        })
    }
}

/// Appends a [`ServerPacket::Sequenced`] with the message that `write` appends.
#[inline]
pub fn append_sequenced(output: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    append_packet(output, b'S', write);
}

#[inline]
fn append_packet(output: &mut Vec<u8>, packet_type: u8, write: impl FnOnce(&mut Vec<u8>)) {
    append_block(output, |output| {
        output.push(packet_type);
        write(output);
    });
}

fn decode_packet<'a, T>(
    input: &mut &'a [u8],
    read_payload: impl FnOnce(u8, &mut &'a [u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, DecodeError> {
    if u16::read(&mut &**input).is_ok_and(|length| usize::from(length) > MAX_PACKET_LENGTH) {
        return Err(DecodeError::InvalidField("packet length"));
    }
    let Some(mut payload) = take_block(input) else { return Ok(None) };
    let packet = read_payload(u8::read(&mut payload)?, &mut payload)?;
    check_end(Some(packet), payload)
}
