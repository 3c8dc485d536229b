//! The price levels of one side, in a path-compressed trie with 16 children per branch.
//!
//! A level's key is its price, inverted for bids, so the lowest key is the best on both sides.
//! The depth is at most 13 (one branch per hexadecimal digit of a price), however many levels
//! exist and however far apart they are. Removing a level changes at most two branches.
//!
//! Invariants:
//! - Every branch has at least two children, so there are fewer branches than levels.
//! - A branch with `is_summed` holds the quantity below it, and all its children have `is_summed`.
//!   Only fill-or-kill orders and auctions compute sums, so other orders pay one flag test.

use crate::arena::{Arena, INDEX_LIMIT, NIL, Slot};
use lotus_types::{Price, Side, prefetch};

/// Set in a link to a level (and in [`NIL`]), clear in a link to a branch.
const LEVEL_TAG: u32 = INDEX_LIMIT;
const RECENT_LEVEL_BITS: u32 = 6;
/// 2^64 divided by the golden ratio, which spreads the multiples of a tick size evenly.
const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The orders at one price.
pub struct Level {
    /// 2^31 orders of `Quantity::MAX` exceed 64 bits.
    pub quantity: u128,
    key: u64,
    /// Oldest order.
    pub head: u32,
    /// Newest order.
    pub tail: u32,
    parent: u32,
    is_summed: bool,
}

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

pub struct Ladder {
    levels: Arena<Level>,
    branches: Arena<Branch>,
    /// XOR with this converts between prices and keys.
    key_mask: u64,
    root: u32,
    best_level: u32,
    /// Meaningless while `best_level` is [`NIL`].
    best_key: u64,
    /// Direct-mapped by price. An entry is a hint: its level may have been removed or reused.
    recent_levels: Box<[u32; 1 << RECENT_LEVEL_BITS]>,
}

impl Ladder {
    pub fn new(side: Side) -> Self {
        let key_mask = if side == Side::Buy { u64::MAX } else { 0 };
        let (levels, branches) = (Arena::new(), Arena::new());
        Self {
            levels,
            branches,
            key_mask,
            root: NIL,
            best_level: NIL,
            best_key: 0,
            recent_levels: Box::new([NIL; _]),
        }
    }

    #[inline(always)]
    pub fn get_level(&self, level: u32) -> &Level {
        &self.levels[level]
    }

