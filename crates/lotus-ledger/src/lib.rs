//! The replicated state machine of one partition.
//!
//! A [`Ledger`] and its books are a pure function of the committed log. The same code runs on the
//! scheduler, where each book belongs to an instrument process, and in background jobs and offline
//! tools, where the books are a plain vector.

mod attach;
mod books;
mod checkpoints;
mod command;
mod continuation;
mod copy_on_write;
mod dated_orders;
mod day_end;
mod days;
mod digest;
pub mod encoding;
mod entries;
mod event_allowance;
mod exempt_orders;
mod firm_sessions;
mod format1;
mod generation;
mod group_counts;
mod indication;
mod itch;
mod labels;
mod legacy;
mod log_time;
mod look_ahead;
mod market;
mod output;
pub mod packing;
mod phase_counts;
mod protection;
mod quotes;
pub mod renames;
mod restrictions;
mod risk;
mod rules_version;
mod session_filter;
mod session_map;
mod sessions;
mod site;
mod snapshot;
mod stops;
mod symbol_table;
#[cfg(test)]
mod tests;
mod trading_day;
mod uncross;
mod upgrade_day;
mod used_request_ids;
mod versioned;

pub use attach::{Attach, AttachBatch, AttachError, AttachReply, Attached, ReportClaim};
pub use books::{Books, PlainBooks};
pub use checkpoints::{CheckpointReply, CheckpointRequest, RegisterKind, StoredCheckpoint};
pub use command::{
    Command, CommandPosition, EntryHeader, InstrumentIndex, Listing, Login, RequestCommand,
};
pub use entries::SliceEnd;
pub use firm_sessions::FirmReportCounter;
pub use format1::Format1Attach;
pub use generation::{Amendments, DiscardedRequests, GenerationStart, NumberedStream};
pub use group_counts::{GroupCounts, GroupNumbering};
pub use itch::{ItchChannel, ItchFollower, ItchSessions};
pub use legacy::purchase_guard::{BatchNumbers, PurchaseCheck, PurchaseGuard};
pub use market::{EXPIRIES_PER_COMMAND, MarketCommand};
pub use output::{GatewayState, OutputSink, RoutedReport, SpareLabels};
pub use phase_counts::PhaseCounts;
pub use protection::{
    FirmRisk, JobKey, JobOwner, OrderTracker, ProtectionCommand, create_wildcard_index,
    get_wildcard_symbol,
};
pub use quotes::QuoteCommand;
use renames::ChainTarget;
pub use renames::{ChainState, FailedReplace, FailedReplaces};
pub use risk::{
    CreditAccount, CreditCommand, CreditEntry, CreditTable, CreditUpdate, LimitCheck,
    LimitCheckKey, LimitReduction, PermissionTable,
};
pub use rules_version::RULES_VERSION;
pub use sessions::SessionRecord;
pub use site::{Activation, Promotion, Refusal, SiteCommand, SiteId, SiteState, SourcePosition};
pub use snapshot::Replay;
pub use trading_day::{InstrumentStep, TradingDay};
pub use upgrade_day::{UncountedTrades, UpgradeCommand, UpgradeDay};

use checkpoints::CheckpointTable;
use continuation::Continuation;
use copy_on_write::{Shared, Transient};
use event_allowance::{EventAccounts, FREE_EVENT_COUNT};
use lotus_book::{BookCommand, BookRef, BookReply, Event, Preparation};
use lotus_types::{
    Action, AppliedRequest, BookControl, FeedMessage, FirmId, Instrument, OrderId, Origin,
    RejectReason, ReportKind, Request, RequestId, RequestKind, SessionId, Symbol, Timestamp,
    TradingPhase, charge_reductions,
};
use serde::{Deserialize, Serialize};
use sessions::{Sender, SessionTable};
use symbol_table::SymbolTable;
use versioned::AddedIn;

/// One for the change of the book, and one for the reports and the feed message.
const REDUCTIONS_PER_EVENT: usize = 2;

