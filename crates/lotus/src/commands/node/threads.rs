//! The threads of the further shards, and the one that serves market data and drop copies.

use super::worker_thread::{Service, WorkerThread};
use anyhow::{Context, Result};
use lotus_driver::{Driver, SecondaryDriver};
use lotus_feed::{FeedLink, FeedServer};
use lotus_node::{Node, ShardLink};
use lotus_options::RulesParser;
use lotus_types::ShardLayout;
use std::rc::Rc;

impl Service for Node {
    fn prepare_iteration(&self, driver: &Driver) {
        self.record_progress(driver.get_runtime().get_system().get_time());
    }

    fn close(self) -> Result<()> {
        Node::close(self).context("cannot record a clean stop")
    }
}

impl Service for Rc<FeedServer> {
    fn prepare_iteration(&self, _: &Driver) {
        self.poll_signal();
    }
}

pub(super) struct Threads {
    /// From shard 1 on.
    pub shards: Vec<WorkerThread<Node>>,
    pub feed: WorkerThread<Rc<FeedServer>>,
}

impl Threads {
    /// Returns when all threads listen on their ports. `cpus` is empty, or indexed by shard.
    pub fn spawn(
        driver: &Driver,
        (feed_driver, feed_link): (SecondaryDriver, FeedLink),
        (shard_links, layout): (Vec<ShardLink>, ShardLayout),
        cpus: &[usize],
    ) -> Result<Self> {
        let spawn_shard = |(link, shard): (ShardLink, usize)| {
            let (driver, cpu) = (driver.create_shard()?, cpus.get(shard).copied());
            WorkerThread::spawn(format!("shard-{shard}"), driver.get_waker(), move || {
                let mut driver = driver.start().context("cannot start the I/O driver")?;
                let parser = RulesParser::new(super::options::parse_rules);
                let (node, feed_link) =
                    link.start(driver.get_runtime().get_root_supervisor(), parser);
                node.find_max_sleep().inspect(|&duration| driver.limit_wakeups(duration));
                // After its background threads have started, because they would inherit the CPU.
                cpu.map(lotus_admin::pin_thread).transpose()?;
                Ok((driver, node, feed_link))
            })
        };
        let starting = shard_links.into_iter().zip(1..).map(spawn_shard);
        let (mut shards, mut feed_links) = (Vec::new(), vec![feed_link]);
        for (thread, receiver) in starting.collect::<Result<Vec<_>>>()? {
            let Ok(feed_link) = receiver.recv() else {
                return Err(thread.stop().expect_err("only a failure ends a start"));
            };
            feed_links.extend(feed_link);
            shards.push(thread);
        }
        let (feed, receiver) =
            WorkerThread::spawn("feed".into(), feed_driver.get_waker(), move || {
                let driver = feed_driver.start().context("cannot start the feed's I/O driver")?;
                let root = driver.get_runtime().get_root_supervisor();
                let server = FeedServer::start(root, feed_links, layout);
                Ok((driver, server, ()))
            })?;
        let _ = receiver.recv();
        Ok(Self { shards, feed })
    }

    pub fn has_failed(&self) -> bool {
        self.feed.has_failed() || self.shards.iter().any(WorkerThread::has_failed)
    }

    /// Returns why a thread has failed, without waiting for the others.
    pub fn into_failure(self) -> Result<()> {
        match self.shards.into_iter().find(WorkerThread::has_failed) {
            Some(thread) => thread.stop(),
            None => self.feed.stop(),
        }
    }
}
