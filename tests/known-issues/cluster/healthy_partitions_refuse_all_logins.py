"""G2, G6: if the replicas of some partitions stop, those wait and the other partitions trade.

In a new cluster of nine nodes, each third of the partitions has three nodes of its own. All nodes but the replicas of
partition 0 are killed. With --control only the three of another partition are.
"""

from support.harness import IS_CONTROL, LOGOUT, Cluster, require_condition, run_reproduction

ACCEPTANCE_TIMEOUT = 5


def reproduce_bug():
    with Cluster(9, 18) as cluster:
        cluster.start_cluster()
        voters = cluster.fetch_status()["layout"]["placement"]["voters"]
        others = [nodes for nodes in voters if not set(nodes) & set(voters[0])]
        require_condition(others, "every partition shares a node with partition 0")
        failed_nodes = sorted(others[0] if IS_CONTROL else set(cluster.processes) - set(voters[0]))
        unaffected = {
            partition for partition, nodes in enumerate(voters) if set(nodes) == set(voters[0])
        }
        for node in failed_nodes:
            cluster.stop_node(node)
        cluster.measure_acceptance_delays(voters[0][0], 11, 2)
        trading = set()
        for node in voters[0]:
            trading |= (
                unaffected
                & cluster.measure_acceptance_delays(node, node + 1, ACCEPTANCE_TIMEOUT).keys()
            )
        frames = cluster.log_in(voters[0][0], 10).receive_frames(2)
        print(
            cluster.run_command("status").stdout,
            [block[11:] for template, block in frames if template == LOGOUT],
        )
        return trading == unaffected, (
            f"expected the {len(unaffected)} partitions with three healthy replicas to accept "
            f"orders after nodes {failed_nodes} were killed; got {len(trading)}"
        )


run_reproduction(reproduce_bug)
