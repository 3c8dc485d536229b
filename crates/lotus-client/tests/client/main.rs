//! Tests of the state machines in virtual time, and of the drivers on loopback sockets.

mod blocking;
mod book;
mod connect_queue;
mod expiry;
mod failover;
mod gathering;
mod handshakes;
mod harness;
mod moves;
mod names;
mod outcomes;
mod positions;
mod sockets;
mod stream;
mod subscriber;
