"""G2, G6: if the replicas of some partitions stop, those wait and the other partitions trade.

In a new cluster of nine nodes, each third of the partitions has three nodes of its own. All nodes but the last third,
which has no vote in the control group, are killed. With --control only the three of another partition are.
"""

from support.harness import IS_CONTROL, LOGOUT, Cluster, require_condition, run_reproduction

ACCEPTANCE_TIMEOUT = 5


def reproduce_bug():
    with Cluster(9, 18) as cluster:
        cluster.start_cluster()
        voters = cluster.fetch_status()["layout"]["placement"]["voters"]
        survivors = next(nodes for nodes in voters if 8 in nodes)
        others = [nodes for nodes in voters if not set(nodes) & set(survivors)]
        require_condition(others, "every partition shares a node with the survivors")
        failed_nodes = sorted(others[0] if IS_CONTROL else set(cluster.processes) - set(survivors))
        unaffected = {
            partition for partition, nodes in enumerate(voters) if set(nodes) == set(survivors)
        }
        for node in failed_nodes:
            cluster.stop_node(node)
        cluster.measure_acceptance_delays(survivors[0], 11, 2)
        trading = set()
        for node in survivors:
            trading |= (
                unaffected
                & cluster.measure_acceptance_delays(node, node + 1, ACCEPTANCE_TIMEOUT).keys()
            )
        frames = cluster.log_in(survivors[0], 10).receive_frames(2)
        print(
            cluster.run_command("status").stdout,
            [block[11:] for template, block in frames if template == LOGOUT],
        )
        return trading == unaffected, (
            f"expected the {len(unaffected)} partitions with three healthy replicas to accept "
            f"orders after nodes {failed_nodes} were killed; got {len(trading)}"
        )


run_reproduction(reproduce_bug)
