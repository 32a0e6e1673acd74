"""Streams the committed steps of a Nudge run, and reads their patches as NumPy arrays. See docs/guide/python.md."""

from nudge.client import Client, CommittedStep, SavedStep
from nudge.errors import NudgeError
from nudge.mesh import MeshLayout, MeshPatch
from nudge.raw import Patch, read_raw_export

__all__ = ["Client", "CommittedStep", "MeshLayout", "MeshPatch", "NudgeError", "Patch", "SavedStep", "read_raw_export"]
