#!/usr/bin/python3
"""Measures what this machine needs to copy, send and store a byte while all given cores do the same.

The data exceeds the caches. The figures are nanoseconds of one core per byte.
"""

import argparse
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from multiprocessing.synchronize import Barrier
from typing import Any

DATA_BYTES = 64 << 20
PIECE_BYTES = 256 << 10
PASS_COUNT = 4
OFFSETS = range(0, DATA_BYTES, PIECE_BYTES)


def time_passes(barrier: Barrier, process_piece: Callable[[int], object], pass_count: int = PASS_COUNT) -> float:
    barrier.wait()
    start_time = time.perf_counter()
    for _ in range(pass_count):
        for offset in OFFSETS:
            process_piece(offset)
    return 1e9 * (time.perf_counter() - start_time) / (pass_count * DATA_BYTES)


def measure_core(core: int, barrier: Barrier, data_root: str, results: Any) -> None:
    os.sched_setaffinity(0, {core})
    source, target = memoryview(bytearray(os.urandom(DATA_BYTES))), memoryview(bytearray(b"\1" * DATA_BYTES))
    with (socket.create_server(("127.0.0.1", 0)) as listener,
          socket.create_connection(listener.getsockname()) as sender,
          listener.accept()[0] as receiver, tempfile.TemporaryFile(dir=data_root) as file):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def copy_piece(offset: int) -> None:
            target[offset:offset + PIECE_BYTES] = source[offset:offset + PIECE_BYTES]

        def transfer_piece(offset: int) -> None:
            end = offset + PIECE_BYTES
            while offset < end:
                sent_end = offset + sender.send(source[offset:end], socket.MSG_DONTWAIT)
                offset += receiver.recv_into(target[offset:sent_end], 0, socket.MSG_WAITALL)

        def write_piece(offset: int) -> None:
            os.pwrite(file.fileno(), source[offset:offset + PIECE_BYTES], offset)

        results.put({"copy": time_passes(barrier, copy_piece),
                     "send and receive over loopback TCP": time_passes(barrier, transfer_piece),
                     "write to a new file": time_passes(barrier, write_piece, 1),
                     "overwrite a file": time_passes(barrier, write_piece)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=30)
    parser.add_argument("--data-root", default="/dev/shm", help="where the files are written, without a sync")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))[:options.cores]
    barrier = multiprocessing.Barrier(len(cores))
    results: Any = multiprocessing.Queue()
    for core in cores:
        multiprocessing.Process(target=measure_core, args=(core, barrier, options.data_root, results)).start()
    times_by_core = [results.get(timeout=600) for _ in cores]
    for name in times_by_core[0]:
        print(f"{name}: {statistics.mean(times[name] for times in times_by_core):.2f} ns")


if __name__ == "__main__":
    main()
