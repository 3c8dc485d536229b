"""G2, G6: if the replicas of some partitions stop, those wait and the other partitions trade.

In a new cluster of six nodes, half of the partitions are on nodes 0, 1 and 2, and the others on nodes 3, 4 and 5. The three
replicas of partition 0 are killed. With --control only two of them are.
"""

from support.harness import IS_CONTROL, LOGOUT, Cluster, require_condition, run_reproduction

ACCEPTANCE_TIMEOUT = 5


def reproduce_bug():
    with Cluster(6, 24) as cluster:
        cluster.start_cluster()
        voters = cluster.fetch_status()["layout"]["placement"]["voters"]
        failed_nodes = sorted(voters[0])[: 2 if IS_CONTROL else 3]
        unaffected = {
            partition for partition, nodes in enumerate(voters) if not set(nodes) & set(voters[0])
        }
        require_condition(unaffected, "every partition shares a node with partition 0")
        for node in failed_nodes:
            cluster.stop_node(node)
        cluster.measure_acceptance_delays(min(cluster.processes), 9, 2)
        trading = set()
        for node in cluster.processes:
            trading |= (
                unaffected
                & cluster.measure_acceptance_delays(node, node + 1, ACCEPTANCE_TIMEOUT).keys()
            )
        frames = cluster.log_in(max(cluster.processes), 10).receive_frames(2)
        print(
            cluster.run_command("status").stdout,
            [block[11:] for template, block in frames if template == LOGOUT],
        )
        return trading == unaffected, (
            f"expected the {len(unaffected)} partitions with three healthy replicas to accept "
            f"orders after nodes {failed_nodes} were killed; got {len(trading)}"
        )


run_reproduction(reproduce_bug)