/// Why an entry was not applied completely. The ledger and its books must be discarded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    /// The book panicked. None of that command's output was released.
    #[error("the book failed on command {} of entry {}", .0.offset, .0.index)]
    BookFailed(CommandPosition),
    /// The ledger or its sink panicked.
    #[error("the ledger failed on command {} of entry {}", .0.offset, .0.index)]
    LedgerFailed(CommandPosition),
    /// The log skips or renumbers a command that this ledger has applied.
    #[error("command {} of entry {} was applied, but the log skips or renumbers it", .0.offset, .0.index)]
    SkipMissed(CommandPosition),
    /// The entry has a command of unbounded cost, which only a background job may apply.
    #[error("entry {0} needs a sink that may block")]
    WouldBlock(u64),
    /// The log sets a rules version above [`RULES_VERSION`].
    #[error(
        "the log uses rules version {0}, but this release has {RULES_VERSION}; install the newer one"
    )]
    UnknownRules(u16),
    /// The entry is not in this version's format.
    #[error("entry {0} cannot be decoded")]
    Malformed(u64),
}

/// Everything in a partition's state except the books.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Index of the last completely applied entry.
    pub applied_index: u64,
    /// Total length of the applied entries, which determines when snapshots are taken.
    pub applied_bytes: u64,
    /// See [`log_time`].
    log_time: Timestamp,
    #[serde(deserialize_with = "rules_version::deserialize")]
    rules_version: u16,
    /// The entries before this index, and the output of the entry at it, have expired on every replica.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub retention_boundary: u64,
    /// Number of the last feed message.
    pub feed_number: u64,
    /// The restores and forced recoveries of this history.
    pub generations: generation::Generations,
    /// The position and recent messages of the ITCH channel.
    pub itch: itch::ItchState,
    /// Attached sessions, gateway epochs and report numbers.
    pub sessions: SessionTable,
    /// The sessions' registers.
    pub checkpoints: CheckpointTable,
    /// Risk limits, kill switches and the results of operator commands.
    pub protection: protection::ProtectionState,
    /// Rules, phases and closed days.
    pub trading_day: TradingDay,
    /// The days that the control group has issued, and the progress of the current one.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub days: Box<lotus_days::DayProgress>,
    event_accounts: EventAccounts,
    #[serde(deserialize_with = "AddedIn::<3>::deserialize")]
    breaks: protection::BreakState,
    /// The instruments whose reference price an operator has set since their listed one was.
    #[serde(deserialize_with = "AddedIn::<3>::deserialize")]
    operator_priced_instruments: std::collections::BTreeSet<InstrumentIndex>,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    restriction_state: Box<restrictions::RestrictionState>,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    used_request_ids: used_request_ids::UsedRequestIds,
    /// The bounds of long commands.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub work_limits: lotus_types::WorkLimits,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    cancel_jobs: protection::CancelJobs,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    quotes: quotes::QuoteTable,
    /// The firms whose quotes the current command has yet to withdraw, each with its last fill's instrument.
    #[serde(skip)]
    quote_triggers: Vec<(FirmId, Symbol)>,
    /// Before rules version 4: the books in which a session may have an order with the id of a quote.
    #[serde(skip)]
    reserved_id_users: std::collections::BTreeSet<(SessionId, InstrumentIndex)>,
    #[serde(skip)]
    stop_cascade: Option<stops::StopCascade>,
    /// Those of `stop_cascade`, once it has a trade. The next cascade reuses the memory.
    #[serde(skip)]
    cascade_trade_counts: stops::TradeCounts,
    /// The triggered stops that a volatility auction has kept from their activation.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    interrupted_cascades:
        std::collections::BTreeMap<InstrumentIndex, Vec<stops::InterruptedCascade>>,
    /// The highest log time that has returned to an earlier one.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    corrected_log_time: Timestamp,
    /// What the day on which rules version 5 has started still lacks.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub upgrade_day: UpgradeDay,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    risk_controls: Box<risk::RiskControls>,
    /// Whether this site or the venue's other one extends the history.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub site: Box<SiteState>,
    #[serde(skip)]
    continuation: Transient<Option<Box<Continuation>>>,
    #[serde(skip)]
    log_cursor: entries::LogCursor,
    /// Whether a resting order may have been entered for a firm that its session has left.
    #[serde(skip)]
    has_moved_sessions: bool,
    instruments: Shared<Vec<Instrument>>,
    #[serde(skip)]
    instrument_indexes: Shared<SymbolTable>,
    /// The entries without effective requests, of the generations whose numbers have started.
    #[serde(deserialize_with = "AddedIn::<3>::deserialize")]
    discarded_requests: Vec<DiscardedRequests>,
    /// Commands that were skipped.
    skipped: Vec<CommandPosition>,
    /// Commands that later entries skip, found by looking ahead.
    #[serde(skip)]
    pending_skips: Vec<CommandPosition>,
    #[serde(skip)]
    events: Transient<Vec<Event>>,
}

