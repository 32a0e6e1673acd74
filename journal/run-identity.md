# Libraries and data files in the run identity

## Problem

The identity of 0.1 held the executable's build id and the parameters' values. An audit ran nodes with different builds of
a shared physics library, and with different rate tables under one path. They were accepted. But a 30-day campaign also
sees system updates, and those must not make its data unresumable.

## Which libraries

| option | why not |
|---|---|
| Every loaded object | `nudge` links 16 libraries directly, and no update of OpenSSL or hwloc changes a result. Name service modules load only on nodes that resolve a name. |
| Those outside the system directories | A bundle and Spack put libc and Nudge's dependencies elsewhere. A preloaded profiler would count. Nodes with different system BLAS would pass. |
| Build ids of libraries | A lab's makefile need not produce one. |
| **Walk `DT_NEEDED` from the executable, and stop at the runtimes** | Chosen. The path decides only whether a resume checks the library too. |

A `dlopen` plugin and a preloaded tool are both needed by nobody. The loader's order tells them apart: preloads come before
libc, and plugins after it. So neither `LD_PRELOAD` nor `/etc/ld.so.preload` has to be parsed.

Hashing the mapped read-only segments would be immune to a file that is replaced after loading. It would miss initialized
data, where Fortran `DATA` tables lie, so the file is hashed. It is hashed once per process, not per incarnation: an
evicted node that restarts still runs the code that it loaded.

## Two identities

System libraries and files that a string merely names go into an *invocation identity*, which nodes advertise and no disk
stores. That opened a case which the old rule could not decide: at a resume all nodes have equal authority, so none would be
refused, and 3 nodes would wait without a reason. The tie now goes to the control tree that the node would have joined.

Values that read as numbers are not file names, because a stray file `1` from a mistyped `2>1` would otherwise refuse a node.

## Input numbers

`Parameters` refused `1e3` as an integer, and toml++'s conversion refuses an integer above 2^53 as a double, which is an
ordinary plasma density. Both readers now share `read_input_number`. Of 25 variants each of a workload file and a
`Parameters` file (encodings, line ends, notations), 19 give the expected result and 6 are refused, the same 6 for both.
For a quoted number, `Parameters` said only "must be an integer"; it now shows the value and its type.
