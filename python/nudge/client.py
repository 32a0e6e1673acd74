"""Follows a run through the program's subcommands, which authenticate, verify and fail over."""

import contextlib
import fcntl
import json
import math
import os
import re
import subprocess
import tempfile
import time
import warnings
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import IO, TYPE_CHECKING, Any

import numpy as np

from nudge.cache import ClientCache
from nudge.errors import NudgeError
from nudge.mesh import MeshLayout, MeshPatch
from nudge.raw import Patch, read_raw_export
from nudge.series import Series, convert_to_dataset, parse_series

if TYPE_CHECKING:
    import xarray

PathArgument = str | os.PathLike[str]
Box = tuple[Sequence[float], Sequence[float]]
PIPE_BYTES = 1 << 20
READ_BUFFER_BYTES = 1 << 16
# Reporting takes longer than reading a small patch.
PROGRESS_INTERVAL_S = 0.05
EXIT_CODE_LINE = re.compile(r"^exit code: (\d+)$", re.MULTILINE)
ERROR_PREFIX = re.compile(r"^error: ", re.MULTILINE)
WARNING_LINE = re.compile(r"^warning: (.*)$", re.MULTILINE)


@dataclass(frozen=True)
class CommittedStep:
    step: int
    digest: str
    """32 hexadecimal digits."""


@dataclass(frozen=True)
class SavedStep:
    step: int
    is_on_nodes: bool
    is_archived: bool


class Client:
    """Reads one run, running or stopped. Methods raise NudgeError with the subcommand's message."""

    def __init__(self, directory: PathArgument | None = None, *, addresses: Sequence[str] = (),
                 secret_file: PathArgument | None = None, program: PathArgument = "nudge",
                 workload: PathArgument | None = None, overrides: Mapping[str, object] | None = None) -> None:
        """Takes either `directory`, a data directory or an archive, or `addresses` (HOST:PORT) and `secret_file`.

        `program` is `nudge` or any application that calls run_main; it need not be the run's own. Only step 0 and
        `recompute` need the run's own, its input file as `workload`, and its --set values as `overrides`.
        """
        self._program = os.fspath(program)
        self._workload_arguments = [] if workload is None else ["--workload", os.path.abspath(workload)]
        self._workload_arguments += [f"--set={key}={_format_value(value)}" for key, value in (overrides or {}).items()]
        if directory is not None and not addresses and secret_file is None:
            self._cluster_arguments = ["--data-dir", os.path.abspath(directory)]
        elif directory is None and addresses and secret_file is not None:
            address_list = addresses if isinstance(addresses, str) else ",".join(addresses)
            self._cluster_arguments = [f"--connect={address_list}", "--secret-file", os.path.abspath(secret_file)]
        else:
            raise ValueError("pass either directory, or both addresses and secret_file")
        self._cache = ClientCache(is_persistent=directory is None)
        self._environment = {"NUDGE_PRINT_EXIT_CODE": "1", "NUDGE_RESULTS_ONLY": "1",
                             "NUDGE_CLIENT_CACHE": self._cache.path}

    def get_status(self) -> dict[str, Any]:
        """Returns the object of `status --json`."""
        status: dict[str, Any] = json.loads(self._read_output("status", "--json"))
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
        with self._cache.pin_run(), self._run_subcommand("watch", *arguments) as (acknowledgements, output):
            for line in output:
                _, step, digest = line.decode().split()
                yield CommittedStep(int(step), digest)
                acknowledgements.write(b"\n")

    def list_saved_steps(self) -> list[SavedStep]:
        """Returns the steps that retention has kept, in ascending order."""
        with self._run_subcommand("list-steps") as (_, output):
            rows = [line.split() for line in output]
        return [SavedStep(int(step), b"nodes" in locations, b"archive" in locations) for step, *locations in rows]

    def read_series(self, names: Sequence[str] = (), *, first_step: int = 1, last_step: int | None = None) -> Series:
        """Returns the array "step", and one for each of `names`: by default all scalars and persistent reductions."""
        arguments = [f"--from={first_step}", *_format_repeated_option("name", names)]
        if last_step is not None:
            arguments.append(f"--to={last_step}")
        return parse_series(self._read_output("series", *arguments))

    def read_series_dataset(self, names: Sequence[str] = (), *, first_step: int = 1,
                            last_step: int | None = None) -> "xarray.Dataset":
        """As read_series, along the dimension "step". Needs xarray."""
        return convert_to_dataset(self.read_series(names, first_step=first_step, last_step=last_step))

    def read_dataset(self, step: int, *, level: int = 0, box: Box | None = None, fields: Sequence[str] = (),
                     recompute: bool = False) -> "xarray.Dataset":
        """Returns the arrays of `export --format netcdf`, in memory. Needs xarray, netCDF4 and the NetCDF library."""
        import xarray
        with tempfile.TemporaryDirectory(prefix="nudge-dataset-") as directory:
            path = os.path.join(directory, "step.nc")
            self._read_output("export", *self._format_step(step, recompute), "--format=netcdf", f"--output={path}",
                              *_format_selection(box, level, fields))
            return xarray.load_dataset(path)

    def read_patches(self, step: int, *, recompute: bool = False,
                     shard: tuple[int, int] | None = None) -> Generator[Patch, None, None]:
        """Yields the verified patches of a step in id order, and holds one at a time.

        With `recompute`, a step that is not saved is computed again. `shard` is (I, N), for part I of N, from 0.
        """
        return self._export_patches(step, recompute, _format_shard(shard))

    def read_mesh_patches(self, step: int, *, box: Box | None = None, level: int | None = None,
                          fields: Sequence[str] = (), recompute: bool = False,
                          shard: tuple[int, int] | None = None) -> Generator[MeshPatch, None, None]:
        """As read_patches, for an application of the mesh library.

        Reads only the patches of `level` that overlap `box`, a lower and an upper corner, and only their `fields`.
        """
        arguments = _format_selection(box, level, fields) + _format_shard(shard)
        with self._cache.pin_run(), contextlib.closing(self._export_patches(step, recompute, arguments)) as patches:
            layout = None
            for patch in patches:
                layout = layout or self.mesh_layout
                yield layout.decode_patch(patch)

    @property
    def mesh_layout(self) -> MeshLayout:
        """Each access asks the run, because another one may have replaced it."""
        return MeshLayout(json.loads(self._read_output("status", "--configuration")))

    def _format_step(self, step: int, recompute: bool) -> list[str]:
        return [f"--step={step}", *self._workload_arguments, *(["--recompute"] if recompute else [])]

    def _export_patches(self, step: int, recompute: bool,
                        selection_arguments: list[str]) -> Generator[Patch, None, None]:
        with self._run_subcommand("export", *self._format_step(step, recompute), "--output=/dev/stdout",
                                  *selection_arguments) as (_, output):
            report_time_s = -math.inf
            for patch in read_raw_export(output, allows_empty=bool(selection_arguments)):
                if (time_s := time.monotonic()) >= report_time_s + PROGRESS_INTERVAL_S:
                    report_time_s = time_s
                    self._cache.report_progress()
                yield patch

    def _read_output(self, name: str, *arguments: str) -> str:
        with self._run_subcommand(name, *arguments) as (_, output):
            return output.read().decode(errors="replace")

    @contextlib.contextmanager
    def _run_subcommand(self, name: str, *arguments: str) -> Iterator[tuple[IO[bytes], IO[bytes]]]:
        """Gives the stdin and stdout of the process. The caller reads stdout to its end, or the process is killed."""
        # This process keeps the read end of stdin open too, so a write after the exit cannot raise SIGPIPE.
        read_descriptor, write_descriptor = os.pipe()
        with (open(read_descriptor, "rb") as input_reader, open(write_descriptor, "wb", buffering=0) as input_writer,
              tempfile.TemporaryFile() as error_file):
            try:
                process = subprocess.Popen([self._program, name, *self._cluster_arguments, *arguments],
                                           stdin=input_reader, stdout=subprocess.PIPE, stderr=error_file,
                                           bufsize=READ_BUFFER_BYTES, env={**os.environ, **self._environment})
            except OSError as error:
                raise NudgeError(f"cannot start {self._program}: {error.strerror}; pass its path as program") from error
            with process:
                assert process.stdout
                # It fails beyond the user's quota of pipe memory, which only makes an export slower.
                with contextlib.suppress(OSError):
                    fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
                try:
                    yield input_writer, process.stdout
                except NudgeError:
                    # The output ended early. The process has the cause if it failed.
                    _check_exit_code(name, process, error_file)
                    raise
                except BaseException:
                    process.kill()
                    raise
                _check_exit_code(name, process, error_file)


