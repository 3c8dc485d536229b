//! The commands of gateways, leaders and operators.

use super::requests::PREVENTIONS;
use super::{Connection, Feature, Generator, SESSION_FILTER_LENGTH, get_firm, get_risk_group};
use crate::runner::Runner;
use lotus_days::DayCommand;
use lotus_ledger::*;
use lotus_types::*;

const PEER: PartitionId = PartitionId(1);

#[derive(Clone)]
pub struct Trade {
    symbol: Symbol,
    sides: Vec<BrokenSide>,
    cross: Option<CrossTrade>,
}

impl Generator {
    fn queue_command(&mut self, command: Command) {
        self.queued_commands.push_back(command);
    }

    fn queue_market(&mut self, command: MarketCommand) {
        self.queue_command(Command::Market(command));
    }

    fn queue_protection(&mut self, command: ProtectionCommand) {
        self.queue_command(Command::Protection(command));
    }

    pub(super) fn queue_setup(&mut self) {
        let is_upgraded = self.draw_feature(Feature::Upgrade, 30);
        let rules_version = if self.draw_percent(15) { 4 } else { RULES_VERSION };
        self.queue_command(if is_upgraded {
            Command::StartFormat3
        } else {
            Command::SetRules(rules_version)
        });
        self.queue_rules();
        for gateway in [GatewayId(0), GatewayId(1)] {
            self.queue_command(Command::Fence { gateway, nonce: 1 });
        }
        self.queue_listing(self.symbols[0], false);
        let probe = Instrument {
            symbol: Symbol::list_probes(1)[0],
            tick_size: Price(1),
            lot_size: Quantity(1),
        };
        self.queue_protection(ProtectionCommand::UpdateListing(Listing {
            instrument: probe,
            partition_count: 2,
        }));
        for symbol in self.symbols.clone().into_iter().skip(1) {
            if !self.draw_feature(Feature::Listings, 30) {
                self.queue_listing(symbol, false);
            }
        }
        let choices = [&[10, 20][..], &[10, 11, 20], &[10, 11, 12, 20, 21, 30]];
        let sessions = self.select_value(&choices[..if self.is_focused { 2 } else { 3 }]);
        let round_count = if self.draw_feature(Feature::LargeTables, 20) {
            self.select_value(&[2, 70])
        } else {
            1
        };
        let rounds = (0..round_count)
            .flat_map(|round| sessions.iter().map(move |id| id + round * SESSION_FILTER_LENGTH));
        for (index, session) in rounds.enumerate() {
            self.connections.push(Connection {
                session: SessionId(session),
                gateway: GatewayId(0),
                token: 0,
                is_fix: false,
            });
            self.queue_attach(index, !is_upgraded);
        }
        if !is_upgraded {
            self.queue_format_4_setup();
        }
    }

    fn queue_format_4_setup(&mut self) {
        let share = TOTAL_CREDIT_SHARE as u64 / self.select_value(&[1, 2, 8]);
        self.queue_command(Command::Credit(CreditCommand::SetInitialShare(share)));
        self.queue_work_limits();
        if self.draw_percent(75) {
            let limits = self.draw_limits();
            self.queue_protection(ProtectionCommand::SetDefaultLimits(limits));
        }
    }

    fn queue_work_limits(&mut self) {
        let limits = match self.has_feature(Feature::WorkLimits) {
            true => WorkLimits {
                max_fill_count: self.select_value(&[0, 1, 3, 10, 200]),
                max_atomic_cancel_count: self.select_value(&[0, 1, 1, 4]),
                cancel_step_length: self.select_value(&[1, 2, 20]),
            },
            false => WorkLimits::STANDARD,
        };
        self.queue_market(MarketCommand::SetWorkLimits(limits));
    }

