//! `lotus bench-worker`.

/// Run one load generator or subscriber for `lotus bench`, which sends its plan on standard input
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Arguments {}

pub fn run(_: Arguments) -> anyhow::Result<()> {
    lotus_bench::run_worker(lotus_driver::Heap::start_populating)
}
