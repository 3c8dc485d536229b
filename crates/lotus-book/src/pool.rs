//! The memory that the books of one partition share: a slab of orders, and their indexes.

use crate::arena::{Arena, Slot};
use crate::fill_check::FirmDepth;
use crate::hash_index::HashIndex;
use crate::ladder::{Ladder, LevelPool};
use crate::order::RestingOrder;
use crate::owners::OwnerIndex;
use lotus_types::{
    FirmId, OrderId, Quantity, RiskGroupId, SelfTradePrevention, Sequence, SessionId, Side,
    TimeInForce,
};
use std::collections::BTreeMap;

/// The most orders, levels or groups that one step of a pausable operation visits.
pub const VISITS_PER_STEP: usize = 64;

/// The position of a book among those of its pool, in order of creation.
pub type BookIndex = u32;

/// Stores the orders and price levels of any number of books. They can be changed only through the
/// [`BookHead`](crate::BookHead) of their book. Vacated memory serves any book of the pool.
pub struct OrderPool {
    /// The rules version that the books follow. A book's encoding does not include it.
    pub rules_version: u16,
    /// See [`WorkLimits::max_fill_count`](lotus_types::WorkLimits). No encoding includes it either.
    pub max_fill_count: u32,
    /// The rules of every book. Each book's encoding repeats them.
    pub rules: lotus_types::TradingRules,
    /// The sessions that are in a risk group. No encoding includes it either.
    risk_groups: BTreeMap<SessionId, RiskGroupId>,
    pub(crate) orders: Arena<QueuedOrder>,
    pub(crate) extensions: Arena<Extension>,
    pub(crate) index: HashIndex,
    pub(crate) levels: LevelPool,
    /// Indexed by [`BookIndex`].
    pub(crate) roots: Arena<BookRoots>,
    pub(crate) owners: OwnerIndex,
    /// By [`Ladder::create_id`].
    pub(crate) firm_depths: BTreeMap<u64, Box<FirmDepth>>,
    pub(crate) waiting: crate::waiting::WaitingOrders,
    pub(crate) dated_orders: crate::dated_orders::DatedOrders,
    pub(crate) capture: Option<Box<crate::PoolCapture>>,
}

/// Where the orders of one book start. One cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct BookRoots {
    /// Indexed by `Side`.
    pub ladders: [Ladder; 2],
    pub order_count: u32,
    /// The book's entries in [`OrderPool::firm_depths`].
    pub firm_depth_count: u32,
}

impl Slot for BookRoots {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.order_count
    }
}

/// Exactly one cache line. The price is in the level.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct QueuedOrder {
    pub order_id: OrderId,
    pub session: SessionId,
    pub book: BookIndex,
    pub reference: Sequence,
    /// 0 in a vacant slot.
    pub open_quantity: Quantity,
    pub firm: FirmId,
    /// `NIL` stands for the default [`Extension`].
    pub extension: u32,
    pub level: u32,
    /// The neighbours in the level's queue.
    pub previous: u32,
    pub next: u32,
    /// The neighbours in a list of [`OwnerIndex`].
    pub owner_previous: u32,
    pub owner_next: u32,
    pub side: Side,
    pub time_in_force: TimeInForce,
    pub is_post_only: bool,
    pub self_trade_prevention: Option<SelfTradePrevention>,
}

const _: () = assert!(size_of::<QueuedOrder>() == 64 && size_of::<BookRoots>() == 64);

impl Slot for QueuedOrder {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.next
    }
}

/// The fields that only iceberg orders, partly filled orders and those with terms need.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extension {
    pub traded_value: u128,
    pub executed_quantity: Quantity,
    pub hidden_quantity: Quantity,
    pub first_reference: Sequence,
    pub display_quantity: u32,
    pub terms: lotus_types::OrderTerms,
}

impl Extension {
    #[inline(always)]
    pub fn from_order(order: &RestingOrder) -> Option<Self> {
        let RestingOrder { traded_value, executed_quantity, hidden_quantity, .. } = *order;
        let (display_quantity, terms) = (order.options.display_quantity, order.options.terms);
        (executed_quantity.0 != 0 || display_quantity != 0 || !terms.is_none()).then_some(Self {
            terms,
            traded_value,
            executed_quantity,
            hidden_quantity,
            first_reference: order.first_reference,
            display_quantity,
        })
    }
}

impl Slot for Extension {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.display_quantity
    }
}

impl OrderPool {
    /// Creates a pool without books. Members choose order ids and prices, so `hash_seed` should be
    /// unpredictable to them. It has no effect on events or on the encoding.
    pub fn new(hash_seed: u64) -> Self {
        Self {
            rules_version: 0,
            max_fill_count: 0,
            rules: Default::default(),
            risk_groups: BTreeMap::new(),
            orders: Arena::new(),
            extensions: Arena::new(),
            index: HashIndex::new(hash_seed),
            levels: LevelPool::new(hash_seed),
            roots: Arena::new(),
            owners: OwnerIndex::new(hash_seed),
            firm_depths: BTreeMap::new(),
            waiting: crate::waiting::WaitingOrders::new(),
            dated_orders: Default::default(),
            capture: None,
        }
    }

    /// Returns the number of resting orders in all books.
    pub fn get_order_count(&self) -> usize {
        self.index.get_entry_count()
    }

    /// Limits the orders that self-trade prevention cancels for `session` to those of `risk_group`.
    pub fn set_risk_group(&mut self, session: SessionId, risk_group: RiskGroupId) {
        match risk_group {
            RiskGroupId::NONE => self.risk_groups.remove(&session),
            _ => self.risk_groups.insert(session, risk_group),
        };
    }

    pub(crate) fn find_risk_group(&self, session: SessionId) -> Option<RiskGroupId> {
        self.risk_groups.get(&session).copied()
    }

    pub(crate) fn add_roots(&mut self) -> BookIndex {
        let book = self.roots.get_slot_count() as BookIndex;
        let ladders =
            [Side::Buy, Side::Sell].map(|side| Ladder::new(Ladder::create_id(book, side, None)));
        self.roots.insert(BookRoots { ladders, order_count: 0, firm_depth_count: 0 })
    }

    #[inline(always)]
    pub(crate) fn hash_order(&self, book: BookIndex, session: SessionId, order_id: OrderId) -> u32 {
        self.index.compute_hash(order_id.0, u64::from(book) << 32 | u64::from(session.0))
    }
}