impl Ledger {
    /// Rebuilds the lookup indexes after decoding.
    pub(crate) fn rebuild_indexes(&mut self) {
        let mut table = SymbolTable::with_capacity(self.instruments.len());
        (self.instruments.iter().zip(0..))
            .for_each(|(it, index)| table.insert_symbol(it.symbol, index));
        self.instrument_indexes = table.into();
        self.trading_day.instruments.resize_with(self.instruments.len(), Default::default);
        self.trading_day.recount_phases();
        self.sessions.labels.rules_version = self.rules_version;
    }

    /// Returns the listed instruments, by [`InstrumentIndex`].
    #[inline]
    pub fn get_instruments(&self) -> &[Instrument] {
        &self.instruments
    }

    /// Returns the index of `symbol` if it is listed.
    #[inline(always)]
    pub fn find_instrument(&self, symbol: Symbol) -> Option<InstrumentIndex> {
        self.instrument_indexes.find_index(symbol)
    }

    /// Starts loading what [`find_instrument`](Self::find_instrument) reads.
    #[inline(always)]
    pub fn prefetch_symbol(&self, symbol: Symbol) {
        self.instrument_indexes.prefetch_symbol(symbol);
    }

    /// Returns the index of `symbol`, unless `action` is invalid because it is not or no longer listed.
    #[inline]
    pub fn find_request_instrument(
        &self,
        symbol: Symbol,
        action: &Action,
    ) -> Option<InstrumentIndex> {
        let is_order = || matches!(action, Action::New { .. } | Action::Replace { .. });
        self.find_instrument(symbol).filter(|&index| !self.is_delisted(index) || !is_order())
    }

    /// Returns the timestamp of the last entry's output.
    #[inline]
    pub fn get_log_time(&self) -> Timestamp {
        self.log_time
    }

    /// Returns the commands that were skipped.
    pub fn get_skipped(&self) -> &[CommandPosition] {
        &self.skipped
    }

    /// Declares the commands that the log skips. Fails if one of them has already been applied.
    pub fn set_skips(&mut self, skips: &[CommandPosition]) -> Result<(), ApplyError> {
        let (past, future): (Vec<_>, _) =
            skips.iter().partition(|skip| skip.index <= self.applied_index);
        self.pending_skips = future;
        past.into_iter().try_for_each(|skip| self.check_skipped(skip))
    }

    fn check_skipped(&self, position: CommandPosition) -> Result<(), ApplyError> {
        self.skipped.contains(&position).then_some(()).ok_or(ApplyError::SkipMissed(position))
    }

