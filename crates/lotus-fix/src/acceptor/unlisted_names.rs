//! The long names in a connection's unconfirmed requests that no instrument has. The process keeps
//! such a name only until another displaces it, and a report has it only from rules version 5.

use crate::{FieldProblem, FormatValue, Message, ParseValue, ValueBuffer, tag};
use arrayvec::ArrayString;
use lotus_types::{MAX_NAME_LENGTH, StatedName, Symbol, charge_reductions};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Overflow drops the oldest entry. An entry takes about 100 bytes.
const CAPACITY: usize = 1 << 14;

/// The `Symbol` of a request.
#[derive(Clone, Copy)]
pub(super) struct ParsedSymbol {
    pub symbol: Symbol,
    /// Whether its name needs [`UnlistedNames::add_names`].
    pub is_transient: bool,
}

impl ParseValue<'_> for ParsedSymbol {
    #[inline]
    fn parse_value(bytes: &[u8]) -> Result<Self, FieldProblem> {
        let result = Symbol::parse_and_classify(<&str>::parse_value(bytes)?);
        let (symbol, is_transient) = result.map_err(|_| FieldProblem::OutOfRange)?;
        Ok(Self { symbol, is_transient })
    }
}

type Name = ArrayString<MAX_NAME_LENGTH>;

/// The `Symbol` of a response.
#[derive(Clone, Copy)]
pub(super) enum SymbolText<'a> {
    Key(Symbol),
    Name(&'a str),
}

impl FormatValue for SymbolText<'_> {
    #[inline]
    fn format_value(&self, buffer: &mut ValueBuffer) {
        match self {
            Self::Key(symbol) => symbol.format_value(buffer),
            Self::Name(name) => buffer.extend(name.bytes()),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct UnlistedNames {
    /// The last name of each key, and its number of entries in `uses`.
    names: BTreeMap<Symbol, (Name, usize)>,
    /// The `MsgSeqNum` of each request with one of them, oldest first.
    uses: VecDeque<(u32, Symbol)>,
}

impl UnlistedNames {
    /// Keeps the unlisted names of `request`, which is the message `number`.
    #[cold]
    pub fn add_names(&mut self, request: &Message, number: u32) {
        for (_, value) in request.iterate_fields().filter(|field| field.0 == tag::SYMBOL) {
            charge_reductions(2);
            if let Ok(ParsedSymbol { symbol, is_transient: true }) =
                ParsedSymbol::parse_value(value)
                && let Ok(name) = Name::parse_value(value)
            {
                if self.uses.len() == CAPACITY {
                    self.drop_oldest_use();
                }
                let entry = self.names.entry(symbol).or_insert((name, 0));
                *entry = (name, entry.1 + 1);
                self.uses.push_back((number, symbol));
            }
        }
    }

    /// Drops the names of the requests below `number`.
    pub fn drop_names_before(&mut self, number: u32) {
        while self.uses.front().is_some_and(|oldest| oldest.0 < number) {
            self.drop_oldest_use();
        }
        self.uses.shrink_to(2 * self.uses.len());
    }

    fn drop_oldest_use(&mut self) {
        charge_reductions(1);
        let (_, symbol) = self.uses.pop_front().expect("the caller has found an entry");
        let (_, use_count) = self.names.get_mut(&symbol).expect("each use has its name");
        *use_count -= 1;
        if *use_count == 0 {
            self.names.remove(&symbol);
        }
    }

    #[inline]
    pub fn find_name(&self, symbol: Symbol) -> Option<Name> {
        self.names.get(&symbol).map(|entry| entry.0)
    }
}

impl super::Acceptor {
    /// Returns the unlisted names of `symbols` in the request `message_number`, which is a recent one.
    #[inline]
    pub fn list_unlisted_names(
        &self,
        message_number: u32,
        symbols: impl IntoIterator<Item = Symbol>,
    ) -> Vec<StatedName> {
        let UnlistedNames { names, uses } = &self.application.unlisted_names;
        if uses.back().is_none_or(|last| last.0 < message_number) {
            return Vec::new();
        }
        let last_uses = uses.iter().rev().take_while(|it| it.0 >= message_number);
        let keys = BTreeSet::from_iter(last_uses.map(|it| it.1));
        let symbols = symbols.into_iter().filter(|symbol| keys.contains(symbol));
        symbols.map(|symbol| StatedName::from_text(symbol, names[&symbol].0)).collect()
    }
}
