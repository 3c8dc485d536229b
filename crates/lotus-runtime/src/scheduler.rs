//! Run queues, one per scheduling class.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use crate::task::Task;

/// A scheduling class, highest priority first. Processes of one class run round-robin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Supervision, membership and replication.
    Control,
    /// Requests that overtake normal ones.
    Urgent,
    /// Normal requests.
    Normal,
    /// Batching: runs when the classes above are idle or have used their budgets.
    Flush,
    /// Work that gets one short slice per turn.
    Background,
}

impl Class {
    const ALL: [Class; 5] =
        [Class::Control, Class::Urgent, Class::Normal, Class::Flush, Class::Background];

    #[inline]
    pub(crate) fn get_bit(self) -> u8 {
        1 << self as u8
    }
}

/// A task is in each queue at most once, so the number of addresses bounds the queues.
#[derive(Default)]
pub(crate) struct RunQueues {
    queues: RefCell<[VecDeque<Rc<dyn Task>>; Class::ALL.len()]>,
    /// The bits of the classes whose queue is not empty.
    ready_classes: Cell<u8>,
}

impl RunQueues {
    #[inline]
    pub fn push(&self, class: Class, task: Rc<dyn Task>) {
        self.queues.borrow_mut()[class as usize].push_back(task);
        self.ready_classes.set(self.ready_classes.get() | class.get_bit());
    }

    #[inline]
    pub fn pop(&self, class: Class) -> Option<Rc<dyn Task>> {
        let queue = &mut self.queues.borrow_mut()[class as usize];
        let task = queue.pop_front();
        if queue.is_empty() {
            self.ready_classes.set(self.ready_classes.get() & !class.get_bit());
        }
        task
    }

    /// Returns the highest class that has work, among those whose bit is in `class_mask`.
    #[inline]
    pub fn get_highest_class(&self, class_mask: u8) -> Option<Class> {
        Class::ALL.get((self.ready_classes.get() & class_mask).trailing_zeros() as usize).copied()
    }

    #[inline]
    pub fn has_work_above(&self, class: Class) -> bool {
        self.ready_classes.get() & (class.get_bit() - 1) != 0
    }

    pub fn clear(&self) {
        self.ready_classes.set(0);
        drop(self.queues.take());
    }
}
