"""The file through which the subcommands of one Client share the run, its members and the reader's progress."""

import contextlib
import fcntl
import os
import shutil
import tempfile
import weakref
from collections.abc import Iterator
from pathlib import Path


class ClientCache:
    """Keeps its state in the file system, so that forked and pickled copies share it."""

    def __init__(self, is_persistent: bool) -> None:
        """Unless `is_persistent`, subcommands can write `path` only during pin_run."""
        self._is_persistent = is_persistent
        self._root_directory = tempfile.mkdtemp(prefix="nudge-client-")
        weakref.finalize(self, _remove_cache_directory, self._root_directory, os.getpid())
        self._run_directory = os.path.join(self._root_directory, "run")
        self.path = os.path.join(self._run_directory, "cache.json")
        if is_persistent:
            os.mkdir(self._run_directory)

    @contextlib.contextmanager
    def pin_run(self) -> Iterator[None]:
        """Keeps all subcommands with one run, until the last of overlapping contexts has ended."""
        os.makedirs(self._root_directory, 0o700, exist_ok=True)
        descriptor = os.open(self._root_directory, os.O_RDONLY)
        try:
            _try_lock(descriptor, fcntl.LOCK_SH)
            os.makedirs(self._run_directory, exist_ok=True)
            yield
        finally:
            if not self._is_persistent and _try_lock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB):
                shutil.rmtree(self._run_directory, ignore_errors=True)
            # A forked child's copy of the descriptor would keep the lock.
            _try_lock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)

    def report_progress(self) -> None:
        """Makes a `watch` that awaits an acknowledgement renew its session."""
        with contextlib.suppress(OSError):
            Path(self.path + ".progress").touch()


def _try_lock(descriptor: int, operation: int) -> bool:
    """Also returns False on a file system without locks."""
    try:
        fcntl.flock(descriptor, operation)
    except OSError:
        return False
    return True


def _remove_cache_directory(directory: str, owner_pid: int) -> None:
    """A forked child leaves the directory to its parent."""
    if os.getpid() == owner_pid:
        shutil.rmtree(directory, ignore_errors=True)
