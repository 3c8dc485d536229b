//! The price levels of one side, in a path-compressed trie with 16 children per branch.
//!
//! A level's key is its price, inverted for bids, so the lowest key is the best on both sides.
//! The depth is at most 13 (one branch per hexadecimal digit of a price), however many levels
//! exist and however far apart they are. Removing a level changes at most two branches. A hash
//! index finds an existing level without the trie. It omits a level that was created in an empty
//! ladder, so a lone quote moves without touching it.
//!
//! Invariants:
//! - Every branch has at least two children, so there are fewer branches than levels.
//! - A branch with `is_summed` holds the quantity below it, and all its children have `is_summed`.
//!   Only fill-or-kill orders and auctions compute sums, so other orders pay one flag test.

use crate::arena::{Arena, INDEX_LIMIT, NIL, Slot};
use crate::hash_index::HashIndex;
use crate::pool::{BookIndex, VISITS_PER_STEP};
use lotus_types::{FirmId, Price, Side, charge_reductions};

/// Set in a link to a level (and in [`NIL`]), clear in a link to a branch.
pub const LEVEL_TAG: u32 = INDEX_LIMIT;

/// The orders at one price.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Level {
    /// 2^31 orders of `Quantity::MAX` exceed 64 bits.
    pub quantity: u128,
    key: u64,
    ladder_id: u64,
    /// 0 unless `is_indexed`.
    hash: u32,
    is_indexed: bool,
    /// Oldest order.
    pub head: u32,
    /// Newest order.
    pub tail: u32,
    /// The length of the queue.
    pub order_count: u32,
    parent: u32,
    is_summed: bool,
}

impl Level {
    #[inline(always)]
    pub fn get_price(&self) -> Price {
        Price(self.key ^ get_key_mask(self.ladder_id))
    }
}

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Branch {
    quantity: u128,
    /// Equals every key below this branch in the bits above its digit.
    prefix: u64,
    parent: u32,
    /// Bit `digit` is set if `children[digit]` is not [`NIL`].
    occupancy: u16,
    /// Position of the lowest bit of the digit that selects the child.
    shift: u8,
    is_summed: bool,
    children: [u32; 16],
}

impl Slot for Level {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.parent
    }
}

impl Slot for Branch {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.parent
    }
}

impl Branch {
    fn get_digit(&self, key: u64) -> usize {
        (key >> self.shift) as usize & 15
    }

    fn covers_key(&self, key: u64) -> bool {
        (key ^ self.prefix) >> self.shift < 16
    }

    fn get_first_child(&self) -> u32 {
        self.children[self.occupancy.trailing_zeros() as usize & 15]
    }
}

/// XOR with the result converts between prices and keys.
#[inline(always)]
fn get_key_mask(ladder_id: u64) -> u64 {
    const { assert!(Side::Buy as u64 == 0) };
    (ladder_id & 1).wrapping_sub(1)
}

/// The root of one trie in a [`LevelPool`].
#[derive(Clone, Copy)]
pub struct Ladder {
    pub id: u64,
    root: u32,
    best_level: u32,
    /// Meaningless while `best_level` is [`NIL`].
    best_key: u64,
}

impl Ladder {
    /// Returns the id of a side of `book`, or of one firm's part of it.
    #[inline(always)]
    pub fn create_id(book: BookIndex, side: Side, firm: Option<FirmId>) -> u64 {
        let firm_bits = firm.map_or(0, |firm| u64::from(firm.0) << 32 | 2);
        firm_bits | u64::from(book) << 2 | side as u64
    }

    pub fn new(id: u64) -> Self {
        Self { id, root: NIL, best_level: NIL, best_key: 0 }
    }

    #[inline(always)]
    pub fn get_key(&self, price: Price) -> u64 {
        price.0 ^ get_key_mask(self.id)
    }

    #[inline(always)]
    pub fn get_price(&self, key: u64) -> Price {
        Price(key ^ get_key_mask(self.id))
    }

    /// Returns whether it has several levels.
    #[inline(always)]
    pub fn has_branch(&self) -> bool {
        self.root < LEVEL_TAG
    }

    #[inline(always)]
    fn get_limit_key(&self, limit: Option<Price>) -> u64 {
        limit.map_or(u64::MAX, |price| self.get_key(price))
    }

    #[inline(always)]
    pub fn get_best_price(&self) -> Option<Price> {
        (self.best_level != NIL).then_some(self.get_price(self.best_key))
    }

    /// Returns the best level if an incoming order with `limit` (`None`: market) can trade there.
    #[inline(always)]
    pub fn find_crossing_level(&self, limit: Option<Price>) -> Option<u32> {
        (self.best_key <= self.get_limit_key(limit) && self.best_level != NIL)
            .then_some(self.best_level)
    }
}

