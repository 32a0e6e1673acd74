"""Bad input gives an error that names the cause, a non-zero exit code and nothing on stdout."""

import socket
import stat
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import SMALL_WORKLOAD, LocalCluster, ProcessGroup, export_step, run_nudge


def get_error(*arguments: object, expected_code: int = 1) -> str:
    result = run_nudge(*arguments, expected_code=expected_code)
    assert result.stdout == ""
    return result.stderr


@pytest.fixture
def secret_file(tmp_path: Path) -> Path:
    path = tmp_path / "other-secret"
    path.write_text("a secret that no cluster of the tests has\n")
    return path


def test_bad_workload_names_key_and_line(tmp_path: Path, data_directory: Path) -> None:
    workload = tmp_path / "bad.toml"
    workload.write_text("seed = 1\n[mesh]\npatch_cellz = 8\n")
    for command in (["run", "--nodes", 3, "--data-dir", data_directory], ["reference"]):
        error = get_error(*command, workload)
        assert "patch_cellz" in error and "3" in error
    assert "missing.toml" in get_error("reference", tmp_path / "missing.toml")


@pytest.mark.parametrize("option", ["--nodes=0", "--nodes=-3", "--workers=1.5", "--cost-scale=nan", "--policy=best",
                                    "--steps=0", "--wall-time=soon", "--keep-last=0", "--unknown",
                                    "--nodes=5000", "--memory-budget-mib=0"])
def test_bad_option_is_usage_error(option: str, data_directory: Path) -> None:
    error = get_error("run", SMALL_WORKLOAD, "--data-dir", data_directory, option, expected_code=2)
    assert option.partition("=")[0] in error
    assert not data_directory.exists()


@pytest.mark.parametrize("option", ["--archive", "--report"])
def test_empty_value_is_usage_error(option: str, data_directory: Path) -> None:
    assert option in get_error("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory, option, "",
                               expected_code=2)


def test_misspelled_subcommand_is_named() -> None:
    assert "rnu" in get_error("rnu", expected_code=2)
    assert "remove-consumer" in get_error(expected_code=2)


def test_wall_time_error_shows_the_units(data_directory: Path) -> None:
    assert "90m" in get_error("run", SMALL_WORKLOAD, "--data-dir", data_directory, "--wall-time", "01:30:00",
                              expected_code=2)


def test_empty_input_file(tmp_path: Path) -> None:
    (tmp_path / "empty.toml").touch()
    assert "empty.toml is empty" in get_error("reference", tmp_path / "empty.toml")


def test_report_does_not_replace_the_input_file(tmp_path: Path) -> None:
    workload = tmp_path / "workload.toml"
    workload.write_text(SMALL_WORKLOAD.read_text())
    assert "overwrite" in get_error("reference", workload, "--report", workload)
    assert workload.read_text() == SMALL_WORKLOAD.read_text()


def test_archive_is_not_a_data_directory(secret_file: Path, data_directory: Path, processes: ProcessGroup) -> None:
    address = processes.reserve_address()
    assert "--archive must not be" in get_error("node", SMALL_WORKLOAD, "--listen", address, "--join", address,
                                                "--data-dir", data_directory, "--archive", data_directory,
                                                "--secret-file", secret_file)


def test_failed_export_keeps_the_target_of_a_link(data_directory: Path, tmp_path: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 1, "--data-dir", data_directory)
    target, link = tmp_path / "target", tmp_path / "link"
    target.write_text("an earlier export")
    link.symlink_to(target)
    assert "not committed" in get_error("export", "--data-dir", data_directory, "--step", 2, "--output", link)
    assert target.read_text() == "an earlier export"
    assert export_step(1, link, "--data-dir", data_directory) == target.read_bytes() != b"an earlier export"


def test_used_port(secret_file: Path, data_directory: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        error = get_error("node", SMALL_WORKLOAD, "--listen", address, "--join", address, "--data-dir", data_directory,
                          "--secret-file", secret_file)
    assert address in error and "in use" in error


def test_malformed_address(secret_file: Path) -> None:
    error = get_error("status", "--connect", "no-port", "--secret-file", secret_file)
    assert "HOST:PORT" in error and "secret" not in error


def test_unwritable_paths(tmp_path: Path, data_directory: Path) -> None:
    (tmp_path / "file").touch()
    unwritable = tmp_path / "file" / "child"
    assert str(unwritable) in get_error("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", unwritable)
    for option in ("--report", "--archive"):
        assert str(unwritable) in get_error("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory, option,
                                            unwritable)


def test_directory_without_run(tmp_path: Path) -> None:
    for command in ("watch", "status", "verify"):
        assert "holds no run" in get_error(command, "--data-dir", tmp_path)
        assert "No such file" in get_error(command, "--data-dir", tmp_path / "missing")


def test_running_cluster_refuses_wrong_secret_and_second_run(
        start_cluster: Callable[..., LocalCluster], processes: ProcessGroup, secret_file: Path, tmp_path: Path) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(1)
    address = cluster.nodes[0]["address"]
    assert all(node["address"].startswith("127.0.0.1:") for node in cluster.nodes)
    assert stat.S_IMODE((cluster.directory / "secret").stat().st_mode) == 0o600
    assert stat.S_IMODE(cluster.directory.stat().st_mode) == 0o700

    for command in ("status", "watch", "stop"):
        assert "secret" in get_error(command, "--connect", address, "--secret-file", secret_file)
    node = ["node", SMALL_WORKLOAD, "--listen", processes.reserve_address(), "--join", address, "--data-dir",
            tmp_path / "extra"]
    assert "secret" in get_error(*node, "--secret-file", secret_file)
    assert "secret" in get_error(*node, "--secret-file", secret_file, "--scale", 3, "--nodes", 3)
    assert "scale" in get_error(*node, "--secret-file", cluster.directory / "secret", "--scale", 4)
    assert "in use" in get_error("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", cluster.directory)
    cluster.run.wait_for_more_lines()