    /// Returns the best level if an incoming order with `limit` (`None`: market) can trade there.
    #[inline(always)]
    pub fn find_crossing_level(&self, limit: Option<Price>) -> Option<u32> {
        (self.best_key <= self.get_limit_key(limit) && self.best_level != NIL)
            .then_some(self.best_level)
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

    /// Returns a level that is likely to be at `price`. It may be vacant.
    #[inline(always)]
    pub fn guess_level(&self, price: Price) -> Option<&Level> {
        let level = self.recent_levels[compute_recent_index(price.0 ^ self.key_mask)];
        (level != NIL).then(|| &self.levels[level])
    }

    /// Prefetches what a new level near the best one touches.
    #[inline(always)]
    pub fn prefetch_insertion(&self, price: Price) {
        prefetch(&self.recent_levels[compute_recent_index(price.0 ^ self.key_mask)]);
        self.levels.prefetch_vacant_slot();
        self.branches.prefetch_slot(self.root);
    }

    #[inline(always)]
    pub fn prefetch_parent(&self, level: &Level) {
        self.branches.prefetch_slot(level.parent);
    }

    /// Returns the level at `price`, which is created empty if it does not exist.
    #[inline(always)]
    pub fn find_or_insert_level(&mut self, price: Price) -> u32 {
        let key = price.0 ^ self.key_mask;
        let index = compute_recent_index(key);
        // A vacant slot keeps its key, but has quantity zero.
        let is_at_key = |level: &Level| (level.key == key) & (level.quantity != 0);
        if self.recent_levels[index] == NIL || !is_at_key(&self.levels[self.recent_levels[index]]) {
            self.recent_levels[index] = self.descend_to_level(key);
        }
        self.recent_levels[index]
    }

    #[inline(always)]
    fn descend_to_level(&mut self, key: u64) -> u32 {
        let (mut parent, mut link) = (NIL, self.root);
        while link < LEVEL_TAG {
            let branch = &self.branches[link];
            if !branch.covers_key(key) {
                return self.insert_level(key, parent, Some((link, branch.prefix)));
            }
            (parent, link) = (link, branch.children[branch.get_digit(key)]);
        }
        if link == NIL {
            return self.insert_level(key, parent, None);
        }
        match self.levels[link ^ LEVEL_TAG].key {
            found_key if found_key == key => link ^ LEVEL_TAG,
            found_key => self.insert_level(key, parent, Some((link, found_key))),
        }
    }

    /// Removes `level`, whose quantity must be zero.
    pub fn remove_level(&mut self, level: u32) {
        let Level { quantity, key, parent, .. } = self.levels[level];
        assert_eq!(quantity, 0, "level with key {key:#x} is not empty");
        self.levels.remove(level);
        if parent == NIL {
            (self.root, self.best_level) = (NIL, NIL);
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
            self.attach_child(grandparent, first_sibling, key);
        }
        if level == self.best_level {
            self.best_level = self.find_first_level(first_sibling);
            self.best_key = self.levels[self.best_level].key;
        }
    }

    /// Returns the quantity that an incoming order with `limit` could trade. It visits one path
    /// of the trie, and the branches that changed since the previous call.
    pub fn sum_crossing_quantity(&mut self, limit: Option<Price>) -> u128 {
        let key = self.get_limit_key(limit);
        let (mut sum, mut link) = (0, self.root);
        while link < LEVEL_TAG && self.branches[link].covers_key(key) {
            let digit = self.branches[link].get_digit(key);
            let children = self.branches[link].children;
            sum += self.sum_subtrees(&children[..digit]);
            link = children[digit];
        }
        let is_crossing = match link {
            NIL => false,
            LEVEL_TAG.. => self.levels[link ^ LEVEL_TAG].key <= key,
            _ => self.branches[link].prefix < key,
        };
        if is_crossing { sum + self.sum_subtrees(&[link]) } else { sum }
    }

    #[inline(always)]
    pub fn get_best_price(&self) -> Option<Price> {
        (self.best_level != NIL).then_some(Price(self.best_key ^ self.key_mask))
    }

    /// Returns the levels from the price `first` to the price `last`, best first. `None` is the
    /// respective end of the ladder.
    pub fn iterate_levels(
        &self,
        first: Option<Price>,
        last: Option<Price>,
    ) -> impl Iterator<Item = (Price, &Level)> {
        let first_level = match first {
            Some(price) => self.find_level_from(self.root, price.0 ^ self.key_mask),
            None => self.find_crossing_level(None),
        };
        let last_key = self.get_limit_key(last);
        std::iter::successors(first_level, |&level| self.find_next_level(level))
            .map(|level| &self.levels[level])
            .take_while(move |level| level.key <= last_key)
            .map(|level| (Price(level.key ^ self.key_mask), level))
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

    fn get_limit_key(&self, limit: Option<Price>) -> u64 {
        limit.map_or(u64::MAX, |price| price.0 ^ self.key_mask)
    }

    /// Creates a level below `parent`. `occupant` is the link and key of the subtree that holds
    /// that position, which then shares a new branch with the level.
    fn insert_level(&mut self, key: u64, mut parent: u32, occupant: Option<(u32, u64)>) -> u32 {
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
            self.attach_child(parent, branch, key);
            self.attach_child(branch, occupant_link, occupant_key);
            parent = branch;
        }
        let level = Level { quantity: 0, key, head: NIL, tail: NIL, parent, is_summed: false };
        let level = self.levels.insert(level);
        self.attach_child(parent, level | LEVEL_TAG, key);
        if key < self.best_key || self.best_level == NIL {
            (self.best_level, self.best_key) = (level, key);
        }
        level
    }

    /// Makes `link` the child of `parent` (or the root) at the position of `key`.
    #[inline(always)]
    fn attach_child(&mut self, parent: u32, link: u32, key: u64) {
        if link < LEVEL_TAG {
            self.branches[link].parent = parent;
        } else {
            self.levels[link ^ LEVEL_TAG].parent = parent;
        }
        if parent == NIL {
            self.root = link;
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
                return Some(self.find_first_level(link));
            }
            parent = branch.parent;
        }
        None
    }

    fn sum_subtrees(&mut self, links: &[u32]) -> u128 {
        let mut sum = 0;
        for &link in links.iter().filter(|&&link| link != NIL) {
            if link >= LEVEL_TAG {
                let level = &mut self.levels[link ^ LEVEL_TAG];
                level.is_summed = true;
                sum += level.quantity;
                continue;
            }
            if !self.branches[link].is_summed {
                let children = self.branches[link].children;
                self.branches[link].quantity = self.sum_subtrees(&children);
                self.branches[link].is_summed = true;
            }
            sum += self.branches[link].quantity;
        }
        sum
    }
}

#[inline(always)]
fn compute_recent_index(key: u64) -> usize {
    (key.wrapping_mul(FIBONACCI_MULTIPLIER) >> (64 - RECENT_LEVEL_BITS)) as usize
}

/// Discards the sums of the branch `index` and its ancestors.
#[inline(always)]
fn invalidate_sums(branches: &mut Arena<Branch>, mut index: u32) {
    while index != NIL && branches[index].is_summed {
        branches[index].is_summed = false;
        index = branches[index].parent;
    }
}
