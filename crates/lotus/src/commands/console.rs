//! `lotus console`.

use super::node::serve_http;
use anyhow::{Context, Result};
use lotus_config::ClusterConfig;
use lotus_console::{Console, DemoControls};
use lotus_control::{Interrupt, load_cluster_config};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;

const INTERRUPT_INTERVAL: Duration = Duration::from_millis(100);

/// Serve the web console on this machine, until Ctrl-C
///
/// Every node also serves it at its admin address. This one needs no login, and does not depend on
/// any single node.
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The loopback port to listen on [default: any free one]
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(Arguments { directory, port }: Arguments) -> Result<()> {
    let interrupt = Interrupt::install()?;
    let config = load_cluster_config(&directory)?;
    writeln!(io::stdout(), "Console: {}", start_console(config, port.unwrap_or(0), None)?)?;
    while interrupt.check().is_ok() {
        std::thread::sleep(INTERRUPT_INTERVAL);
    }
    Ok(())
}

/// Serves a console on loopback until the process exits, and returns a link that logs in.
pub(super) fn start_console(
    config: ClusterConfig,
    port: u16,
    demo: Option<Arc<dyn DemoControls>>,
) -> Result<String> {
    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = executor.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)));
    let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
    let address = listener.local_addr()?;
    let console = Console::new(config, address, demo);
    let (router, token) = (console.create_router(), console.create_session());
    let serve = move || executor.block_on(serve_http(listener, router, None, token));
    std::thread::Builder::new().name("http".to_owned()).spawn(serve)?;
    // A browser does not send the fragment to any server.
    Ok(format!("http://{address}/console/#token={}", token.expose_hex()))
}
