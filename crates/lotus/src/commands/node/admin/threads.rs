//! Runs requests on the threads of all shards and of the feed.

use super::super::RunningNode;
use super::super::worker_thread::WorkerHandle;
use super::{Api, ApiError, await_result};
use lotus_driver::Driver;
use lotus_feed::FeedServer;
use lotus_node::{Node, NodeStatus};
use lotus_runtime::Runtime;
use lotus_types::{PartitionId, ShardLayout};
use std::rc::Rc;

/// The keys of a thread's root, whose children are listed among those of shard 0, start at this
/// times the thread's number. The feed thread follows the last shard.
pub(super) const THREAD_KEY_STRIDE: u64 = 1 << 40;

/// What does not change once the node has started.
pub(super) struct ThreadHandles {
    layout: ShardLayout,
    /// From shard 1 on.
    shards: Vec<WorkerHandle<Node>>,
    feed: WorkerHandle<Rc<FeedServer>>,
}

async fn execute_on_worker<S: 'static, R: Send + 'static>(
    handle: WorkerHandle<S>,
    function: impl FnOnce(&mut Driver, &S) -> R + Send + 'static,
) -> Result<R, ApiError> {
    await_result(|sender| {
        handle.submit_request(Box::new(|driver, service| {
            sender.send_with(|| function(driver, service))
        }))
    })
    .await
}

impl Api {
    async fn fetch_handles(&self) -> Result<&ThreadHandles, ApiError> {
        let copy_handles = |RunningNode { node, threads, .. }: &mut RunningNode| ThreadHandles {
            layout: node.get_shard_layout().clone(),
            shards: threads.shards.iter().map(|thread| thread.handle.clone()).collect(),
            feed: threads.feed.handle.clone(),
        };
        if let Some(handles) = self.threads.get() {
            return Ok(handles);
        }
        let handles = self.execute(copy_handles).await?;
        Ok(self.threads.get_or_init(|| handles))
    }

    pub(super) async fn fetch_layout(&self) -> Result<&ShardLayout, ApiError> {
        Ok(&self.fetch_handles().await?.layout)
    }

    pub(super) async fn execute_on_shard<R: Send + 'static>(
        &self,
        shard: usize,
        function: impl FnOnce(&Runtime, &Node) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        let Some(index) = shard.checked_sub(1) else {
            return self
                .execute(|running| function(running.driver.get_runtime(), &running.node))
                .await;
        };
        execute_on_worker(self.fetch_handles().await?.shards[index].clone(), |driver, node| {
            node.update_feed();
            function(driver.get_runtime(), node)
        })
        .await
    }

    /// Runs `function` on one shard after another, and returns the results in that order.
    pub(super) async fn execute_on_shards<R: Send + 'static>(
        &self,
        function: impl FnOnce(&Runtime, &Node) -> R + Clone + Send + 'static,
    ) -> Result<Vec<R>, ApiError> {
        let mut results = Vec::new();
        for shard in 0..self.fetch_layout().await?.get_shard_count() {
            results.push(self.execute_on_shard(shard, function.clone()).await?);
        }
        Ok(results)
    }

    /// Runs `function` on the shard to which `partition` belongs.
    pub(super) async fn execute_on_partition<R: Send + 'static>(
        &self,
        partition: PartitionId,
        function: impl FnOnce(&Node) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        let shard = self.fetch_layout().await?.get_partition_shard(partition);
        self.execute_on_shard(shard, |_, node| function(node)).await
    }

    pub(super) async fn execute_on_feed<R: Send + 'static>(
        &self,
        function: impl FnOnce(&Runtime, &FeedServer) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        let handle = self.fetch_handles().await?.feed.clone();
        execute_on_worker(handle, |driver, server| function(driver.get_runtime(), server)).await
    }

    /// Returns the number of shards, plus one for the feed thread.
    pub(super) async fn count_threads(&self) -> Result<u64, ApiError> {
        Ok(self.fetch_layout().await?.get_shard_count() as u64 + 1)
    }

    /// Runs `function` on the shard `thread` or, if there is none, on the feed thread.
    pub(super) async fn execute_on_thread<R: Send + 'static>(
        &self,
        thread: u64,
        function: impl FnOnce(&Runtime) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        match thread + 1 < self.count_threads().await? {
            true => self.execute_on_shard(thread as usize, |runtime, _| function(runtime)).await,
            false => self.execute_on_feed(|runtime, _| function(runtime)).await,
        }
    }

    pub(super) async fn fetch_status(&self) -> Result<NodeStatus, ApiError> {
        let mut reports = Vec::new();
        for shard in 1..self.fetch_layout().await?.get_shard_count() {
            reports.push(self.execute_on_shard(shard, |_, node| node.create_shard_report()).await?);
        }
        let status = self.execute(|running| running.node.get_status(reports)).await?;
        let is_disk_probe_late = self.is_disk_probe_late.load(std::sync::atomic::Ordering::Relaxed);
        Ok(NodeStatus { is_disk_probe_late, ..status })
    }
}

/// Returns the thread of the process at `path`, and makes `path` relative to that thread's root.
pub(super) fn split_thread(path: &mut [u64]) -> u64 {
    path.first_mut().map_or(0, |key| {
        let thread = *key / THREAD_KEY_STRIDE;
        *key %= THREAD_KEY_STRIDE;
        thread
    })
}