    fn queue_rules(&mut self) {
        let has_controls = self.has_feature(Feature::Rules);
        let [price_band_bps, market_protection_bps, volatility_band_bps, auction_collar_bps] =
            [(); 4].map(|()| {
                self.select_value(&[0, 0, 1, 100, 300, 2000, 10_000]) * u16::from(has_controls)
            });
        let rules = TradingRules {
            self_trade_prevention: if self.has_feature(Feature::SelfTrade) {
                self.select_value(&PREVENTIONS)
            } else {
                PREVENTIONS[0]
            },
            price_band_bps,
            market_protection_bps: market_protection_bps.max(self.select_value(&[0, 500])),
            volatility_band_bps,
            volatility_window_ms: self.select_value(&[1, 100, 300_000]),
            reopening_auction_ms: self.select_value(&[0, 5, 1000]),
            has_extended_range: self.has_feature(Feature::ExtendedRange),
            auction_collar_bps,
            auction_extension_ms: self.select_value(&[1, 100]),
            is_format_1: false,
        };
        self.queue_market(MarketCommand::SetRules(rules));
    }

    fn queue_listing(&mut self, symbol: Symbol, changes_sizes: bool) {
        let mut instrument =
            Instrument { symbol, tick_size: Price(self.tick_size), lot_size: Quantity(1) };
        if changes_sizes {
            instrument.tick_size.0 *= self.select_value(&[1, 1, 2, 3, 7, 1000]);
            instrument.lot_size.0 = self.select_value(&[1, 1, 2, 3]);
            if self.draw_feature(Feature::ExtremeValues, 20) {
                instrument.tick_size = self.select_value(&[Price(1), Price::ITCH_MAX, Price::MAX]);
            }
        }
        self.queue_protection(ProtectionCommand::UpdateListing(Listing {
            instrument,
            partition_count: 2,
        }));
        let command = match self.draw_percent(70) {
            true => ProtectionCommand::SetInitialPrice(symbol, Price(self.center_price)),
            false => ProtectionCommand::RemoveInitialPrice(symbol),
        };
        self.queue_protection(command);
    }

    fn queue_attach(&mut self, index: usize, has_format_4: bool) {
        let (session, token) = (self.connections[index].session, self.take_number());
        let (gateway, is_fix) =
            (GatewayId(self.draw_below(2) as _), self.draw_feature(Feature::Labels, 50));
        self.connections[index] = Connection { session, gateway, token, is_fix };
        if has_format_4
            && self.has_feature(Feature::RiskGroups)
            && !self.has_feature(Feature::Upgrade)
        {
            let roles = if self.draw_feature(Feature::Sessions, 10) {
                LoginRoles::RISK
            } else {
                LoginRoles::ALL
            };
            let permissions = Permissions { roles, risk_group: get_risk_group(session) };
            self.queue_command(Command::SetPermissions(vec![(session, permissions)]));
        }
        let cancel_orders = DisconnectPolicy::CancelOrders(Default::default());
        let policy = self.select_value(&[
            cancel_orders,
            cancel_orders,
            DisconnectPolicy::KeepOrders,
            DisconnectPolicy::Auxiliary,
        ]);
        let attach = Attach {
            session,
            firm: get_firm(session),
            login: Login { epoch: token, token },
            policy,
            last_report_number: 0,
        };
        self.queue_command(Command::Attach(gateway, attach.into()));
    }

    fn draw_limits(&mut self) -> RiskLimits {
        RiskLimits {
            max_order_quantity: self.draw_limit(LimitKind::MaxOrderQuantity),
            max_order_notional: self.draw_limit(LimitKind::MaxOrderNotional),
            max_open_orders: self.draw_limit(LimitKind::MaxOpenOrders),
            max_traded_notional: self.draw_limit(LimitKind::MaxTradedNotional),
        }
    }

