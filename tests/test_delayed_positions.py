"""A position that the network delivers after the end of its watch does not move the consumer's successor."""

import contextlib
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster_harness import ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, LocalCluster, ProcessGroup, wait_until
from test_archive_faults import preload_library

# A client would otherwise connect to the addresses that the nodes advertise.
PORT_REDIRECTION_SOURCE = """
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int descriptor, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family != AF_INET) return syscall(SYS_connect, descriptor, address, size);
  struct sockaddr_in proxy = *(const struct sockaddr_in*)address;
  proxy.sin_port = htons(atoi(getenv("PROXY_PORT")));
  return syscall(SYS_connect, descriptor, &proxy, size);
}
"""


class DelayingProxy:
    """Forwards TCP connections to `target`. While `is_delaying`, it queues the bytes of the clients."""

    def __init__(self, target: str) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.is_delaying = False
        self.delayed_data: list[tuple[socket.socket, bytes]] = []
        self.sockets = [self.listener]
        threading.Thread(target=self.accept_clients, args=(int(target.split(":")[1]),), daemon=True).start()

    def accept_clients(self, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                self.sockets += [client, server]
                for arguments in ((client, server, True), (server, client, False)):
                    threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, is_from_client: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_from_client and self.is_delaying:
                    self.delayed_data.append((destination, data))
                else:
                    destination.sendall(data)

    def close(self) -> None:
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()


@contextlib.contextmanager
def start_watch(*arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Waits for the first step. Kills the watch at the end of the context."""
    with subprocess.Popen([str(NUDGE), "watch", "--acknowledge", *map(str, arguments)], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as watch:
        try:
            assert watch.stdout and watch.stdout.readline()
            yield watch
        finally:
            watch.kill()


@pytest.mark.parametrize("first_step", [1, 2])
def test_delayed_position_does_not_advance_the_next_watch(processes: ProcessGroup, data_directory: Path, tmp_path: Path,
                                                          monkeypatch: pytest.MonkeyPatch, first_step: int) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT)
    cluster.run.wait_for_lines(10)
    direct_arguments = cluster.get_connect_arguments(cluster.find_coordinator())
    with contextlib.closing(DelayingProxy(str(direct_arguments[1]))) as proxy:
        with contextlib.ExitStack() as stack:
            with monkeypatch.context() as context:
                preload_library(PORT_REDIRECTION_SOURCE, tmp_path, context)
                context.setenv("PROXY_PORT", str(proxy.port))
                former_watch = stack.enter_context(start_watch(*direct_arguments, "--consumer", "reader"))
            assert former_watch.stdin and former_watch.stdout
            time.sleep(0.5)  # kConsumerUpdateInterval
            former_watch.stdin.write(b"\n")
            assert former_watch.stdout.readline()
            cluster.wait_for_status(consumers={"reader": 1})
            time.sleep(0.5)
            proxy.is_delaying = True
            former_watch.stdin.write(b"\n")
            wait_until(lambda: bool(proxy.delayed_data), "position 2 is delayed")
        with start_watch(*direct_arguments, "--consumer", "reader", "--from", first_step):
            for destination, data in proxy.delayed_data:
                destination.sendall(data)
            # The log has this registration after the delayed position.
            with start_watch(*direct_arguments, "--consumer", "barrier"):
                assert cluster.get_status()["consumers"]["reader"] == first_step - 1