/// The levels and branches of many ladders.
pub struct LevelPool {
    levels: Arena<Level>,
    branches: Arena<Branch>,
    /// By ladder id and price.
    index: HashIndex,
}

impl LevelPool {
    pub fn new(hash_seed: u64) -> Self {
        Self { levels: Arena::new(), branches: Arena::new(), index: HashIndex::new(hash_seed) }
    }

    #[inline(always)]
    pub fn get_level(&self, level: u32) -> &Level {
        &self.levels[level]
    }

    /// Changes the quantity of `level` by `delta` and returns the level.
    #[inline(always)]
    pub fn add_quantity(&mut self, level: u32, delta: i128) -> &mut Level {
        let level = &mut self.levels[level];
        level.quantity = level.quantity.strict_add_signed(delta);
        if level.is_summed {
            level.is_summed = false;
            invalidate_sums(&mut self.branches, level.parent);
        }
        level
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, level: u32) {
        self.levels.prefetch_slot(level);
    }

    #[inline(always)]
    pub fn prefetch_tables(&self) {
        self.index.prefetch_table();
        self.levels.prefetch_table();
        self.branches.prefetch_table();
    }

    #[inline(always)]
    pub fn prefetch_vacant_slots(&self) {
        self.levels.prefetch_vacant_slot();
        self.branches.prefetch_vacant_slot();
    }

    /// Prefetches the index bucket of a level, and returns the level's hash.
    #[inline(always)]
    pub fn prefetch_index(&self, ladder_id: u64, price: Price) -> u32 {
        let hash = self.index.compute_hash(price.0, ladder_id);
        self.index.prefetch_bucket(hash);
        hash
    }

    /// Prefetches the level with `hash`, or else the root of `ladder`, and returns the link to it.
    #[inline(always)]
    pub fn prefetch_level(&self, ladder: &Ladder, hash: u32) -> u32 {
        let level = self.index.guess_slot(hash);
        let link = std::hint::select_unpredictable(level == NIL, ladder.root, level | LEVEL_TAG);
        self.prefetch_link(link);
        link
    }

    #[inline(always)]
    pub fn prefetch_root(&self, ladder: &Ladder) {
        self.prefetch_link(ladder.root);
    }

    /// Returns the target of `link` if that is a level.
    #[inline(always)]
    fn follow_link(&self, link: u32) -> Option<&Level> {
        (LEVEL_TAG..NIL).contains(&link).then(|| &self.levels[link ^ LEVEL_TAG])
    }

    #[inline(always)]
    fn prefetch_link(&self, link: u32) {
        self.branches.prefetch_slot(link);
        self.levels.prefetch_slot(link ^ LEVEL_TAG);
    }

    /// Prefetches the child of `branch` on the way to `key`, and returns the link to it.
    #[inline(always)]
    pub fn prefetch_child(&self, branch: u32, key: u64) -> u32 {
        let branch = &self.branches[branch];
        let link = branch.children[branch.get_digit(key)];
        self.prefetch_link(link);
        link
    }

    /// Prefetches the index bucket and the parent of `level`, and returns that parent.
    #[inline(always)]
    pub fn prefetch_level_removal(&self, level: u32) -> u32 {
        let Level { parent, hash, .. } = self.levels[level];
        self.branches.prefetch_slot(parent);
        self.index.prefetch_bucket(hash);
        parent
    }

    /// Prefetches the first two children of `branch`, which can be any number. One of them replaces
    /// a removed best level, or a branch that has lost its other child.
    #[inline]
    pub fn prefetch_first_children(&self, branch: u32) {
        if (branch as usize) < self.branches.get_slot_count() {
            let Branch { occupancy, ref children, .. } = self.branches[branch];
            for digits in [occupancy, occupancy & occupancy.wrapping_sub(1)] {
                self.prefetch_link(children[digits.trailing_zeros() as usize & 15]);
            }
        }
    }

    #[inline(always)]
    fn find_indexed_level(&self, ladder: &Ladder, price: Price) -> Option<u32> {
        ladder.has_branch().then_some(())?;
        self.index.find_slot(self.index.compute_hash(price.0, ladder.id), |level| {
            let level = &self.levels[level];
            level.key == ladder.get_key(price) && level.ladder_id == ladder.id
        })
    }

    pub fn find_level(&self, ladder: &Ladder, price: Price) -> Option<&Level> {
        let key = ladder.get_key(price);
        let level = &self.levels[self.find_level_from(ladder.root, key)?];
        (level.key == key).then_some(level)
    }

    /// Returns the level at `price`, which is created empty if it does not exist.
    #[inline(always)]
    pub fn find_or_insert_level(&mut self, ladder: &mut Ladder, price: Price) -> u32 {
        match self.find_indexed_level(ladder, price) {
            Some(level) => level,
            None => self.find_or_insert_leaf(ladder, ladder.get_key(price)),
        }
    }