def _format_repeated_option(name: str, values: Sequence[str]) -> list[str]:
    return [f"--{name}={value}" for value in ([values] if isinstance(values, str) else values)]


def _format_selection(box: Box | None, level: int | None, fields: Sequence[str]) -> list[str]:
    arguments = _format_repeated_option("field", fields)
    if box is not None:
        arguments.append("--box=" + ",".join(str(float(value)) for corner in box for value in corner))
    if level is not None:
        arguments.append(f"--level={level}")
    return arguments


def _format_shard(shard: tuple[int, int] | None) -> list[str]:
    return [] if shard is None else [f"--shard={shard[0]}/{shard[1]}"]


def _format_value(value: object) -> str:
    """TOML writes booleans in lower case."""
    return str(value).lower() if isinstance(value, (bool, np.bool_)) else str(value)


def _check_exit_code(name: str, process: subprocess.Popen[bytes], error_file: IO[bytes]) -> None:
    """Waits for the subcommand `name`, and raises NudgeError unless it is known to have succeeded.

    The warnings of a successful subcommand become RuntimeWarnings.
    """
    try:
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        exit_code = process.wait()
    except ChildProcessError:
        # SIGCHLD is ignored, or its handler has reaped the process. Popen would report the exit code 0.
        exit_code = None
    error_file.seek(0)
    errors = error_file.read().decode(errors="replace")
    if exit_code is None and (printed := EXIT_CODE_LINE.search(errors)):
        exit_code = int(printed[1])
    if exit_code != 0:
        outcome = "was terminated" if exit_code is None else f"exited with code {exit_code}"
        message = ERROR_PREFIX.split(EXIT_CODE_LINE.sub("", errors), maxsplit=1)[-1].strip()
        raise NudgeError(f"{name} {outcome}: {message}") from None
    for message in WARNING_LINE.findall(errors):
        warnings.warn(f"{name}: {message}", RuntimeWarning, stacklevel=2)