    #[inline(never)]
    fn apply_command(
        &mut self,
        command: &Command,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        match *command {
            Command::Request(ref request) => return self.apply_request(request, step),
            Command::MassQuote(ref command) => self.apply_mass_quote(command, &[], step)?,
            Command::MassQuoteWithUnlistedNames(ref named) => {
                self.apply_mass_quote(&named.0, &named.1, step)?
            }
            Command::Format1Attach(attach) => {
                self.record_attach(attach.session, attach.firm);
                self.sessions.apply_format_1_attach(attach, step.timestamp, step.sink)
            }
            Command::Attach(gateway, ref batch) => {
                self.apply_attaches(gateway, batch, step.timestamp, step.sink)
            }
            Command::Protection(ref command) => {
                self.apply_protection_command(command.clone(), step)?
            }
            Command::Fence { gateway, nonce } => {
                let state = self.sessions.apply_fence(gateway);
                let has_pending_outcome = self.fence_requesters(gateway);
                step.sink.handle_fence(gateway, nonce, state, has_pending_outcome);
            }
            Command::StartFormat2 => self.set_rules_version(2, step)?,
            Command::StartFormat3 => self.set_rules_version(3, step)?,
            Command::SetRules(version) => self.set_rules_version(version, step)?,
            // The index is one of the other site's log.
            Command::Expire(_) if self.site.is_following => {}
            Command::Expire(index) => self.raise_retention_boundary(index),
            Command::Site(ref command) => self.apply_site_command(**command, step)?,
            Command::ContinueCancels(job_count) => self.continue_cancels(job_count),
            Command::ContinueJobs(ref keys) => self.continue_jobs(keys.to_vec()),
            Command::SetPermissions(ref changes) => self.set_permissions(changes, step),
            Command::Credit(ref command) => self.apply_credit_command(command, step),
            Command::CompleteUpgrade(ref command) => self.apply_upgrade_command(command, step),
            Command::RecordFailedReplaces(gateway, ref command) => {
                self.record_failed_replaces(command, step)?;
                step.sink.handle_failed_replaces(gateway, command);
            }
            Command::CheckClaim(gateway, claim) => {
                let result = self.check_report_number(claim.session, claim.number);
                step.sink.handle_claim(gateway, claim, result);
            }
            Command::Format1ClusterId(_) | Command::DiscardRequests(_) => {}
            Command::RejectUnlisted(symbol, ref request) => {
                self.reject_unlisted((symbol, &[]), request, step)
            }
            Command::RejectUnlistedName(ref named) => {
                self.reject_unlisted((named.0.symbol, &[named.0]), &named.1, step)
            }
            Command::Checkpoint(gateway, ref request) => {
                self.checkpoints.apply_request(gateway, request.clone(), step.sink);
            }
            Command::Market(command) => self.apply_market_command(command, step)?,
            Command::StartGeneration(start) => self.start_generation(start, step)?,
            Command::StartGenerationWithId(start, id) => {
                self.start_generation(GenerationStart { id, ..start }, step)?
            }
            Command::List(listing) => self.apply_listing(listing, step)?,
            Command::Poison(InstrumentIndex::MAX) => panic!("fault injection: poisoned ledger"),
            Command::Poison(index) => {
                if !self.skip_if_declared(index, step)? {
                    self.send_command(index, BookCommand::Poison, step)?;
                }
            }
        }
        Ok(())
    }

    fn apply_listing(
        &mut self,
        Listing { instrument, partition_count }: Listing,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if partition_count == 0 {
            return Err(ApplyError::Malformed(step.position.index));
        }
        // Before rules version 4, the partitions share one range of ITCH locate codes equally.
        if self.rules_version < 4
            && self.find_instrument(instrument.symbol).is_none()
            && self.instruments.len() >= usize::from(u16::MAX / partition_count)
        {
            tracing::error!(symbol = %instrument.symbol, "ignoring a listing without a locate code");
            return Ok(());
        }
        let next_index = self.instruments.len() as InstrumentIndex;
        let index = self.find_instrument(instrument.symbol).unwrap_or(next_index);
        if index == next_index {
            self.instrument_indexes.insert_symbol(instrument.symbol, index);
            self.instruments.push(instrument);
            step.books.add_book(instrument);
        } else {
            self.instruments[index as usize] = instrument;
            self.send_command(index, BookCommand::SetInstrument(&instrument), step)?;
        }
        step.sink.handle_listing(instrument);
        if index != next_index {
            return self.announce_listing(index, None, step);
        }
        let generation = self.generations.get_current_number();
        if self.rules_version >= 3 && generation != 0 {
            // The lost history may have listed and traded it.
            self.apply_control(index, BookControl::StartGeneration(generation), step)?;
        }
        let has_venue_halt = self.has_venue_halt(index);
        let phase = match self.rules_version >= 3 && !instrument.symbol.is_reserved() {
            true if has_venue_halt => TradingPhase::Halted,
            true => self.trading_day.get_market_phase(),
            false => TradingPhase::Continuous,
        };
        self.announce_listing(index, Some(phase), step)?;
        self.start_instrument_day(index, step)?;
        if has_venue_halt {
            self.halt_with_all(index, step)?;
        } else if phase != TradingPhase::Continuous {
            self.set_instrument_phase(index, phase, step)?;
        }
        Ok(())
    }