    fn find_or_insert_leaf(&mut self, ladder: &mut Ladder, key: u64) -> u32 {
        let (mut parent, mut link) = (NIL, ladder.root);
        while link < LEVEL_TAG {
            let branch = &self.branches[link];
            if !branch.covers_key(key) {
                return self.insert_level(ladder, key, parent, Some((link, branch.prefix)));
            }
            (parent, link) = (link, branch.children[branch.get_digit(key)]);
        }
        match self.follow_link(link).map(|level| (link, level.key)) {
            Some((_, occupant_key)) if occupant_key == key => link ^ LEVEL_TAG,
            occupant => self.insert_level(ladder, key, parent, occupant),
        }
    }

    /// Removes `level`, whose quantity must be zero.
    pub fn remove_level(&mut self, ladder: &mut Ladder, level: u32) {
        let Level { quantity, key, parent, hash, is_indexed, .. } = self.levels[level];
        assert_eq!(quantity, 0, "level with key {key:#x} is not empty");
        self.levels.remove(level);
        if is_indexed {
            self.index.remove_slot(hash, level);
        }
        if parent == NIL {
            (ladder.root, ladder.best_level) = (NIL, NIL);
            return;
        }
        let branch = &mut self.branches[parent];
        let digit = branch.get_digit(key);
        branch.children[digit] = NIL;
        branch.occupancy &= !(1 << digit);
        let first_sibling = branch.get_first_child();
        if branch.occupancy.is_power_of_two() {
            let grandparent = branch.parent;
            self.branches.remove(parent);
            self.attach_child(ladder, grandparent, first_sibling, key);
        }
        if level == ladder.best_level {
            ladder.best_level = self.find_first_level(first_sibling);
            ladder.best_key = self.levels[ladder.best_level].key;
        }
    }

    /// Returns the quantity that an incoming order with `limit` could trade. It visits one path
    /// of the trie, and what has changed since [`refresh_sums`](Self::refresh_sums).
    pub fn sum_crossing_quantity(&self, ladder: &Ladder, limit: Option<Price>) -> u128 {
        let key = ladder.get_limit_key(limit);
        let (mut sum, mut link, mut depth) = (0, ladder.root, 0);
        while link < LEVEL_TAG && self.branches[link].covers_key(key) {
            let branch = &self.branches[link];
            let digit = branch.get_digit(key);
            sum += self.sum_subtrees(&branch.children[..digit]);
            (link, depth) = (branch.children[digit], depth + 1);
        }
        // Searches repeat nearly the same path, which is then cached.
        charge_reductions(1 + depth / 4);
        let is_crossing = match link {
            NIL => false,
            LEVEL_TAG.. => self.levels[link ^ LEVEL_TAG].key <= key,
            _ => self.branches[link].prefix < key,
        };
        if is_crossing { sum + self.sum_subtrees(&[link]) } else { sum }
    }

    /// Takes one step in updating the sums of `ladder`. Returns whether they are current.
    pub fn refresh_sums(&mut self, ladder: &Ladder) -> bool {
        let mut visit_count = 0;
        let is_complete = self.refresh_subtree(ladder.root, &mut visit_count);
        charge_reductions(1 + 2 * visit_count);
        is_complete
    }

    fn refresh_subtree(&mut self, link: u32, visit_count: &mut usize) -> bool {
        match link {
            NIL => {}
            LEVEL_TAG.. => {
                let is_summed = &mut self.levels[link ^ LEVEL_TAG].is_summed;
                *visit_count += usize::from(!std::mem::replace(is_summed, true));
            }
            _ if self.branches[link].is_summed => {}
            _ if *visit_count >= VISITS_PER_STEP => return false,
            _ => {
                let children = self.branches[link].children;
                if !children.iter().all(|&child| self.refresh_subtree(child, visit_count)) {
                    return false;
                }
                self.branches[link].quantity = self.sum_subtrees(&children);
                self.branches[link].is_summed = true;
                *visit_count += 1;
            }
        }
        true
    }

    /// Returns the levels from the price `first` to the price `last`, best first. `None` is the
    /// respective end of the ladder.
    pub fn iterate_levels(
        &self,
        ladder: &Ladder,
        first: Option<Price>,
        last: Option<Price>,
    ) -> impl Iterator<Item = &Level> {
        let first_level = match first {
            Some(price) => self.find_level_from(ladder.root, ladder.get_key(price)),
            None => ladder.find_crossing_level(None),
        };
        let last_key = ladder.get_limit_key(last);
        std::iter::successors(first_level, |&level| self.find_next_level(level))
            .map(|level| &self.levels[level])
            .take_while(move |level| level.key <= last_key)
            .inspect(|_| charge_reductions(1))
    }

