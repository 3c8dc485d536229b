//! Mutual challenge-response authentication, without I/O.
//!
//! Each end sends a [`Hello`] with a fresh nonce, and then a proof: the BLAKE3 hash, keyed with the
//! cluster secret, of its own role and both hellos. The hellos hold both node ids, so a proof is
//! valid for one direction of one connection: it cannot be replayed, reflected or redirected.
//!
//! Each end sends its message before it checks the other's, so that both can log why a handshake
//! failed. Frames after the handshake are neither encrypted nor authenticated.

use super::wire::{self, Frame, FrameKind, WireError};
use crate::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};

/// The version of the handshake itself.
pub const FORMAT_VERSION: u16 = 1;

/// The cluster versions of this release. They cover everything that nodes send to each other after
/// the handshake, including log entries. A node uses what a version adds only once
/// [`Peers::get_cluster_version`](crate::Peers::get_cluster_version) has reached it.
pub const SUPPORTED_VERSIONS: VersionRange =
    VersionRange { min: lotus_types::MIN_CLUSTER_VERSION, max: lotus_types::MAX_CLUSTER_VERSION };

/// An inclusive range of protocol versions. Two nodes connect if their ranges overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The oldest version.
    pub min: u16,
    /// The newest version.
    pub max: u16,
}

/// The largest payload that an unauthenticated connection may send.
pub const MAX_HANDSHAKE_FRAME_LENGTH: usize = 256;

/// Starts every hello, followed by the format version. No version may change this prefix.
const MAGIC: [u8; 4] = *b"LOTP";

/// What a node says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The bytes of the [`ClusterId`].
    pub cluster_id: [u8; 16],
    /// A hash of the configuration on which all nodes must agree.
    pub configuration_digest: [u8; 32],
    /// The node's id.
    pub node: NodeId,
    /// A random number that differs for every start of the node.
    pub incarnation: u64,
    /// The protocol versions that the node accepts.
    pub versions: VersionRange,
}

/// What the dialer will use a connection for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The main connection of a link. The number is a random token that identifies the link.
    Link(u64),
    /// The bulk connection of the link with this token.
    Bulk(u64),
    /// After the handshake, the acceptor forwards all bytes to and from this node.
    Relay(NodeId),
    /// After the handshake, the acceptor says whether the dialer was removed from the cluster.
    RemovalQuery,
    /// After the handshake, the acceptor may use the connection as one that it has dialed.
    Offer {
        /// Whether it is meant as a link's bulk connection.
        is_bulk: bool,
    },
}

/// The part of a hello that only the dialer sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DialRequest {
    /// The node that the dialer expects to reach.
    pub acceptor: NodeId,
    /// The node that forwards this connection, if any.
    pub relay: Option<NodeId>,
    /// What the connection is for.
    pub purpose: Purpose,
}

/// The first message in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender.
    pub identity: Identity,
    /// The challenge. It is never reused.
    pub nonce: [u8; 32],
    /// Present if the sender is the dialer.
    pub request: Option<DialRequest>,
}

/// Why a handshake failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    /// The bytes violate the wire format.
    #[error("the remote end does not follow the peer protocol: {0}")]
    Wire(#[from] WireError),
    /// The remote node has this other format version.
    #[error("the remote node uses format version {0}, but this node uses {FORMAT_VERSION}")]
    WrongVersion(u16),
    /// The protocol versions of the remote and the local node, which do not overlap.
    #[error("the remote node supports protocol versions {} to {}, but this node {} to {}", .0.min, .0.max, .1.min, .1.max)]
    NoCommonVersion(VersionRange, VersionRange),
    /// The remote node has this other cluster id.
    #[error("the remote node belongs to another cluster, with id {:032x}", u128::from_be_bytes(.0.0))]
    WrongCluster(ClusterId),
    /// The configuration digests differ.
    #[error("node {0} has a different configuration (nodes, zones, roles or partition count)")]
    WrongConfiguration(NodeId),
    /// The dialer reached another node than it expected.
    #[error("the address configured for node {expected} belongs to node {actual}")]
    WrongNode {
        /// The node that the dialer expected.
        expected: NodeId,
        /// The node that accepted the connection.
        actual: NodeId,
    },
    /// The proof does not match.
    #[error("the proof from node {0} is invalid: its cluster secret differs, or it is a replay")]
    WrongProof(NodeId),
}

impl Hello {
    /// Decodes the payload of a hello frame.
    pub fn decode(payload: &[u8]) -> Result<Self, HandshakeError> {
        let (version, body) = (payload.strip_prefix(&MAGIC))
            .and_then(|rest| rest.split_first_chunk())
            .ok_or(WireError::Malformed(FrameKind::Hello))?;
        match u16::from_le_bytes(*version) {
            FORMAT_VERSION => Ok(wire::decode_value(FrameKind::Hello, body)?),
            version => Err(HandshakeError::WrongVersion(version)),
        }
    }

    fn encode(&self, output: &mut Vec<u8>) {
        wire::encode_frame(output, FrameKind::Hello, |output| {
            output.extend_from_slice(&MAGIC);
            output.extend_from_slice(&FORMAT_VERSION.to_le_bytes());
            wire::encode_value(self, output);
        });
    }
}

fn derive_proof_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("lotus-cluster peer handshake proof v1", secret)
}

/// Starts handshakes. It holds the node's identity, the key and the nonce generator.
pub struct Authenticator {
    identity: Identity,
    /// The first makes the proofs. Each verifies them.
    keys: Vec<[u8; 32]>,
    random: blake3::OutputReader,
}

