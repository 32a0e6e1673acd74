"""Decodes the output of `export --format raw`."""

import io
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO, cast

import numpy as np
import numpy.typing as npt

from nudge.errors import NudgeError

# Larger sizes are read in pieces, so that a damaged size field cannot cause a huge allocation.
MAX_FIRST_READ_BYTES = 1 << 24


@dataclass(frozen=True, eq=False)
class Patch:
    """The stored state of one patch of any application."""

    id: int
    descriptor: bytes
    blocks: list[npt.NDArray[np.uint8]]
    """By block id, without trailing empty blocks. `blocks[i].view(np.float64)` gives a block's doubles."""


def read_raw_export(stream: IO[bytes], *, allows_empty: bool = False) -> Iterator[Patch]:
    """Yields the patches in id order, and holds one at a time.

    Raises NudgeError if `stream` is truncated, or empty without `allows_empty`, which suits a --box or --level.
    """
    first_byte = stream.read(1)
    if not first_byte and not allows_empty:
        raise NudgeError("the raw export is empty, but every step has at least one patch")
    while first_byte:
        patch_id, descriptor_size = struct.unpack("<QQ", first_byte + _read_exactly(stream, 15).tobytes())
        descriptor = _read_exactly(stream, descriptor_size).tobytes()
        (block_count,) = struct.unpack("<Q", _read_exactly(stream, 8).data)
        block_sizes = _read_exactly(stream, 8 * block_count).view("<u8").tolist()
        blocks = [_read_exactly(stream, size) for size in block_sizes]
        yield Patch(patch_id, descriptor, blocks)
        first_byte = stream.read(1)


def _read_exactly(stream: IO[bytes], size_bytes: int) -> npt.NDArray[np.uint8]:
    data = np.empty(min(size_bytes, MAX_FIRST_READ_BYTES), np.uint8)
    read_bytes = 0
    while read_bytes < size_bytes:
        if read_bytes == data.size:
            data.resize(min(size_bytes, 2 * data.size), refcheck=False)
        piece_bytes = cast(io.BufferedIOBase, stream).readinto(data[read_bytes:].data)
        if not piece_bytes:
            raise NudgeError(f"the raw export is truncated: {size_bytes} bytes are needed and {read_bytes} remain")
        read_bytes += piece_bytes
    return data
