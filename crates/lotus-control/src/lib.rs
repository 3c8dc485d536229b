//! Local cluster management and the admin API client.
