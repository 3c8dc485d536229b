//! The subcommands of `lotus admin` that show and drive the trading day.

use super::Target;
use super::reference::warn_of_unrecorded_command;
use crate::arguments::parse_seconds;
use crate::output::{print_result, run_with_progress};
use anyhow::{Context, Result};
use lotus_admin::{
    UnconfirmedCommand, execute_market_request, fetch_market_status, load_cluster_config,
    wait_for_market_status,
};
use lotus_partition::{Interruption, MarketRequest, MarketStatus};
use lotus_types::{Symbol, TradingPhase, Transition};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the market phase, the trading day and the halted instruments
    Market {
        /// Directory of the cluster
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Set the market phase, until the schedule's next transition; a close lasts for the day
    Phase {
        /// The new phase
        #[arg(ignore_case = true)]
        phase: PhaseArgument,
        #[command(flatten)]
        target: Target,
    },
    /// Make one instrument or all accept only cancels, until they are resumed
    Halt {
        #[command(flatten)]
        selection: InstrumentSelection,
        #[command(flatten)]
        target: Target,
    },
    /// Reopen a halted instrument through an auction, or all that `halt --all` has halted
    Resume {
        #[command(flatten)]
        selection: InstrumentSelection,
        /// Length of the auction; also shortens one that is not extended [default: reopening_auction]
        #[arg(long = "auction", value_name = "SECONDS", value_parser = parse_seconds)]
        auction_length: Option<Duration>,
        #[command(flatten)]
        target: Target,
    },
    /// Close the market, expire all day orders and start the next trading day, still closed
    EndDay {
        #[command(flatten)]
        target: Target,
    },
    /// Archive and expire the journal so far like a closed day, while the trading day continues
    CutJournal {
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct InstrumentSelection {
    /// The instrument
    symbol: Option<Symbol>,
    /// Every instrument
    #[arg(long)]
    all: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum PhaseArgument {
    /// Limit orders queue without trading
    PreOpen,
    /// As pre-open, with indicative prices on the feed
    OpeningAuction,
    /// Uncross every book, and then trade continuously
    #[value(alias = "open")]
    Continuous,
    /// Limit orders queue for the close, with indicative prices on the feed
    ClosingAuction,
    /// Uncross the closing auction, if there is one, and then accept only cancels
    #[value(alias = "close")]
    Closed,
}

pub fn run(command: Command) -> Result<()> {
    let (text, statuses) = match command {
        Command::Market { directory } => {
            let config = &load_cluster_config(&directory)?;
            let statuses = fetch_market_status(config)?;
            (format_market(&statuses, config.partition_count), statuses)
        }
        Command::Phase { phase, target } => {
            let phase = match phase {
                PhaseArgument::PreOpen => TradingPhase::PreOpen,
                PhaseArgument::OpeningAuction => TradingPhase::OpeningAuction,
                PhaseArgument::Continuous => TradingPhase::Continuous,
                PhaseArgument::ClosingAuction => TradingPhase::ClosingAuction,
                PhaseArgument::Closed => TradingPhase::Closed,
            };
            let statuses = target.execute_request(MarketRequest::SetPhase { phase })?;
            let mut lines = vec![format!("The market phase is {phase}.")];
            let interruptions = statuses.iter().flat_map(|status| &status.interruptions);
            let extensions = interruptions.filter(|found| found.price_outside_collar.is_some());
            lines.extend(extensions.map(format_interruption));
            (lines.join("\n"), statuses)
        }
        Command::Halt { selection, target } => target.halt_or_resume(match selection.symbol {
            Some(symbol) => MarketRequest::Halt { symbol },
            None => MarketRequest::HaltAll,
        })?,
        Command::Resume { selection, auction_length, target } => {
            let auction_ms = auction_length.map(|length| length.as_millis().try_into()).transpose();
            let auction_ms = auction_ms.context("--auction exceeds 49 days")?;
            target.halt_or_resume(match selection.symbol {
                Some(symbol) => MarketRequest::Resume { symbol, auction_ms },
                None => MarketRequest::ResumeAll { auction_ms },
            })?
        }
        Command::EndDay { target } => end_day(&target)?,
        Command::CutJournal { target } => cut_journal(&target)?,
    };
    print_result(text, statuses)
}

impl Target {
    fn halt_or_resume(&self, request: MarketRequest) -> Result<(String, Vec<MarketStatus>)> {
        let statuses = self.execute_request(request)?;
        let text = match request.get_symbol() {
            Some(symbol) => format_instrument(symbol, &statuses[0]),
            None => format_market(&statuses, statuses.len() as u16),
        };
        Ok((text, statuses))
    }

    fn execute_request(&self, request: MarketRequest) -> Result<Vec<MarketStatus>> {
        let config = &self.load_config()?;
        run_with_progress("Waiting for the partitions", || {
            execute_market_request(config, request, self.timeout)
        })
    }
}

fn end_day(target: &Target) -> Result<(String, Vec<MarketStatus>)> {
    let day_number = lotus_admin::select_day_to_end(&target.load_config()?, target.timeout)?;
    let statuses = target.execute_request(MarketRequest::EndDay { day_number })?;
    let text = format!(
        "Trading day {day_number} has ended. The market is closed until the schedule or \
         `lotus admin phase` opens it."
    );
    Ok((text, statuses))
}

/// Completes a cut that is unconfirmed or that some partitions lack, and otherwise makes a new one.
/// Retention would count a second cut in place of the part that it should keep.
fn cut_journal(target: &Target) -> Result<(String, Vec<MarketStatus>)> {
    let config = &target.load_config()?;
    let settings = lotus_admin::Directory::fetch_with_timeout(config, target.timeout)?
        .resolve_settings(&config.settings)?;
    // Without retention, a cut frees no space.
    if settings.retained_days.is_some() {
        super::settings::release_disk_reserves(config)?;
    }
    let statuses = wait_for_market_status(config, target.timeout)?;
    let highest_count = statuses.iter().map(|status| status.cut_count).max().unwrap_or_default();
    let command = UnconfirmedCommand::new(config, "cut-journal");
    let is_resumed = command.read_parameters::<u32>()?.is_some_and(|count| count < highest_count)
        || statuses.iter().any(|status| status.cut_count < highest_count);
    let cut_count = highest_count - u32::from(is_resumed);
    warn_of_unrecorded_command(command.write_parameters(&cut_count));
    if settings.retained_days == Some(0) {
        super::settings::release_other_site_reserves(config, Some(cut_count));
    }
    let statuses = (target.execute_request(MarketRequest::CutJournal { cut_count }))
        .context("the cut is not confirmed; to complete it, repeat this with the same --dir")?;
    command.confirm_command()?;
    let result = match is_resumed {
        true => "The cut of an earlier, unconfirmed command is complete",
        false => "The journal is cut",
    };
    let effect = match settings.retained_days {
        Some(count) => format!("The data directories keep the last {count} closed days or parts."),
        None => "No disk space is freed until retained_days is set.".to_owned(),
    };
    Ok((format!("{result}, and the trading day continues. {effect}"), statuses))
}

/// The halted or reopening instruments that the text output names.
const MAX_INTERRUPTION_COUNT: usize = 100;

fn format_market(statuses: &[MarketStatus], partition_count: u16) -> String {
    let mut groups = BTreeMap::<String, Vec<u16>>::new();
    for status in statuses {
        let suffix = if status.is_ending_day { ", expiring day orders" } else { "" };
        let mut state = format!("day {}: {}{suffix}", status.day_number, status.phase);
        state.extend(status.wait_cause.map(|cause| format!(", waiting because {cause}")));
        groups.entry(state).or_default().push(status.partition.0);
    }
    let missing = lotus_admin::list_leaderless_partitions(statuses, partition_count);
    groups.extend((!missing.is_empty()).then(|| ("no leader".to_owned(), missing)));
    let states = groups.iter().map(|(state, partitions)| match groups.len() {
        1 => state.clone(),
        _ => format!("{state} (partitions {partitions:?})"),
    });
    let interruptions = statuses.iter().flat_map(|status| &status.interruptions);
    let (halted, others): (Vec<_>, _) = interruptions.partition(|found| found.is_halted_with_all);
    let summary = format!("{} instruments: halted until `lotus admin resume --all`", halted.len());
    let schedule = statuses.iter().max_by_key(|status| status.day_number).and_then(format_schedule);
    let is_venue_halted = statuses.iter().any(|status| status.is_venue_halted);
    let states =
        states.chain(schedule).chain((is_venue_halted || !halted.is_empty()).then_some(summary));
    let omitted_count = others.len().saturating_sub(MAX_INTERRUPTION_COUNT);
    let remainder =
        (omitted_count > 0).then(|| format!("{omitted_count} more, which --json lists"));
    let lines = others.into_iter().take(MAX_INTERRUPTION_COUNT).map(format_interruption);
    states.chain(lines).chain(remainder).collect::<Vec<_>>().join("\n")
}

fn format_schedule(status: &MarketStatus) -> Option<String> {
    let mut line = format!("business date {}", status.business_date?);
    line.extend(status.next_transition.map(|next| match next.transition {
        Transition::EnterPhase(phase) => format!("; next: {phase} at {:.0}", next.time),
        Transition::EndDay => format!("; next: end of day at {:.0}", next.time),
    }));
    Some(line)
}

fn format_instrument(symbol: Symbol, status: &MarketStatus) -> String {
    let interruption = status.interruptions.iter().find(|found| found.symbol == symbol);
    interruption.map_or_else(|| format!("{symbol}: {}", status.phase), format_interruption)
}

fn format_interruption(interruption: &Interruption) -> String {
    let Interruption { symbol, phase, remaining_ms, price_outside_collar, .. } = *interruption;
    match (remaining_ms.map(|remaining_ms| remaining_ms.div_ceil(1000)), price_outside_collar) {
        (Some(seconds), Some(price)) => format!(
            "{symbol}: {phase}, extended for {seconds} s because {price} is outside the collar; \
             `lotus admin reference-price {} {price}` allows that price",
            symbol.format_argument(),
            price = price.format_decimal()
        ),
        (Some(seconds), None) => format!("{symbol}: {phase}, uncross in {seconds} s"),
        (None, _) => format!("{symbol}: {phase}"),
    }
}
