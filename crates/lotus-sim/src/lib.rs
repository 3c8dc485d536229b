//! Deterministic network, disk and clock for whole clusters.
