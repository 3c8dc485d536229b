//! Hands out instruments and logins: new ones for a fresh cluster, listed ones for a running one.

use anyhow::{Context, Result, ensure};
use lotus_config::{Firm, Login, ReferenceData, generate_secret};
use lotus_types::{FirmId, Instrument, PartitionId, Price, Quantity, SessionId, Symbol};
use std::collections::{BTreeMap, BTreeSet};

const FIRM_COUNT: u32 = 350;

pub(super) struct Roster {
    /// Whether the reference data belongs to a running cluster and cannot grow.
    is_fixed: bool,
    instruments: Vec<Instrument>,
    free_logins: BTreeMap<SessionId, Login>,
    taken_logins: BTreeMap<SessionId, Login>,
    next_session: u32,
    /// How many firms [`Self::take_firm`] has created.
    added_firm_count: u32,
}

const HEAVY_SYMBOL_PREFIX: &str = "H:";

impl Roster {
    pub fn new(existing: Option<ReferenceData>) -> Self {
        let is_fixed = existing.is_some();
        let ReferenceData { instruments, logins, .. } = existing.unwrap_or_default();
        let free_logins = logins.into_iter().map(|login| (login.session, login)).collect();
        Self {
            is_fixed,
            instruments,
            free_logins,
            taken_logins: BTreeMap::new(),
            next_session: 0,
            added_firm_count: 0,
        }
    }

    /// Returns how many more logins can be taken.
    pub fn count_free_logins(&self) -> usize {
        if self.is_fixed { self.free_logins.len() } else { usize::MAX }
    }

    /// Takes a given session. A running cluster keeps the firm that it has for it.
    pub fn take_login(&mut self, session: SessionId, firm: FirmId) -> Result<Login> {
        let login = match self.is_fixed {
            true => self.free_logins.remove(&session),
            false => Some(Login {
                session,
                firm,
                secret: generate_secret(),
                permissions: Default::default(),
            }),
        };
        let login = login.with_context(|| format!("the cluster has no session {session}"))?;
        self.taken_logins.insert(session, login);
        Ok(login)
    }

    fn find_free_session(&mut self) -> SessionId {
        if let Some(&session) = self.free_logins.keys().next() {
            return session;
        }
        while self.taken_logins.contains_key(&SessionId(self.next_session)) {
            self.next_session += 1;
        }
        SessionId(self.next_session)
    }

    /// Takes any `count` sessions. New ones are spread over 350 firms.
    pub fn take_logins(&mut self, count: usize) -> Result<Vec<Login>> {
        let free_count = self.count_free_logins();
        ensure!(
            count <= free_count,
            "the run needs {count} more logins; the cluster has {free_count}"
        );
        let take_login = |_| {
            let session = self.find_free_session();
            self.take_login(session, FirmId(session.0 % FIRM_COUNT))
        };
        (0..count).map(take_login).collect()
    }

    /// Takes `count` sessions of a new firm, or every session of a running cluster's last firm.
    pub fn take_firm(&mut self, count: usize) -> Result<Vec<Login>> {
        let Some(firm) = self.free_logins.values().map(|login| login.firm).max() else {
            let firm = FirmId(FIRM_COUNT + self.added_firm_count);
            self.added_firm_count += 1;
            let take_login = |_| {
                let session = self.find_free_session();
                self.take_login(session, firm)
            };
            return (0..count).map(take_login).collect();
        };
        let logins = self.free_logins.values().filter(|login| login.firm == firm);
        let sessions: Vec<_> = logins.map(|login| login.session).collect();
        sessions.into_iter().map(|session| self.take_login(session, firm)).collect()
    }

    /// Returns a login for the feed port, which does not fence the session's order connection.
    pub fn get_any_login(&self) -> Result<Login> {
        self.taken_logins.values().next().copied().context("the run has no session")
    }

    /// Lists `symbols`, or checks that a running cluster does.
    pub fn list_symbols(&mut self, symbols: &[Symbol], tick_size: Price) -> Result<()> {
        let listed: BTreeSet<_> = self.instruments.iter().map(|listed| listed.symbol).collect();
        for &symbol in symbols.iter().filter(|symbol| !listed.contains(symbol)) {
            ensure!(!self.is_fixed, "the cluster does not list the symbol {symbol}");
            self.instruments.push(Instrument { symbol, tick_size, lot_size: Quantity(1) });
        }
        Ok(())
    }

    /// Returns `count` instruments from `S0000` on, or a running cluster's first ones.
    /// With a `product_count`, consecutive instruments are in different products.
    pub fn list_scenario_instruments(
        &mut self,
        count: usize,
        product_count: Option<usize>,
    ) -> Result<Vec<Instrument>> {
        if !self.is_fixed {
            let symbols = (0..count).map(|index| match product_count {
                Some(count) => format!("S{:04} C{:03}", index % count, index / count).parse(),
                None => format!("S{index:04}").parse(),
            });
            self.list_symbols(&symbols.collect::<Result<Vec<_>, _>>()?, Price(100))?;
        }
        let tradable = self.instruments.iter().filter(|listed| {
            !listed.symbol.is_reserved()
                && !listed.symbol.0.starts_with(HEAVY_SYMBOL_PREFIX.as_bytes())
        });
        let instruments: Vec<_> = tradable.take(count).copied().collect();
        ensure!(!instruments.is_empty(), "the cluster lists no instrument");
        Ok(instruments)
    }

    /// Lists and returns one reserved symbol per partition, in partition order.
    pub fn list_reserved_symbols(&mut self, partition_count: u16) -> Result<Vec<Symbol>> {
        let symbols = Symbol::list_probes(partition_count);
        self.list_symbols(&symbols, Price(1)).context(
            "faults, --probe and --replay-loop need a reserved symbol in every partition",
        )?;
        Ok(symbols)
    }

    /// Lists and returns the instrument of the heavy member, whose orders could not trade in a probe.
    pub fn list_heavy_symbol(
        &mut self,
        partition: PartitionId,
        partition_count: u16,
    ) -> Result<Symbol> {
        let mut symbols = (0..)
            .map_while(|index: u32| format!("{HEAVY_SYMBOL_PREFIX}{index}").parse::<Symbol>().ok());
        let symbol = symbols.find(|symbol| symbol.get_partition(partition_count) == partition);
        let symbol = symbol.expect("six digits reach every partition");
        self.list_symbols(&[symbol], Price(1)).with_context(|| {
            format!(
                "--heavy-member needs `lotus admin list-instrument {symbol} --tick-size 0.0001 \
                     --lot-size 1`"
            )
        })?;
        Ok(symbol)
    }

    pub fn into_reference_data(self) -> ReferenceData {
        let firms: BTreeSet<_> = self.taken_logins.values().map(|login| login.firm).collect();
        ReferenceData {
            reference_prices: Default::default(),
            instruments: self.instruments,
            firms: firms.into_iter().map(|id| Firm::new(id, format!("Firm {id}"))).collect(),
            logins: self.taken_logins.into_values().collect(),
        }
    }
}
