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
# The id and the size of the descriptor.
PATCH_HEADER = struct.Struct("<QQ")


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
    header = stream.read(PATCH_HEADER.size)
    if not header and not allows_empty:
        raise NudgeError("the raw export is empty, but every step has at least one patch")
    while header:
        patch_id, descriptor_size = PATCH_HEADER.unpack(_complete_bytes(stream, header, PATCH_HEADER.size))
        descriptor_and_count = _read_bytes(stream, descriptor_size + 8)
        block_count = int.from_bytes(descriptor_and_count[-8:], "little")
        block_sizes = struct.iter_unpack("<Q", _read_bytes(stream, 8 * block_count))
        yield Patch(patch_id, descriptor_and_count[:-8], [_read_block(stream, size) for (size,) in block_sizes])
        header = stream.read(PATCH_HEADER.size)


def _read_bytes(stream: IO[bytes], size_bytes: int) -> bytes:
    return _complete_bytes(stream, stream.read(min(size_bytes, MAX_READ_BYTES)), size_bytes)


def _read_block(stream: IO[bytes], size_bytes: int) -> npt.NDArray[np.uint8]:
    block = np.empty(min(size_bytes, MAX_READ_BYTES), np.uint8)
    read_bytes = stream.readinto(block) if size_bytes else 0  # type: ignore[attr-defined]
    if read_bytes == size_bytes:
        return block
    return np.frombuffer(_append_pieces(stream, bytearray(block.data[:read_bytes]), size_bytes), np.uint8)


def _complete_bytes(stream: IO[bytes], data: bytes, size_bytes: int) -> bytes:
    return data if len(data) == size_bytes else bytes(_append_pieces(stream, bytearray(data), size_bytes))


def _append_pieces(stream: IO[bytes], data: bytearray, size_bytes: int) -> bytearray:
    while len(data) < size_bytes:
        piece = stream.read(min(size_bytes - len(data), MAX_READ_BYTES))
        if not piece:
            raise NudgeError(f"the raw export is truncated: {size_bytes} bytes are needed and {len(data)} remain")
        data += piece
    return data
