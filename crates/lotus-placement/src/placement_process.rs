//! The process that makes each node follow the layout and report to the control leader. On the
//! leader it also runs the planner. Each shard with replicas has one, and only that of shard 0 decides.

use super::hosting::Hosting;
use super::message::Message;
use super::planner::{Observer, Report, plan_change};
use super::{Change, Control, LayoutChange, Submission};
use lotus_runtime::{Context, ExitReason, Job, JobQueue, Outcome, Process, Time};
use lotus_transport::{CONTROL_GROUP, RemovalProbe};
use lotus_types::NodeId;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// The period of reports and decisions.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct PlacementProcess {
    control: Control,
    hosting: Rc<RefCell<Hosting>>,
    /// The term in which this node leads the control group, and what it has seen in it.
    leadership: Option<(u64, Observer)>,
    /// Planning the repair of a zone takes milliseconds, so it runs off the scheduler thread.
    planning: Option<Job<Option<LayoutChange>>>,
    submission: Option<Submission>,
    removal_probe: RemovalProbe,
}

impl PlacementProcess {
    pub fn new(control: Control, hosting: Rc<RefCell<Hosting>>) -> Self {
        Self {
            control,
            hosting,
            leadership: None,
            planning: None,
            submission: None,
            removal_probe: RemovalProbe::default(),
        }
    }

    fn observe_nodes(&mut self, now: Time) {
        let (peers, options) = (&self.control.0.peers, self.control.0.options);
        let term = peers.get_claimed_term(peers.get_local_node(), CONTROL_GROUP);
        let term = term.filter(|_| self.control.0.main_shard.is_none());
        if self.leadership.as_ref().map(|(term, _)| *term) != term {
            self.leadership = term.map(|term| (term, Observer::new(options.heal_delay)));
        }
        if let Some((_, observer)) = &mut self.leadership {
            for node in peers.get_placement().iterate_nodes() {
                observer.record_liveness(now, node, !peers.is_suspected(node));
            }
        }
    }

    fn send_report(&self) {
        let peers = &self.control.0.peers;
        if let Some(report) = self.control.complete_report(self.hosting.borrow().create_report())
            && let Some((leader, _)) = peers.get_leader(CONTROL_GROUP)
        {
            Message::Report(report).send(peers, leader);
        }
    }

    fn start_planning(&mut self, context: &Context<Self>) {
        self.submission.take_if(|submission| submission.take_result().is_some());
        if let (Some((_, observer)), None, None) =
            (&mut self.leadership, &self.planning, &self.submission)
        {
            let (layout, options) = (self.control.get_layout(), self.control.0.options);
            let observation = observer.create_observation(context.get_time(), &layout);
            let count = self.control.0.replica_count.get();
            let plan = move || plan_change(&layout, &observation, options.balance_threshold, count);
            self.planning =
                Some(context.get_system().spawn_job(JobQueue::Plan, context.get_waker(), plan));
        }
    }

    /// The control leader rejects the plan if the layout has changed since the job started.
    fn submit_plan(&mut self) -> Outcome {
        let Some(result) = self.planning.as_ref().and_then(Job::try_take) else { return Ok(()) };
        self.planning = None;
        if let (Some(change), Some(_)) = (result.map_err(ExitReason::from_error)?, &self.leadership)
        {
            tracing::info!(?change, "changing the layout");
            self.submission = Some(self.control.submit(Change::Layout(change)));
        }
        Ok(())
    }
}

impl Process for PlacementProcess {
    type Message = (NodeId, Report);

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.set_timer(context.get_time() + ROUND_INTERVAL);
        self.handle_wakeup(context)
    }

    fn handle_message(
        &mut self,
        (node, report): Self::Message,
        context: &mut Context<Self>,
    ) -> Outcome {
        if let Some((_, observer)) = &mut self.leadership {
            observer.record_report(context.get_time(), node, report);
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.observe_nodes(context.get_time());
        if self.hosting.borrow_mut().follow_layout() || self.control.has_mirror_reports() {
            self.send_report();
        }
        self.submit_plan()
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        self.handle_start(context)?;
        self.hosting.borrow_mut().stop_obsolete_group();
        self.hosting.borrow_mut().measure_loads(now);
        self.send_report();
        self.start_planning(context);
        let state = &self.control.0;
        if state.main_shard.is_some() {
            return Ok(());
        }
        let is_member = state.peers.get_placement().is_member(state.peers.get_local_node());
        if (!is_member && state.get_storage().borrow().is_saved())
            || self.removal_probe.poll_removal(&state.peers)
        {
            tracing::warn!("stopping, because this node was removed from the cluster");
            state.system.stop_node(ExitReason::Shutdown);
        }
        Ok(())
    }
}
