//! `lotus order limits` and `lotus order set-limits`.

use lotus_types::{LimitKind, ProtectionAction, RiskGroupId};
use std::num::NonZeroU32;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the switches, limits and exposure of the firm or a risk group, in each partition
    Limits {
        #[command(flatten)]
        group: GroupArgument,
    },
    /// Set the firm's own limits or a risk group's, which apply if they are below the operator's
    SetLimits {
        #[command(flatten)]
        group: GroupArgument,
        #[command(flatten)]
        limits: LimitArguments,
    },
}

#[derive(clap::Args)]
pub struct GroupArgument {
    /// One risk group of the firm [default: the login's own, or else the whole firm]
    #[arg(long, value_name = "ID")]
    pub risk_group: Option<NonZeroU32>,
}

impl GroupArgument {
    pub fn get_id(&self) -> RiskGroupId {
        RiskGroupId(self.risk_group.map_or(0, NonZeroU32::get))
    }
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct LimitArguments {
    /// Highest quantity of one order; 0 removes the limit
    #[arg(long, value_name = "QUANTITY")]
    max_order_quantity: Option<u64>,
    /// Highest value of one order, in currency units; 0 removes the limit
    #[arg(long, value_name = "VALUE")]
    max_order_notional: Option<u64>,
    /// Most live orders of one session in one partition; 0 removes the limit
    #[arg(long, value_name = "COUNT")]
    max_open_orders: Option<u64>,
    /// Highest value of today's trades plus the live orders, in currency units; 0 removes the limit
    #[arg(long, value_name = "VALUE")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=lotus_types::CreditLimit::MAX_NEW_NOTIONAL))]
    max_traded_notional: Option<u64>,
}

impl Command {
    /// Returns the requests for every partition.
    pub fn list_actions(&self) -> Vec<ProtectionAction> {
        match self {
            Self::Limits { group } => {
                vec![ProtectionAction::RiskStatus { risk_group: group.get_id() }]
            }
            Self::SetLimits { group, limits } => {
                let values = [
                    (LimitKind::MaxOrderQuantity, limits.max_order_quantity),
                    (LimitKind::MaxOrderNotional, limits.max_order_notional),
                    (LimitKind::MaxOpenOrders, limits.max_open_orders),
                    (LimitKind::MaxTradedNotional, limits.max_traded_notional),
                ];
                let risk_group = group.get_id();
                let create_action = |(kind, value): (_, Option<_>)| {
                    Some(ProtectionAction::SetLimit { risk_group, kind, value: value? })
                };
                values.into_iter().filter_map(create_action).collect()
            }
        }
    }
}