    /// Sometimes lifts what has blocked a request of the last entry, so that most reach a book.
    pub(super) fn queue_remedy(&mut self, Runner { primary, output, .. }: &Runner) {
        let ledger = &primary.ledger;
        if self.draw_percent(25) {
            self.queue_leader_commands(primary);
        }
        let index = self.draw_below(self.connections.len() as u64) as usize;
        if output.reports.is_empty() && self.draw_feature(Feature::Sessions, 15) {
            self.queue_attach(index, ledger.get_rules_version() >= 4);
        }
        let rejection = output.reports.iter().find_map(|routed| match routed.report.kind {
            ReportKind::Rejected { reason, .. } | ReportKind::QuoteRejected { reason, .. } => {
                Some((routed, reason))
            }
            _ => None,
        });
        let Some((routed, reason)) = rejection.filter(|_| self.draw_percent(45)) else { return };
        let (symbol, firm, has_format_4) =
            (routed.report.symbol, routed.firm, ledger.get_rules_version() >= 4);
        let risk_group = self.select_value(&[RiskGroupId::NONE, get_risk_group(routed.session)]);
        match (reason, ledger.find_instrument(symbol)) {
            (RejectReason::Halted | RejectReason::UnknownSymbol, instrument)
                if self.symbols.contains(&symbol) =>
            {
                if ledger.get_restrictions().is_restricted(RestrictionScope::Venue) {
                    self.queue_restriction(ledger, RestrictionScope::Venue);
                } else if instrument.is_none_or(|index| ledger.is_delisted(index)) {
                    self.queue_listing(symbol, false);
                }
                let resume = instrument
                    .map(|instrument| MarketCommand::Resume { instrument, auction_ms: Some(5) });
                self.queued_commands.extend(resume.map(Command::Market));
            }
            (RejectReason::Closed, _) => {
                let phases =
                    [TradingPhase::Continuous, TradingPhase::PreOpen, TradingPhase::OpeningAuction];
                let phase = self.select_value(&phases);
                self.queue_phase(ledger, phase);
            }
            (RejectReason::AuctionInProgress, _) if self.draw_percent(40) => {
                let is_closing =
                    ledger.trading_day.get_market_phase() == TradingPhase::ClosingAuction;
                self.queue_phase(
                    ledger,
                    if is_closing { TradingPhase::Closed } else { TradingPhase::Continuous },
                );
            }
            (RejectReason::InvalidPrice, Some(_)) if self.draw_feature(Feature::Listings, 20) => {
                self.queue_listing(symbol, false)
            }
            (RejectReason::KillSwitch, _) => {
                self.queue_action(ledger, OperatorAction::KillSwitch { firm, is_engaged: false });
                self.queue_protection_request(
                    ledger,
                    routed.session,
                    ProtectionAction::KillSwitch { is_engaged: false },
                );
                let release = ProtectionAction::GroupKillSwitch { risk_group, is_engaged: false };
                if has_format_4 {
                    self.queue_protection_request(ledger, SessionId(firm.0 * 10), release);
                }
            }
            (
                RejectReason::TradedNotionalLimit
                | RejectReason::OpenOrderLimit
                | RejectReason::QuantityLimit,
                _,
            ) if has_format_4 && self.draw_percent(40) => {
                let limits = self.draw_limits();
                self.queue_protection(ProtectionCommand::OverrideLimits(
                    firm,
                    Some(Box::new(limits.into())),
                ));
                let kind = self.select_value(&[
                    LimitKind::MaxTradedNotional,
                    LimitKind::MaxOpenOrders,
                    LimitKind::MaxOrderQuantity,
                ]);
                self.queue_protection_request(
                    ledger,
                    SessionId(firm.0 * 10),
                    ProtectionAction::SetLimit { risk_group, kind, value: 0 },
                );
            }
            _ => {}
        }
    }

    /// Follows the output of the last entry.
    pub(super) fn record_trades(&mut self, runner: &Runner) {
        for routed in &runner.output.reports {
            let symbol = routed.report.symbol;
            match routed.report.kind {
                ReportKind::Executed {
                    sequence,
                    order_id,
                    side,
                    price,
                    quantity,
                    open_quantity,
                    executed_quantity,
                    average_price,
                    liquidity,
                } => {
                    let execution = BrokenExecution {
                        trade_sequence: sequence,
                        execution_number: routed.report.number,
                        order_id,
                        side,
                        price,
                        quantity,
                        remaining_quantity: open_quantity,
                        is_canceled: false,
                        executed_quantity,
                        average_price,
                    };
                    let cross = runner.output.feed_messages.iter().find_map(|it| match it.event {
                        FeedEvent::Uncrossed { auction, price, quantity }
                            if it.symbol == symbol && it.sequence > sequence =>
                        {
                            Some(CrossTrade { sequence: it.sequence, auction, price, quantity })
                        }
                        _ => None,
                    });
                    if self.trades.last().is_none_or(|trade| trade.sides.len() == 2) {
                        self.trades.push(Trade {
                            symbol,
                            sides: Vec::new(),
                            cross: cross.filter(|_| liquidity == Liquidity::Auction),
                        });
                    }
                    self.trades.last_mut().unwrap().sides.push(BrokenSide {
                        session: routed.session,
                        execution,
                        details: lotus_types::OrderDetails { label: None, is_expired: false },
                    });
                }
                ReportKind::QuoteProtectionState { trigger_id: trigger_id @ 1.., .. } => {
                    self.trigger_id = trigger_id
                }
                _ => {}
            }
        }
        let ledger = &runner.primary.ledger;
        let period = (ledger.trading_day.get_day_number(), ledger.generations.get_current_number());
        if std::mem::replace(&mut self.trade_period, period) != period {
            self.trades.clear();
        }
    }

