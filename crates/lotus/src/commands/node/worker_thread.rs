//! A thread with its own I/O driver, which executes requests between two iterations.

use anyhow::{Context, Result, anyhow, bail};
use lotus_driver::Driver;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::thread::JoinHandle;
use tokio::sync::mpsc;

/// Further requests are refused while this many wait for the thread.
const MAX_QUEUED_REQUESTS: usize = 64;

/// A request as the thread executes it.
pub(super) type WorkerRequest<S> = Box<dyn FnOnce(&mut Driver, &S) + Send>;

/// What such a thread runs.
pub(super) trait Service: Sized + 'static {
    /// Runs before each iteration.
    fn prepare_iteration(&self, driver: &Driver);

    /// Runs after the driver has shut down.
    fn close(self) -> Result<()> {
        Ok(())
    }
}

/// Passes requests to the thread.
pub(super) struct WorkerHandle<S> {
    requests: mpsc::Sender<WorkerRequest<S>>,
    waker: Waker,
}

impl<S> Clone for WorkerHandle<S> {
    fn clone(&self) -> Self {
        Self { requests: self.requests.clone(), waker: self.waker.clone() }
    }
}

impl<S> WorkerHandle<S> {
    /// Returns false if too many requests are waiting.
    pub fn submit_request(&self, request: WorkerRequest<S>) -> bool {
        self.requests.try_send(request).inspect(|()| self.waker.wake_by_ref()).is_ok()
    }
}

pub(super) struct WorkerThread<S> {
    pub handle: WorkerHandle<S>,
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<Result<()>>,
}

impl<S: Service> WorkerThread<S> {
    /// Runs `start` on a new thread, which inherits the caller's CPUs and whose sleep `waker`
    /// interrupts. The receiver gets the last value of `start`, and closes after the first
    /// iteration or a failure.
    pub fn spawn<R: Send + 'static>(
        name: String,
        waker: Waker,
        start: impl FnOnce() -> Result<(Driver, S, R)> + Send + 'static,
    ) -> Result<(Self, std::sync::mpsc::Receiver<R>)> {
        let (requests, mut receiver) = mpsc::channel::<WorkerRequest<S>>(MAX_QUEUED_REQUESTS);
        let (start_sender, start_receiver) = std::sync::mpsc::channel();
        let is_stopping = Arc::new(AtomicBool::new(false));
        let stop_flag = is_stopping.clone();
        let thread = std::thread::Builder::new().name(name).spawn(move || {
            let (mut driver, service, result) = start()?;
            let mut started = Some((start_sender, result));
            while !stop_flag.load(Ordering::Relaxed) {
                service.prepare_iteration(&driver);
                driver.run_iteration().context("cannot poll for I/O")?;
                if let Some(reason) = driver.get_runtime().get_exit_reason() {
                    bail!("{reason}");
                }
                if let Some((sender, result)) = started.take() {
                    let _ = sender.send(result);
                }
                while let Ok(request) = receiver.try_recv() {
                    request(&mut driver, &service);
                }
            }
            driver.shut_down();
            service.close()
        })?;
        Ok((Self { handle: WorkerHandle { requests, waker }, is_stopping, thread }, start_receiver))
    }

    pub fn has_failed(&self) -> bool {
        self.thread.is_finished()
    }

    /// Makes the thread close its connections and end.
    pub fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.handle.waker.wake_by_ref();
    }

    /// Stops the thread, or returns why it has failed.
    pub fn stop(self) -> Result<()> {
        self.request_stop();
        let name = self.thread.thread().name().unwrap_or_default().to_owned();
        self.thread.join().unwrap_or_else(|_| Err(anyhow!("the thread {name} panicked")))
    }
}
