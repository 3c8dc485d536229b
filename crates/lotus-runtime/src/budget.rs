//! The budgets of an activation and of each scheduling class in a turn.

use std::time::Duration;

use lotus_types::get_reduction_count;

use crate::{Class, System};

/// An activation yields once it has used this many reductions, which take about 100 µs.
pub const SLICE_REDUCTIONS: u64 = 1024;
/// No activation may use more reductions than this, which take less than 1 ms.
pub const MAX_ACTIVATION_REDUCTIONS: u64 = 8 * SLICE_REDUCTIONS;

/// What a class may still use in this turn. The time covers work that charges no reductions; the
/// reductions apply under a virtual clock too.
#[derive(Clone, Copy)]
struct ClassBudget {
    reduction_count: u64,
    duration: Duration,
}

const fn create_budget(slice_count: u64) -> ClassBudget {
    ClassBudget {
        reduction_count: slice_count * SLICE_REDUCTIONS,
        duration: Duration::from_micros(slice_count * 100),
    }
}

/// Indexed by [`Class`]. The foreground budgets exceed what one poll's input normally needs: a turn
/// that ends early repeats the sends to every peer (`journal/reductions.md`).
const CLASS_BUDGETS: [ClassBudget; 5] =
    [create_budget(16), create_budget(8), create_budget(8), create_budget(8), create_budget(1)];

/// The budgets of one turn.
pub(crate) struct TurnBudget {
    classes: [ClassBudget; 5],
    /// The bits of the classes that may still run.
    pub open_classes: u8,
}

impl TurnBudget {
    pub fn new() -> Self {
        Self { classes: CLASS_BUDGETS, open_classes: u8::MAX }
    }

    /// Charges one activation to `class`.
    #[inline]
    pub fn charge_activation(&mut self, class: Class, reduction_count: u64, duration: Duration) {
        let budget = &mut self.classes[class as usize];
        // A background activation is a step of long work, even if it charges nothing.
        let base_count = if class == Class::Background { 16 } else { 1 };
        budget.reduction_count =
            budget.reduction_count.saturating_sub(base_count + reduction_count);
        budget.duration = budget.duration.saturating_sub(duration);
        if budget.reduction_count == 0 || budget.duration.is_zero() {
            self.open_classes &= !class.get_bit();
            if class == Class::Control {
                // No request may run before a pending restart or link change.
                self.open_classes &= !(Class::Urgent.get_bit() | Class::Normal.get_bit());
            }
        }
    }
}

impl System {
    /// Returns whether the running activation has used its slice. It must then return, and continue
    /// after [`Context::wake`](crate::Context::wake) or, to leave the rest of the turn to others
    /// and let the driver serve the sockets, after a timer that is already due.
    #[inline]
    pub fn should_yield(&self) -> bool {
        get_reduction_count() >= self.inner.slice_end.get()
    }
}
