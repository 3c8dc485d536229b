//! The planted bugs in the ledger's epoch checks are with the tests.
