# The copy of a loop depended on earlier tasks

**Found by.** A model tester of the mesh library.

**Symptom.** With a vector `exp`, `run` and `reference` printed different digests.

**Cause.** A process used the scalar copy for its first call of a kernel, and for all calls after a guarded read.

**Fix.** Every task starts in the speculative copy, and only its own flags send it to the exact one. The exact first
call used to keep a wrong offset from leaving its array; such calls now read copies with margins. Running the exact copy
first as a probe was rejected, because every kernel would then run twice once.

**Cost and limits.** A task with a guarded constant offset now runs both copies each time, and its kernel copies its
inputs. That was not measured.

**Test.** `KernelInput.TheCopyOfALoopDoesNotDependOnEarlierTasks`. Seen to fail when linked with the library of 48feb99.
