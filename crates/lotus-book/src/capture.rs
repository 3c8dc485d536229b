//! Copies the books of a pool as they were at one moment, in steps, while they keep changing.
//!
//! A scan passes over the order slots. Until it reaches an order or a book, every change first
//! saves that one, so the first copy of each is the one from the start. An order that has entered
//! since then has a reference above its book's saved sequence number, and is left out.

use crate::arena::NIL;
use crate::book::BookState;
use crate::encoding::encode_book;
use crate::pool::{BookIndex, Extension, OrderPool};
use crate::waiting::WaitingClass;
use crate::{Book, BookHead, RestingOrder};
use lotus_types::{
    FirmId, OrderId, OrderOptions, OrderTerms, Price, Quantity, SelfTradePrevention, Sequence,
    SessionId, Side, TimeInForce, charge_bytes, charge_reductions,
};
use std::ops::{Deref, DerefMut};

const SLOTS_PER_STEP: u32 = 256;
const SLOTS_PER_REDUCTION: usize = 8;
/// The levels of this many later slots are being loaded.
const PREFETCH_DISTANCE: u32 = 16;
/// No allocation is larger than this many orders.
const CHUNK_LENGTH: usize = 4096;

/// Half the size of a [`RestingOrder`].
#[derive(Clone, Copy)]
struct SavedOrder {
    reference: Sequence,
    price: Price,
    order_id: OrderId,
    open_quantity: Quantity,
    book: BookIndex,
    session: SessionId,
    firm: FirmId,
    /// An index into [`PoolCapture::extensions`], or `NIL`.
    extension: u32,
    side: Side,
    time_in_force: TimeInForce,
    is_post_only: bool,
    self_trade_prevention: Option<SelfTradePrevention>,
}

/// A book without its orders.
pub struct SavedBook(BookIndex, BookState);

/// What [`OrderPool::start_capture`] has copied.
pub struct PoolCapture {
    /// The slots that have yet to be scanned.
    slots: std::ops::Range<u32>,
    /// In order of copying.
    orders: Vec<Vec<SavedOrder>>,
    extensions: Vec<Extension>,
    /// Whether `books` has each book that existed at the start.
    is_saved: Vec<bool>,
    books: Vec<SavedBook>,
    rules: lotus_types::TradingRules,
}

impl PoolCapture {
    /// Passes the encoding of each book to `visit`, in order of creation.
    pub fn encode_books(mut self, mut visit: impl FnMut(&[u8])) {
        assert_eq!(self.books.len(), self.is_saved.len(), "every book must be saved");
        self.books.sort_unstable_by_key(|book| book.0);
        let mut book_orders = vec![Vec::new(); self.books.len()];
        for order in self.orders.iter().flatten() {
            if let Some(SavedBook(_, state)) = self.books.get(order.book as usize)
                && order.reference <= state.last_sequence
            {
                // Prices have fewer than 63 bits.
                let extension = self.extensions.get(order.extension as usize);
                let terms = extension.map_or(OrderTerms::NONE, |extension| extension.terms);
                let rank =
                    if let Some(class) = WaitingClass::from_terms(order.time_in_force, &terms) {
                        u64::MAX - WaitingClass::Close as u64 + class as u64
                    } else if order.side == Side::Buy {
                        !order.price.0 ^ 1 << 63
                    } else {
                        order.price.0 | 1 << 63
                    };
                book_orders[order.book as usize].push(((rank, order.reference), order));
            }
        }
        let mut bytes = Vec::new();
        for (SavedBook(_, state), mut orders) in self.books.iter().zip(book_orders) {
            // The sort is stable, so the first copy of an order remains.
            orders.sort_by_key(|&(rank, _)| rank);
            orders.dedup_by_key(|&mut (rank, _)| rank);
            bytes.clear();
            let restored = orders.iter().map(|(_, order)| self.restore_order(order));
            encode_book(state.replace_rules(self.rules), orders.len(), restored, &mut bytes);
            visit(&bytes);
        }
    }

    fn restore_order(&self, order: &SavedOrder) -> RestingOrder {
        let extension = self.extensions.get(order.extension as usize).copied().unwrap_or_default();
        RestingOrder {
            reference: order.reference,
            session: order.session,
            firm: order.firm,
            order_id: order.order_id,
            side: order.side,
            price: order.price,
            open_quantity: order.open_quantity,
            hidden_quantity: extension.hidden_quantity,
            executed_quantity: extension.executed_quantity,
            traded_value: extension.traded_value,
            time_in_force: order.time_in_force,
            options: OrderOptions {
                display_quantity: extension.display_quantity,
                is_post_only: order.is_post_only,
                self_trade_prevention: order.self_trade_prevention,
                terms: extension.terms,
            },
            first_reference: extension.first_reference,
        }
    }

