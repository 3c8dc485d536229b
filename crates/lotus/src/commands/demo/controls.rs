//! The console's fault buttons and order ticket.

use crate::output::describe_report;
use anyhow::{Context, Result, bail, ensure};
use lotus_admin::{LocalCluster, NodeFault};
use lotus_client::{Client, ClientError, Outcome, SessionEvent};
use lotus_console::{DemoControls, DemoFault, DemoStatus, OrderTicket};
use lotus_types::{
    Action, CancelScope, OrderId, OrderOptions, Price, ProtectionAction, Quantity, Report,
    ReportKind, RequestId, Symbol, TimeInForce,
};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const ORDER_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_REPORT_COUNT: usize = 20;

pub struct Controls {
    cluster: Arc<LocalCluster>,
    /// Held while a fault starts or ends.
    fault_lock: Mutex<()>,
    /// The ticket's session and its last order id.
    ticket: Mutex<(Client, OrderId)>,
    status: Mutex<DemoStatus>,
    /// The requests whose outcome is unknown, each with its description.
    in_doubt: Mutex<BTreeMap<RequestId, String>>,
}

fn describe_request(symbol: Symbol, action: Action) -> String {
    let Action::New { side, quantity, price, .. } = action else {
        return format!("Cancel all {symbol}");
    };
    let price = price.map_or("market".to_owned(), Price::format_decimal);
    format!("{side:?} {quantity} {symbol} at {price}")
}

impl Controls {
    pub fn new(cluster: Arc<LocalCluster>, client: Client) -> Self {
        let ticket = Mutex::new((client, OrderId(0)));
        Self {
            cluster,
            fault_lock: Mutex::default(),
            ticket,
            status: Mutex::default(),
            in_doubt: Mutex::default(),
        }
    }

    /// Fails if a node has exited that nobody killed.
    pub fn check_nodes(&self) -> Result<()> {
        let Ok(_guard) = self.fault_lock.try_lock() else { return Ok(()) };
        let faults = self.lock_status().faults.clone();
        let mut nodes = self.cluster.get_node_ids().filter(|node| !faults.contains_key(node));
        nodes.try_for_each(|node| self.cluster.check_running(node))
    }

