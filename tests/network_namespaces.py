"""An isolated network of test hosts on this machine, with silent packet loss between chosen hosts."""

import os
import subprocess

import pytest

PREFIX_LENGTH = 24
UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"


def require_namespaces() -> None:
    """Skips the test where the kernel refuses user namespaces, as in a chroot or most containers. CI never skips."""
    result = subprocess.run(["unshare", "--user", "--map-root-user", "--net", "true"], capture_output=True, text=True)
    if result.returncode != 0:
        end_test = pytest.fail if os.environ.get("NUDGE_REQUIRE_NAMESPACES") else pytest.skip
        end_test(f"needs user and network namespaces: {result.stderr.strip()}")


class Namespace:
    """A network namespace that lives until `close`, or until this process ends. It needs no privileges."""

    def __init__(self, parent: "Namespace | None" = None, has_user_namespace: bool = True) -> None:
        self.has_user_namespace = parent.has_user_namespace if parent else has_user_namespace
        prefix = [*parent.get_command_prefix(), "unshare"] if parent else ["unshare"]
        if self.has_user_namespace and not parent:
            prefix += ["--user", "--map-root-user"]
        self.holder = subprocess.Popen([*prefix, "--net", "sh", "-c", "echo ready; exec cat"], stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE, text=True)
        assert self.holder.stdout and self.holder.stdout.readline() == "ready\n", "cannot create a network namespace"

    def get_command_prefix(self) -> list[str]:
        user_options = ["--user", "--preserve-credentials"] if self.has_user_namespace else []
        return ["nsenter", "--target", str(self.holder.pid), "--net", *user_options]

    def run_ip_commands(self, *commands: str) -> None:
        subprocess.run([*self.get_command_prefix(), "/bin/ip", "-batch", "-"], input="\n".join(commands) + "\n",
                       text=True, check=True)

    def close(self) -> None:
        self.holder.kill()
        self.holder.communicate()


class IsolatedNetwork:
    """`host_count` hosts on a bridge. Clients run in the bridge's namespace. No route leads outside."""

    def __init__(self, host_count: int, has_user_namespace: bool = True) -> None:
        require_namespaces()
        self.bridge = Namespace(has_user_namespace=has_user_namespace)
        self.hosts = [Namespace(self.bridge) for _ in range(host_count)]
        self.blocked_directions: set[tuple[int, int]] = set()
        self.bridge.run_ip_commands("link add bridge0 up type bridge",
                                    f"address add {self.get_ip_address(host_count)}/{PREFIX_LENGTH} dev bridge0")
        for index, host in enumerate(self.hosts):
            self.bridge.run_ip_commands(f"link add port{index} type veth peer name eth0 netns {host.holder.pid}",
                                        f"link set port{index} master bridge0 up")
            host.run_ip_commands("link set lo up", "link set eth0 up",
                                 f"address add {self.get_ip_address(index)}/{PREFIX_LENGTH} dev eth0")

    @staticmethod
    def get_ip_address(index: int) -> str:
        return f"10.213.0.{index + 1}"

    def block_direction(self, source: int, destination: int) -> None:
        """Drops the packets without any error at the sender, by addressing them to an unused MAC address."""
        self.hosts[source].run_ip_commands(
            f"neighbour replace {self.get_ip_address(destination)} lladdr {UNUSED_MAC_ADDRESS} dev eth0 nud permanent")
        self.blocked_directions.add((source, destination))

    def partition(self, first_side: list[int], second_side: list[int], is_one_way: bool = False) -> None:
        for first in first_side:
            for second in second_side:
                self.block_direction(first, second)
                if not is_one_way:
                    self.block_direction(second, first)

    def heal(self) -> None:
        for source, destination in self.blocked_directions:
            self.hosts[source].run_ip_commands(f"neighbour delete {self.get_ip_address(destination)} dev eth0")
        self.blocked_directions.clear()

    def close(self) -> None:
        for namespace in [*self.hosts, self.bridge]:
            namespace.close()
