//! The thread that serves market data and drop copies.

use anyhow::{Context, Result, anyhow, bail};
use lotus_driver::{Driver, SecondaryDriver};
use lotus_feed::{FeedLink, FeedServer};
use std::rc::Rc;
use std::task::Waker;
use std::thread::JoinHandle;
use tokio::sync::mpsc;

/// Further requests are refused while this many wait for the thread.
const MAX_QUEUED_REQUESTS: usize = 64;

/// Everything that the feed thread owns.
pub(super) struct RunningFeed {
    pub driver: Driver,
    pub server: Rc<FeedServer>,
    is_stopping: bool,
}

/// A request as the feed thread executes it.
pub(super) type FeedRequest = Box<dyn FnOnce(&mut RunningFeed) + Send>;

/// Passes requests to the feed thread.
#[derive(Clone)]
pub(super) struct FeedHandle {
    requests: mpsc::Sender<FeedRequest>,
    waker: Waker,
}

impl FeedHandle {
    /// Returns false if too many requests are waiting.
    pub fn submit_request(&self, request: FeedRequest) -> bool {
        self.requests.try_send(request).inspect(|()| self.waker.wake_by_ref()).is_ok()
    }
}

pub(super) struct FeedThread {
    pub handle: FeedHandle,
    thread: JoinHandle<Result<()>>,
}

impl FeedThread {
    /// Returns when the thread listens on its ports or has failed. It inherits the caller's CPUs.
    pub fn spawn(driver: SecondaryDriver, link: FeedLink) -> Result<Self> {
        let (requests, mut receiver) = mpsc::channel::<FeedRequest>(MAX_QUEUED_REQUESTS);
        let handle = FeedHandle { requests, waker: driver.get_waker() };
        let (start_guard, start_receiver) = std::sync::mpsc::channel::<()>();
        let thread = std::thread::Builder::new().name("feed".into()).spawn(move || {
            let mut driver = driver.start().context("cannot start the feed's I/O driver")?;
            let server = FeedServer::start(driver.get_runtime().get_root_supervisor(), link);
            driver.run_iteration()?;
            drop(start_guard);
            let mut running = RunningFeed { driver, server, is_stopping: false };
            while !running.is_stopping {
                if let Some(reason) = running.driver.get_runtime().get_exit_reason() {
                    bail!("{reason}");
                }
                running.server.poll_signal();
                running.driver.run_iteration().context("cannot poll for the feed's I/O")?;
                while let Ok(request) = receiver.try_recv() {
                    request(&mut running);
                }
            }
            running.driver.shut_down();
            Ok(())
        })?;
        let _ = start_receiver.recv();
        Ok(Self { handle, thread })
    }

    pub fn has_failed(&self) -> bool {
        self.thread.is_finished()
    }

    /// Closes the subscribers' connections, or returns why the thread has failed.
    pub fn stop(self) -> Result<()> {
        let _ = self.handle.requests.blocking_send(Box::new(|running| running.is_stopping = true));
        self.handle.waker.wake();
        self.thread.join().unwrap_or_else(|_| Err(anyhow!("the feed thread panicked")))
    }
}
