//! The driver on real loopback sockets, threads and files.
//!
//! The tests call `run_iteration` themselves, so not calling it is a stall of the node. They assert
//! orderings and lower bounds, which hold on a busy machine too.

mod faults;
mod fixture;
mod limits;
mod ports;
mod shards;
mod sockets;
mod tls;
