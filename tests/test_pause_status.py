"""Every node of a cluster that is too small shows the pause."""

from cluster_harness import BINARY_DIRECTORY, run_program


def test_node_shows_the_pause_just_after_it_reaches_the_other_survivor():
    run_program(BINARY_DIRECTORY / "fault_campaign", "--late-nodes", "--stalls", "--first-seed", 210040, "--seeds", 1)
