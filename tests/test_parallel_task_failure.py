"""A task fails while other tasks of its patch run. See resizing_application.cpp."""

from cluster_harness import run_program


def test_saved_task_is_intact_although_other_tasks_resize_their_blocks(tmp_path):
    for index in range(4):
        directory = tmp_path / str(index)
        stderr = run_program("resizing_application", "run", "--nodes", 3, "--workers", 4, "--policy", "none",
                             "--data-dir", directory, expected_code=1).stderr
        assert "the count is 3" in stderr.splitlines()[-1] and " died " not in stderr
        task_files = list(directory.glob("*/failed-task"))
        assert task_files
        for path in task_files:
            assert "the count is 3" in run_program("resizing_application", "replay", path, expected_code=1).stderr
