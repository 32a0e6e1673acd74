"""The C API refuses integers that are not values of its enumerations, and null strings."""

import pytest

from cluster_harness import run_program


@pytest.mark.parametrize(("argument", "type_name", "max_value"), [
    ("add_task", "nudge_task_kind", 1),
    ("contribution_operator", "nudge_operator", 2),
    ("contribution_lifetime", "nudge_lifetime", 1),
    ("resize_block", "nudge_lifetime", 1),
    ("resize_patch_block", "nudge_lifetime", 1),
    ("move_patch_block", "nudge_lifetime", 1),
])
def test_invalid_enum_value_is_refused(monkeypatch, tmp_path, argument, type_name, max_value):
    monkeypatch.setenv("ENUM_ARGUMENT", argument)
    monkeypatch.setenv("ENUM_VALUE", str(max_value))
    run_program("enum_application", "reference", "--scale", 1)
    for value in (-1, 256, max_value + 1):
        monkeypatch.setenv("ENUM_VALUE", str(value))
        expected_text = f"{value} is not a {type_name}"
        assert expected_text in run_program("enum_application", "reference", "--scale", 1, expected_code=1).stderr
    result = run_program("enum_application", "run", "--nodes", 3, "--data-dir", tmp_path / "data", expected_code=1)
    assert expected_text in result.stderr and not result.stdout


@pytest.mark.parametrize(("argument", "description"), [
    ("error_message", "the message of nudge_raise_error"),
    ("configuration_name", "the name of nudge_add_configuration"),
    ("configuration_value", "the value of nudge_add_configuration"),
    ("kernel_name", "the name of nudge_set_kernel_name"),
    ("override_key", "the key of nudge_find_override"),
])
def test_null_string_is_refused(monkeypatch, argument, description):
    monkeypatch.setenv("ENUM_ARGUMENT", argument)
    monkeypatch.setenv("ENUM_VALUE", "1")
    assert f"{description} is null" in run_program("enum_application", "reference", expected_code=1).stderr
