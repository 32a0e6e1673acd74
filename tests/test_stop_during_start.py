"""A stop signal ends `run` also if it arrives while the nodes are being started."""

import signal
import subprocess

from cluster_harness import EXIT_RESUMABLE, SMALL_WORKLOAD, LocalCluster

# A child of `run` gets no CPU time between its fork and execv until a signal interrupts it.
DELAYED_EXEC_SOURCE = """
#include <unistd.h>
extern char** environ;
int execv(const char* path, char* const argv[]) {
  sleep(30);
  return execve(path, argv, environ);
}
"""


def test_stop_signal_reaches_a_node_between_its_fork_and_exec(processes, tmp_path, monkeypatch):
    library = tmp_path / "delayed_exec.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=DELAYED_EXEC_SOURCE, text=True,
                   check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    cluster = LocalCluster(processes, tmp_path / "cluster", SMALL_WORKLOAD, 3, "--steps", 100000)
    cluster.run.process.send_signal(signal.SIGTERM)
    cluster.run.wait_for_exit(EXIT_RESUMABLE)
