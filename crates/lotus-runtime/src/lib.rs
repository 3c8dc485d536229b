//! Supervised lightweight processes with bounded two-lane mailboxes.
