//! The requests of members.

use super::{Connection, Feature, Generator};
use lotus_book::RestingOrder;
use lotus_ledger::renames::NewIdState;
use lotus_ledger::*;
use lotus_types::*;
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

pub const PREVENTIONS: [SelfTradePrevention; 4] = {
    use SelfTradePrevention::*;
    [Off, CancelIncoming, CancelResting, CancelBoth]
};
const TEMPLATE_COUNT: u64 = 3;
const SIDES: [Side; 2] = [Side::Buy, Side::Sell];
const FIRST_NATIVE_REQUEST_ID: u64 = 1 << 53;

impl Generator {
    fn draw_order_id(&mut self) -> OrderId {
        match self.draw_below(100) {
            0 if self.has_feature(Feature::Quotes) => {
                OrderId::from_quote_side(self.select_value(&SIDES))
            }
            0..20 => OrderId(self.draw_below(5)),
            _ => OrderId(100 + self.take_number()),
        }
    }

    /// Most orders repeat the options of one of their session's few templates, so that rare
    /// combinations of options meet each other.
    fn create_new_order(
        &mut self,
        replay: &Replay,
        session: SessionId,
        is_passive: bool,
    ) -> Action {
        let values = (
            self.draw_order_id(),
            [(); 2].map(|()| self.draw_price()),
            [(); 2].map(|()| self.draw_quantity()),
        );
        if !self.draw_percent(self.template_percent) {
            return self.draw_options(replay, is_passive, values);
        }
        let template = Pcg64Mcg::seed_from_u64(
            self.feature_bits ^ (u64::from(session.0) << 8 | self.draw_below(TEMPLATE_COUNT)),
        );
        let random = std::mem::replace(&mut self.random, template);
        let action = self.draw_options(replay, is_passive, values);
        self.random = random;
        action
    }

    fn draw_options(
        &mut self,
        replay: &Replay,
        is_passive: bool,
        (order_id, [limit, stop_price], [mut quantity, min_quantity]): (
            OrderId,
            [Price; 2],
            [Quantity; 2],
        ),
    ) -> Action {
        use TimeInForce::*;
        let has_terms = replay.ledger.get_rules_version() >= 4;
        let (side, mut price, mut options) =
            (self.select_value(&SIDES), Some(limit), OrderOptions::NONE);
        let mut time_in_force =
            self.select_value(&[Day, Day, Day, GoodTillCancel, GoodTillCancel, ImmediateOrCancel]);
        if is_passive || self.draw_percent(if self.is_focused { 65 } else { 35 }) {
            let distance = limit.0.abs_diff(self.center_price);
            let passive_price = match side {
                Side::Buy => self.center_price.saturating_sub(distance),
                Side::Sell => self.center_price.saturating_add(distance.max(self.tick_size)),
            };
            price = Some(Price(passive_price / self.sizes.0 * self.sizes.0));
        } else if self.draw_feature(Feature::MarketOrders, 20) {
            price = None;
        }
        let is_resting = self.is_focused && price.is_some() && self.draw_percent(80);
        if is_resting {
            time_in_force =
                self.select_value(&[Day, Day, Day, Day, if has_terms { AtTheClose } else { Day }]);
        } else if self.draw_feature(Feature::FillOrKill, 20) {
            time_in_force = FillOrKill;
        } else if has_terms && self.draw_feature(Feature::AuctionOrders, 15) {
            let phase = replay.ledger.trading_day.get_market_phase();
            let is_opening = matches!(phase, TradingPhase::PreOpen | TradingPhase::OpeningAuction);
            time_in_force = if self.draw_percent(if is_opening { 70 } else { 10 }) {
                AtTheOpen
            } else {
                AtTheClose
            };
        } else if has_terms && self.draw_feature(Feature::DatedOrders, 20) {
            time_in_force = GoodTillDate;
            options.terms.expire_date =
                BusinessDate(BusinessDate::from_timestamp(self.time).0 + self.draw_below(3) as u16);
        }
        let can_rest = time_in_force.can_rest() || self.draw_percent(3);
        if has_terms && can_rest && self.draw_feature(Feature::Stops, 25) {
            options.terms.stop_price = stop_price;
        } else if can_rest && price.is_some() && self.draw_feature(Feature::Icebergs, 30) {
            options.display_quantity = self.select_value(&[1, 1, 2, 6]) * self.sizes.1 as u32;
            quantity.0 = quantity.0.min(100 * u64::from(options.display_quantity));
        } else if has_terms
            && (!can_rest || price.is_none())
            && self.draw_feature(Feature::FillOrKill, 15)
        {
            options.terms.min_quantity = min_quantity.min(quantity).0 as u32;
        }
        options.is_post_only = can_rest && self.draw_percent(4);
        if self.draw_feature(Feature::SelfTrade, 60) {
            let prevention = self.select_value(&PREVENTIONS);
            options.self_trade_prevention =
                Some(self.select_value(&[prevention, SelfTradePrevention::CancelResting]));
        }
        if has_terms && self.draw_feature(Feature::SelfTrade, 8) {
            options.terms.self_trade_group = self.select_value(&[1, 2]);
        }
        if has_terms && self.draw_feature(Feature::Labels, 10) {
            options.terms.account_number = 7;
        }
        // Before rules version 5, the outcome of such a purchase can depend on a cache.
        if (price, side) == (None, Side::Buy)
            && replay.ledger.get_rules_version() < 5
            && self.has_feature(Feature::Limits)
            && (self.has_feature(Feature::Credit) || self.may_change_phase(&replay.ledger))
            && options
                .self_trade_prevention
                .is_none_or(|it| it == SelfTradePrevention::CancelResting)
        {
            options.self_trade_prevention = Some(SelfTradePrevention::CancelBoth);
        }
        Action::New { order_id, side, price, quantity, time_in_force, options }
    }

