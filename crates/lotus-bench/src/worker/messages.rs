//! What the coordinator and a worker exchange over the worker's standard input and output.
//!
//! Times are Unix nanoseconds unless a field says otherwise.

use crate::{
    HeavyMemberKind,
    report::HeavyMemberReport,
    workload::{Step, SyntheticPlan},
};
use anyhow::Result;
use bytes::Bytes;
use lotus_client::{Credentials, TlsOptions};
use lotus_config::Login;
use lotus_types::{PartitionId, Secret, SessionId, Symbol};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::SocketAddr,
};

/// What every worker knows about the cluster and the run.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Environment {
    pub order_addresses: Vec<SocketAddr>,
    /// Where the generators connect, if they use FIX.
    pub fix_addresses: Option<Vec<SocketAddr>>,
    pub feed_addresses: Vec<SocketAddr>,
    pub tls: TlsOptions,
    pub partition_count: u16,
    /// Steps and samples refer to these by index.
    pub symbols: Vec<Symbol>,
    /// One per partition, in partition order, or none.
    pub reserved_symbols: Vec<Symbol>,
    /// Whether each generator has a core to spin on.
    pub is_spinning: bool,
    /// The CPU that is reserved for this worker.
    pub cpu: Option<usize>,
}

impl Environment {
    /// Returns how long a subscriber may sleep. On one host, waking it costs the sending node an
    /// interrupt, which a remote subscriber would not.
    pub fn get_poll_timeout(&self) -> std::time::Duration {
        if self.is_spinning { std::time::Duration::ZERO } else { super::IDLE_TIMEOUT }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SessionPlan {
    pub session: SessionId,
    secret: [u8; 32],
    pub is_connected_at_start: bool,
}

impl SessionPlan {
    pub fn new(login: &Login, is_connected_at_start: bool) -> Self {
        Self { session: login.session, secret: login.secret.0, is_connected_at_start }
    }

    pub fn get_credentials(&self) -> Credentials {
        Credentials { session: self.session, secret: Secret(self.secret) }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum WorkloadPlan {
    Synthetic(SyntheticPlan),
    Quotes(crate::workload::QuotePlan),
    Steps(Vec<Step>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GeneratorPlan {
    pub sessions: Vec<SessionPlan>,
    pub workload: WorkloadPlan,
    pub is_flooder: bool,
}

impl GeneratorPlan {
    pub fn estimate_request_count(&self) -> u64 {
        match &self.workload {
            WorkloadPlan::Synthetic(plan) => plan.rates.estimate_request_count(),
            WorkloadPlan::Quotes(plan) => plan.rates.estimate_request_count(),
            WorkloadPlan::Steps(steps) => steps.len() as u64,
        }
    }

    pub fn count_preload_orders(&self) -> u64 {
        match &self.workload {
            WorkloadPlan::Synthetic(plan) if plan.is_preloaded => {
                plan.symbols.iter().map(|symbol| u64::from(symbol.depth)).sum()
            }
            _ => 0,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SubscriberPlan {
    pub login: SessionPlan,
    pub partitions: Vec<PartitionId>,
    pub estimated_message_count: u64,
    /// Whether the channels are read from their first message, not from now.
    pub is_from_start: bool,
    /// `None` for the feed port.
    pub feed: Option<crate::feed::FeedPlan>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeavyMemberPlan {
    pub kind: HeavyMemberKind,
    pub symbol: Symbol,
    pub partition: PartitionId,
    /// Two sessions of the heavy firm, then one each of the counterparty and the bystander.
    pub logins: Vec<SessionPlan>,
    pub scale: f64,
    /// `None` for the rate of `kind`.
    pub rate: Option<f64>,
}

/// The job of one worker process.
#[derive(Serialize, Deserialize)]
pub(crate) enum Role {
    Generator(GeneratorPlan),
    Subscriber(SubscriberPlan),
    /// One session per node.
    Prober(Vec<SessionPlan>),
    ReplayLoop {
        login: SessionPlan,
        order_count: usize,
    },
    HeavyMember(HeavyMemberPlan),
    StalledSubscriber(SessionPlan),
    FeedReaders(Vec<super::ReaderPlan>),
}

/// From the coordinator, after `(Environment, Role)`, in this order.
#[derive(Serialize, Deserialize)]
pub(crate) enum Instruction {
    /// The load starts at this time.
    Start(u64),
    /// A fault has just taken effect. Any number of times.
    ProbeFault,
    /// The load and its faults are over. A subscriber must reach these sequence numbers.
    Drain(LastSequences),
    /// Sends the results and exits. `is_settled`: the cluster had time to deliver everything.
    Finish { is_settled: bool },
}

/// For each symbol, the highest acknowledged instrument sequence number, or 0.
/// After those comes each partition's last feed number that a mass quote has caused.
pub(crate) type LastSequences = Vec<u64>;

/// From a worker. `Ready` and `Drained` come first and `Summary` last.
#[derive(Serialize, Deserialize)]
pub(crate) enum Notice {
    Ready,
    Drained(LastSequences),
    /// The next part of the worker's recording of a partition.
    Recording(PartitionId, Bytes),
    /// A chunk of [`Sample`](crate::sample::Sample)s, in any order.
    Samples(Bytes),
    /// The next chunk of [`FeedArrival`](crate::sample::FeedArrival)s.
    FeedArrivals(Bytes),
    Summary(WorkerSummary),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WorkerSummary {
    pub violations: Vec<String>,
    /// Added up over the workers, and reported under these names. `max_` marks a maximum.
    pub counters: BTreeMap<String, u64>,
    /// For each `ProbeFault`, when the last partition accepted a probe that was sent after it.
    pub recovery_times: Vec<Option<u64>>,
    /// Longest time between two accepted probes of one partition, since the first fault.
    pub longest_probe_gap_ns: u64,
    pub heavy_member: Option<HeavyMemberReport>,
    /// The duration of the iterations of the load that sent or received anything.
    pub generator_busy_ns: u64,
}

impl WorkerSummary {
    const MAX_VIOLATION_COUNT: usize = 20;

    /// Keeps the first violations. One is enough to fail the run.
    pub fn add_violation(&mut self, violation: String) {
        if self.violations.len() < Self::MAX_VIOLATION_COUNT {
            self.violations.push(violation);
        }
    }

    pub fn add_count(&mut self, name: &str, count: u64) {
        let value = self.counters.entry(name.to_owned()).or_default();
        *value = if name.starts_with("max_") { count.max(*value) } else { count + *value };
    }

    pub fn merge(&mut self, other: Self) {
        self.violations.extend(other.violations);
        other.counters.iter().for_each(|(name, count)| self.add_count(name, *count));
        self.heavy_member = self.heavy_member.or(other.heavy_member);
        self.generator_busy_ns += other.generator_busy_ns;
        self.recovery_times.extend(other.recovery_times);
        self.longest_probe_gap_ns = self.longest_probe_gap_ns.max(other.longest_probe_gap_ns);
    }
}

/// Writes one length-prefixed message.
pub(crate) fn write_message(output: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    Ok(output.write_all(&bytes)?)
}

pub(crate) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> Result<T> {
    let mut length = [0; 8];
    input.read_exact(&mut length)?;
    let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
    input.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
