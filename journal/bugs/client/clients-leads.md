# Leads on clients that needed no change

A model developer judged these from the code, without a run.

- **`watch --acknowledge` does not record its last 0.5 s if stdin ends.** True, and within the promise: a restarted consumer may see its last steps again.
- **A reader waits behind a slow reader of records over 24 MiB.** This is the cost of the [memory limit for readers](memory-of-readers.md), which allows one such
  record at a time. Requests are served oldest first and get keepalives, so no read fails. To remove the wait, a record would have to be read and sent in parts.
