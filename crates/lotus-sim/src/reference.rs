//! The nodes' configuration files, and an operator who changes the reference data.

use crate::heavy_member::HEAVY_SYMBOL;
use crate::network::HostIndex;
use crate::plan::{Plan, SECRET};
use crate::simulation::Simulation;
use lotus_access::{
    ChangeRequest, FirmRecord, LoginRecord, ReferenceChange, ReferenceRecord, SecretHashes,
};
use lotus_node::RecordLoader;
use lotus_options::{RulesParser, VenueRules};
use lotus_placement::Change;
use lotus_types::{FirmId, Instrument, Price, Quantity, SessionId, Symbol};
use std::rc::Rc;

/// The settings that stand for [`Plan::edited_rules`]. The empty text stands for the plan's own.
pub(crate) const EDITED_SETTINGS: &str = "edited";
/// The settings that stand for the plan's own rules with [`Plan::other_calendar`].
pub(crate) const RESCHEDULED_SETTINGS: &str = "rescheduled";
/// Only the files of [`Plan::edited_nodes`] have it.
pub(crate) const EDITED_SYMBOL: Symbol = Symbol(*b"EDITED\0\0");

impl Plan {
    pub fn create_rules_parser(&self) -> Rc<RulesParser> {
        let rules = VenueRules {
            market: self.market.clone(),
            protection: self.protection,
            retention: self.retention,
            replica_count: Some(self.replica_counts[0]),
        };
        let edited_rules = self.edited_rules.clone();
        let mut rescheduled_rules = rules.clone();
        rescheduled_rules.market.calendar = self.other_calendar.clone();
        rescheduled_rules.replica_count = Some(self.replica_counts[1]);
        RulesParser::new(move |text| {
            Ok(match text.trim_end() {
                EDITED_SETTINGS => edited_rules.clone(),
                RESCHEDULED_SETTINGS => rescheduled_rules.clone(),
                _ => rules.clone(),
            })
        })
    }

    pub fn create_record_loader(&self, node: HostIndex) -> RecordLoader {
        let is_edited = self.edited_nodes.contains(&node);
        let settings = if is_edited { EDITED_SETTINGS } else { "" };
        let mut records = vec![ReferenceRecord::Settings(settings.to_owned())];
        records.extend(self.instruments.iter().copied().map(ReferenceRecord::from));
        let extra_symbols =
            [is_edited.then_some(EDITED_SYMBOL), self.heavy_member.map(|_| HEAVY_SYMBOL)];
        for &symbol in self.probe_symbols.iter().chain(extra_symbols.iter().flatten()) {
            records.push(Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) }.into());
        }
        for id in 0..3 {
            let firm = FirmRecord { name: format!("Firm {id}"), ..FirmRecord::default() };
            records.push(ReferenceRecord::Firm(FirmId(id), firm));
        }
        let hashes = Some(SecretHashes::compute(&SECRET));
        for index in 0..=self.member_count + self.idle_login_count {
            let firm = self.get_firm(index.min(self.member_count));
            let login = LoginRecord { firm, hashes, permissions: self.get_permissions(index) };
            records.push(ReferenceRecord::Login(SessionId(index as u32), login));
        }
        let records = (!self.is_standby).then_some(records);
        Rc::new(move || Ok(records.clone()))
    }
}

impl Simulation {
    /// Submits `change` at `node`, and returns whether that node is running and has the records.
    pub fn change_reference(&mut self, node: usize, change: ReferenceChange) -> bool {
        self.submit_changes(node, vec![change]).is_some()
    }

    /// Like [`change_reference`](Self::change_reference). Returns how many of `changes` the commit holds.
    pub fn submit_changes(&mut self, node: usize, changes: Vec<ReferenceChange>) -> Option<usize> {
        self.network.wake_host(node, self.now);
        let command_id = self.now;
        let count = self.nodes[node].access_venue(self.now, |node| {
            let base_version = node.get_reference().get_version();
            let request = ChangeRequest { command_id, base_version, first_index: 0, changes };
            let prepared = node
                .prepare_reference_changes(&request)?
                .expect("a valid change that needs no recall");
            drop(node.get_control().submit(Change::WriteRecords(prepared.writes)));
            Some(prepared.records.len())
        });
        count.flatten()
    }
}
