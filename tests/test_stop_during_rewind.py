"""A stopped run restarts its nodes to compute its lost last step for the archive, and loses another node meanwhile."""

import signal

from cluster_harness import EXIT_RESUMABLE, get_status, run_nudge, wait_until
from test_archive_faults import preload_library
from test_reported_state import NodeProcesses
from test_unattended import lose_replica_set

FATAL_RESTART_SOURCE = """
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Once the file KILL_MARKER exists, the next incarnation dies before it has a link. */
int listen(int descriptor, int backlog) {
  if (access(getenv("KILL_MARKER"), F_OK) == 0) raise(SIGKILL);
  return syscall(SYS_listen, descriptor, backlog);
}
"""


def test_stop_archives_the_lost_step_although_a_node_dies_in_the_restart(processes, data_directory, tmp_path,
                                                                         monkeypatch):
    archive = tmp_path / "archive"
    options = "--nodes", 9, "--recompute-after", 6, "--keep-last", 2, "--archive", archive
    cluster = NodeProcesses(processes, data_directory, 9)
    cluster.start_nodes(range(8), *options)
    with monkeypatch.context() as patch:
        preload_library(FATAL_RESTART_SOURCE, tmp_path, patch)
        patch.setenv("KILL_MARKER", str(tmp_path / "marker"))
        cluster.start_nodes([8], *options)
    cluster.wait_until_running(20)
    lose_replica_set(cluster)
    wait_until(lambda: "After 6 s" in get_status(*cluster.location)["reason"], "the run pauses for lost records", 30)
    (tmp_path / "marker").touch()
    step = get_status(*cluster.location)["committed_step"]
    run_nudge("stop", *cluster.location)
    cluster.nodes.pop(8).wait_for_exit(-signal.SIGKILL)
    cluster.wait_for_exits(EXIT_RESUMABLE)
    assert get_status("--archive", archive)["committed_step"] >= step
    run_nudge("verify", "--archive", archive)
