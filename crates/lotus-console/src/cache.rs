//! Shares the answers of nodes among browsers, which bounds the rate of calls to the nodes.

use crate::lock_mutex;
use anyhow::{Result, anyhow, ensure};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Just under the browsers' polling interval.
const MAX_AGE: Duration = Duration::from_millis(800);

struct Answer<V> {
    time: Instant,
    /// A failure is kept like a value, so that it is not retried any sooner.
    result: Result<V, String>,
    /// The last value before a failure.
    last_value: Option<V>,
}

type Entry<V> = Arc<Mutex<Option<Answer<V>>>>;

/// Fetches at most `CAPACITY` values per [`MAX_AGE`], and refuses further keys.
pub(crate) struct Cache<K, V, const CAPACITY: usize>(Mutex<BTreeMap<K, Entry<V>>>);

impl<K, V, const CAPACITY: usize> Default for Cache<K, V, CAPACITY> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Clone, const CAPACITY: usize> Cache<K, V, CAPACITY> {
    /// Returns the value of `key` if it is recent at `now`, or else that of `fetch`, which receives
    /// the last one. Concurrent callers with the same key wait for one fetch.
    pub fn get_or_fetch(
        &self,
        key: K,
        now: Instant,
        fetch: impl FnOnce(Option<V>) -> Result<V>,
    ) -> Result<V> {
        let entry = self.reserve_entry(key, now)?;
        let mut slot = lock_mutex(&entry);
        let answer = match slot.take() {
            Some(answer) if now - answer.time < MAX_AGE => answer,
            outdated => {
                let last_value = outdated.and_then(|old| old.result.ok().or(old.last_value));
                let result = fetch(last_value.clone()).map_err(|error| format!("{error:#}"));
                Answer { time: now, last_value: last_value.filter(|_| result.is_err()), result }
            }
        };
        slot.insert(answer).result.clone().map_err(|message| anyhow!(message))
    }

    fn reserve_entry(&self, key: K, now: Instant) -> Result<Entry<V>> {
        let mut entries = lock_mutex(&self.0);
        if entries.len() == CAPACITY && !entries.contains_key(&key) {
            entries.retain(|_, entry| {
                Arc::strong_count(entry) > 1
                    || lock_mutex(entry).as_ref().is_some_and(|answer| now - answer.time < MAX_AGE)
            });
            ensure!(entries.len() < CAPACITY, "more than {CAPACITY} different views are open");
        }
        Ok(entries.entry(key).or_default().clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_the_last_value_to_the_fetch_after_a_failure() {
        let (cache, start) = (Cache::<u8, u8, 2>::default(), Instant::now());
        cache.get_or_fetch(1, start, |_| Ok(10)).unwrap();
        cache.get_or_fetch(1, start + MAX_AGE, |_| Err(anyhow!("down"))).unwrap_err();

        let result = cache.get_or_fetch(1, start + 2 * MAX_AGE, |old| Ok(old.unwrap_or(0)));

        assert_eq!(result.unwrap(), 10);
    }

    #[test]
    fn fetches_each_key_once_per_period_and_refuses_keys_beyond_its_capacity() {
        let (cache, start) = (Cache::<u8, u8, 2>::default(), Instant::now());
        assert_eq!(cache.get_or_fetch(1, start, |_| Ok(10)).unwrap(), 10);
        assert_eq!(cache.get_or_fetch(1, start, |_| Ok(11)).unwrap(), 10);
        assert!(cache.get_or_fetch(2, start, |_| Err(anyhow!("down"))).is_err());
        assert!(cache.get_or_fetch(2, start, |_| Ok(20)).is_err());
        assert!(cache.get_or_fetch(3, start, |_| Ok(30)).is_err());

        let later = start + MAX_AGE;
        assert_eq!(cache.get_or_fetch(1, later, |old| Ok(old.unwrap() + 2)).unwrap(), 12);
        assert_eq!(cache.get_or_fetch(3, later, |_| Ok(30)).unwrap(), 30);
    }
}
