//! A session of a broker with risk groups and credit limits. Each sends every kind of request,
//! whether or not its roles allow it.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

use super::sbe::{self, Frame, template};
use super::{Context, Credentials, Disconnect, Phase, Protocol};
use crate::population::{BROKER_ROLES, GROUP_CREDIT_LIMIT, list_broker_symbols};
use crate::record::{
    Action, BrokerAction, BrokerEvent, BrokerReport, MILLISECOND, NewOrder, Report, ReportBody,
    Request, Side, Symbol, TimeInForce, UNIT_PRICE, compute_hash,
};

const REQUEST_INTERVAL: u64 = 5 * MILLISECOND;
const INSUFFICIENT_CREDIT: u8 = 48;
const FIRM_SCOPE: u8 = 2;
const MAX_TRADED_NOTIONAL: u8 = 4;

pub struct BrokerSession {
    credentials: Credentials,
    /// 0 for the supervisor.
    group: usize,
    random: Pcg64,
    symbols: Vec<Symbol>,
    /// It gets most orders and changes often, so that the partitions must move their credit.
    busy_symbol: Symbol,
    /// The highest report number received from each partition.
    positions: Vec<u64>,
    live_orders: Vec<(Symbol, u64)>,
    /// `None` before `LoginAccepted`.
    next_request_id: Option<u64>,
    has_logged_in: bool,
    next_request_time: u64,
}

impl BrokerSession {
    pub fn new(credentials: Credentials, group: usize, seed: u64, partition_count: usize) -> Self {
        let symbols = list_broker_symbols();
        Self {
            credentials,
            group,
            random: Pcg64::seed_from_u64(compute_hash((seed, credentials.session))),
            busy_symbol: symbols[0],
            symbols,
            positions: vec![0; partition_count],
            live_orders: Vec::new(),
            next_request_id: None,
            has_logged_in: false,
            next_request_time: 0,
        }
    }

    fn handle_frame(&mut self, frame: &Frame, context: &mut Context) -> Option<()> {
        let event = match frame.template {
            template::LOGIN_ACCEPTED => {
                self.next_request_id = Some(frame.get_u64(26)?);
                context.count_first_login(&mut self.has_logged_in);
                BrokerEvent::LoggedIn { has_common_clock: context.shared.clock_tolerance == 0 }
            }
            template::REPLAY_COMPLETE => {
                BrokerEvent::ReplayComplete { partition: frame.get_u16(16)?.into() }
            }
            template::HEARTBEAT
            | template::PENDING
            | template::GATEWAY_LIST
            | template::MOVE_REQUEST => return Some(()),
            template::REFUSED if context.phase == Phase::Replay => return Some(()),
            template::REFUSED => BrokerEvent::Refused {
                request_id: frame.get_u64(0)?,
                lacks_credit: frame.get_u8(12)? == INSUFFICIENT_CREDIT,
            },
            _ => {
                let partition = context.recorder.get_partition(frame.get_symbol(16)?);
                let (number, timestamp) = (frame.get_u64(0)?, frame.get_u64(8)?);
                let (request_id, report) = self.decode_report(frame, context.phase)?;
                self.positions[partition] = number;
                BrokerEvent::Reported { partition, number, timestamp, request_id, report }
            }
        };
        context.record_broker_event(self.group, event);
        Some(())
    }

    /// Returns the report with its request id.
    fn decode_report(&mut self, frame: &Frame, phase: Phase) -> Option<(u64, BrokerReport)> {
        if frame.template == template::RISK_STATE {
            // The supervisor's answer the commands that have set the limits.
            let is_recorded = self.group != 0 && phase != Phase::Replay;
            let [request_id, traded_value, open_value, granted_value] =
                [24, 64, 72, 80].map(|offset| frame.get_u64(offset));
            let report = BrokerReport::RiskState {
                traded_value: traded_value?,
                open_value: open_value?,
                granted_value: granted_value?,
            };
            return Some((request_id.filter(|_| is_recorded).unwrap_or(0), report));
        }
        let report @ Report { symbol, request_id, order_id, body, .. } = frame.decode_report()?;
        if report.get_removed_order_id().is_some() {
            self.live_orders.retain(|&order| order != (symbol, order_id));
        }
        let report = match body {
            ReportBody::Accepted { order, .. } => {
                self.live_orders.push((symbol, order_id));
                BrokerReport::Accepted { quantity: order.quantity }
            }
            ReportBody::Executed { quantity, .. } => BrokerReport::Executed { quantity },
            ReportBody::Canceled { quantity, reason, .. } => {
                BrokerReport::Canceled { quantity, reason }
            }
            ReportBody::Rejected { reason } => BrokerReport::Rejected { reason },
            ReportBody::MassCanceled { .. } => BrokerReport::MassCanceled,
            ReportBody::KillSwitchState { .. } => BrokerReport::KillSwitchState,
            ReportBody::Replaced { .. } | ReportBody::Triggered { .. } => return None,
        };
        Some((request_id, report))
    }

