//! Prints the violations of the group simulation's first seeds, or of the one in `SEED`.

use crate::simulation::{SimulationOptions, run_seed};

#[test]
fn search_groups() {
    let selected = std::env::var("SEED").ok().and_then(|text| text.parse().ok());
    for seed in selected.map_or(0..20_000, |seed| seed..seed + 1) {
        if let Err(violation) = run_seed(seed, SimulationOptions::default()) {
            println!("violation {seed}: {:?}", violation.kind);
        }
    }
}
