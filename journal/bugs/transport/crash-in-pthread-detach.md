# A node crashed while it started a thread

- **Found by:** a model developer, in a run with faults on 499 machines.
- **Symptom:** One node died of SIGSEGV at the end of the run, just after it had failed to open 13 links. That was one of about 8,500 node processes on those machines.
- **Cause:** The kernel's log named an instruction of `pthread_detach` in glibc 2.36. It reads the thread's descriptor after it has marked the thread as detached. If the thread exits in between, it frees its stack with that descriptor (glibc bug 19951).
  The stack is unmapped only if many threads end together, and the window needs a preemption. `HostResolver` starts a short thread for each lookup, and the machine had one core. There was no core file, so that caller is inferred.
- **Fix:** `start_detached_thread` creates the thread as detached. It replaces all 7 uses of `std::thread(...).detach()`.
- **Limit:** `ThreadExecutor::stop_workers` still detaches a worker that has not ended within its timeout. That worker would have to end within the same instruction, while the process exits.
- **Cost:** None.
- **Test:** `BlockingCallTest.ThreadIsDetachedFromItsStart` failed in 5 of 5 runs without the fix. It shows the window, and not the crash, which was not reproduced.
