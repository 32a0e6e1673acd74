"""Interprets the patches of the mesh library. docs/reference/mesh-formats.md gives the stored layout."""

import re
import struct
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from nudge.errors import NudgeError
from nudge.raw import Patch

DESCRIPTOR_VERSION = 1
# The level, the position and the scalar count.
DESCRIPTOR_HEADER = struct.Struct("<4x i 3i B 51x")
ID_COUNTER_BYTES = 8


@dataclass(frozen=True, eq=False)
class MeshPatch:
    """One leaf of the mesh. Tuples have one element per axis, x first."""

    id: int
    level: int
    position: tuple[int, ...]
    """In patches of this level."""
    lower: tuple[float, ...]
    """The coordinates of the lower corner."""
    cell_size: tuple[float, ...]
    fields: dict[str, npt.NDArray[np.float64]]
    """Indexed [component, x, y] or [component, x, y, z]. A face field has one more element along its axis."""
    scalars: dict[str, float]
    payload: npt.NDArray[np.uint8]
    particles: dict[str, npt.NDArray[np.void]]
    """By species, a structured array with the members "position" and "id", and the attributes."""


class MeshLayout:
    """What the configuration of a run says about its patches."""

    def __init__(self, configuration: Mapping[str, str]) -> None:
        """`configuration` is that of `status --json`. Raises NudgeError if it is not of a mesh simulation."""
        version = configuration.get("amr.descriptor_version")
        if version is None:
            raise NudgeError("the run does not use the mesh library; read its raw blocks with read_patches")
        if version != str(DESCRIPTOR_VERSION):
            raise NudgeError(f"the run has mesh descriptors of version {version}, expected {DESCRIPTOR_VERSION}")
        self.root_patches = tuple(map(int, configuration["amr.root_patches"].split()))
        cell_counts = tuple(map(int, configuration["amr.patch_cells"].split()))
        self.patch_cells = cell_counts[0]
        self.patch_shape = cell_counts if len(cell_counts) > 1 else cell_counts * len(self.root_patches)
        refined_flags = configuration.get("amr.refined_axes", "1 1 1").split()
        self.refined_axes = tuple(flag == "1" for flag in refined_flags[:len(self.root_patches)])
        self.lower = tuple(map(float, configuration["amr.lower"].split()))
        self.upper = tuple(map(float, configuration["amr.upper"].split()))
        self._scalar_names = _find_names(configuration, "scalar")
        self._field_names = _find_names(configuration, "field")
        self._field_shapes = {index: self._compute_shape(configuration, index) for index in self._field_names}
        self._axes = (0, *range(len(self.root_patches), 0, -1))
        self._cell_sizes: dict[int, tuple[float, ...]] = {}
        self._species = {block: (name, _create_particle_type(configuration, block))
                         for block, name in _find_names(configuration, "particles").items()}

    def decode_patch(self, patch: Patch) -> MeshPatch:
        """The arrays share their memory with the blocks of `patch`."""
        level, *position, scalar_count = DESCRIPTOR_HEADER.unpack_from(patch.descriptor)
        position = position[:len(self.root_patches)]
        scalars = struct.unpack_from(f"<{scalar_count}d", patch.descriptor, DESCRIPTOR_HEADER.size)
        cell_size = self._cell_sizes.get(level) or self._cell_sizes.setdefault(level, self._compute_cell_size(level))
        return MeshPatch(
            id=patch.id,
            level=level,
            position=tuple(position),
            lower=tuple([lower + index * count * size
                         for lower, index, count, size in zip(self.lower, position, self.patch_shape, cell_size)]),
            cell_size=cell_size,
            fields={name: patch.blocks[1 + index].view("<f8").reshape(self._field_shapes[index]).transpose(self._axes)
                    for index, name in self._field_names.items()
                    if 1 + index < len(patch.blocks) and patch.blocks[1 + index].size},
            scalars={name: scalars[index] for index, name in self._scalar_names.items()},
            payload=patch.blocks[0] if patch.blocks else np.empty(0, np.uint8),
            particles={name: patch.blocks[block][:-ID_COUNTER_BYTES].view(particle_type)
                       for block, (name, particle_type) in self._species.items()
                       if block < len(patch.blocks) and patch.blocks[block].size},
        )

    def _compute_cell_size(self, level: int) -> tuple[float, ...]:
        return tuple((upper - lower) / (root_count * cell_count << level * is_refined)
                     for lower, upper, root_count, cell_count, is_refined
                     in zip(self.lower, self.upper, self.root_patches, self.patch_shape, self.refined_axes))

    def _compute_shape(self, configuration: Mapping[str, str], index: int) -> tuple[int, ...]:
        """Returns the extents of field `index`, the slowest first."""
        face_axis = int(configuration[f"amr.field.{index}.face_axis"])
        extents = (cell_count + (axis == face_axis) for axis, cell_count in enumerate(self.patch_shape))
        return (*extents, int(configuration[f"amr.field.{index}.component_count"]))[::-1]


def _create_particle_type(configuration: Mapping[str, str], block: int) -> np.dtype[np.void]:
    members = [word.split(":") for word in configuration[f"amr.particles.{block}.members"].split()]
    return np.dtype({"names": [name for name, _, _, _ in members],
                     "formats": [f"<{kind}" if count == "1" else f"({count},)<{kind}" for _, kind, count, _ in members],
                     "offsets": [int(offset) for _, _, _, offset in members],
                     "itemsize": int(configuration[f"amr.particles.{block}.size_bytes"])})


def _find_names(configuration: Mapping[str, str], kind: str) -> dict[int, str]:
    """Returns the names of the fields, species or scalars, in the order of their indexes."""
    matches = ((re.fullmatch(rf"amr\.{kind}\.(\d+)\.name", key), name) for key, name in configuration.items())
    return dict(sorted((int(match[1]), name) for match, name in matches if match))