    /// Returns the first level below `link` whose key is at least `key`.
    fn find_level_from(&self, link: u32, key: u64) -> Option<u32> {
        match link {
            NIL => None,
            LEVEL_TAG.. => Some(link ^ LEVEL_TAG).filter(|&level| self.levels[level].key >= key),
            _ if self.branches[link].covers_key(key) => {
                let branch = &self.branches[link];
                let children = &branch.children[branch.get_digit(key)..];
                children.iter().find_map(|&child| self.find_level_from(child, key))
            }
            _ => (self.branches[link].prefix > key).then(|| self.find_first_level(link)),
        }
    }

    /// Creates a level below `parent`. `occupant` is the link and key of the subtree that holds
    /// that position, which then shares a new branch with the level.
    fn insert_level(
        &mut self,
        ladder: &mut Ladder,
        key: u64,
        mut parent: u32,
        occupant: Option<(u32, u64)>,
    ) -> u32 {
        invalidate_sums(&mut self.branches, parent);
        if let Some((occupant_link, occupant_key)) = occupant {
            let branch = self.branches.insert(Branch {
                quantity: 0,
                prefix: key,
                parent,
                occupancy: 0,
                shift: (key ^ occupant_key).ilog2() as u8 & !3,
                is_summed: false,
                children: [NIL; 16],
            });
            self.attach_child(ladder, parent, branch, key);
            self.attach_child(ladder, branch, occupant_link, occupant_key);
            parent = branch;
        }
        let is_indexed = parent != NIL;
        let hash = match is_indexed {
            true => self.index.compute_hash(ladder.get_price(key).0, ladder.id),
            false => 0,
        };
        let level = Level {
            quantity: 0,
            key,
            ladder_id: ladder.id,
            hash,
            is_indexed,
            head: NIL,
            tail: NIL,
            order_count: 0,
            parent,
            is_summed: false,
        };
        let level = self.levels.insert(level);
        if is_indexed {
            self.index.insert_slot(hash, level);
        }
        self.attach_child(ladder, parent, level | LEVEL_TAG, key);
        if key < ladder.best_key || ladder.best_level == NIL {
            (ladder.best_level, ladder.best_key) = (level, key);
        }
        level
    }

    /// Makes `link` the child of `parent` (or the root) at the position of `key`.
    #[inline(always)]
    fn attach_child(&mut self, ladder: &mut Ladder, parent: u32, link: u32, key: u64) {
        if link < LEVEL_TAG {
            self.branches[link].parent = parent;
        } else {
            self.levels[link ^ LEVEL_TAG].parent = parent;
        }
        if parent == NIL {
            ladder.root = link;
        } else {
            let branch = &mut self.branches[parent];
            let digit = branch.get_digit(key);
            branch.children[digit] = link;
            branch.occupancy |= 1 << digit;
        }
    }

    fn find_first_level(&self, mut link: u32) -> u32 {
        while link < LEVEL_TAG {
            link = self.branches[link].get_first_child();
        }
        link ^ LEVEL_TAG
    }

    fn find_next_level(&self, level: u32) -> Option<u32> {
        let Level { key, mut parent, .. } = self.levels[level];
        while parent != NIL {
            let branch = &self.branches[parent];
            let later_children = &branch.children[branch.get_digit(key) + 1..];
            if let Some(&link) = later_children.iter().find(|&&link| link != NIL) {
                return Some(self.enter_subtree(link));
            }
            parent = branch.parent;
        }
        None
    }

    /// Returns the first level below `link`, and prefetches the children that an iteration visits next.
    fn enter_subtree(&self, mut link: u32) -> u32 {
        while link < LEVEL_TAG {
            let Branch { mut occupancy, ref children, .. } = self.branches[link];
            while occupancy != 0 {
                self.prefetch_link(children[occupancy.trailing_zeros() as usize & 15]);
                occupancy &= occupancy - 1;
            }
            link = self.branches[link].get_first_child();
        }
        link ^ LEVEL_TAG
    }

    fn sum_subtrees(&self, links: &[u32]) -> u128 {
        let sum_subtree = |&link: &u32| match link {
            NIL => 0,
            LEVEL_TAG.. => self.levels[link ^ LEVEL_TAG].quantity,
            _ if self.branches[link].is_summed => self.branches[link].quantity,
            _ => {
                charge_reductions(self.branches[link].occupancy.count_ones() as usize);
                self.sum_subtrees(&self.branches[link].children)
            }
        };
        links.iter().map(sum_subtree).sum()
    }
}

/// Discards the sums of the branch `index` and its ancestors.
#[inline(always)]
fn invalidate_sums(branches: &mut Arena<Branch>, mut index: u32) {
    while index != NIL && branches[index].is_summed {
        branches[index].is_summed = false;
        index = branches[index].parent;
    }
}