    #[inline(never)]
    fn apply_request(
        &mut self,
        command: &RequestCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if self.are_requests_discarded(step.position.index)
            || self.has_debts() && self.decline_if_in_debt(command, step.sink)
            || step.books.get_pool().has_dated_orders() && self.decline_if_overdue(command, step)?
            || self.has_cancel_jobs() && self.decline_if_canceling(command, step)?
            || self.risk_controls.is_active && self.decline_if_short_of_credit(command, step)?
        {
            return Ok(());
        }
        if command.needs_id_history() && self.rules_version >= 4 {
            self.sessions.id_history.sessions.insert(command.session);
        }
        let (native_command, mut command) = (&mut None, command);
        if command.label.is_some()
            && command.previous_order_ids.len() > 1
            && let Some(instrument) = self.instruments.get(command.instrument as usize)
            && let Some(resolved) =
                self.sessions.labels.resolve_native_chain(command, instrument.symbol)
        {
            command = native_command.insert(resolved);
        }
        let mut target_id = None;
        if let Some(state) = &command.chain_state {
            match self.resolve_chain((command, state), step)? {
                ChainTarget::Order(order_id) => target_id = Some(order_id),
                ChainTarget::Pending => {
                    self.refuse_request(command, step.sink);
                    return Ok(());
                }
                ChainTarget::Ambiguous => {
                    self.refuse_ambiguous_cancel(command, step.sink);
                    return Ok(());
                }
            }
        }
        if target_id.is_none_or(|id| id == command.action.get_order_id())
            && self.names_lost_alias(command, step)?
        {
            self.refuse_ambiguous_cancel(command, step.sink);
            return Ok(());
        }
        let Some(Sender { firm, open_order_count, is_id_new }) =
            self.sessions.admit_request(command)
        else {
            return Ok(());
        };
        if !is_id_new && !self.claim_request_id(command, step.sink) {
            return Ok(());
        }
        if command.label.is_some()
            && let Some(instrument) = self.instruments.get(command.instrument as usize)
        {
            self.sessions.labels.prefetch_alias(instrument.symbol);
        }
        let resolved_command = &mut None;
        if let (Some(order_id), Action::Cancel { side, .. }) = (target_id, command.action)
            && order_id != command.action.get_order_id()
        {
            let action = Action::Cancel { order_id, side };
            command = resolved_command.insert(RequestCommand { action, ..command.clone() });
        } else if command.label.is_some()
            && let Some(instrument) = self.instruments.get(command.instrument as usize)
            && let Some(action) = self.sessions.labels.resolve_native_id(command, instrument.symbol)
        {
            command = resolved_command.insert(RequestCommand { action, ..command.clone() });
        }
        match command.action {
            Action::Protection(action) => {
                self.apply_protection_request(command, firm, action, step)
            }
            Action::MassQuote { .. } => self.start_mass_quote(command, firm, step),
            _ => self.apply_action(command, (firm, open_order_count), 0, step),
        }
    }

    fn refuse_request(&self, command: &RequestCommand, sink: &mut impl OutputSink) {
        if let Some((_, gateway)) = self.sessions.find_sender(command) {
            sink.handle_overload(gateway, command);
        }
    }

    #[cold]
    fn reject_unlisted(
        &mut self,
        (symbol, names): (Symbol, &[lotus_types::StatedName]),
        command: &RequestCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let RequestCommand { session, request_id, action, .. } = *command;
        if self.are_requests_discarded(step.position.index) {
            return;
        } else if self.find_request_instrument(symbol, &action).is_some()
            && !(self.rules_version >= 4 && symbol.excludes_action(&action))
        {
            // The leader had not applied the listing yet.
            return self.refuse_request(command, step.sink);
        }
        let Some(Sender { firm, .. }) = self.sessions.admit_request(command) else { return };
        self.sessions.labels.set_unlisted_names(names);
        let reason = RejectReason::UnknownSymbol;
        step.sink.handle_request(&AppliedRequest {
            timestamp: step.timestamp,
            session,
            firm,
            request: Request { request_id, symbol, action },
            restated_terms: None,
            outcome: Err(reason),
        });
        let kind = ReportKind::Rejected { request_id, order_id: action.get_order_id(), reason };
        self.send_report(session, symbol, kind, step);
    }

