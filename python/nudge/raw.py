"""Decodes the output of `export --format raw`."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO

import numpy as np
import numpy.typing as npt

from nudge.errors import NudgeError

# Larger sizes are read in pieces, so that a damaged size field cannot cause a huge allocation.
MAX_READ_BYTES = 1 << 24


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
        patch_id, descriptor_size = struct.unpack("<QQ", first_byte + _read_exactly(stream, 15))
        descriptor_and_count = _read_exactly(stream, descriptor_size + 8)
        (block_count,) = struct.unpack_from("<Q", descriptor_and_count, descriptor_size)
        block_sizes = struct.iter_unpack("<Q", _read_exactly(stream, 8 * block_count))
        blocks = [np.frombuffer(_read_exactly(stream, size), np.uint8) for (size,) in block_sizes]
        yield Patch(patch_id, bytes(descriptor_and_count[:-8]), blocks)
        first_byte = stream.read(1)


def _read_exactly(stream: IO[bytes], size_bytes: int) -> bytearray:
    data = bytearray(min(size_bytes, MAX_READ_BYTES))
    del data[stream.readinto(data):]  # type: ignore[attr-defined]
    while len(data) < size_bytes:
        piece = stream.read(min(size_bytes - len(data), MAX_READ_BYTES))
        if not piece:
            raise NudgeError(f"the raw export is truncated: {size_bytes} bytes are needed and {len(data)} remain")
        data += piece
    return data
