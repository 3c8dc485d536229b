//! Runs every fuzz target without libFuzzer, on its seeds and on fixed mutations of them.

use lotus_fuzz::{TARGETS, Target};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64;
use std::{fs, panic, path::Path};

const MUTATED_INPUT_COUNT: usize = 300;

fn mutate_input(input: &mut Vec<u8>, random: &mut Pcg64) {
    let start = random.random_range(0..=input.len());
    let end = input.len().min(start + random.random_range(1..=8));
    match random.random_range(0..5) {
        0 => input[start..end].fill(u8::MAX),
        1 => drop(input.drain(start..end)),
        2 => drop(input.splice(start..start, input[start..end].to_vec())),
        3 => {
            input[start..end].iter_mut().take(1).for_each(|byte| *byte = random.random_range(0..4))
        }
        _ => input[start..end]
            .iter_mut()
            .take(1)
            .for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
    }
}

fn run_target(target: &Target, input: &[u8]) -> bool {
    panic::catch_unwind(|| target.check_input(input))
        .unwrap_or_else(|_| panic!("{} failed on the input {}", target.name, hex::encode(input)))
}

/// A rejected seed would leave the fuzzer at the parser's first check.
#[test]
fn accepts_every_seed() {
    let mut rejected = Vec::new();
    for target in TARGETS {
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            rejected.extend((!run_target(target, seed)).then_some((target.name, index)));
        }
    }
    assert_eq!(rejected, []);
}

#[test]
fn keeps_invariants_on_mutated_seeds() {
    for target in TARGETS {
        let (seeds, mut random) = ((target.create_seeds)(), Pcg64::seed_from_u64(1));
        let mut rejected_count = 0;
        for _ in 0..MUTATED_INPUT_COUNT {
            let mut input = seeds.choose(&mut random).expect("a target has seeds").clone();
            (0..random.random_range(1..=4)).for_each(|_| mutate_input(&mut input, &mut random));
            rejected_count += usize::from(!run_target(target, &input));
        }
        assert!(rejected_count > 0, "{} accepted every mutation", target.name);
    }
}

#[test]
fn has_a_libfuzzer_entry_point_for_every_target() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz");
    let manifest = fs::read_to_string(directory.join("Cargo.toml")).unwrap();
    for Target { name, .. } in TARGETS {
        let path = format!("fuzz_targets/{name}.rs");
        assert!(manifest.contains(&path), "fuzz/Cargo.toml lacks {path}");
        let source = fs::read_to_string(directory.join(&path)).unwrap();
        assert!(source.contains(&format!("get_target({name:?})")), "{path} runs another target");
    }
}
