//! The `lotus` command.
//!
//! `lotus --help` lists the subcommands and the exit statuses.

mod arguments;
mod commands;
mod help;
mod http_server;
mod output;

use clap::{CommandFactory, FromArgMatches, Parser};
use output::print_diagnostic;
use std::io::{self, ErrorKind, Write};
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
    Doctor => doctor,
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
    TradeFile => trade_file,
    Stream => stream,
    Journal => journal,
    Backup => backup,
    Restore => restore,
    Standby => standby,
    Admin => admin,
    Completions => completions,
}

fn create_parser() -> clap::Command {
    help::extend_parser(Command::command())
}

/// Exits without the C libraries' destructors. That of AWS-LC frees its random number generator, and
/// a thread that is still starting a TLS handshake would then abort the process.
fn main() {
    let exit_code = run_command_line();
    let status = (0..=u8::MAX).find(|&status| exit_code == ExitCode::from(status));
    let _ = io::stdout().flush();
    signal_hook::low_level::exit(status.unwrap_or(1).into())
}

fn run_command_line() -> ExitCode {
    let matches = create_parser().get_matches();
    output::set_json(help::has_json_flag(&matches));
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let result = match command {
        // These often run on a node's machine, where they must not preempt its scheduler.
        Command::Admin(_) | Command::Status(_) | Command::Console(_) => {
            lotus_admin::run_on_unpinned_cpus(|| run_command(command))
        }
        _ => run_command(command),
    };
    result.unwrap_or_else(|error| {
        // The reader of standard output has what it needs, as in `lotus feed | head`. A socket
        // error has context attached, so it is not the outermost error.
        let io_error = error.chain().next().and_then(|cause| cause.downcast_ref::<io::Error>());
        if io_error.is_some_and(|io_error| io_error.kind() == ErrorKind::BrokenPipe) {
            return ExitCode::FAILURE;
        }
        print_diagnostic(format_args!("error: {error}"));
        error
            .chain()
            .skip(1)
            .for_each(|cause| print_diagnostic(format_args!("  caused by: {cause}")));
        if let Some(hint) = find_hint(&error) {
            print_diagnostic(format_args!("hint: {hint}"));
        }
        if error.is::<commands::UsageError>() { ExitCode::from(2) } else { ExitCode::FAILURE }
    })
}

/// Returns what to do next about a cause that many commands share.
fn find_hint(error: &anyhow::Error) -> Option<&'static str> {
    const NODE_HINT: &str =
        "`lotus status --dir DIR` shows the nodes, and `lotus up --dir DIR` starts local ones";
    if let Some(lotus_client::ClientError::Timeout { .. }) = error.downcast_ref() {
        return Some(NODE_HINT);
    }
    Some(match error.chain().find_map(|cause| cause.downcast_ref::<io::Error>())?.kind() {
        ErrorKind::ConnectionRefused | ErrorKind::HostUnreachable | ErrorKind::TimedOut => {
            NODE_HINT
        }
        ErrorKind::AddrInUse => "stop the process that has the port, or change it in cluster.toml",
        ErrorKind::AddrNotAvailable => "run this on the machine that has the address",
        ErrorKind::PermissionDenied => "run this as the owner of the files, or use another path",
        ErrorKind::StorageFull => "free disk space, and run this again",
        _ => return None,
    })
}
