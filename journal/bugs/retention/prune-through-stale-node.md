# `prune` through a cut-off node deleted unread steps

**Found by** a model tester of clients' records. A consumer had registered while the node was cut off. `prune` exited
with 0, and the live cluster deleted the consumer's steps.

**Cause.** The rule was computed from a stale status, and nothing checked it before it was logged.

**Fix.** `prune` needs a current status. The coordinator validates each client command against its whole log
(`expand_client_command`), so a consumer that registers in between is safe too. Validating when the entry is applied
would have changed the replay of old logs.

**Test.** `ClientCommands.PruneRuleIsCheckedAgainstTheCurrentConsumers`.