    /// Returns a market purchase with cancel-resting, and queues limits that bind at one of the offers.
    fn create_tight_purchase(
        &mut self,
        Replay { ledger, books }: &Replay,
        index: InstrumentIndex,
        session: SessionId,
    ) -> Action {
        let levels = Vec::from_iter(books.get_book(index).iterate_levels(Side::Sell).take(4));
        let levels = &levels[..levels.len().min(1 + self.draw_below(3) as usize)];
        let quantity = (levels.iter().map(|level| level.1).sum::<u128>() as u64).max(1);
        let value = levels
            .last()
            .map_or(0, |level| level.0.0)
            .saturating_mul(quantity)
            .div_ceil(Price::SCALE);
        let max_traded_notional = value.saturating_mul(self.select_value(&[0, 2, 6, 20]));
        let limits =
            RiskLimits { max_order_notional: value, max_traded_notional, ..Default::default() };
        let command = ProtectionCommand::OverrideLimits(
            super::get_firm(session),
            Some(Box::new(limits.into())),
        );
        self.queued_commands.push_back(Command::Protection(command));
        if self.draw_percent(20) {
            // The purchase arrives before its instrument has followed the market.
            self.queue_phase(ledger, TradingPhase::ClosingAuction);
        }
        let self_trade_prevention = Some(SelfTradePrevention::CancelResting);
        Action::New {
            order_id: self.draw_order_id(),
            side: Side::Buy,
            price: None,
            quantity: Quantity(quantity),
            time_in_force: self
                .select_value(&[TimeInForce::ImmediateOrCancel, TimeInForce::FillOrKill]),
            options: OrderOptions { self_trade_prevention, ..OrderOptions::NONE },
        }
    }

    fn may_change_phase(&self, ledger: &Ledger) -> bool {
        ledger.trading_day.get_market_phase() != TradingPhase::Continuous
            || self.queued_commands.iter().any(|command| matches!(command, Command::Market(_)))
    }

    fn create_replace(&mut self, order: Option<RestingOrder>) -> Action {
        let order_id = order.map_or_else(|| self.draw_order_id(), |order| order.order_id);
        let (mut price, mut quantity) = (self.draw_price(), self.draw_quantity());
        if let Some(order) = order {
            price = self.select_value(&[price, order.price]);
            let total = order.open_quantity.0 + order.executed_quantity.0;
            quantity.0 = self.select_value(&[
                quantity.0,
                total,
                total - 1,
                total + 1,
                order.executed_quantity.0,
            ]);
        }
        let new_order_id = if self.draw_percent(50) { order_id } else { self.draw_order_id() };
        Action::Replace {
            order_id,
            new_order_id,
            side: order.map_or(Side::Buy, |order| order.side),
            price,
            quantity,
        }
    }

    pub(super) fn draw_limit(&mut self, kind: LimitKind) -> u64 {
        let notional = u128::from(self.center_price) * u128::from(self.max_quantity)
            / u128::from(Price::SCALE);
        let unit = match kind {
            _ if self.draw_feature(Feature::ExtremeValues, 15) => return self.draw_extreme_value(),
            LimitKind::MaxTradedNotional if self.has_feature(Feature::Credit) => {
                self.select_value(&[1, 3, 12]) * (notional as u64).max(1)
            }
            _ if !self.has_feature(Feature::Limits) => 0,
            LimitKind::MaxTradedNotional => 0,
            LimitKind::MaxOrderQuantity | LimitKind::MaxOpenOrders if self.draw_percent(70) => 0,
            LimitKind::MaxOrderQuantity => 4 * self.max_quantity,
            LimitKind::MaxOrderNotional => {
                let (price, quantity) =
                    (self.draw_price().0, self.select_value(&self.quantities.clone()));
                return price.saturating_mul(quantity) / Price::SCALE
                    * if self.is_focused { 1 } else { self.select_value(&[0, 1, 1, 1, 4, 20]) };
            }
            LimitKind::MaxOpenOrders => 6,
        };
        unit.saturating_mul(self.select_value(&[0, 1, 2, 2, 4, 10, 40]))
    }

