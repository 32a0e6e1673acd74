"""Each command must use exactly the directories that its arguments name."""

import shutil

from cluster_harness import SMALL_WORKLOAD, run_nudge

RUN_ARGUMENTS = ["run", SMALL_WORKLOAD, "--scale", 3, "--cost-scale", 0]


def test_archive_path_leaves_a_symbolic_link_as_the_kernel_does(data_directory, tmp_path):
    (tmp_path / "project/inputs").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "project/inputs")
    archive = tmp_path / "link/../archive"
    run_nudge(*RUN_ARGUMENTS, "--nodes", 3, "--data-dir", data_directory, "--steps", 4, "--archive", archive)
    assert run_nudge("list-steps", "--archive", archive).stdout == "4 archive\n"


def test_copy_with_an_inner_archive_resumes_with_its_own_archive(data_directory, tmp_path):
    run_nudge(*RUN_ARGUMENTS, "--nodes", 3, "--data-dir", data_directory, "--steps", 4, "--archive",
              data_directory / "archive")
    copy = shutil.copytree(data_directory, tmp_path / "copy")
    for step in (6, 8):
        run_nudge(*RUN_ARGUMENTS, "--data-dir", copy, "--steps", step, "--archive", tmp_path / "own-archive")


def test_prune_of_a_name_in_brackets_leaves_the_other_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_nudge(*RUN_ARGUMENTS, "--nodes", 3, "--data-dir", "cluster", "--steps", 3)
    shutil.copytree("cluster", "[cluster]")
    run_nudge("prune", "--data-dir", "[cluster]", "--keep-last", 1)
    assert run_nudge("list-steps", "--data-dir", "cluster").stdout == "1 nodes\n2 nodes\n3 nodes\n"


def test_verify_passes_after_the_advised_repair_with_a_drained_directory(start_cluster, data_directory):
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(5)
    run_nudge("drain", "--data-dir", data_directory, "n03")
    step_count = len(cluster.stop_run())
    segment = max(data_directory.glob("n03/*.segment"), key=lambda path: path.stat().st_size)
    content = bytearray(segment.read_bytes())
    content[3000] ^= 0xFF
    segment.write_bytes(content)
    run_nudge(*RUN_ARGUMENTS, "--data-dir", data_directory, "--steps", step_count)
    run_nudge("verify", "--data-dir", data_directory)
