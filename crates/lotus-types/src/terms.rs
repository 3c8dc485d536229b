//! The instructions and descriptions that few orders have.

use crate::{BusinessDate, OrderOptions, Price, SelfTradePrevention};
use serde::{Deserialize, Serialize};

/// The marking of a sale of shares that the seller does not own. It does not affect matching.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ShortSale {
    /// A short sale.
    Short,
    /// One that is exempt from price tests.
    Exempt,
}

/// For whom a firm enters an order, as FIX's `OrderCapacity`. It does not affect matching.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs, reason = "FIX defines them")]
pub enum Capacity {
    Agency,
    Proprietary,
    Individual,
    Principal,
    RisklessPrincipal,
    AgentForOtherMember,
}

macro_rules! display_as_serialized {
    ($($type:ty),*) => {$(
        impl std::fmt::Display for $type {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}

display_as_serialized!(ShortSale, Capacity);

/// The rarer [`OrderOptions`]. In each number, 0 stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderTerms {
    /// Makes a stop or stop-limit order, which waits outside the book for a trade at this price or beyond.
    pub stop_price: Price,
    /// An order that cannot rest is canceled without a trade, unless this quantity trades at once.
    pub min_quantity: u32,
    /// Two orders of one firm may trade if they have different groups. The default is the risk group.
    pub self_trade_group: u32,
    /// The firm's number for the order's account. FIX has a text instead.
    pub account_number: u32,
    /// Only for a sale.
    pub short_sale: Option<ShortSale>,
    /// For whom it is entered.
    pub capacity: Option<Capacity>,
    /// The last business date on which a good-till-date order can trade.
    pub expire_date: BusinessDate,
}

impl OrderTerms {
    /// Those of a plain order.
    pub const NONE: Self = Self {
        stop_price: Price(0),
        min_quantity: 0,
        self_trade_group: 0,
        account_number: 0,
        short_sale: None,
        capacity: None,
        expire_date: BusinessDate::NONE,
    };

    /// Returns whether they equal [`NONE`](Self::NONE). Unlike `==`, it needs no call and no branch.
    #[inline(always)]
    pub fn is_none(&self) -> bool {
        let Self {
            stop_price,
            min_quantity,
            self_trade_group,
            account_number,
            short_sale,
            capacity,
            expire_date,
        } = *self;
        (stop_price.0 | (min_quantity | self_trade_group | account_number) as u64 == 0)
            & (expire_date.0 == 0)
            & short_sale.is_none()
            & capacity.is_none()
    }

    /// Returns whether they make a stop or stop-limit order.
    #[inline(always)]
    pub fn is_stop(&self) -> bool {
        self.stop_price.0 != 0
    }

    /// Returns whether a drop copy or a trade file must repeat one of them.
    pub fn has_description(&self) -> bool {
        self.account_number != 0 || self.short_sale.is_some() || self.capacity.is_some()
    }
}

/// Formats 1 to 3 have a `bool` here, whose binary encoding is that of the first two variants.
#[derive(Serialize, Deserialize)]
pub(crate) enum StoredFlags<Terms> {
    Plain,
    PostOnly,
    WithTerms(bool, Terms),
}

impl<Terms: Default + PartialEq> StoredFlags<Terms> {
    #[inline]
    pub fn new(is_post_only: bool, terms: Terms) -> Self {
        match (is_post_only, terms == Terms::default()) {
            (false, true) => Self::Plain,
            (true, true) => Self::PostOnly,
            _ => Self::WithTerms(is_post_only, terms),
        }
    }

    /// Returns the arguments of [`new`](Self::new).
    #[inline]
    pub fn into_parts(self) -> (bool, Terms) {
        match self {
            Self::Plain => (false, Terms::default()),
            Self::PostOnly => (true, Terms::default()),
            Self::WithTerms(is_post_only, terms) => (is_post_only, terms),
        }
    }
}

/// The encoding of [`OrderOptions`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredOptions {
    display_quantity: u32,
    flags: StoredFlags<OrderTerms>,
    self_trade_prevention: Option<SelfTradePrevention>,
}

impl From<OrderOptions> for StoredOptions {
    #[inline]
    fn from(options: OrderOptions) -> Self {
        let OrderOptions { display_quantity, is_post_only, self_trade_prevention, terms } = options;
        let flags = StoredFlags::new(is_post_only, terms);
        Self { display_quantity, flags, self_trade_prevention }
    }
}

impl From<StoredOptions> for OrderOptions {
    #[inline]
    fn from(
        StoredOptions { display_quantity, flags, self_trade_prevention }: StoredOptions,
    ) -> Self {
        let (is_post_only, terms) = flags.into_parts();
        Self { display_quantity, is_post_only, self_trade_prevention, terms }
    }
}
