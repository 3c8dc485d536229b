//! Tests of the store, the journal and the archives through the public API.

mod allocation;
mod archive;
mod backends;
mod crash_fuzzer;
mod damage;
mod incremental_copy;
mod io_errors;
mod journal;
mod log_end;
mod memory_file_system;
mod mirror;
mod node;
mod parsers;