    fn create_protection(
        &mut self,
        order_id: OrderId,
        has_format_4: bool,
    ) -> Option<(ProtectionAction, RequestKind)> {
        use ProtectionAction::*;
        let side = self.select_value(&[None, Some(Side::Buy), Some(Side::Sell)]);
        let (risk_group, is_engaged) =
            (RiskGroupId(self.draw_below(3) as u32), self.draw_percent(25));
        let native_kind = RequestKind::Status;
        Some(match self.draw_below(12) {
            0 => (OrderStatus { order_id }, RequestKind::Status),
            1 => (MassStatus { side }, RequestKind::ListAll),
            2 | 3 if self.has_feature(Feature::MassCancels) => {
                let scope = self.select_value(&[CancelScope::Session, CancelScope::Firm]);
                (MassCancel { scope, side }, RequestKind::CancelAll)
            }
            4 | 5 if self.has_feature(Feature::KillSwitches) => {
                (KillSwitch { is_engaged }, native_kind)
            }
            _ if !has_format_4 => return None,
            6 if self.has_feature(Feature::KillSwitches) => {
                (GroupKillSwitch { risk_group, is_engaged }, native_kind)
            }
            7 if self.has_feature(Feature::Limits) || self.has_feature(Feature::Credit) => {
                use LimitKind::*;
                let kind = self.select_value(&[
                    MaxOrderQuantity,
                    MaxOrderNotional,
                    MaxOpenOrders,
                    MaxTradedNotional,
                ]);
                (SetLimit { risk_group, kind, value: self.draw_limit(kind) }, native_kind)
            }
            8 => (self.select_value(&[RiskStatus { risk_group }, KillSwitchStatus]), native_kind),
            _ if !self.has_feature(Feature::Quotes) => return None,
            9 => (MassCancel { scope: CancelScope::Quotes, side }, RequestKind::CancelAllQuotes),
            10 => {
                let limits = QuoteLimits {
                    window_ms: self.select_value(&[0, 2, 100, u16::MAX]),
                    max_fill_count: self.select_value(&[0, 1, 3]),
                    max_quantity: self.select_value(&[0, 10, u64::MAX]),
                    max_notional: self.draw_limit(LimitKind::MaxOrderNotional),
                };
                (SetQuoteLimits(limits), RequestKind::QuoteProtection)
            }
            _ => {
                (ResetQuoteProtection { trigger_id: self.trigger_id }, RequestKind::QuoteProtection)
            }
        })
    }

    fn create_quote_entry(&mut self) -> QuoteEntry {
        let (first, second) = (self.draw_price().min(Price(self.center_price)), self.draw_price());
        let [bid_quantity, offer_quantity] = [(); 2].map(|()| match self.draw_percent(10) {
            true => Quantity(0),
            false => self.draw_quantity(),
        });
        let (bid_price, offer_price) = (
            first.min(second),
            Price(first.max(second).0.saturating_add(self.select_value(&[0, self.sizes.0]))),
        );
        QuoteEntry {
            symbol: self.select_symbol(),
            bid_price,
            bid_quantity,
            offer_price,
            offer_quantity,
        }
    }

    fn create_request(
        &mut self,
        (ledger, connection): (&Ledger, Connection),
        instrument: InstrumentIndex,
        action: Action,
        kind: RequestKind,
    ) -> RequestCommand {
        let format_id = |order_id: OrderId| order_id.0.to_string().parse().unwrap();
        let number = self.take_number();
        let has_fix_form = kind != RequestKind::Status
            || matches!(action, Action::Protection(ProtectionAction::OrderStatus { .. }));
        let label = (connection.is_fix && has_fix_form).then(|| RequestLabel {
            kind,
            message_number: number as u32,
            side: None,
            client_order_id: format_id(
                action.get_created_order_id().unwrap_or(OrderId(100 + number)),
            ),
            original_client_order_id: format_id(action.get_order_id()),
            account: Account::new(),
        });
        let reused_count =
            if self.draw_feature(Feature::Sessions, 1) { self.draw_below(number) } else { 0 };
        RequestCommand {
            session: connection.session,
            login_token: connection.token,
            gateway_epoch: ledger.get_gateway_state(connection.gateway).epoch,
            request_id: RequestId(if label.is_some() {
                number
            } else {
                FIRST_NATIVE_REQUEST_ID + number - reused_count
            }),
            instrument,
            action,
            previous_order_ids: Box::default(),
            chain_state: None,
            label: label.map(|it| Box::new((&it).into())),
        }
    }

