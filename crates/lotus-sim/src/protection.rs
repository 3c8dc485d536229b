//! Draws limits, protection requests and operator actions.

use crate::plan::Plan;
use crate::random::Random;
use crate::simulation::Simulation;
use lotus_access::{FirmLimits, ReferenceChange};
use lotus_node::OperatorCommand;
use lotus_types::{
    CancelScope, CommandIds, CommandSubject, FirmId, Instrument, JournalRecord, LimitKind,
    OperatorAction, PartitionId, Permissions, Price, ProtectionAction, Quantity, RateLimits,
    RiskGroupId, RiskLimits, RiskScope, SessionId, Side, Symbol,
};
use std::collections::BTreeMap;
use std::time::Duration;

impl Plan {
    /// Returns the firm and the risk group of the member at `index`.
    pub fn get_scope(&self, index: usize) -> RiskScope {
        RiskScope { firm: self.get_firm(index), risk_group: self.get_permissions(index).risk_group }
    }

    /// Turns on the protection requests, and limits that the members reach but the probes do not.
    pub fn enable_protection(&mut self, random: &mut Random) {
        self.protection_percent = random.choose(&[1, 4, 12]);
        self.protection.cancel_on_disconnect = true;
        self.protection.disconnect_grace_period =
            Duration::from_millis(random.choose(&[20, 100, 300]));
        self.protection.risk_limits = generate_risk_limits(random);
        self.protection.rate_limits = RateLimits {
            session_rate: random.choose(&[0, 600]),
            firm_rate: random.choose(&[0, 800]),
            mass_cancel_rate: random.choose(&[0, 10]),
        };
    }

    /// Puts most trading members into risk groups, and lets them set limits.
    pub fn enable_risk_groups(&mut self, random: &mut Random) {
        let draw_permissions = |_| {
            let roles =
                ["all", "all", "all", "trade market-data drop-copy", "market-data drop-copy risk"];
            let roles = random.choose(&roles).parse().expect("valid roles");
            Permissions { roles, risk_group: RiskGroupId(random.choose(&[0, 0, 1, 1, 2])) }
        };
        self.permissions = (0..self.member_count).map(draw_permissions).collect();
    }

    pub fn get_permissions(&self, member_index: usize) -> Permissions {
        self.permissions.get(member_index).copied().unwrap_or_default()
    }

    /// The trading members share two firms, and the member that sends probes has its own.
    pub fn get_firm(&self, member_index: usize) -> FirmId {
        FirmId(if member_index == self.member_count { 2 } else { member_index as u32 % 2 })
    }
}

/// Orders have up to 90 shares and are worth up to 10 currency units.
fn generate_risk_limits(random: &mut Random) -> RiskLimits {
    RiskLimits {
        max_order_quantity: random.choose(&[0, 80]),
        max_order_notional: random.choose(&[0, 4, 8]),
        max_open_orders: random.choose(&[0, 5, 40]),
        max_traded_notional: random.choose(&[0, 0, 100]),
    }
}

/// Releases outnumber engagements, so that a firm trades most of the time.
pub(crate) fn generate_mass_action(random: &mut Random) -> ProtectionAction {
    if random.draw_chance(50) {
        return ProtectionAction::KillSwitch { is_engaged: random.draw_chance(15) };
    } else if random.draw_chance(15) {
        return ProtectionAction::KillSwitchStatus;
    }
    ProtectionAction::MassCancel {
        scope: random.choose(&[CancelScope::Session, CancelScope::Firm]),
        side: random.choose(&[None, None, Some(Side::Buy), Some(Side::Sell)]),
    }
}

pub(crate) fn generate_risk_action(random: &mut Random) -> ProtectionAction {
    let risk_group = RiskGroupId(random.choose(&[0, 1, 2]));
    let (kind, value) = random.choose(&[
        (LimitKind::MaxOrderQuantity, 50),
        (LimitKind::MaxOrderNotional, 5),
        (LimitKind::MaxOpenOrders, 8),
        (LimitKind::MaxTradedNotional, 30),
        (LimitKind::MaxTradedNotional, 300),
    ]);
    let actions = [
        ProtectionAction::GroupKillSwitch { risk_group, is_engaged: random.draw_chance(15) },
        ProtectionAction::SetLimit { risk_group, kind, value: random.choose(&[0, value]) },
        ProtectionAction::RiskStatus { risk_group },
    ];
    random.choose(&actions)
}

