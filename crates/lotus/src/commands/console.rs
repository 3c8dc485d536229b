//! `lotus console`.

use super::node::logging::{LogFormat, start_logging};
use crate::http_server::HttpListener;
use anyhow::Result;
use lotus_admin::{Interrupt, load_cluster_config};
use lotus_config::ClusterConfig;
use lotus_console::{Console, DemoControls};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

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
    let _log_guard = start_logging(tracing::Level::INFO, LogFormat::Text);
    let config = load_cluster_config(&directory)?;
    writeln!(io::stdout(), "Console: {}", start_console(config, port.unwrap_or(0), None)?)?;
    while interrupt.check().is_ok() {
        std::thread::sleep(INTERRUPT_INTERVAL);
    }
    Ok(())
}

/// Serves a console on loopback until the process exits, and returns a link that logs in.
pub(super) fn start_console(
    mut config: ClusterConfig,
    port: u16,
    demo: Option<Arc<dyn DemoControls>>,
) -> Result<String> {
    // Unlike a node, this process is not restarted when a secret is retired. It must therefore accept
    // only the secret that it sends, and leave the decision about that to the nodes.
    (config.admin_secret.next, config.admin_secret.previous) = (None, None);
    let listener = HttpListener::bind((Ipv4Addr::LOCALHOST, port).into())?;
    let address = listener.get_address()?;
    let console = Console::new(config, address, demo);
    let (router, token) = (console.create_router(), console.create_session());
    listener.start_server(router, None, vec![token])?;
    // A browser does not send the fragment to any server.
    Ok(format!("http://{address}/console/#token={}", token.expose_hex()))
}