    fn lock_status(&self) -> MutexGuard<'_, DemoStatus> {
        self.status.lock().expect("no holder of the status panics")
    }

    fn lock_ticket(&self) -> MutexGuard<'_, (Client, OrderId)> {
        self.ticket.lock().expect("the client does not panic")
    }

    fn start_fault(&self, node: u16, fault: DemoFault) -> Result<()> {
        match fault {
            DemoFault::Kill => self.cluster.kill_nodes(&[node]),
            DemoFault::Pause => self.cluster.pause_nodes(&[node]),
            DemoFault::Cut => {
                let peers: Vec<_> = self.cluster.get_node_ids().filter(|&id| id != node).collect();
                let cut = NodeFault::SetBlockedPeers { inbound: peers.clone(), outbound: peers };
                self.cluster.get_admin_client(node).inject_fault(&cut)
            }
        }
    }

    fn end_fault(&self, node: u16, fault: DemoFault) -> Result<()> {
        match fault {
            DemoFault::Kill => self.cluster.start_node(node),
            DemoFault::Pause => self.cluster.resume_nodes(&[node]),
            DemoFault::Cut => self.cluster.get_admin_client(node).inject_fault(&NodeFault::Clear),
        }
    }

    fn lock_in_doubt(&self) -> MutexGuard<'_, BTreeMap<RequestId, String>> {
        self.in_doubt.lock().expect("no holder of the requests panics")
    }

    fn record_report(&self, report: &Report) -> String {
        self.record_line(format!("{} {}", report.symbol, describe_report(report).0))
    }

    fn record_line(&self, line: String) -> String {
        let reports = &mut self.lock_status().reports;
        reports.insert(0, line);
        reports.truncate(MAX_REPORT_COUNT);
        reports[0].clone()
    }

    fn submit_action(&self, client: &mut Client, symbol: Symbol, action: Action) -> Result<String> {
        self.receive_reports(client);
        let outcome = client.submit(symbol, action, ORDER_TIMEOUT);
        if let Err(ClientError::InDoubt { request_id, .. }) = outcome {
            let request = describe_request(symbol, action);
            let line = format!("{request}: outcome unknown until its partition answers");
            self.lock_in_doubt().insert(request_id, request);
            bail!(self.record_line(line));
        } else if let Err(ClientError::Timeout { .. }) = outcome {
            bail!("not sent: no gateway answers");
        }
        match outcome? {
            Outcome::Report(report) => {
                let text = self.record_report(&report);
                ensure!(!matches!(report.kind, ReportKind::Rejected { .. }), "{text}");
                Ok(text)
            }
            Outcome::Invalid(reason) => bail!("rejected: {reason}"),
            Outcome::Refused { reason, .. } => bail!("refused: {reason}"),
            Outcome::Voided => bail!("the connection ended and the order had no effect"),
        }
    }

    fn receive_reports(&self, client: &mut Client) {
        while let Ok(Some(event)) = client.receive(Duration::ZERO) {
            let request_id = event.get_resolved_request_id();
            let resolved = request_id.and_then(|id| self.lock_in_doubt().remove(&id));
            let outcome = match event {
                SessionEvent::Report { report, .. } => self.record_report(&report),
                SessionEvent::Invalid { reason, .. } => format!("rejected: {reason}"),
                SessionEvent::Refused { reason, .. } => format!("refused: {reason}"),
                SessionEvent::Voided { .. } => "it had no effect".to_owned(),
                _ => continue,
            };
            if let Some(request) = resolved {
                let line = self.record_line(format!("{request} is resolved: {outcome}"));
                self.lock_status().late_outcome = Some(line);
            }
        }
    }
}

impl DemoControls for Controls {
    fn set_fault(&self, node: u16, fault: Option<DemoFault>) -> Result<()> {
        ensure!(self.cluster.get_node_ids().contains(&node), "there is no node {node}");
        let _guard = self.fault_lock.lock();
        let old_fault = self.lock_status().faults.get(&node).copied();
        if let Some(old_fault) = old_fault {
            self.end_fault(node, old_fault)?;
            self.lock_status().faults.remove(&node);
        }
        if let Some(fault) = fault {
            self.start_fault(node, fault)?;
            self.lock_status().faults.insert(node, fault);
        }
        Ok(())
    }

    fn submit_order(&self, ticket: OrderTicket) -> Result<String> {
        let OrderTicket { ref symbol, side, ref quantity, ref price, .. } = ticket;
        let quantity =
            quantity.trim().parse().ok().context("the quantity must be a whole number")?;
        let price = Some(price.trim()).filter(|price| !price.is_empty());
        let (client, last_order_id) = &mut *self.lock_ticket();
        ticket.check_age(Instant::now())?;
        last_order_id.0 += 1;
        let action = Action::New {
            order_id: *last_order_id,
            side,
            price: price.map(Price::parse_decimal).transpose()?,
            quantity: Quantity(quantity),
            time_in_force: TimeInForce::Day,
            options: OrderOptions::NONE,
        };
        self.submit_action(client, symbol.parse()?, action)
    }

    fn cancel_orders(&self, symbol: Symbol) -> Result<String> {
        let cancel = ProtectionAction::MassCancel { scope: CancelScope::Session, side: None };
        self.submit_action(&mut self.lock_ticket().0, symbol, Action::Protection(cancel))
    }

    fn poll_status(&self) -> DemoStatus {
        if let Ok(mut ticket) = self.ticket.try_lock() {
            self.receive_reports(&mut ticket.0);
        }
        self.lock_status().clone()
    }
}
