"""Makes the syncs of chosen files hang in real processes."""

from pathlib import Path

import pytest

from test_archive_faults import preload_library

BLOCKING_SYNC_SOURCE = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_blocked(const char* path) {
  char substring[4096] = {0};
  return readlink(getenv("BLOCKING_LINK"), substring, sizeof substring - 1) > 0 && strstr(path, substring);
}
int fdatasync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  while (readlink(link, path, sizeof path - 1) > 0 && is_blocked(path)) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}
"""


def install_sync_blocker(output_directory: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Returns the path of a symbolic link. While it exists, syncs hang for the paths that contain its target."""
    preload_library(BLOCKING_SYNC_SOURCE, output_directory, monkeypatch)
    link = output_directory / "blocking-link"
    monkeypatch.setenv("BLOCKING_LINK", str(link))
    return link
