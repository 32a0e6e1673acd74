"""After connection resets, the voters elect a successor while the isolated coordinator still counts as current."""

import contextlib
import os
import secrets
import socket
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster_harness import ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, TIMEOUT_S, ProcessGroup, get_status, wait_until
from test_archive_faults import preload_library

NODE_COUNT = 5
# The source address 127.0.0.(HOST_INDEX + 2) identifies the host of a process to the proxies.
SOURCE_ADDRESS_SOURCE = """
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int descriptor, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_INET && getenv("HOST_INDEX")) {
    struct sockaddr_in source = {AF_INET, 0, {htonl(INADDR_LOOPBACK + 1 + atoi(getenv("HOST_INDEX")))}};
    bind(descriptor, (struct sockaddr*)&source, sizeof source);
  }
  return syscall(SYS_connect, descriptor, address, size);
}
"""


class ProxyNetwork:
    """One TCP proxy for each host."""

    def __init__(self, target_addresses: list[str]) -> None:
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in target_addresses]
        self.addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in self.listeners]
        self.isolated_index: int | None = None
        self.endpoints: list[tuple[socket.socket, int, int]] = []  # With the host at its end, and that host's peer.
        for index, address in enumerate(target_addresses):
            threading.Thread(target=self.accept_connections, args=(index, int(address.split(":")[1])),
                             daemon=True).start()

    def is_blocked(self, first_index: int, second_index: int) -> bool:
        return (first_index == self.isolated_index) != (second_index == self.isolated_index)

    def accept_connections(self, index: int, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, (source_address, _) = self.listeners[index].accept()
                source_index = int(source_address.split(".")[3]) - 2
                server = socket.socket()
                if self.is_blocked(source_index, index) or server.connect_ex(("127.0.0.1", port)) != 0:
                    client.close()
                    server.close()
                    continue
                self.endpoints += [(client, source_index, index), (server, index, source_index)]
                for source, destination in ((client, server), (server, client)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_bytes, args=(source, destination, source_index, index),
                                     daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, *indexes: int) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.is_blocked(*indexes):
                destination.sendall(data)
            if not self.is_blocked(*indexes):
                destination.shutdown(socket.SHUT_WR)

    def isolate_host(self, isolated_index: int) -> None:
        """The other hosts see their connections to `isolated_index` end. For that host they only fall silent."""
        self.isolated_index = isolated_index
        for endpoint, index, peer_index in self.endpoints:
            if index != isolated_index and peer_index == isolated_index:
                with contextlib.suppress(OSError):
                    endpoint.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for connection in [*self.listeners, *(endpoint for endpoint, _, _ in self.endpoints)]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()


def is_listening(address: str) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0


def create_environment(host_index: int) -> dict[str, str]:
    return {**os.environ, "HOST_INDEX": str(host_index)}


@pytest.fixture
def network(processes: ProcessGroup, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[ProxyNetwork]:
    preload_library(SOURCE_ADDRESS_SOURCE, tmp_path, monkeypatch)
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    addresses = [processes.reserve_address() for _ in range(NODE_COUNT)]
    with contextlib.closing(ProxyNetwork(addresses)) as network:
        for index, address in enumerate(addresses):
            processes.start_process(
                NUDGE, "node", SMALL_WORKLOAD, "--scale", 1, "--cost-scale", 0, "--steps", ENDLESS_STEP_COUNT,
                "--nodes", NODE_COUNT, "--failure-domain", index, "--listen", address, "--advertise",
                network.addresses[index], "--join", ",".join(network.addresses), "--data-dir", tmp_path / f"n{index}",
                "--secret-file", tmp_path / "secret", environment=create_environment(index))
        wait_until(lambda: all(is_listening(address) for address in addresses), "all nodes listen")
        yield network


def test_isolated_coordinator_neither_denies_nor_omits_a_step(network: ProxyNetwork, processes: ProcessGroup,
                                                              tmp_path: Path) -> None:
    def get_cluster_arguments(*addresses: str) -> list[object]:
        return ["--connect", ",".join(addresses), "--secret-file", tmp_path / "secret"]

    def find_healthy_status() -> dict[str, Any] | None:
        status = get_status(*get_cluster_arguments(*network.addresses))
        return status if (status["state"], len(status["nodes"])) == ("running", NODE_COUNT) else None

    def count_elections() -> int:
        return sum(path.read_text().count("coordinating in term") for path in tmp_path.glob("n*/node.log"))

    processes.start_nudge("watch", *get_cluster_arguments(*network.addresses)).wait_for_lines(20)
    coordinator = network.addresses.index(wait_until(find_healthy_status, "all nodes are members")["coordinator"])
    watch = processes.start_nudge("watch", *get_cluster_arguments(network.addresses[coordinator - 1]))
    watch.wait_for_lines(60)
    election_count = count_elections()
    network.isolate_host(coordinator)
    wait_until(lambda: count_elections() > election_count, "the voters have elected a successor")
    watch.wait_for_more_lines(10)
    step = len(watch.read_lines())

    commands: list[list[object]] = [["export", "--step", step, "--output", tmp_path / "step.raw"], ["list-steps"],
                                    ["series"]]
    export, *listings = [
        processes.start_process(NUDGE, *command, *get_cluster_arguments(network.addresses[coordinator]),
                                environment=create_environment(coordinator)) for command in commands]
    export.process.wait(TIMEOUT_S)
    assert "is not committed" not in export.read_stderr()
    for listing in listings:
        listing.wait_for_exit(1)
        assert "may be stale" in listing.read_stderr()
