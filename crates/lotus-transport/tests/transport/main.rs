//! Tests of the peer transport and membership, under virtual time.

mod authentication;
mod delivery;
mod detection;
mod fixture;
mod idle_links;
mod lateness;
mod loss;
mod mirrors;
mod random_faults;
mod relay;
