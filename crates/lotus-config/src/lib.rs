//! Cluster configuration and reference data files.