    fn add_chain(&mut self, request: &mut RequestCommand, ledger: &Ledger) {
        use NewIdState::*;
        let length = 1 + self.draw_below(3);
        request.previous_order_ids = (0..length).map(|_| self.draw_order_id()).collect();
        let links = (0..length).map(|_| {
            (
                1 + self.draw_below(6),
                self.select_value(&[Unused, Unused, InDoubt, Ended, MassCanceled]),
            )
        });
        let links = links.collect();
        let report_number = ledger
            .sessions
            .get_last_report_number(request.session)
            .saturating_sub(self.draw_below(20));
        request.chain_state = Some(Box::new(ChainState {
            report_number,
            links,
            is_incomplete: self.draw_percent(20),
        }));
    }

    pub(super) fn queue_protection_request(
        &mut self,
        ledger: &Ledger,
        session: SessionId,
        action: ProtectionAction,
    ) {
        let connection = *self
            .connections
            .iter()
            .find(|it| it.session == session)
            .expect("the session has attached");
        let wildcard = create_wildcard_index(PartitionId(0));
        let request = self.create_request(
            (ledger, connection),
            wildcard,
            Action::Protection(action),
            RequestKind::Status,
        );
        self.queued_commands.push_back(Command::Request(request));
    }

    /// Queues at most one request. With `is_passive` it is an order that is likely to rest.
    pub(super) fn queue_request(&mut self, replay: &Replay, is_passive: bool) {
        let (ledger, symbol) = (&replay.ledger, self.select_symbol());
        let (sender, has_format_4) =
            ((ledger, self.select_connection()), ledger.get_rules_version() >= 4);
        let (index, wildcard) =
            (ledger.find_instrument(symbol), create_wildcard_index(PartitionId(0)));
        let instrument = index
            .filter(|_| self.draw_percent(97))
            .map(|index| ledger.get_instruments()[index as usize]);
        self.sizes = instrument.map_or((1, 1), |it| (it.tick_size.0, it.lot_size.0));
        let orders = index.into_iter().flat_map(|index| {
            Vec::from_iter(
                replay
                    .books
                    .get_book(index)
                    .iterate_live_orders()
                    .filter(|it| it.session == sender.1.session),
            )
        });
        let orders = Vec::from_iter(orders.take(if is_passive { 0 } else { usize::MAX }));
        let order =
            (!orders.is_empty() && self.draw_percent(90)).then(|| self.select_value(&orders));
        let order_id = order.map_or_else(|| self.draw_order_id(), |order| order.order_id);
        let (action, kind) = match if is_passive { 0 } else { self.draw_below(100) } {
            50..60
                if self.is_focused
                    && ledger.get_rules_version() >= 5
                    && let Some(index) = index =>
            {
                (
                    self.create_tight_purchase(replay, index, sender.1.session),
                    RequestKind::New(Quantity(1)),
                )
            }
            60..72 => {
                let terms = RestatedTerms {
                    time_in_force: None,
                    display_quantity: 0,
                    is_post_only: false,
                    expire_date: BusinessDate::NONE,
                };
                (self.create_replace(order), RequestKind::Replace(terms))
            }
            72..78 => (Action::Cancel { order_id, side: Side::Buy }, RequestKind::Cancel),
            78..87 => match self.create_protection(order_id, has_format_4) {
                Some((action, kind)) => (Action::Protection(action), kind),
                None => return,
            },
            87.. if has_format_4 && self.has_feature(Feature::Quotes) => {
                let entries =
                    Box::from_iter((0..1 + self.draw_below(3)).map(|_| self.create_quote_entry()));
                let action = Action::create_mass_quote(&entries);
                let request =
                    self.create_request(sender, wildcard, action, RequestKind::MassQuote(1));
                return self
                    .queued_commands
                    .push_back(Command::MassQuote(Box::new(QuoteCommand { request, entries })));
            }
            _ => (
                self.create_new_order(replay, sender.1.session, is_passive),
                RequestKind::New(Quantity(1)),
            ),
        };
        let is_status = matches!(action, Action::Protection(ProtectionAction::OrderStatus { .. }));
        let may_be_wildcard = matches!(action, Action::Protection(_)) && !is_status;
        let index = match may_be_wildcard && self.draw_percent(60) {
            true => Some(wildcard),
            false => ledger.find_request_instrument(symbol, &action),
        };
        let mut request = self.create_request(sender, index.unwrap_or(0), action, kind);
        if index.is_none() {
            let is_logged = request.label.is_some();
            return self
                .queued_commands
                .extend(is_logged.then_some(Command::RejectUnlisted(symbol, request)));
        } else if kind == RequestKind::Cancel && self.draw_feature(Feature::Chains, 50) {
            self.add_chain(&mut request, ledger);
        }
        self.queued_commands.push_back(Command::Request(request));
    }
}