pub(crate) fn generate_operator_command(plan: &Plan, random: &mut Random) -> OperatorCommand {
    let firm = plan.get_firm(random.draw_index(plan.member_count));
    let session = SessionId(random.draw_index(plan.member_count) as u32);
    let action = match random.draw_chance(40) {
        true => OperatorAction::KillSwitch { firm, is_engaged: random.draw_chance(40) },
        false => OperatorAction::MassCancel {
            firm: random.draw_chance(50).then_some(firm),
            session: random.draw_chance(30).then_some(session),
            symbol: random.draw_chance(50).then(|| random.choose(&plan.instruments).symbol),
        },
    };
    let command_id = random.generate_seed();
    let mut random = Random::new(command_id);
    let Instrument { symbol, tick_size, .. } = random.choose(&plan.instruments);
    let price = Price(random.choose(&[0, 90, 97, 100, 104]) * tick_size.0);
    let price_action = OperatorAction::SetReferencePrice { symbol, price };
    OperatorCommand { command_id, action: random.choose(&[action, action, action, price_action]) }
}

pub(crate) fn generate_reference_change(plan: &Plan, random: &mut Random) -> ReferenceChange {
    if random.draw_chance(50) {
        let mut risk = lotus_types::RiskOverrides::from(generate_risk_limits(random));
        risk.max_open_orders.take_if(|limit| *limit == 0);
        let limits = FirmLimits { risk, ..FirmLimits::default() };
        let firm = plan.get_firm(random.draw_index(plan.member_count));
        return ReferenceChange::SetFirmLimits(firm, random.draw_chance(80).then_some(limits));
    }
    let instrument = random.choose(&plan.instruments);
    ReferenceChange::ListInstrument(Instrument {
        symbol: random.choose(&[instrument.symbol, Symbol(*b"UNLISTED")]),
        lot_size: Quantity(random.choose(&[1, 2])),
        ..instrument
    })
}

impl Simulation {
    /// Passes `command` to every running node, and returns the partitions that have completed it.
    pub fn poll_operator_command(
        &mut self,
        command: OperatorCommand,
    ) -> BTreeMap<PartitionId, u64> {
        let observed_ids = self.read_command_ids(command.action.get_subject());
        self.poll_started_command(command, &observed_ids)
    }

    /// Returns the ids that a command for `subject` reads from the running nodes at its start.
    pub fn read_command_ids(&mut self, subject: Option<CommandSubject>) -> CommandIds {
        let (now, nodes) = (self.now, self.nodes.iter_mut());
        let Some(subject) = subject else { return CommandIds::new() };
        nodes
            .flat_map(|node| node.access_shards(now, |node| node.list_command_ids(subject)))
            .flatten()
            .collect()
    }

    /// Like [`poll_operator_command`](Self::poll_operator_command), after an earlier read.
    pub fn poll_started_command(
        &mut self,
        command: OperatorCommand,
        observed_ids: &CommandIds,
    ) -> BTreeMap<PartitionId, u64> {
        let (now, mut counts) = (self.now, BTreeMap::new());
        for (host, node) in self.nodes.iter_mut().enumerate() {
            let results = node.access_shards(now, |node| {
                node.poll_operator_command(command, observed_ids, |_| true)
            });
            counts.extend(results.into_iter().flatten().flatten());
            self.network.wake_host(host, now);
        }
        counts
    }

    /// Checks that the drop copy has reached the last report of its firm or risk group in `journal`.
    pub fn check_drop_copy_delivery(
        &self,
        partition: PartitionId,
        journal: &[JournalRecord],
    ) -> Result<(), String> {
        let mut clients = self.subscribers.iter().flat_map(|subscriber| &subscriber.drop_copy);
        clients.try_for_each(|client| {
            // Before rules version 5, a risk group's numbers count the reports of its whole firm.
            let (mut counted_scope, mut count) = (RiskScope::from_firm(client.scope.firm), 0);
            for record in journal {
                match record {
                    JournalRecord::RulesVersion(5..) => counted_scope = client.scope,
                    JournalRecord::Report(session, _) => {
                        let mut scopes =
                            self.plan.get_scope(session.0 as usize).iterate_enclosing();
                        count += u64::from(scopes.any(|scope| scope == counted_scope));
                    }
                    _ => {}
                }
            }
            let expected = Some(count + 1);
            let actual = client.get_next_number(partition);
            let error = || format!("drop copy {partition} is at {actual:?}, expected {expected:?}");
            (actual >= expected).then_some(()).ok_or_else(error)
        })
    }
}
