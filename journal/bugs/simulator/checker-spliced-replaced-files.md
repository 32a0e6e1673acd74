# The status checker spliced two versions of control.log

- **Found by:** a model developer, with seed 5119 of `fault_campaign`.
- **Symptom:** "control.log was written by a build with another format version", after a disk fault and a resume.
- **Cause:** an error of the checker; no node read such a file. `DiskInspector` undoes a fault by writing each file's
  earlier bytes over a copy of the current file. The resume had replaced `control.log`, so the old log was followed by the
  tail of the new one, whose first record had a valid checksum but was no log entry.
- **Fix:** a simulated file has an identity, and the inspector keeps the tail only if the file is the same. It counts no
  bytes that it did not count before.
- **Test:** `StatusTest.InspectorDoesNotSpliceAReplacedFileWithItsPredecessor`.