    /// Applies an admitted order, cancel or replace.
    #[inline(always)]
    fn apply_action(
        &mut self,
        command: &RequestCommand,
        (firm, open_order_count): (FirmId, u32),
        mut prepared_count: u8,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let RequestCommand { session, request_id, instrument, .. } = *command;
        if instrument as usize >= self.instruments.len() {
            return Err(ApplyError::Malformed(step.position.index));
        }
        let origin = Origin { session, firm, timestamp: step.timestamp };
        let mut action = &command.action;
        if Preparation::is_required(action)
            && !self.prepare_action(instrument, origin, action, &mut prepared_count, step)?
        {
            let command = command.clone();
            self.set_continuation(Continuation::UnpreparedRequest(
                command,
                firm,
                open_order_count,
                prepared_count,
            ));
            return Ok(());
        }
        self.follow_market_phase(instrument, step)?;
        let is_skipped = self.pending_skips.contains(&step.position);
        let restated_terms = command.label.as_ref().and_then(|label| match label.kind {
            RequestKind::Replace(terms) => Some(terms),
            _ => None,
        });
        let resolved_cancel;
        let mut grouped_action = None;
        let mut result = Ok(());
        if is_skipped {
            result = Err(RejectReason::InternalError);
        } else if action.names_quote_id() && !self.try_use_reserved_id(session, instrument) {
            result = Err(RejectReason::ReservedOrderId);
        } else if !command.previous_order_ids.is_empty()
            && command.chain_state.is_none()
            && let Action::Cancel { order_id, side } = *action
        {
            let order_id = step.find_live_id(command)?.unwrap_or(order_id);
            resolved_cancel = Action::Cancel { order_id, side };
            action = &resolved_cancel;
        } else if self.risk_controls.is_active && !action.is_cancel() {
            result = self.check_controlled_order(
                (origin, open_order_count),
                (instrument, action),
                step,
            )?;
            grouped_action = self.add_self_trade_group(session, *action);
        } else if self.protection.risk.has_rules() && !action.is_cancel() {
            result = step.read_book(instrument, |book| {
                self.protection.risk.check_order(origin, open_order_count, action, book)
            })?;
        }
        if let (Some(terms), Ok(())) = (restated_terms, result)
            && let Some(order) =
                step.read_book(instrument, |book| book.get_order(session, action.get_order_id()))?
        {
            if terms.changes_order(order.time_in_force, order.options) {
                result = Err(RejectReason::InvalidOptions);
            } else if !action.changes_order_id() && self.rules_version >= 4 {
                // FIX identifies a replace by its new `ClOrdID`.
                let checked =
                    step.read_book(instrument, |book| book.check_replace(&order, action))?;
                result = checked.and(Err(RejectReason::DuplicateOrderId));
            }
        }
        self.events.clear();
        let (symbol, result) = match result {
            Ok(()) => (step.books.send_action(
                instrument,
                &origin,
                grouped_action.as_ref().unwrap_or(action),
                &mut self.events,
            ))
            .ok_or(ApplyError::BookFailed(step.position))?,
            Err(_) => (self.get_symbol(instrument, step.position)?, result),
        };
        if grouped_action.is_some() {
            self.events.iter_mut().take(1).for_each(Event::remove_self_trade_group);
        }
        step.sink.handle_request(&AppliedRequest {
            timestamp: step.timestamp,
            session,
            firm,
            request: Request { request_id, symbol, action: *action },
            restated_terms,
            outcome: result.map(|()| self.events[0].sequence),
        });
        if let Err(reason) = result {
            let kind = ReportKind::Rejected { request_id, order_id: action.get_order_id(), reason };
            self.send_report(session, symbol, kind, step);
            if action.changes_order_id() && self.rules_version >= 5 && !is_skipped {
                self.record_rejected_replace((command, symbol), step)?;
            }
        }
        self.publish_events(symbol, request_id, step);
        if self.events.len() > FREE_EVENT_COUNT {
            self.charge_match(FREE_EVENT_COUNT);
            if self.events.len() > lotus_book::MATCH_STEP_LENGTH {
                self.set_continuation(Continuation::Match(instrument, request_id));
            }
        } else if let [_, last_event] = &self.events[..]
            && last_event.is_fill_limit()
        {
            self.charge_busy_time(session, self.work_limits.max_fill_count as usize);
        }
        self.detect_volatility_halt(instrument, step.timestamp);
        if is_skipped {
            self.skip_if_declared(instrument, step)?;
        }
        Ok(())
    }