    /// Returns an action with its instrument and, for a cancel, its order id.
    fn choose_action(&mut self) -> (BrokerAction, Symbol, u64) {
        let random = &mut self.random;
        let other_symbol = *self.symbols.choose(random).expect("the broker has instruments");
        if random.random_bool(0.01) {
            self.busy_symbol = other_symbol;
        }
        let symbol = if random.random_bool(0.7) { self.busy_symbol } else { other_symbol };
        let (group, is_engaged) =
            (random.random_range(1..BROKER_ROLES.len()), random.random_bool(0.1));
        let can_release = BROKER_ROLES[self.group].contains("risk");
        let action = match random.random_range(0..100) {
            // The supervisor's own switch or limit would be that of the whole firm.
            0..25 if self.group == 0 => BrokerAction::GroupKillSwitch { group, is_engaged },
            _ if self.group == 0 => BrokerAction::Order { quantity: 1 },
            0 => BrokerAction::GroupKillSwitch { group, is_engaged },
            1 => BrokerAction::RemoveCreditLimit,
            2 if random.random_bool(0.3) => BrokerAction::MassCancel,
            3..8 => BrokerAction::KillSwitch { is_engaged: is_engaged && can_release },
            8..13 => BrokerAction::RiskStatus,
            13 => BrokerAction::Order { quantity: 1 },
            14..19 => BrokerAction::Order { quantity: random.random_range(2..GROUP_CREDIT_LIMIT) },
            19..40 if let Some(&(symbol, order_id)) = self.live_orders.choose(random) => {
                return (BrokerAction::Cancel, symbol, order_id);
            }
            _ => BrokerAction::Order { quantity: random.random_range(2..GROUP_CREDIT_LIMIT / 20) },
        };
        (action, symbol, 0)
    }

    fn write_request(
        &self,
        id: u64,
        (action, symbol, order_id): (BrokerAction, Symbol, u64),
        output: &mut Vec<u8>,
    ) {
        let wildcard = Symbol::create_wildcard(symbol.get_partition(self.positions.len()));
        let mut words = vec![id, wildcard.get_key(), 0];
        let encode_group =
            |group: usize, tail: &[u8]| [&(group as u32).to_le_bytes(), tail].concat();
        let (template, bytes) = match action {
            // Only these single shares are sold, so that trades use little of the credit.
            BrokerAction::Order { quantity } => {
                let (side, time_in_force) = match quantity {
                    1 => (Side::Sell, TimeInForce::ImmediateOrCancel),
                    _ => (Side::Buy, TimeInForce::GoodTillCancel),
                };
                let action =
                    Action::New(NewOrder::create_crossing(UNIT_PRICE, quantity, time_in_force));
                return sbe::write_request(output, &Request { id, symbol, side, action }, 0);
            }
            BrokerAction::Cancel => {
                let action = Action::Cancel { order_id };
                return sbe::write_request(
                    output,
                    &Request { id, symbol, side: Side::Buy, action },
                    0,
                );
            }
            BrokerAction::MassCancel => (template::MASS_CANCEL, vec![FIRM_SCOPE, 0]),
            BrokerAction::KillSwitch { is_engaged } => {
                (template::KILL_SWITCH, vec![is_engaged.into()])
            }
            BrokerAction::GroupKillSwitch { group, is_engaged } => {
                (template::GROUP_KILL_SWITCH, encode_group(group, &[is_engaged.into()]))
            }
            BrokerAction::RemoveCreditLimit => {
                words.push(0);
                (template::SET_LIMIT, encode_group(self.group, &[MAX_TRADED_NOTIONAL]))
            }
            BrokerAction::RiskStatus => (template::RISK_STATUS, encode_group(self.group, &[])),
        };
        sbe::write_frame(output, template, &words, &bytes, &[]);
    }
}

impl Protocol for BrokerSession {
    fn write_login(&mut self, context: &mut Context) {
        self.next_request_id = None;
        let positions =
            self.positions.iter().enumerate().map(|(partition, &number)| (partition, number, true));
        sbe::write_login(&mut context.output, &self.credentials, context.now, positions);
    }

    fn write_heartbeat(&mut self, context: &mut Context) {
        sbe::write_frame(&mut context.output, template::HEARTBEAT_REQUEST, &[0], &[], &[]);
    }

    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect> {
        sbe::read_frame(input, |frame| {
            self.handle_frame(frame, context).map(|()| frame.template != template::MOVE_REQUEST)
        })
    }

    fn write_requests(&mut self, context: &mut Context) -> Result<(), Disconnect> {
        let Some(request_id) =
            self.next_request_id.filter(|_| context.now >= self.next_request_time)
        else {
            return Ok(());
        };
        let request = match context.phase {
            Phase::Load => {
                let request @ (action, symbol, _) = self.choose_action();
                let partition = context.recorder.get_partition(symbol);
                context.record_broker_event(
                    self.group,
                    BrokerEvent::Sent { request_id, partition, action },
                );
                request
            }
            // These show whether the partitions' parts of the credit still add up.
            Phase::Replay if self.group != 0 => {
                let partition = request_id as usize % self.positions.len();
                (BrokerAction::RiskStatus, Symbol::create_wildcard(partition), 0)
            }
            _ => return Ok(()),
        };
        self.write_request(request_id, request, &mut context.output);
        (self.next_request_id, self.next_request_time) =
            (Some(request_id + 1), context.now + REQUEST_INTERVAL);
        Ok(())
    }

    fn is_logged_in(&self) -> bool {
        self.next_request_id.is_some()
    }
}
