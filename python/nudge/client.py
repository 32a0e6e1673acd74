"""Follows a run through the subcommands `status`, `watch` and `export`, which authenticate, verify and fail over."""

import contextlib
import functools
import json
import os
import subprocess
import tempfile
from collections.abc import Generator, Iterator, Sequence
from dataclasses import dataclass
from typing import IO, Any

from nudge.errors import NudgeError
from nudge.mesh import MeshLayout, MeshPatch
from nudge.raw import Patch, read_raw_export

PathArgument = str | os.PathLike[str]


@dataclass(frozen=True)
class CommittedStep:
    step: int
    digest: str
    """32 hexadecimal digits."""


class Client:
    """Reads one run, running or stopped. Methods raise NudgeError with the subcommand's message."""

    def __init__(self, directory: PathArgument | None = None, *, addresses: Sequence[str] = (),
                 secret_file: PathArgument | None = None, program: PathArgument = "nudge") -> None:
        """Takes either `directory`, a data directory or an archive, or `addresses` (HOST:PORT) and `secret_file`.

        `program` is `nudge` or any application that calls run_main; it need not be the run's own.
        """
        self._program = os.fspath(program)
        if directory is not None and not addresses and secret_file is None:
            self._cluster_arguments = ["--data-dir", os.path.abspath(directory)]
        elif directory is None and addresses and secret_file is not None:
            address_list = addresses if isinstance(addresses, str) else ",".join(addresses)
            self._cluster_arguments = [f"--connect={address_list}", "--secret-file", os.path.abspath(secret_file)]
        else:
            raise ValueError("pass either directory, or both addresses and secret_file")

    def get_status(self) -> dict[str, Any]:
        """Returns the object of `status --json`."""
        with self._run_subcommand("status", "--json") as (_, output):
            text = output.read()
        status: dict[str, Any] = json.loads(text)
        return status

    def watch_steps(self, first_step: int | None = None, *,
                    consumer: str | None = None) -> Generator[CommittedStep, None, None]:
        """Yields the committed steps in order, without gaps or repeats, until the run has finished or stopped.

        With `consumer`, retention keeps each step until the caller asks for the next one, and `first_step` defaults to
        the step after the last that this consumer has read. After a restart it may see its last steps again.
        """
        arguments = ["--acknowledge"]
        if first_step is not None:
            arguments.append(f"--from={first_step}")
        if consumer is not None:
            arguments.append(f"--consumer={consumer}")
        with self._run_subcommand("watch", *arguments) as (acknowledgements, output):
            for line in output:
                _, step, digest = line.decode().split()
                yield CommittedStep(int(step), digest)
                # The exit code reports the cause.
                with contextlib.suppress(BrokenPipeError):
                    os.write(acknowledgements.fileno(), b"\n")

    def read_patches(self, step: int) -> Generator[Patch, None, None]:
        """Yields the verified patches of a saved step in id order, and holds one at a time."""
        with self._run_subcommand("export", f"--step={step}", "--output=/dev/stdout") as (_, output):
            yield from read_raw_export(output)

    def read_mesh_patches(self, step: int) -> Generator[MeshPatch, None, None]:
        """As read_patches, for an application of the mesh library."""
        with contextlib.closing(self.read_patches(step)) as patches:
            for patch in patches:
                yield self.mesh_layout.decode_patch(patch)

    @functools.cached_property
    def mesh_layout(self) -> MeshLayout:
        return MeshLayout(self.get_status()["configuration"])

    @contextlib.contextmanager
    def _run_subcommand(self, name: str, *arguments: str) -> Iterator[tuple[IO[bytes], IO[bytes]]]:
        """Gives the stdin and stdout of the process. The caller reads stdout to its end, or the process is killed."""
        with tempfile.TemporaryFile() as error_file:
            try:
                process = subprocess.Popen([self._program, name, *self._cluster_arguments, *arguments],
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=error_file)
            except OSError as error:
                raise NudgeError(f"cannot start {self._program}: {error.strerror}; pass its path as program") from error
            with process:
                assert process.stdin and process.stdout
                try:
                    yield process.stdin, process.stdout
                except NudgeError:
                    # The output ended inside a patch. The process has the cause if it failed.
                    if process.wait() == 0:
                        raise
                except BaseException:
                    process.kill()
                    raise
            if process.returncode != 0:
                error_file.seek(0)
                message = error_file.read().decode(errors="replace").rpartition("error: ")[2].strip()
                raise NudgeError(f"{name} exited with code {process.returncode}: {message}")
