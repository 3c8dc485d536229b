//! Sends a query of a partition's history to its most current replica that answers.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result, ensure};
use lotus_config::ClusterConfig;
use lotus_types::PartitionId;
use serde::{Serialize, de::DeserializeOwned};
use std::cmp::Reverse;
use std::time::Duration;

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// The applied index and client of each replica that has not failed, the preferred one last.
pub(crate) struct Replicas(Vec<(u64, AdminClient)>);

impl Replicas {
    /// Waits up to `timeout` for a replica that follows a live leader.
    pub fn find(config: &ClusterConfig, partition: PartitionId, timeout: Duration) -> Result<Self> {
        let find_replica =
            |client: &AdminClient| Ok((client.fetch_applied_index(partition)?, client.clone()));
        let replicas = retry_until(timeout, || call_all_nodes(config, NODE_TIMEOUT, find_replica))?;
        let mut replicas = Vec::from_iter(replicas.into_values());
        replicas.sort_by_key(|(applied_index, _)| *applied_index);
        Ok(Self(replicas))
    }

    /// Selects for the next query the replica that retains most, among those that reach the index of the most
    /// current one within [`CATCH_UP_TIMEOUT`]. A replica removes an expired day only after it has archived it.
    fn prefer_longest_history(&mut self, partition: PartitionId) {
        let Some(&(min_index, _)) = self.0.last() else { return };
        let path = format!("/partitions/{partition}/traces");
        let mut starts =
            crate::map_concurrently(self.0.iter().enumerate(), |(position, replica)| {
                let client = replica.1.clone().with_timeout(NODE_TIMEOUT);
                (client.get_json(&path).unwrap_or(u64::MAX), Reverse(position), client)
            });
        starts.sort_by_key(|&(start_index, position, _)| (start_index, position));
        let preferred = starts.into_iter().find(|(_, Reverse(position), client)| {
            let check_index = || {
                let index = client.fetch_applied_index(partition)?;
                ensure!(index >= min_index, "applied index {index} is below {min_index}");
                Ok(())
            };
            self.0[*position].0 == min_index || retry_until(CATCH_UP_TIMEOUT, check_index).is_ok()
        });
        if let Some((_, Reverse(position), _)) = preferred {
            self.0[position..].rotate_left(1);
        }
    }

    /// Continues at another replica if one fails or exceeds `timeout`.
    pub fn post_json<T: DeserializeOwned>(
        &mut self,
        resource: (PartitionId, &str),
        query: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        loop {
            if resource.1.ends_with("traces") {
                self.prefer_longest_history(resource.0);
            }
            let (_, client) = self.0.last().context("no node answers")?;
            match client.clone().with_timeout(timeout).post_to_replica(resource, query) {
                Err(_) if self.0.len() > 1 => _ = self.0.pop(),
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    /// Starts a replica at applied index 100 that answers a trace with `start_index`, or fails if that is 1.
    fn start_replica(start_index: u64) -> (u64, AdminClient) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let mut reader = BufReader::new(&stream);
                let lines = reader.by_ref().lines().map_while(Result::ok);
                let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
                let is_query = request.starts_with("POST");
                reader.read_exact(&mut [0][..usize::from(is_query)]).unwrap();
                let status = if is_query && start_index == 1 { 503 } else { 200 };
                let body = if request.contains("/traces") { start_index } else { 100 };
                _ = write!(&stream, "HTTP/1.1 {status} OK\r\nContent-Length: 3\r\n\r\n{body:3}");
            }
        });
        (100, AdminClient::new(address, lotus_types::Secret([0; 32]), Default::default()))
    }

    #[test]
    fn traces_on_the_next_longest_history_if_the_longest_fails() {
        let mut replicas = Replicas([2, 1, 50].map(start_replica).into());

        let answer =
            replicas.post_json::<u64>((PartitionId(0), "traces"), &0, Duration::from_secs(60));

        assert_eq!(answer.unwrap(), 2);
    }
}
