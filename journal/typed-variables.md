# Typed variables in the log

**Problem.** About 25 kinds of string variable were read and written at over 100 sites. Many parsed the text themselves, in five ways for a decimal number, and two compared a formatted epoch as a string.

| option | verdict |
|---|---|
| One struct with a field for each, as LevelDB's `VersionEdit` | `consensus` would include the types of storage, the archive and the supervisor. The same map is also stored in every manifest and identity file of an archive, and sent to clients, so four formats would need an upgrade. |
| A variant of records in a new log command | The same dependencies, and a second path beside the old entries that must still replay. |
| **Chosen:** a typed declaration for each variable | `Variable<Value>` and `VariableFamily<Value>` hold the key and the codec. The owning component declares it, and callers pass and get only values. |

The stored text is unchanged, so logs and archives of every version open without an upgrade. A malformed record has one error, which names its key. A malformed number is zero, as before, which keeps
a consumer's steps. Code that copies variables whole, such as a manifest's selection, still uses the keys.

The timeouts of recovery, the control plane, the log and the node's process are in `RecoveryTimeouts`, `Timeouts`, `LogTimeouts` and `ProcessTimeouts`. The constants of `health` stay where they are: they
are parameters of its measurements, and nothing waits for them. So do the polling intervals of `run` and of the Slurm heartbeat.
