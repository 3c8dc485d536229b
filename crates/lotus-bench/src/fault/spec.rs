//! The textual form of a fault: `AT_SECONDS:KIND:TARGET[:DURATION_SECONDS]`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use lotus_types::Symbol;
use std::{fmt, str::FromStr, time::Duration};

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// SIGKILL, then a restart with the same data.
    Kill,
    /// Like `Kill`, and what the node has kept in its machine's memory is lost.
    Power,
    /// SIGTERM, which hands over the node's leaderships, then a restart with the same data.
    Stop,
    /// SIGKILL, then a restart with no data.
    Wipe,
    /// SIGKILL, then a restart with an earlier copy of the data.
    Rollback,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Peer traffic stops in both directions.
    Cut,
    /// Peer traffic to the target stops.
    CutInbound,
    /// Peer traffic from the target stops.
    CutOutbound,
    /// Each peer message is delayed.
    Delay(Duration),
    /// This many millionths of the peer packets are lost, in each direction.
    Loss(u32),
    /// Each journal sync is delayed.
    SlowDisk(Duration),
    /// The instrument process of the target's symbol panics once.
    Crash,
}

/// Which nodes a fault affects. Symbols resolve to nodes when the fault starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    /// One node, counted from 0.
    Node(u16),
    /// Every node of one zone, counted from 0.
    Zone(u16),
    /// Every node.
    All,
    /// The leader of the symbol's partition.
    Owner(Symbol),
    /// The designated successor of that leader.
    Standby(Symbol),
    /// The link between the owner and the standby.
    Link(Symbol),
}

/// A kind, a target that suits it and an optional duration: `KIND:TARGET[:DURATION_SECONDS]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// Where it happens.
    pub target: FaultTarget,
    /// How long it lasts, or `None` if the caller ends it.
    pub duration: Option<Duration>,
}

/// A fault with its start time: `AT_SECONDS:KIND:TARGET[:DURATION_SECONDS]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledFault {
    /// Offset from the start of the load.
    pub start: Duration,
    /// The fault.
    pub fault: Fault,
}

impl FaultKind {
    /// Returns whether the node restarts without data that it had acknowledged.
    pub fn is_data_loss(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
    }

    /// Returns whether the fault acts on peer traffic.
    pub fn is_network_fault(self) -> bool {
        matches!(
            self,
            Self::Cut | Self::CutInbound | Self::CutOutbound | Self::Delay(_) | Self::Loss(_)
        )
    }
}

impl FaultTarget {
    /// Returns the symbol that the target names, if any.
    pub fn get_symbol(self) -> Option<Symbol> {
        match self {
            Self::Owner(symbol) | Self::Standby(symbol) | Self::Link(symbol) => Some(symbol),
            Self::Node(_) | Self::Zone(_) | Self::All => None,
        }
    }
}

/// Parses a non-negative decimal number of seconds, at most one day.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    parse_duration(text, 1.0, "seconds")
}

fn parse_duration(text: &str, seconds_per_unit: f64, unit: &str) -> Result<Duration> {
    let limit = 86_400.0 / seconds_per_unit;
    let value = text.parse().ok().filter(|value| (0.0..=limit).contains(value));
    let value: f64 =
        value.ok_or_else(|| anyhow!("{text:?} is not a number of {unit} from 0 to {limit}"))?;
    Ok(Duration::from_secs_f64(value * seconds_per_unit))
}

/// Returns millionths.
fn parse_percent(text: &str) -> Result<u32> {
    let value = text.strip_suffix('%').unwrap_or(text).parse().ok();
    let value: f64 = (value.filter(|value| (0.0..=100.0).contains(value)))
        .with_context(|| format!("{text:?} is not a percentage from 0 to 100"))?;
    Ok((value * 1e4).round() as u32)
}

impl FromStr for FaultKind {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_milliseconds = |value| parse_duration(value, 0.001, "milliseconds");
        Ok(match (text, text.split_once('=')) {
            ("kill", _) => Self::Kill,
            ("power", _) => Self::Power,
            ("stop", _) => Self::Stop,
            ("wipe", _) => Self::Wipe,
            ("rollback", _) => Self::Rollback,
            ("pause", _) => Self::Pause,
            ("cut", _) => Self::Cut,
            ("cut-inbound", _) => Self::CutInbound,
            ("cut-outbound", _) => Self::CutOutbound,
            ("crash", _) => Self::Crash,
            (_, Some(("delay", value))) => Self::Delay(parse_milliseconds(value)?),
            (_, Some(("loss", value))) => Self::Loss(parse_percent(value)?),
            (_, Some(("slow-disk", value))) => Self::SlowDisk(parse_milliseconds(value)?),
            _ => bail!(
                "{text:?} is not a fault kind: expected kill, power, stop, wipe, rollback, pause, \
                 cut, cut-inbound, cut-outbound, delay=MS, loss=PERCENT, slow-disk=MS or crash"
            ),
        })
    }
}

