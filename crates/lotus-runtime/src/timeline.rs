//! The recent events of a node that an operator wants explained, such as elections and restarts.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::System;

/// A further event displaces the oldest.
const MAX_EVENT_COUNT: usize = 1024;
/// A longer text, such as the message of a panic, is truncated.
const MAX_TEXT_LENGTH: usize = 512;

/// One entry of a node's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineEvent {
    /// Consecutive from 1 at each start of the node.
    pub number: u64,
    /// Unix time in milliseconds.
    pub time_ms: u64,
    /// A noun in snake case, such as `election`.
    pub kind: String,
    /// What happened.
    pub summary: String,
    /// Why it happened; may be empty.
    pub cause: String,
}

/// A handle to the events, which the runtimes of one node share.
#[derive(Clone, Default)]
pub struct Timeline(Arc<Mutex<VecDeque<Arc<TimelineEvent>>>>);

impl Timeline {
    fn lock_events(&self) -> MutexGuard<'_, VecDeque<Arc<TimelineEvent>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn format_truncated(value: impl Display) -> String {
    let text = value.to_string();
    text[..text.floor_char_boundary(MAX_TEXT_LENGTH)].to_owned()
}

impl System {
    /// Returns the timeline, for [`set_timeline`](Self::set_timeline) on another runtime.
    pub fn get_timeline(&self) -> Timeline {
        self.inner.timeline.borrow().clone()
    }

    /// Records events in `timeline` from now on.
    pub fn set_timeline(&self, timeline: Timeline) {
        self.inner.timeline.replace(timeline);
    }

    /// Appends an event to the timeline. It allocates, so it is for rare events only.
    #[cold]
    pub fn record_event(&self, kind: &str, summary: impl Display, cause: impl Display) {
        let (summary, cause) = (format_truncated(summary), format_truncated(cause));
        let handle = self.inner.timeline.borrow();
        let mut timeline = handle.lock_events();
        let number = timeline.back().map_or(1, |event| event.number + 1);
        if timeline.len() == MAX_EVENT_COUNT {
            timeline.pop_front();
        }
        let (time_ms, kind) = (self.get_wall_time() / 1_000_000, kind.to_owned());
        timeline.push_back(Arc::new(TimelineEvent { number, time_ms, kind, summary, cause }));
    }

    /// Returns the first `max_count` retained events whose number exceeds `after_number`.
    pub fn list_events(&self, after_number: u64, max_count: usize) -> Vec<Arc<TimelineEvent>> {
        let handle = self.inner.timeline.borrow();
        let timeline = handle.lock_events();
        let start = timeline.partition_point(|event| event.number <= after_number);
        timeline.range(start..).take(max_count).cloned().collect()
    }
}
