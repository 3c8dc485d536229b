//! Prints the violations of the cluster simulation's first seeds, or of the one in `SEED`.

use crate::plan::Plan;
use crate::runner::run_simulation;
use crate::schedule::run_schedule;

fn print_violations(adjust_plan: fn(&mut Plan)) {
    let selected = std::env::var("SEED").ok().and_then(|text| text.parse().ok());
    for seed in selected.map_or(0..1000, |seed| seed..seed + 1) {
        for violation in run_simulation(seed, adjust_plan, run_schedule).violations {
            println!("violation {seed}: {violation:?}");
        }
    }
}

#[test]
fn search_clusters() {
    print_violations(|_| {});
}

#[test]
fn search_clusters_with_mass_cancels() {
    print_violations(|plan| plan.protection_percent = 12);
}

#[test]
fn search_clusters_with_fix() {
    print_violations(|plan| plan.fix_garble_percent = Some(0));
}

#[test]
fn search_clusters_with_reused_ids() {
    print_violations(|plan| plan.reuses_order_ids = true);
}