    fn queue_break(&mut self, Replay { ledger, books }: &Replay) {
        if self.trades.is_empty() || !self.queued_commands.is_empty() {
            return;
        }
        let trade_index = self.draw_below(self.trades.len() as u64) as usize;
        let Trade { symbol, sides, cross } = self.trades.remove(trade_index);
        let book = books.get_book(ledger.find_instrument(symbol).unwrap());
        let last_price = self
            .trades
            .iter()
            .rfind(|it| it.symbol == symbol)
            .map(|it| it.sides[0].execution.price);
        let reference_price =
            self.select_value(&[last_price, last_price, book.get_reference_price()]);
        // An anchor that this trade has not set comes from a price that the break leaves.
        let anchor_price = book.get_anchor().map(|(price, _)| price);
        let reference_price =
            reference_price.or(anchor_price.filter(|&price| price != sides[0].execution.price));
        let change = TradeBreak {
            trade_sequence: sides[0].execution.trade_sequence,
            last_price,
            reference_price,
        };
        let last_sequence = Sequence(book.get_last_sequence().0 - self.select_value(&[0, 0, 1]));
        let attempt = BreakAttempt {
            command: BreakCommand { symbol, last_sequence, change, sides },
            price_change_count: ledger.get_price_change_count(),
            anchor_times: Some(Timestamp(0)..=self.time),
            is_format_1_trade: false,
            cross: cross.filter(|_| ledger.get_rules_version() >= 4),
        };
        self.queue_protection(Box::new(attempt).into());
    }

    /// Queues what a leader would log next, and returns whether there is anything.
    fn queue_leader_commands(&mut self, Replay { ledger, books }: &Replay) -> bool {
        let (day, previous_count) = (&ledger.trading_day, self.queued_commands.len());
        for index in 0..ledger.get_instruments().len() as InstrumentIndex {
            if day.find_step(index, self.time).is_some() && self.draw_percent(80) {
                self.queue_market(MarketCommand::Advance(index));
            }
        }
        if let Some(index) = ledger.iterate_overdue_instruments(&books.pool, self.time).next() {
            self.queue_market(MarketCommand::ExpireOverdue(index));
        }
        self.queued_commands.extend(ledger.find_pending_resumption().map(Command::Market));
        self.queued_commands
            .extend(day.can_finish_day().then_some(Command::Market(MarketCommand::FinishDay)));
        if ledger.has_cancel_jobs() && self.draw_percent(50) {
            let job_count = self.select_value(&[1, 2, 32]);
            let keys = ledger.iterate_job_keys().take(job_count.into());
            let command = match ledger.get_rules_version() {
                ..5 => Command::ContinueCancels(job_count),
                _ => Command::ContinueJobs(keys.filter(|_| self.draw_percent(80)).collect()),
            };
            self.queue_command(command);
        }
        if ledger.get_credit().needs_synchronization() && self.draw_percent(50) {
            let scopes = ledger.get_credit().iterate_accounts(None).map(|(scope, _)| scope);
            let command = match ledger.get_rules_version() {
                ..5 => CreditCommand::CompleteSynchronization,
                _ => CreditCommand::FinishSynchronization {
                    generation: ledger.generations.get_current_number(),
                    overdrawn_scopes: scopes.filter(|_| self.draw_percent(20)).collect(),
                },
            };
            self.queue_command(Command::Credit(command));
        }
        for check in ledger.iterate_limit_checks() {
            if self.draw_percent(50) {
                let command = CreditCommand::ConfirmLimit((check, Vec::new()).into());
                self.queue_command(Command::Credit(command));
            }
        }
        self.queued_commands.len() > previous_count
    }

