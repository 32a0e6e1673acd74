"""A short run of the soak benchmark. It checks answers and measures nothing."""

import subprocess
from pathlib import Path

from cluster_harness import NUDGE, REPOSITORY, TIMEOUT_S


def test_campaign_survives_kills_and_every_job_ending(tmp_path: Path) -> None:
    result = subprocess.run([REPOSITORY / "benchmarks/soak.py", "--steps", "4000", "--jobs", "4", "--kills", "1",
                             "--keep-every", "100", "--program", NUDGE, "--scratch-dir", tmp_path],
                            capture_output=True, text=True, timeout=3 * TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    assert "all 4000 digests equal the reference's" in result.stdout