    /// Halts the instrument and returns true if the log skips the current command.
    fn skip_if_declared(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        if !self.pending_skips.contains(&step.position) {
            return Ok(false);
        }
        self.skipped.push(step.position);
        step.sink.handle_skip(symbol);
        self.set_book_phase(instrument, TradingPhase::Halted, step)?;
        Ok(true)
    }

    #[inline]
    fn get_symbol(
        &self,
        instrument: InstrumentIndex,
        position: CommandPosition,
    ) -> Result<Symbol, ApplyError> {
        let instrument = self.instruments.get(instrument as usize);
        Ok(instrument.ok_or(ApplyError::Malformed(position.index))?.symbol)
    }

    /// Has the owner of a book handle `command`, and replaces `events` with those of the command.
    #[inline(always)]
    fn send_command(
        &mut self,
        instrument: InstrumentIndex,
        command: BookCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<BookReply, ApplyError> {
        self.events.clear();
        let reply = step.books.send_command(instrument, command, &mut self.events);
        reply.ok_or(ApplyError::BookFailed(step.position))
    }

    #[inline(always)]
    fn publish_events(
        &mut self,
        symbol: Symbol,
        request_id: RequestId,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        if self.risk_controls.is_active {
            self.track_exposure(symbol);
        }
        if step.books.get_pool().has_stops() {
            self.record_trade_prices(symbol);
        }
        match self.breaks.recordings.is_empty() {
            true => self.send_events(symbol, request_id, step.timestamp, step.sink),
            false => self.publish_recorded_events(symbol, request_id, step.timestamp, step.sink),
        }
    }

    fn send_events(
        &mut self,
        symbol: Symbol,
        request_id: RequestId,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) {
        charge_reductions(REDUCTIONS_PER_EVENT * self.events.len());
        for index in 0..self.events.len() {
            self.events[index].for_each_report(
                request_id,
                #[inline(always)]
                |session, kind| {
                    if let ReportKind::Executed { order_id, price, quantity, .. } = kind
                        && order_id.is_quote()
                        && let maker = (self.sessions.get_firm(session), symbol)
                        && (self.quotes).record_fill(
                            maker,
                            (price, quantity),
                            (timestamp, self.feed_number + 1),
                        )
                    {
                        self.quote_triggers.push(maker);
                    }
                    if let ReportKind::Executed { price, quantity, .. } = kind {
                        let firm = self.sessions.get_firm(session);
                        match self.rules_version {
                            ..4 => self.protection.risk.record_trade(firm, price, quantity),
                            4 => {}
                            _ => self.risk_controls.record_trade((session, firm), price, quantity),
                        }
                    }
                    self.sessions.send_report(session, timestamp, symbol, kind, sink);
                },
            );
            self.send_feed_message(index, symbol, timestamp, sink);
        }
    }

    /// Publishes `events[index]`.
    #[inline(always)]
    fn send_feed_message(
        &mut self,
        index: usize,
        symbol: Symbol,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) {
        let event = &self.events[index];
        self.feed_number += 1;
        let (number, sequence) = (self.feed_number, event.sequence);
        let message =
            FeedMessage { number, timestamp, symbol, sequence, event: event.get_feed_event() };
        sink.handle_feed_message(&message);
        self.itch.handle_event(event, timestamp, symbol, &self.instrument_indexes);
    }
}

/// The context in which one command is applied.
struct Step<'a, B, S> {
    position: CommandPosition,
    timestamp: Timestamp,
    books: &'a mut B,
    sink: &'a mut S,
}

impl<B: Books, S> Step<'_, B, S> {
    /// Returns the first of a cancel's ids that names a live order.
    #[cold]
    fn find_live_id(&self, command: &RequestCommand) -> Result<Option<OrderId>, ApplyError> {
        charge_reductions(command.previous_order_ids.len());
        let mut candidates = std::iter::once(command.action.get_order_id())
            .chain(command.previous_order_ids.iter().copied());
        self.read_book(command.instrument, |book| {
            candidates.find(|&candidate| book.contains_order(command.session, candidate))
        })
    }

    #[inline]
    fn read_book<R>(
        &self,
        index: InstrumentIndex,
        read: impl FnOnce(BookRef) -> R,
    ) -> Result<R, ApplyError> {
        self.books.read_book(index, read).ok_or(ApplyError::BookFailed(self.position))
    }
}