    pub(super) fn queue_phase(&mut self, ledger: &Ledger, phase: TradingPhase) {
        self.queue_market(match ledger.follows_issued_days() {
            true => MarketCommand::Day(
                ledger.trading_day.get_day_number(),
                DayCommand::SetPhase { phase, ignores_clocks: true },
            ),
            false => MarketCommand::SetPhase { phase, scheduled_time: None },
        });
    }

    fn queue_action(&mut self, ledger: &Ledger, action: OperatorAction) {
        let command_id = self.take_number();
        let observed_ids = Box::new(
            action.get_subject().map(|it| ledger.list_command_ids(it)).unwrap_or_default(),
        );
        self.queue_protection(match ledger.get_rules_version() >= 4 {
            true => ProtectionCommand::OrderedAction { command_id, action, observed_ids },
            false => ProtectionCommand::Operator { command_id, action },
        });
    }

    fn queue_restriction(&mut self, ledger: &Ledger, scope: RestrictionScope) {
        let ids = CommandIds::from_iter(ledger.get_restrictions().iterate_active_ids(scope));
        let mut changes = scope.create_releases(&ids, self.select_value(&[None, Some(0)]));
        if changes.is_empty() && self.draw_percent(40) {
            changes.push(scope.create_engagement(self.take_number()));
        }
        changes
            .into_iter()
            .for_each(|change| self.queue_market(MarketCommand::ChangeRestriction(change)));
    }

    fn queue_credit(&mut self, ledger: &Ledger, firm: FirmId) {
        let scope = RiskScope { firm, risk_group: RiskGroupId(self.draw_below(3) as u32) };
        let mut entry = ledger.get_credit().create_entry(scope, PEER);
        let (own, amount) =
            (entry.transfers, TOTAL_CREDIT_SHARE / self.select_value(&[3, 10, 100]));
        entry.transfers = CreditTransfers {
            given_share: own.received_share + amount,
            received_share: own.given_share,
        };
        let (generation, day_number) = (self.draw_below(2), ledger.trading_day.get_day_number());
        let command = match self.draw_percent(50) {
            true => {
                CreditCommand::Give { scope, peer: PEER, max_given_share: own.given_share + amount }
            }
            false => CreditCommand::Merge(Box::new(CreditUpdate {
                sender: PEER,
                generation,
                day_number,
                entries: vec![entry],
            })),
        };
        self.queue_command(Command::Credit(command));
    }

    fn queue_generation(&mut self, ledger: &Ledger) {
        if !self.queued_commands.is_empty() {
            return;
        }
        let wall_time_us = ledger.select_generation_time(self.time.0 / 1000, 0);
        let (id, epoch) = (GenerationId::NONE, ledger.site.epoch + 1);
        if self.draw_percent(50) {
            let start = GenerationStart {
                fork_count: ledger.generations.fork_count + 1,
                wall_time_us,
                first_index: None,
                id,
            };
            return self.queue_command(Command::StartGenerationWithId(start, id));
        }
        let promotion = self.draw_percent(50).then_some(([1; 16], wall_time_us, id));
        for command in [
            SiteCommand::Seal { epoch, successor: None },
            SiteCommand::Activate { epoch: epoch + 1, promotion },
        ] {
            self.queue_command(Command::Site(Box::new(command)));
        }
    }

