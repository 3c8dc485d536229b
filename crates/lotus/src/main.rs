//! The `lotus` command.
//!
//! Exit status: 0 on success, 1 on a failure, 2 on a usage error.

mod commands;

use clap::Parser;
use std::io::{self, ErrorKind};
use std::process::ExitCode;

#[global_allocator]
static HEAP: lotus_driver::Heap = lotus_driver::Heap;

/// Defines the subcommands. Each module has `Arguments`, whose documentation is its help text, and
/// `run(Arguments)`, which returns `anyhow::Result<()>` or `anyhow::Result<ExitCode>`.
macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        /// Lotus Exchange: a replicated order-matching venue.
        #[derive(Parser)]
        #[command(name = "lotus", version)]
        enum Command {
            $($variant(commands::$module::Arguments),)*
        }

        fn run_command(command: Command) -> anyhow::Result<ExitCode> {
            match command {
                $(Command::$variant(arguments) => {
                    commands::$module::run(arguments).map(std::process::Termination::report)
                })*
            }
        }
    };
}

define_commands! {
    Demo => demo,
    Up => up,
    Down => down,
    Status => status,
    Console => console,
    Init => init,
    Join => join,
    Certificate => certificate,
    Node => node,
    Bench => bench,
    BenchWorker => bench_worker,
    Sim => sim,
    Check => check,
    Fault => fault,
    Order => order,
    Feed => feed,
    Book => book,
    DropCopy => drop_copy,
    Journal => journal,
    Backup => backup,
    Restore => restore,
    Admin => admin,
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        // The reader of standard output has what it needs, as in `lotus feed | head`. A socket
        // error has context attached, so it is not the outermost error.
        let io_error = error.chain().next().and_then(|cause| cause.downcast_ref::<io::Error>());
        if io_error.is_some_and(|io_error| io_error.kind() == ErrorKind::BrokenPipe) {
            return ExitCode::FAILURE;
        }
        eprintln!("error: {error}");
        error.chain().skip(1).for_each(|cause| eprintln!("  caused by: {cause}"));
        if error.is::<commands::UsageError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
    })
}
