"""A node dies during a drain, so that fewer than 3 members stay."""

from cluster_harness import get_status, wait_until


def test_repair_restores_three_copies_while_a_drain_cannot_complete(start_cluster, processes):
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(5)
    cluster.wait_for_status(min_copies=3)
    coordinator_index = cluster.find_coordinator()
    lost_index, draining_index, _ = (index for index in range(4) if index != coordinator_index)
    arguments = cluster.get_connect_arguments(coordinator_index)
    draining_name, lost_name = (cluster.nodes[index]["name"] for index in (draining_index, lost_index))
    drain = processes.start_nudge("drain", *arguments, draining_name)

    def list_members():
        return {node["name"]: node["is_draining"] for node in get_status(*arguments)["nodes"]}

    wait_until(lambda: drain.process.poll() is not None or list_members().get(draining_name), "the drain has begun")
    cluster.kill_nodes(lost_index)
    wait_until(lambda: lost_name not in list_members() or draining_name not in list_members(), "a member has left")
    wait_until(lambda: draining_name not in list_members() or get_status(*arguments)["min_copies"] == 3,
               "min_copies is 3, unless the drain has completed before the kill")
