//! Runs the receivers of several channels on the caller's thread.

use super::mold_poller::MoldPoller;
use super::{MoldOptions, SoupOptions, SoupReceiver, StreamEvent, StreamPosition};
use crate::Poller;
use crate::blocking::compute_reconnect_timeout;
use crate::poller::Clock;
use lotus_itch::Content;
use std::io;
use std::time::Duration;

/// The longest wait for snapshots before the datagram sockets, which have their own poller, are read.
const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// How a [`StreamSubscriber`] receives.
#[derive(Clone, Debug)]
pub enum Transport {
    /// One connection for each channel.
    Soup(SoupOptions),
    /// Datagrams, and the login for GLIMPSE if the channels start with a snapshot.
    Mold(MoldOptions, Option<SoupOptions>),
}

/// An event loop for market data channels. Heartbeats and recovery run only inside
/// [`poll`](Self::poll).
#[derive(Debug)]
pub struct StreamSubscriber {
    /// With MoldUDP64, it exists until every snapshot has arrived.
    soup: Option<Poller<SoupReceiver>>,
    mold: Option<MoldPoller>,
    missing_snapshot_count: usize,
    clock: Clock,
    /// When [`poll`](Self::poll) last returned.
    last_poll_time: u64,
}

impl StreamSubscriber {
    /// Starts to receive one channel for each of `starts`.
    pub fn start(transport: Transport, starts: &[StreamPosition]) -> io::Result<Self> {
        let (soup_options, mut mold) = match transport {
            Transport::Soup(soup) => (Some(soup), None),
            Transport::Mold(mold, soup) => (soup, Some(MoldPoller::new(mold)?)),
        };
        let (mut soup, mut missing_snapshot_count) = (None, 0);
        for &start in starts {
            let is_snapshot = start.session.content == Content::Glimpse;
            if let Some(mold) = mold.as_mut().filter(|_| !is_snapshot) {
                mold.add_channel(start)?;
                continue;
            }
            let options = soup_options.as_ref();
            let options = options.ok_or_else(|| io::Error::other("a snapshot needs a login"))?;
            let poller = match &mut soup {
                Some(poller) => poller,
                None => soup.insert(Poller::with_tls(&options.tls)?),
            };
            poller.add(SoupReceiver::new(options.clone(), start));
            missing_snapshot_count += usize::from(is_snapshot);
        }
        let clock = Clock::start()?;
        Ok(Self { soup, mold, missing_snapshot_count, clock, last_poll_time: clock.get_time() })
    }

    /// Returns the time, as [`Poller::get_time`] does.
    pub fn get_time(&self) -> u64 {
        self.clock.get_time()
    }

    /// Returns the number of MoldUDP64 re-requests sent.
    pub fn get_request_count(&self) -> u64 {
        self.mold.as_ref().map_or(0, |mold| mold.request_count)
    }

    /// Returns a message that a MoldUDP64 channel has re-requested in vain for longer than `timeout`.
    pub fn find_stalled_position(&self, timeout: Duration) -> Option<StreamPosition> {
        self.mold.as_ref()?.find_stalled_position(timeout)
    }

    /// Describes the latest error of a SoupBinTCP connection.
    pub fn format_last_error(&self) -> Option<String> {
        self.soup.as_ref()?.get_last_error().map(|(address, error)| format!("{address}: {error}"))
    }

    /// Runs one iteration, as [`Poller::poll`] does, and passes each event to `handle_event` with
    /// the Unix time in nanoseconds.
    ///
    /// A call that comes over 50 ms after the previous one also completes any SoupBinTCP login. It
    /// can then exceed `timeout` by the length of that pause, and by at most 2 s.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(u64, StreamEvent),
    ) -> io::Result<()> {
        let start_time = self.get_time();
        let reconnect_timeout = compute_reconnect_timeout(start_time - self.last_poll_time);
        self.poll_once(timeout, &mut handle_event)?;
        while let Some(timeout) = reconnect_timeout
            && let Some(timeout) =
                timeout.checked_sub(Duration::from_nanos(self.get_time() - start_time))
            && self
                .soup
                .iter()
                .flat_map(Poller::iterate_machines)
                .any(SoupReceiver::is_awaiting_node)
        {
            self.poll_once(timeout, &mut handle_event)?;
        }
        self.last_poll_time = self.get_time();
        Ok(())
    }

    fn poll_once(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(u64, StreamEvent),
    ) -> io::Result<()> {
        match (&mut self.soup, &mut self.mold) {
            (Some(soup), Some(mold)) => {
                let mut starts = Vec::new();
                let timeout = timeout.min(SNAPSHOT_POLL_INTERVAL);
                soup.poll(mold.limit_timeout(timeout), |index, time, event| match event {
                    StreamEvent::Snapshot { next_position, .. } => {
                        starts.push((index, next_position));
                        handle_event(time, event);
                    }
                    StreamEvent::Warning(..)
                    | StreamEvent::NotAuthorized
                    | StreamEvent::HistoryChanged(_) => handle_event(time, event),
                    _ => {}
                })?;
                self.missing_snapshot_count -= starts.len();
                for (index, start) in starts {
                    soup.get_mut(index).stop();
                    mold.add_channel(start)?;
                }
                self.soup.take_if(|_| self.missing_snapshot_count == 0);
                mold.poll(Duration::ZERO, handle_event)
            }
            (Some(soup), None) => soup.poll(timeout, |_, time, event| handle_event(time, event)),
            (None, Some(mold)) => mold.poll(timeout, handle_event),
            (None, None) => Err(io::Error::other("the subscriber has no channel")),
        }
    }
}
