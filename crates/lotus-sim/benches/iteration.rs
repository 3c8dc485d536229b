//! Prints the CPU time of the nodes' iterations outside the kernel, for deterministic loads.
//! An argument selects the loads whose name contains it.

use lotus_sim::{Cost, Load, measure_cost};
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Name, nodes, partitions, sessions, requests per second, microseconds per iteration, and requests.
const LOADS: [(&str, u16, u16, usize, u64, u64, u64); 6] = [
    ("steady", 16, 32, 48, 120_000, 40, 60_000),
    ("open", 16, 32, 48, 600_000, 200, 120_000),
    ("burst", 3, 12, 48, 1_500_000, 200, 300_000),
    ("sparse", 3, 12, 1000, 20_000, 40, 20_000),
    ("fix", 16, 32, 48, 120_000, 40, 60_000),
    ("micro", 16, 32, 48, 100_000, 40, 80_000),
];

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    println!("load    requests iterations entries  ns/iteration ns/entry ns/request");
    for (name, node_count, partition_count, session_count, rate, iteration_us, request_count) in
        LOADS
    {
        if filter.as_ref().is_some_and(|filter| !name.contains(filter)) {
            continue;
        }
        let iteration_time = Duration::from_micros(iteration_us);
        let load = Load {
            node_count,
            thread_count: 1,
            partition_count,
            session_count,
            has_fix_sessions: name == "fix",
            has_refusals: false,
            burst_length: if name == "micro" { 2000 } else { 1 },
            rate,
            iteration_time,
            request_count,
        };
        let Cost { duration, iteration_count, entry_count } =
            measure_cost(load).expect("the history has no violation");
        let [per_iteration, per_entry, per_request] = [iteration_count, entry_count, request_count]
            .map(|count| duration.as_nanos() / u128::from(count));
        println!(
            "{name:7} {request_count:8} {iteration_count:10} {entry_count:7}  \
             {per_iteration:12} {per_entry:8} {per_request:10}"
        );
    }
}
