# After an epoch change with loans, a failing task or a deadlock hung the run

- **Found by:** a model tester of the core. After two of five nodes were drained, a kernel threw in step 302 with `--commit-interval 10`,
  and `status` showed `running` at step 300 indefinitely.
- **Cause:** A loan's `ReturnMessage` is delivered in any epoch, but each epoch resets the counts of sent and received messages. A result
  that crossed an epoch change was counted at one end only. The deadlock detector then saw a message in transit for the whole epoch, and
  reported neither a deadlock nor a failure beyond the step after the commit. No other message that it counts crosses epochs.
- **Fix:** The receiver counts a message in its sender's epoch: never if that has ended, and at its start if it has not begun.
  An uncounted result cannot cause a false deadlock report, because its owner is busy while it has a lent task.
- **Test:** `MessengerTest.CountsAnUnscopedMessageOnlyInTheEpochOfItsSender`.
