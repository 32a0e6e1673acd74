"""Each promise's check accepts a correct history and rejects one with a planted violation."""

from collections.abc import Callable

import pytest

from client_history import (PROMISE_CHECKS, DiskAudit, ExportCall, History, Outage, Reference, StatusCall, WatchStream,
                            check_bit_identity, check_durability, check_exactly_once, check_order, check_pauses)


class FixedReference:
    lines = ["step 1 aa", "step 2 bb", "step 3 cc"]
    task_count = 30

    def hash_export(self, step: int) -> str:
        return f"hash {step}"


def create_history(**changes: object) -> History:
    history = History(streams=[create_stream(*FixedReference.lines)],
                      status_calls=[StatusCall(100, "n0", {"state": "running", "committed_step": 3})],
                      export_calls=[ExportCall(0, 2, True, "hash 2", ""), ExportCall(0, 2, False, None, "timeout")],
                      disk_audits=[DiskAudit(2, {1: 3, 2: 4, 3: 1})],
                      outages=[Outage([{"reason": "2 nodes", "committed_step": 2}], 1, 2)],
                      final_step=3, report={"tasks_applied": 30})
    vars(history).update(changes)
    return history


def create_stream(*lines: str) -> WatchStream:
    return WatchStream(1, list(enumerate(lines)))


def test_correct_history_passes() -> None:
    for check_promise in PROMISE_CHECKS:
        check_promise(create_history(), FixedReference())


@pytest.mark.parametrize("check_promise, changes", [
    (check_bit_identity, {"streams": [create_stream("step 1 aa", "step 2 00", "step 3 cc")]}),
    (check_bit_identity, {"export_calls": [ExportCall(0, 2, False, "hash 1", "")]}),
    (check_durability, {"final_step": 2}),
    (check_durability, {"export_calls": [ExportCall(0, 2, True, None, "lost")]}),
    (check_durability, {"disk_audits": [DiskAudit(2, {1: 3, 2: 2})]}),
    (check_durability, {"disk_audits": [DiskAudit(2, {2: 3})]}),
    (check_exactly_once, {"report": {"tasks_applied": 31}}),
    (check_order, {"streams": [create_stream("step 1 aa", "step 3 cc")]}),
    (check_order, {"streams": [create_stream("step 1 aa", "step 2 bb", "step 2 bb", "step 3 cc")]}),
    (check_order, {"status_calls": [StatusCall(100, "n0", {"state": "running", "committed_step": 2})]}),
    (check_pauses, {"outages": [Outage([{"reason": "", "committed_step": 2}], 2, 2)]}),
    (check_pauses, {"outages": [Outage([{"reason": "2 nodes", "committed_step": 2}], 2, 3)]}),
])
def test_planted_violation_fails(check_promise: Callable[[History, Reference], None],
                                 changes: dict[str, object]) -> None:
    with pytest.raises(AssertionError):
        check_promise(create_history(**changes), FixedReference())
