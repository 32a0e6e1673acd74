"""Whoever reaches the port of `metrics` or `dashboard` can make it use only a bounded amount of memory."""

import contextlib
import re
import socket
import urllib.request

import pytest

from cluster_harness import SMALL_WORKLOAD, TIMEOUT_S, read_peak_memory_bytes, run_nudge

BLOCK_BYTES = 1 << 16
BLOCK_COUNT = 1024
# The start of a request, and the block that follows it repeatedly.
ENDLESS_REQUESTS = [
    (b"GET /", b"x" * BLOCK_BYTES),
    (b"GET / HTTP/1.1\r\n", (b"name: " + b"x" * 120 + b"\r\n") * (BLOCK_BYTES // 128)),
    (b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", b"%x\r\n%s\r\n" % (BLOCK_BYTES, b"x" * BLOCK_BYTES)),
]


@pytest.mark.parametrize("command", [["metrics", "--listen", "127.0.0.1:0"], ["dashboard"]])
def test_large_requests_are_not_buffered(processes, data_directory, command):
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 3, "--data-dir", data_directory)
    server = processes.start_nudge(*command, "--data-dir", data_directory)
    server.wait_for_stderr("serving ")
    url, port = re.search(r"(http://127\.0\.0\.1:(\d+)\S*)", server.read_stderr()).groups()
    initial_bytes = read_peak_memory_bytes(server.process.pid)
    for prefix, block in ENDLESS_REQUESTS:
        with (socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as connection,
              contextlib.suppress(ConnectionError)):
            connection.sendall(prefix)
            for _ in range(BLOCK_COUNT):
                connection.sendall(block)
    assert read_peak_memory_bytes(server.process.pid) - initial_bytes < BLOCK_COUNT * BLOCK_BYTES // 8

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(url, timeout=TIMEOUT_S).status == 200
    with pytest.raises(urllib.error.HTTPError, match="416"):
        opener.open(urllib.request.Request(url, headers={"Range": "bytes=0-,0-,0-"}), timeout=TIMEOUT_S)
