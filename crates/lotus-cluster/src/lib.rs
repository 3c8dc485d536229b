//! Peer transport, membership and replica groups.
