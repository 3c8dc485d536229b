//! Sends a query of a partition's history to its most current replica that answers.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result};
use lotus_config::ClusterConfig;
use lotus_types::PartitionId;
use serde::{Serialize, de::DeserializeOwned};
use std::time::Duration;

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

    /// Continues at another replica if one fails or exceeds `timeout`.
    pub fn post_json<T: DeserializeOwned>(
        &mut self,
        resource: (PartitionId, &str),
        query: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        loop {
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

    /// Starts a replica at applied index 100 that answers a trace with `body`, or fails if that is 1.
    fn start_replica(body: u64) -> (u64, AdminClient) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let mut reader = BufReader::new(&stream);
                let lines = reader.by_ref().lines().map_while(Result::ok);
                lines.take_while(|line| !line.is_empty()).for_each(drop);
                reader.read_exact(&mut [0]).unwrap();
                let status = if body == 1 { 503 } else { 200 };
                _ = write!(&stream, "HTTP/1.1 {status} OK\r\nContent-Length: 3\r\n\r\n{body:3}");
            }
        });
        (100, AdminClient::new(address, lotus_types::Secret([0; 32]), Default::default()))
    }

    #[test]
    fn traces_on_the_next_replica_if_the_preferred_one_fails() {
        let mut replicas = Replicas([50, 2, 1].map(start_replica).into());

        let answer =
            replicas.post_json::<u64>((PartitionId(0), "traces"), &0, Duration::from_secs(60));

        assert_eq!(answer.unwrap(), 2);
    }
}