impl FromStr for FaultTarget {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_index =
            |value: &str| value.parse().ok().with_context(|| format!("{value:?} is not an index"));
        Ok(match (text, text.split_once('=')) {
            ("all", _) => Self::All,
            (_, Some(("node", value))) => Self::Node(parse_index(value)?),
            (_, Some(("zone", value))) => Self::Zone(parse_index(value)?),
            (_, Some(("owner", value))) => Self::Owner(value.parse()?),
            (_, Some(("standby", value))) => Self::Standby(value.parse()?),
            (_, Some(("link", value))) => Self::Link(value.parse()?),
            _ => bail!(
                "{text:?} is not a fault target: expected node=N, zone=N, all, owner=SYMBOL, \
                 standby=SYMBOL or link=SYMBOL"
            ),
        })
    }
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (kind, remainder) = text
            .split_once(':')
            .with_context(|| format!("{text:?} is not KIND:TARGET[:DURATION_SECONDS]"))?;
        // A symbol may contain a colon. The last field is then read as the duration.
        let (target, duration) = match remainder.rsplit_once(':') {
            Some((target, duration)) => (target, Some(parse_seconds(duration)?)),
            None => (remainder, None),
        };
        let fault = Self { kind: kind.parse()?, target: target.parse()?, duration };
        ensure!(
            fault.kind.is_network_fault() || !matches!(fault.target, FaultTarget::Link(_)),
            "{kind} cannot target {target}: a link takes cut, cut-inbound, cut-outbound, delay=MS \
             or loss=PERCENT"
        );
        ensure!(
            fault.kind != FaultKind::Crash || fault.target.get_symbol().is_some(),
            "crash cannot target {target}: it takes owner=SYMBOL or standby=SYMBOL"
        );
        Ok(fault)
    }
}

impl FromStr for ScheduledFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (start, fault) =
            text.split_once(':').filter(|(_, fault)| fault.contains(':')).with_context(|| {
                format!("{text:?} is not AT_SECONDS:KIND:TARGET[:DURATION_SECONDS]")
            })?;
        Ok(Self { start: parse_seconds(start)?, fault: fault.parse()? })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to_milliseconds = |duration: Duration| duration.as_micros() as f64 / 1e3;
        match self.kind {
            FaultKind::Kill => write!(formatter, "kill"),
            FaultKind::Power => write!(formatter, "power"),
            FaultKind::Stop => write!(formatter, "stop"),
            FaultKind::Wipe => write!(formatter, "wipe"),
            FaultKind::Rollback => write!(formatter, "rollback"),
            FaultKind::Pause => write!(formatter, "pause"),
            FaultKind::Cut => write!(formatter, "cut"),
            FaultKind::CutInbound => write!(formatter, "cut-inbound"),
            FaultKind::CutOutbound => write!(formatter, "cut-outbound"),
            FaultKind::Delay(delay) => write!(formatter, "delay={}", to_milliseconds(delay)),
            FaultKind::Loss(loss_ppm) => write!(formatter, "loss={}", f64::from(loss_ppm) / 1e4),
            FaultKind::SlowDisk(delay) => write!(formatter, "slow-disk={}", to_milliseconds(delay)),
            FaultKind::Crash => write!(formatter, "crash"),
        }?;
        match self.target {
            FaultTarget::Node(node) => write!(formatter, ":node={node}"),
            FaultTarget::Zone(zone) => write!(formatter, ":zone={zone}"),
            FaultTarget::All => write!(formatter, ":all"),
            FaultTarget::Owner(symbol) => write!(formatter, ":owner={symbol}"),
            FaultTarget::Standby(symbol) => write!(formatter, ":standby={symbol}"),
            FaultTarget::Link(symbol) => write!(formatter, ":link={symbol}"),
        }?;
        self.duration.map_or(Ok(()), |duration| write!(formatter, ":{}", duration.as_secs_f64()))
    }
}

impl fmt::Display for ScheduledFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.start.as_secs_f64(), self.fault)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_start_kind_target_and_duration() {
        let expected = ScheduledFault {
            start: Duration::from_millis(12_500),
            fault: Fault {
                kind: FaultKind::SlowDisk(Duration::from_millis(50)),
                target: FaultTarget::Standby("S0007".parse().unwrap()),
                duration: Some(Duration::from_secs(3)),
            },
        };
        assert_eq!(
            "12.5:slow-disk=50:standby=S0007:3".parse::<ScheduledFault>().unwrap(),
            expected
        );
    }

    #[test]
    fn formats_every_kind_and_target_as_parsed() {
        for text in [
            "0:kill:all:1",
            "1:wipe:node=2",
            "2:rollback:zone=1:0.25",
            "3:pause:owner=S0007:3",
            "4:cut:link=S0000",
            "5:cut-inbound:standby=A:B:2",
            "6:cut-outbound:node=0",
            "7:delay=0.5:zone=2",
            "7:loss=2.5:link=ACME",
            "8:slow-disk=50:all",
            "9:crash:owner=BTC/USD",
        ] {
            assert_eq!(text.parse::<ScheduledFault>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn names_the_cause_of_a_malformed_fault() {
        for (text, expected) in [
            ("kill:all", "is not AT_SECONDS:KIND:TARGET"),
            ("-1:kill:all", "is not a number of seconds"),
            ("1:kill:all:NaN", "is not a number of seconds"),
            ("1:delay:all", "is not a fault kind"),
            ("1:loss=101:all", "is not a percentage"),
            ("1:delay=fast:all", "is not a number of milliseconds"),
            ("1:kill:rack=1", "is not a fault target"),
            ("1:kill:node=first", "is not an index"),
            ("1:kill:link=S0000", "a link takes cut"),
            ("1:crash:node=1", "it takes owner=SYMBOL"),
        ] {
            let actual = text.parse::<ScheduledFault>().unwrap_err().to_string();
            assert!(actual.contains(expected), "{text}: {actual}");
        }
    }
}
