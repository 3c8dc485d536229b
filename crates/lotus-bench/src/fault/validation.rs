//! Rejects fault schedules that a cluster cannot execute or is not meant to survive.

use super::{FaultTarget, ScheduledFault};
use anyhow::{Result, bail, ensure};
use lotus_types::Instrument;
use std::{collections::BTreeSet, time::Duration};

/// Checks `faults` against a cluster whose node `n` is in `zones[n]`, with `replica_count` replicas.
pub fn validate_faults(
    faults: &[ScheduledFault],
    (zones, replica_count): (&[u16], u8),
    instruments: &[Instrument],
) -> Result<()> {
    for fault in faults {
        let node_count = zones.len();
        match fault.fault.target {
            FaultTarget::Node(node) if usize::from(node) >= node_count => {
                bail!("fault {fault}: the cluster has {node_count} nodes, counted from 0")
            }
            FaultTarget::Zone(zone) if !zones.contains(&zone) => {
                bail!("fault {fault}: no node is in zone {zone}")
            }
            FaultTarget::Standby(_) | FaultTarget::Link(_)
                if zones.iter().all(|zone| *zone == zones[0]) =>
            {
                bail!("fault {fault}: a cluster with one zone has no standby")
            }
            _ => {}
        }
        if let Some(symbol) = fault.fault.target.get_symbol() {
            let is_listed = instruments.iter().any(|instrument| instrument.symbol == symbol);
            ensure!(is_listed, "fault {fault}: the cluster does not list the symbol {symbol}");
        }
    }
    validate_data_loss(faults, zones, replica_count)
}

/// Data may be lost in only one zone at a time or, with five replicas, on any two nodes.
fn validate_data_loss(faults: &[ScheduledFault], zones: &[u16], replica_count: u8) -> Result<()> {
    let find_zone = |fault: &ScheduledFault| match fault.fault.target {
        FaultTarget::Node(node) => Some(zones[usize::from(node)]),
        FaultTarget::Zone(zone) => Some(zone),
        _ => None,
    };
    let get_end = |fault: &ScheduledFault| {
        fault.fault.duration.map_or(Duration::MAX, |duration| fault.start + duration)
    };
    let zone_count = zones.iter().collect::<BTreeSet<_>>().len();
    let losses: Vec<_> = faults.iter().filter(|fault| fault.fault.kind.is_data_loss()).collect();
    let is_concurrent = |first: &ScheduledFault, second: &ScheduledFault| {
        first.start <= get_end(second) && second.start <= get_end(first)
    };
    let is_one_of_two_nodes = |fault: &ScheduledFault| {
        let mut overlapping = losses.iter().filter(|other| is_concurrent(fault, other));
        overlapping.clone().count() <= usize::from(replica_count / 2)
            && overlapping.all(|other| {
                !matches!(other.fault.target, FaultTarget::Zone(_) | FaultTarget::Link(_))
            })
    };
    for (index, &first) in losses.iter().enumerate() {
        ensure!(
            first.fault.target != FaultTarget::All && zone_count >= 3,
            "fault {first} would destroy the data of a majority of a partition's replicas"
        );
        for &second in &losses[index + 1..] {
            let is_same_zone = find_zone(first).is_some() && find_zone(first) == find_zone(second);
            ensure!(
                !is_concurrent(first, second)
                    || is_same_zone
                    || (is_one_of_two_nodes(first) && is_one_of_two_nodes(second)),
                "the faults {first} and {second} overlap, and could destroy the data of a majority \
                 of a partition's replicas"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{Price, Quantity};

    fn validate_specs(specs: &str) -> Result<()> {
        validate_specs_with_replicas(specs, 3)
    }

    #[test]
    fn accepts_data_loss_on_two_nodes_with_five_replicas() {
        for (specs, expected) in [
            ("1:wipe:node=0 1:rollback:owner=A", true),
            ("1:wipe:node=0 1:wipe:node=1 1:wipe:node=2", false),
            ("1:wipe:node=0 1:wipe:zone=1", false),
        ] {
            assert_eq!(validate_specs_with_replicas(specs, 5).is_ok(), expected, "{specs}");
        }
    }

    fn validate_specs_with_replicas(specs: &str, replica_count: u8) -> Result<()> {
        let faults: Vec<_> = specs.split(' ').map(|spec| spec.parse().unwrap()).collect();
        let symbol = "A".parse().unwrap();
        let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
        validate_faults(&faults, (&[0, 1, 2, 0], replica_count), &[instrument])
    }

    #[test]
    fn accepts_data_loss_in_one_zone_at_a_time() {
        for specs in
            ["1:wipe:node=0 1:rollback:node=3", "1:wipe:owner=A:1 5:wipe:zone=1", "1:kill:all"]
        {
            validate_specs(specs).unwrap();
        }
    }

    #[test]
    fn rejects_unknown_targets_and_data_loss_on_a_majority() {
        for (specs, expected) in [
            ("1:kill:node=4", "has 4 nodes"),
            ("1:kill:zone=3", "no node is in zone 3"),
            ("1:kill:owner=B", "does not list the symbol B"),
            ("1:wipe:all:1", "majority"),
            ("1:wipe:node=0 9:rollback:node=1:1", "majority"),
            ("1:wipe:owner=A:2 2:wipe:standby=A:2", "majority"),
        ] {
            let actual = validate_specs(specs).unwrap_err().to_string();
            assert!(actual.contains(expected), "{specs}: {actual}");
        }
    }
}