impl Authenticator {
    /// Creates an authenticator. `random_seed` must be unpredictable and new for every start.
    pub fn new(
        cluster_id: ClusterId,
        configuration_digest: [u8; 32],
        node: NodeId,
        secret: &[u8; 32],
        random_seed: &[u8; 32],
    ) -> Self {
        let mut authenticator = Self {
            identity: Identity {
                cluster_id: cluster_id.0,
                configuration_digest,
                node,
                incarnation: 0,
                versions: SUPPORTED_VERSIONS,
            },
            keys: vec![derive_proof_key(secret)],
            random: blake3::Hasher::new_keyed(random_seed).finalize_xof(),
        };
        authenticator.identity.incarnation = authenticator.generate_token();
        authenticator
    }

    /// Also accepts the proofs that peers make with `secret`.
    pub fn accept_secret(&mut self, secret: &[u8; 32]) {
        self.keys.push(derive_proof_key(secret));
    }

    /// Returns what this node says about itself.
    pub fn get_identity(&self) -> Identity {
        self.identity
    }

    /// Sets the protocol versions that later handshakes offer.
    pub fn set_versions(&mut self, versions: VersionRange) {
        self.identity.versions = versions;
    }

    /// Returns an unpredictable number.
    pub fn generate_token(&mut self) -> u64 {
        let mut bytes = [0; 8];
        self.random.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    /// Starts the dialer's end of a handshake and appends its hello to `output`.
    pub fn start_dialing(&mut self, request: DialRequest, output: &mut Vec<u8>) -> Handshake {
        let handshake = self.create_handshake(Some(request));
        handshake.local.encode(output);
        handshake
    }

    /// Starts the acceptor's end of a handshake.
    pub fn start_accepting(&mut self) -> Handshake {
        self.create_handshake(None)
    }

    fn create_handshake(&mut self, request: Option<DialRequest>) -> Handshake {
        let mut nonce = [0; 32];
        self.random.fill(&mut nonce);
        let local = Hello { identity: self.identity, nonce, request };
        Handshake { keys: self.keys.clone(), local, remote: None }
    }
}

/// One end of a handshake.
pub struct Handshake {
    keys: Vec<[u8; 32]>,
    local: Hello,
    remote: Option<Hello>,
}

impl Handshake {
    /// Handles the next frame and appends the reply to `output`, which must be sent even after an
    /// error. Returns the remote hello once it is authenticated.
    pub fn handle_frame(
        &mut self,
        frame: Frame<'_>,
        output: &mut Vec<u8>,
    ) -> Result<Option<Hello>, HandshakeError> {
        match (frame.kind, self.remote) {
            (FrameKind::Hello, None) => {
                let remote = Hello::decode(frame.payload);
                if self.local.request.is_none() {
                    // A removed node has missed every later upgrade, and its notice has no version.
                    if let Ok(Hello { identity, request: Some(request), .. }) = &remote
                        && request.purpose == Purpose::RemovalQuery
                    {
                        self.local.identity.versions = identity.versions;
                    }
                    self.local.encode(output);
                }
                let remote = remote?;
                self.check_hello(&remote)?;
                let proof = Self::compute_proof(&self.keys[0], &self.local, &remote);
                wire::encode_frame(output, FrameKind::Proof, |output| {
                    output.extend_from_slice(proof.as_bytes());
                });
                self.remote = Some(remote);
                Ok(None)
            }
            // `blake3::Hash` compares in constant time.
            (FrameKind::Proof, Some(remote)) => {
                let is_valid =
                    |key| Self::compute_proof(key, &remote, &self.local) == *frame.payload;
                if self.keys.iter().any(is_valid) {
                    Ok(Some(remote))
                } else {
                    Err(HandshakeError::WrongProof(remote.identity.node))
                }
            }
            (kind, _) => Err(WireError::UnexpectedKind(kind).into()),
        }
    }

    /// Returns the remote hello, which may not be authenticated yet.
    pub fn get_remote_hello(&self) -> Option<&Hello> {
        self.remote.as_ref()
    }

    fn check_hello(&self, remote: &Hello) -> Result<(), HandshakeError> {
        let (request, acceptor) = match (self.local.request, remote.request) {
            (Some(request), None) => (request, remote.identity.node),
            (None, Some(request)) => (request, self.local.identity.node),
            _ => return Err(WireError::Malformed(FrameKind::Hello).into()),
        };
        let (local, remote) = (&self.local.identity, &remote.identity);
        if remote.cluster_id != local.cluster_id {
            Err(HandshakeError::WrongCluster(ClusterId(remote.cluster_id)))
        } else if request.acceptor != acceptor {
            Err(HandshakeError::WrongNode { expected: request.acceptor, actual: acceptor })
        } else if remote.configuration_digest != local.configuration_digest {
            Err(HandshakeError::WrongConfiguration(remote.node))
        } else if local.versions.min > remote.versions.max
            || remote.versions.min > local.versions.max
        {
            Err(HandshakeError::NoCommonVersion(remote.versions, local.versions))
        } else {
            Ok(())
        }
    }

    /// The prover's hello comes first, and only the dialer's has a request, which binds the roles.
    fn compute_proof(key: &[u8; 32], prover: &Hello, verifier: &Hello) -> blake3::Hash {
        let mut transcript = Vec::new();
        prover.encode(&mut transcript);
        verifier.encode(&mut transcript);
        blake3::keyed_hash(key, &transcript)
    }
}
