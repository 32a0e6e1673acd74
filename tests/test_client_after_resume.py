"""A client with the addresses of a former job does not take that job's end for the end of the run."""

import contextlib

import pytest

from cluster_harness import NUDGE
import nudge


@pytest.mark.parametrize("is_resumed", [False, True])
def test_client_does_not_report_a_resumed_run_as_finished(start_cluster, tmp_path, is_resumed):
    options = ["--archive", tmp_path / "archive", "--cost-scale", 5]
    cluster = start_cluster(3, *options)
    cluster.run.wait_for_lines(2)
    _, addresses, _, secret_file = cluster.get_connect_arguments()
    client = nudge.Client(addresses=addresses, secret_file=secret_file, program=NUDGE)
    client.get_status()
    cluster.run.wait_for_more_lines(5)
    acknowledged_step = len(cluster.stop_run())
    if is_resumed:
        acknowledged_step += 5
        start_cluster(3, *options).run.wait_for_lines(acknowledged_step)
    # An error is a correct answer for a cluster that the client cannot reach.
    with contextlib.suppress(nudge.NudgeError):
        status = client.get_status()
        assert status["state"] != "finished" or status["committed_step"] >= acknowledged_step
    with contextlib.suppress(nudge.NudgeError):
        assert client.read_series()["step"][-1] >= acknowledged_step
