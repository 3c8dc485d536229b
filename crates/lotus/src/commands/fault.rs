//! `lotus fault`.

use super::UsageError;
use lotus_admin::{Interrupt, LocalCluster};
use lotus_bench::fault::{
    FaultEvent, FaultSchedule, ScheduledFault, clear_faults, validate_faults,
};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Inject faults into a running local cluster
///
/// The command returns when every fault has started and those with a duration have ended. The
/// others last until `lotus fault --clear`. Ctrl-C ends the faults of this command.
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the cluster, which must have the setting fault_injection=true
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// [AT_SECONDS:]KIND:TARGET[:DURATION_SECONDS], such as pause:owner=S0007:3
    ///
    /// KIND: kill, power, wipe, rollback, pause, cut, cut-inbound, cut-outbound, delay=MS, loss=PERCENT,
    /// slow-disk=MS or crash.
    /// TARGET: node=N, zone=N, all, owner=SYMBOL, standby=SYMBOL or link=SYMBOL. A rollback
    /// returns to a copy that is taken when this command starts.
    #[allow(rustdoc::broken_intra_doc_links, reason = "the comment is help text")]
    #[arg(value_name = "SPEC", value_parser = parse_fault, required_unless_present = "clear")]
    faults: Vec<ScheduledFault>,
    /// End every fault: resume, restart and reconnect all nodes
    #[arg(long, conflicts_with = "faults")]
    clear: bool,
}

fn parse_fault(text: &str) -> anyhow::Result<ScheduledFault> {
    match text.starts_with(|first: char| first.is_ascii_alphabetic()) {
        true => Ok(ScheduledFault { start: Duration::ZERO, fault: text.parse()? }),
        false => text.parse(),
    }
}

pub fn run(Arguments { directory, faults, clear }: Arguments) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&directory)?;
    let config = cluster.get_config();
    anyhow::ensure!(
        config.settings.fault_injection,
        "the cluster in {} takes no faults: it needs the setting fault_injection=true",
        directory.display()
    );
    let result = if clear {
        clear_faults(&cluster)
    } else {
        let zones: Vec<_> = config.nodes.iter().map(|node| node.zone).collect();
        validate_faults(
            &faults,
            (&zones, config.settings.replicas),
            &config.load_reference_data()?.instruments,
        )
        .map_err(|error| UsageError(error.to_string()))?;
        execute_faults(&cluster, &faults)
    };
    // Restarted nodes outlive this command.
    cluster.detach()?;
    result
}

fn execute_faults(cluster: &LocalCluster, faults: &[ScheduledFault]) -> anyhow::Result<()> {
    let interrupt = Interrupt::install()?;
    let mut schedule = FaultSchedule::new(cluster, faults)?;
    let start = Instant::now();
    let mut run_schedule = || {
        while let Some(time) = schedule.get_next_time() {
            std::thread::sleep(time.saturating_sub(start.elapsed()).min(CHECK_INTERVAL));
            interrupt.check()?;
            schedule.advance(start.elapsed(), &mut print_event)?;
        }
        schedule.confirm_impairments()
    };
    run_schedule().or_else(|error| schedule.end_all(&mut print_event).and(Err(error)))
}

fn print_event(event: FaultEvent) {
    match event {
        FaultEvent::Started { spec, nodes, .. } => {
            eprintln!("Started {} on nodes {nodes:?}", spec.fault)
        }
        FaultEvent::Restarted(node) => eprintln!("Restarted node {node}"),
        FaultEvent::Ended(spec) => eprintln!("Ended {}", spec.fault),
    }
}
