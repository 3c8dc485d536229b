//! Visits the sessions that have work: to check their timeouts, and when a route opens. It also
//! frees the requests of ended connections.
//!
//! Most sessions send a request rarely, and it is answered long before any timeout. Such a request
//! costs one entry in a queue that is in order of time, instead of a timer and an activation.

use crate::Gateway;
use crate::member::Member;
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_types::{PartitionId, SessionId};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

/// The checks that are due within this time share an activation.
const GRANULARITY: Duration = Duration::from_micros(500);

#[derive(Clone, Copy)]
struct Check {
    time: Time,
    session: SessionId,
    token: u64,
}

/// Has one check for each connection that may have work, or has had some until recently.
#[derive(Default)]
pub(super) struct ActiveSessions {
    /// In order of time.
    checks: VecDeque<Check>,
    /// The position of the first check, among all that there have been.
    first_position: usize,
    /// For each route that has opened, the positions of the sessions that have yet to learn of it.
    opened_routes: BTreeMap<PartitionId, Range<usize>>,
}

impl ActiveSessions {
    fn pop_due_check(&mut self, now: Time) -> Option<Check> {
        let check = self.checks.pop_front_if(|check| check.time <= now)?;
        self.first_position += 1;
        Some(check)
    }

    /// A session whose check has passed meanwhile is skipped, because that has advanced it too.
    fn pop_resumption(&mut self) -> Option<(PartitionId, Check)> {
        loop {
            let mut route = self.opened_routes.first_entry()?;
            let positions = route.get_mut();
            positions.start = positions.start.max(self.first_position);
            match positions.next() {
                Some(position) => {
                    return Some((*route.key(), self.checks[position - self.first_position]));
                }
                None => _ = route.remove(),
            }
        }
    }
}

impl Gateway {
    /// Schedules a call of [`Member::handle_check`], and returns the latest time of that call.
    pub(crate) fn schedule_check(&self, session: SessionId, token: u64) -> Time {
        // Earlier than the `Pending` of a request that has just arrived.
        let time = self.system.get_time() + self.options.order_deadline * 3 / 2;
        let checks = &mut self.active_sessions.borrow_mut().checks;
        if checks.is_empty() {
            self.watchdog.wake();
        }
        checks.push_back(Check { time, session, token });
        time + GRANULARITY
    }

    /// Tells the active sessions that the route has opened: at once, as far as the slice allows.
    pub(crate) fn announce_open_route(&self, partition: PartitionId) {
        let mut active = self.active_sessions.borrow_mut();
        let positions = active.first_position..active.first_position + active.checks.len();
        active.opened_routes.insert(partition, positions);
        drop(active);
        self.resume_sessions();
        self.watchdog.wake();
    }

    fn resume_sessions(&self) {
        while !self.system.should_yield() {
            let Some((partition, check)) = self.active_sessions.borrow_mut().pop_resumption()
            else {
                return;
            };
            self.visit_member(check.session, |member| member.advance(partition));
        }
    }
}

pub(super) struct Watchdog(pub Rc<Gateway>);

impl Process for Watchdog {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        // The sessions have exited with the previous watchdog.
        self.0.active_sessions.take();
        if !self.0.drop_queue.borrow().is_empty() {
            context.wake();
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (gateway, now) = (&self.0, context.get_time());
        if !gateway.drop_queue.borrow().is_empty() {
            gateway.drop_queue.borrow_mut().drop_next_items();
            context.set_timer(now);
        }
        gateway.resume_sessions();
        while !gateway.system.should_yield() {
            let Some(check) = gateway.active_sessions.borrow_mut().pop_due_check(now) else {
                if let Some(next) = gateway.active_sessions.borrow().checks.front() {
                    context.set_timer(next.time + GRANULARITY);
                }
                return Ok(());
            };
            gateway.visit_member(check.session, |member: &mut Member| {
                if member.login.token == check.token {
                    member.handle_check();
                }
            });
        }
        context.set_timer(now);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
