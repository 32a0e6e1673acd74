"""The steps of one run that must stay readable, by the rules of docs/operations/settings.md and archive.md."""

import math
from dataclasses import dataclass, field


@dataclass
class RetentionModel:
    has_archive: bool
    committed_step: int = 0
    keep_last: int = 0
    keep_every: int = 0
    consumer_position: int | None = None
    node_steps: set[int] = field(default_factory=set)
    archived_steps: set[int] = field(default_factory=set)
    # On the nodes until they are pruned.
    pinned_steps: set[int] = field(default_factory=set)
    pruned_steps: set[int] = field(default_factory=set)

    def get_required_steps(self) -> set[int]:
        return self.node_steps | self.archived_steps

    def compute_horizon(self, keep_last: int, keep_every: int) -> int:
        """Returns the last step that neither `keep_last` nor the consumer needs."""
        horizon = int(max(0, self.committed_step - get_window_size(keep_last, keep_every)))
        return horizon if self.consumer_position is None else min(horizon, self.consumer_position)

    def change_rule(self, keep_last: int, keep_every: int) -> None:
        former_size = get_window_size(self.keep_last, self.keep_every)
        if get_window_size(keep_last, keep_every) < former_size:
            self.pinned_steps |= {step for step in self.node_steps if step > self.committed_step - former_size}
        self.keep_last, self.keep_every = keep_last, keep_every

    def finish_invocation(self, last_step: int) -> None:
        new_steps = set(range(self.committed_step + 1, last_step + 1))
        periodic_steps = {step for step in new_steps if self.keep_every and step % self.keep_every == 0}
        if self.has_archive:
            self.archived_steps |= periodic_steps | {last_step}
        else:
            self.pinned_steps |= periodic_steps
        self.committed_step = last_step
        horizon = self.compute_horizon(self.keep_last, self.keep_every)
        self.node_steps = {step for step in self.node_steps | new_steps if step > horizon} | self.pinned_steps

    def prune_steps(self, steps: set[int]) -> None:
        self.pruned_steps |= steps
        for saved_steps in self.node_steps, self.archived_steps, self.pinned_steps:
            saved_steps -= steps

    def erase_disks(self) -> None:
        self.node_steps.clear()
        self.pinned_steps.clear()


def get_window_size(keep_last: int, keep_every: int) -> float:
    return max(keep_last, 1) if keep_last or keep_every else math.inf