    pub(super) fn queue_venue_commands(&mut self, replay: &Replay) {
        use Feature::*;
        use TradingPhase::*;
        let ledger = &replay.ledger;
        if self.draw_percent(70) && self.queue_leader_commands(replay) {
            return;
        } else if ledger.trading_day.get_market_phase() != Continuous && self.draw_percent(15) {
            let is_closing = ledger.trading_day.get_market_phase() == ClosingAuction;
            return self.queue_phase(ledger, if is_closing { Closed } else { Continuous });
        }
        let (symbol, has_format_4) = (self.select_symbol(), ledger.get_rules_version() >= 4);
        self.sizes = (1, 1);
        let instrument = ledger.find_instrument(symbol).unwrap_or(0);
        let connection_index = self.draw_below(self.connections.len() as u64) as usize;
        let Connection { session, gateway, .. } = self.connections[connection_index];
        let firm = get_firm(session);
        match self.draw_below(32) {
            0 | 1 if self.has_feature(Sessions) => {
                self.queue_attach(connection_index, has_format_4)
            }
            2 if self.has_feature(Sessions) => {
                let epoch = ledger.sessions.get(session).map_or(1, |record| record.epoch);
                let command = match self.draw_below(6) {
                    0 => ProtectionCommand::Revoke([session].into()),
                    1 => ProtectionCommand::RevokeFirm(firm, 0..10),
                    2 => ProtectionCommand::FenceSessions([session].into()),
                    _ => ProtectionCommand::Disconnect([(session, epoch)].into()),
                };
                self.queue_protection(command);
            }
            3 if self.has_feature(Sessions) => {
                self.queue_command(Command::Fence { gateway, nonce: 2 })
            }
            4 | 5 if self.has_feature(Listings) => self.queue_listing(symbol, true),
            6 if self.draw_feature(Listings, 40) => {
                self.queue_protection(ProtectionCommand::Delist(symbol))
            }
            7 if self.has_feature(Halts) => self.queue_market(MarketCommand::Halt(instrument)),
            8..12 => {
                let auction_ms = self.select_value(&[None, Some(0), Some(20)]);
                self.queue_market(MarketCommand::Resume { instrument, auction_ms });
            }
            12 | 13 if self.has_feature(Phases) => {
                let phase = self.select_value(&[
                    Closed,
                    PreOpen,
                    OpeningAuction,
                    OpeningAuction,
                    ClosingAuction,
                    ClosingAuction,
                ]);
                self.queue_phase(ledger, phase);
            }
            14 => self.queue_market(MarketCommand::PublishImbalance(instrument)),
            15 if self.has_feature(Days) => {
                let day_number = ledger.trading_day.get_day_number();
                self.queue_market(match has_format_4 {
                    true => MarketCommand::Day(day_number, DayCommand::EndOnRequest),
                    false => MarketCommand::EndRequestedDay(day_number),
                });
            }
            16 | 17 if self.has_feature(Breaks) => self.queue_break(replay),
            18 if self.has_feature(Rules) => self.queue_rules(),
            19 if self.has_feature(Rules) => {
                let price = self.draw_price();
                self.queue_action(ledger, OperatorAction::SetReferencePrice { symbol, price });
            }
            20 if self.draw_feature(MassCancels, 50) => {
                let (firm, session) =
                    self.select_value(&[(None, None), (Some(firm), None), (None, Some(session))]);
                let symbol = self.select_value(&[None, Some(symbol)]);
                self.queue_action(ledger, OperatorAction::MassCancel { firm, session, symbol });
            }
            21 if self.has_feature(KillSwitches) => {
                let is_engaged = self.draw_percent(25);
                self.queue_action(ledger, OperatorAction::KillSwitch { firm, is_engaged });
            }
            22 => {
                let order_id = OrderId(self.draw_below(5));
                let reference = Sequence(self.draw_below(8));
                let action = match ledger.find_order_tracker((symbol, session)) {
                    Some((_, sequence)) => {
                        OperatorAction::CancelTracedOrder { symbol, session, order_id, sequence }
                    }
                    None if reference.0 > 3 => {
                        OperatorAction::CancelOrder { symbol, session, order_id }
                    }
                    None => {
                        OperatorAction::CancelListedOrder { symbol, session, order_id, reference }
                    }
                };
                self.queue_action(ledger, action);
            }
            23 => {
                let limits = self.draw_limits();
                self.queue_protection(match has_format_4 {
                    true => ProtectionCommand::OverrideLimits(firm, Some(Box::new(limits.into()))),
                    false => ProtectionCommand::SetFirmLimits(firm, Some(limits)),
                });
            }
            24 if !has_format_4 => {
                self.queue_command(Command::SetRules(RULES_VERSION));
                self.queue_format_4_setup();
            }
            _ if !has_format_4 => {}
            24 => self.queue_command(Command::SetRules(RULES_VERSION)),
            25 if self.has_feature(Halts) => {
                self.queue_restriction(ledger, RestrictionScope::Venue)
            }
            26 if self.has_feature(KillSwitches) => {
                self.queue_restriction(ledger, RestrictionScope::Firm(firm))
            }
            27 | 28 if self.has_feature(Credit) => self.queue_credit(ledger, firm),
            29 if self.has_feature(Generations) => self.queue_generation(ledger),
            30 => self.queue_format_4_setup(),
            _ => {}
        }
    }
}
