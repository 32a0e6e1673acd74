# Review of the command line and its outputs

**Problem.** The earlier audits injected faults into correct commands. This one typed the commands as a user might, from the
manual alone, and read `src/cli`, `src/mesh`, `src/observability`, `src/c_api` and `python/`.

| defect | cause | fix |
|---|---|---|
| `--steps 010` ran 8 steps, and `export --step 00100` would write step 64. Plotfiles are named like that. | Our validator read the text as decimal, and CLI11 then converted it as octal. | Leading zeros are removed from every integer option. |
| `--join "a:1, b:1"` had the host `" b"`. | It looks like a host that is down, and one of those blocks a founding. | Elements are trimmed. |
| An empty workload file ran, with other digests. | Every key has a default. | Refused. |
| `--report` replaced the workload file if given its name. | | Refused. |
| With `--archive` set to a node's directory, `verify` counted 2 copies. | It took that directory for the archive. | `node` refuses it. |
| An export was renamed without a sync. A consumer then releases the step, so a power loss could lose both. | Found by reading. | Every output file and plotfile is synced first. |
| A damaged timeline file could be shown as measurements. | It had no checksum, so fuzzing had nothing to assert. | It has one. |
| Nodes stored any consumer name, which the metrics print unescaped. | Only the client checked it. | The node does too. |

Input files with a byte-order mark, CRLF and similar changes gave the same digests: of 25 variants each of two files, 39 did,
10 were refused with their line, and the other was the empty file.

## Fuzzing the client protocol

The fuzzer of the nodes' messages sends only copies that cannot decode, because a false message between nodes is outside the
fault model. A client's request has no such excuse: a script may ask for any step or count. So `ClientFuzzTest` also sends the
mutations that decode, to a simulated run with all checkers. 300 seeds found no crash or violation, and the 6 that CI runs none
under the sanitizers.

## Testing syncs

Three fixes had no test, because only a power loss shows a missing `fsync`, and the simulated disk replaces this code.

| option | verdict |
|---|---|
| `strace` in the end-to-end tests | Not tried: containers often forbid `ptrace`. |
| **Define `fsync`, `fdatasync`, `posix_fadvise` and `pwrite` in the test program** | Chosen. It records each call with its path, and can refuse a direct write. |

It shows that the calls are made in order, and not that a disk honours them.
