//! Switches for timing experiments (`journal/peer-datagrams.md`).

use std::sync::LazyLock;

/// Returns the value of the environment variable `LOTUS_X<index>`, or `default`.
#[inline]
pub fn get_experiment_value(index: usize, default: u64) -> u64 {
    static VALUES: LazyLock<[Option<u64>; 10]> = LazyLock::new(|| {
        std::array::from_fn(|index| std::env::var(format!("LOTUS_X{index}")).ok()?.parse().ok())
    });
    VALUES[index].unwrap_or(default)
}
