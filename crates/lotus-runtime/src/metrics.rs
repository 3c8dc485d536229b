//! A node's counters and histograms. A component registers each once and keeps the handle, so
//! recording needs no lookup. Values survive the restart of the process that records them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::{Histogram, HistogramSnapshot};

/// Counters that differ only in the value of one label.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CounterFamily {
    /// A plural noun in snake case.
    pub name: &'static str,
    /// The name of the label.
    pub label: &'static str,
    /// What is counted.
    pub help: &'static str,
}

/// A handle to a counter.
#[derive(Clone, Default)]
pub struct Counter(Rc<Cell<u64>>);

impl Counter {
    /// Adds one.
    #[inline]
    pub fn increment(&self) {
        self.0.update(|count| count.wrapping_add(1));
    }
}

/// The registry of a node.
#[derive(Default)]
pub struct Metrics {
    counters: RefCell<BTreeMap<(&'static CounterFamily, &'static str), Counter>>,
    stages: RefCell<BTreeMap<&'static str, Histogram>>,
}

/// A copy of a node's [`Metrics`], which another thread can encode.
#[derive(Debug)]
pub struct MetricsSnapshot {
    /// Family, label value and count, ordered by family.
    pub counters: Vec<(&'static CounterFamily, &'static str, u64)>,
    /// The latency of each stage.
    pub stages: Vec<(&'static str, HistogramSnapshot)>,
}

impl MetricsSnapshot {
    /// Adds the values of another runtime of the node.
    pub fn merge(&mut self, other: Self) {
        for (family, label_value, count) in other.counters {
            match self.counters.binary_search_by_key(&(family, label_value), |own| (own.0, own.1)) {
                Ok(index) => self.counters[index].2 += count,
                Err(index) => self.counters.insert(index, (family, label_value, count)),
            }
        }
        for (stage, histogram) in other.stages {
            match self.stages.binary_search_by_key(&stage, |own| own.0) {
                Ok(index) => self.stages[index].1.add_difference(&Default::default(), &histogram),
                Err(index) => self.stages.insert(index, (stage, histogram)),
            }
        }
    }
}

impl Metrics {
    /// Returns the counter of `family` with `label_value`, which the first call creates.
    pub fn register_counter(
        &self,
        family: &'static CounterFamily,
        label_value: &'static str,
    ) -> Counter {
        self.counters.borrow_mut().entry((family, label_value)).or_default().clone()
    }

    /// Returns the latency histogram of `stage`, which the first call creates.
    pub fn register_stage(&self, stage: &'static str) -> Histogram {
        self.stages.borrow_mut().entry(stage).or_default().clone()
    }

    /// Copies every value: about 750 bytes per stage.
    pub fn take_snapshot(&self) -> MetricsSnapshot {
        let (counters, stages) = (self.counters.borrow(), self.stages.borrow());
        MetricsSnapshot {
            counters: (counters.iter())
                .map(|(&(family, label_value), counter)| (family, label_value, counter.0.get()))
                .collect(),
            stages: (stages.iter())
                .map(|(&stage, histogram)| (stage, histogram.take_snapshot()))
                .collect(),
        }
    }
}
