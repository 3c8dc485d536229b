//! The long names that this process has seen, by key.
//!
//! A key is a hash of its name, so an entry is true in every venue and never changes. The table only
//! inverts that function for display; no order depends on it (`journal/instrument-names.md`).

use super::{MAX_NAME_LENGTH, ParseSymbolError, Symbol};
use arrayvec::ArrayString;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::cell::RefCell;
use std::sync::{Mutex, PoisonError, RwLock};

pub(super) type Name = ArrayString<MAX_NAME_LENGTH>;

/// One table of a million names would stop its thread for milliseconds when it grows.
const TABLE_COUNT: usize = 256;
const RECENT_NAME_COUNT: usize = 4096;

static TABLES: [RwLock<FxHashMap<Symbol, Name>>; TABLE_COUNT] =
    [const { RwLock::new(FxHashMap::with_hasher(FxBuildHasher)) }; _];
/// Names from untrusted input. Overflow overwrites an earlier one.
static RECENT_NAMES: Mutex<[Option<(Symbol, Name)>; RECENT_NAME_COUNT]> = Mutex::new([None; _]);

thread_local! {
    /// The names of the current [`PendingNames::run_in_scope`].
    static PENDING_NAMES: RefCell<Option<PendingNames>> = const { RefCell::new(None) };
}

/// The new names in a request to list instruments. They stay out of the process's table until their
/// records are decoded, so a request that is rejected reserves no key.
#[derive(Clone, Default)]
pub struct PendingNames(FxHashMap<Symbol, Name>);

impl PendingNames {
    /// Runs `function`, in which this thread knows these names and adds those that it parses.
    pub fn run_in_scope<R>(&mut self, function: impl FnOnce() -> R) -> R {
        /// Ends the scope after a panic too.
        struct Scope<'a>(&'a mut PendingNames);

        impl Drop for Scope<'_> {
            fn drop(&mut self) {
                *self.0 = PENDING_NAMES.take().unwrap_or_default();
            }
        }

        PENDING_NAMES.set(Some(std::mem::take(self)));
        let _scope = Scope(self);
        function()
    }

    /// Fails if the process has since learned another name for one of the keys.
    pub fn check_collisions(&self) -> Result<(), ParseSymbolError> {
        self.0.iter().try_for_each(|(&key, name)| match find_stored_name(key) {
            Some(known) if known != *name => {
                Err(ParseSymbolError::Collision(name.to_string(), known.to_string()))
            }
            _ => Ok(()),
        })
    }
}

#[cfg(feature = "testing")]
thread_local! {
    static HIDDEN_KEY: std::cell::Cell<Option<Symbol>> = const { std::cell::Cell::new(None) };
}

/// Makes this thread lack the name of `key` until it receives that again, like a process that has
/// never seen it. Returns the key that was still hidden.
#[cfg(feature = "testing")]
pub fn replace_hidden_key(key: Option<Symbol>) -> Option<Symbol> {
    HIDDEN_KEY.replace(key)
}

fn is_hidden(_key: Symbol) -> bool {
    #[cfg(feature = "testing")]
    if HIDDEN_KEY.get() == Some(_key) {
        return true;
    }
    false
}

fn get_table(key: Symbol) -> &'static RwLock<FxHashMap<Symbol, Name>> {
    &TABLES[usize::from(key.0[3]) % TABLE_COUNT]
}

fn get_recent_index(key: Symbol) -> usize {
    usize::from(u16::from_le_bytes([key.0[3], key.0[4]])) % RECENT_NAME_COUNT
}

pub(super) fn find_name(key: Symbol) -> Option<Name> {
    find_stored_name(key)
        .or_else(|| PENDING_NAMES.with_borrow(|names| names.as_ref()?.0.get(&key).copied()))
}

fn find_stored_name(key: Symbol) -> Option<Name> {
    let table = get_table(key).read().unwrap_or_else(PoisonError::into_inner);
    table.get(&key).copied().filter(|_| !is_hidden(key))
}

pub(super) fn insert_parsed_name(key: Symbol, name: Name) {
    PENDING_NAMES.with_borrow_mut(|names| match names {
        Some(PendingNames(names)) => _ = names.insert(key, name),
        None => insert_name(key, name),
    });
}

pub(super) fn insert_name(key: Symbol, name: Name) {
    #[cfg(feature = "testing")]
    HIDDEN_KEY.set(HIDDEN_KEY.get().filter(|&hidden_key| hidden_key != key));
    if find_stored_name(key) != Some(name) {
        get_table(key).write().unwrap_or_else(PoisonError::into_inner).insert(key, name);
    }
}

pub(super) fn find_recent_name(key: Symbol) -> Option<Name> {
    let entry = RECENT_NAMES.lock().unwrap_or_else(PoisonError::into_inner)[get_recent_index(key)];
    entry.filter(|&(other, _)| other == key && !is_hidden(key)).map(|(_, name)| name)
}

pub(super) fn insert_recent_name(key: Symbol, name: Name) {
    RECENT_NAMES.lock().unwrap_or_else(PoisonError::into_inner)[get_recent_index(key)] =
        Some((key, name));
}
