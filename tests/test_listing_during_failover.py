"""A listing that reaches the surviving nodes should outlast the election of a new coordinator."""

import time

import pytest


@pytest.mark.xfail(strict=False, reason="a listing fails if the coordinator is lost while the client confirms it")
def test_listings_survive_the_death_of_the_coordinator(start_cluster, processes):
    cluster = start_cluster(5)
    cluster.run.wait_for_lines(5)
    coordinator = cluster.find_coordinator()
    # The starts are staggered, so that some clients are between two polls of the coordinator when it dies.
    listings = []
    for command in ["list-steps", "series"] * 10:
        listings.append(processes.start_nudge(command, *cluster.get_connect_arguments()))
        time.sleep(0.04)
    cluster.kill_nodes(coordinator)
    for listing in listings:
        listing.wait_for_exit()