    #[inline]
    fn add_order(&mut self, pool: &OrderPool, slot: u32) {
        let order = &pool.orders[slot];
        let mut extension = NIL;
        if order.extension != NIL {
            extension = self.extensions.len() as u32;
            self.extensions.push(pool.extensions[order.extension]);
        }
        if self.orders.last().is_none_or(|chunk| chunk.len() == chunk.capacity()) {
            self.orders.push(Vec::with_capacity(CHUNK_LENGTH.min(self.slots.end as usize)));
        }
        self.orders.last_mut().expect("a chunk has room").push(SavedOrder {
            reference: order.reference,
            price: pool.levels.get_level(order.level).get_price(),
            order_id: order.order_id,
            open_quantity: order.open_quantity,
            book: order.book,
            session: order.session,
            firm: order.firm,
            extension,
            side: order.side,
            time_in_force: order.time_in_force,
            is_post_only: order.is_post_only,
            self_trade_prevention: order.self_trade_prevention,
        });
    }
}

impl OrderPool {
    /// Starts to copy the present state, which must have no paused operation. Each book must then be
    /// passed to [`save_book`](Self::save_book), and may change only through
    /// [`Book::start_action`] and [`Book::handle_command`].
    pub fn start_capture(&mut self) {
        let book_count = self.roots.get_slot_count();
        charge_bytes(book_count);
        self.capture = Some(Box::new(PoolCapture {
            slots: 0..self.orders.get_slot_count() as u32,
            orders: Vec::new(),
            extensions: Vec::with_capacity(self.extensions.get_slot_count()),
            is_saved: vec![false; book_count],
            books: Vec::with_capacity(book_count),
            rules: self.rules,
        }));
    }

    /// Adds `book` to the capture, unless that has it from before a change.
    #[cold]
    pub fn save_book(&mut self, book: SavedBook) {
        if let Some(capture) = &mut self.capture
            && let Some(is_saved @ false) = capture.is_saved.get_mut(book.0 as usize)
        {
            *is_saved = true;
            capture.books.push(book);
        }
    }

    /// Takes one step of the scan, and returns the capture after the last.
    pub fn continue_capture(&mut self) -> Option<Box<PoolCapture>> {
        let mut capture = self.capture.take().expect("a capture was started");
        let end = capture.slots.end.min(capture.slots.start + SLOTS_PER_STEP);
        charge_reductions(1 + (capture.slots.start..end).len() / SLOTS_PER_REDUCTION);
        for slot in capture.slots.start..end {
            self.orders.prefetch_slot(slot + 2 * PREFETCH_DISTANCE);
            if slot + PREFETCH_DISTANCE < capture.slots.end {
                let next = &self.orders[slot + PREFETCH_DISTANCE];
                self.levels.prefetch_slot(next.level);
                self.extensions.prefetch_slot(next.extension);
            }
            if self.orders[slot].open_quantity.0 > 0 {
                capture.add_order(self, slot);
            }
        }
        capture.slots.start = end;
        if capture.slots.is_empty() {
            return Some(capture);
        }
        self.capture = Some(capture);
        None
    }

    /// Must precede every change of the order in `slot`.
    #[inline(always)]
    pub(crate) fn prepare_order_change(&mut self, slot: u32) {
        if self.capture.is_some() {
            self.save_order(slot);
        }
    }

    #[cold]
    fn save_order(&mut self, slot: u32) {
        if let Some(mut capture) = self.capture.take_if(|capture| capture.slots.contains(&slot)) {
            capture.add_order(self, slot);
            self.capture = Some(capture);
        }
    }
}

impl<H: Deref<Target = BookHead>, P> Book<H, P> {
    /// Returns the argument of [`OrderPool::save_book`].
    pub fn copy_head(&self) -> SavedBook {
        SavedBook(self.store.book, self.head.state)
    }
}

impl<H: Deref<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Must precede every change of the book.
    #[inline(always)]
    pub(crate) fn prepare_change(&mut self) {
        if self.store.pool.capture.is_some() {
            std::hint::cold_path();
            let book = self.copy_head();
            self.store.pool.save_book(book);
        }
    }
}
