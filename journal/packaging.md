# A package for machines with nothing installed

## Problem

The program loads abseil, fmt, spdlog, OpenSSL, hwloc, libraft and more. Cluster machines have none of them, and may have
an older glibc or another libm, which the numerical fingerprint would refuse.

## Options

| option | verdict |
|---|---|
| Link statically. | Not tried: it needs static builds of all dependencies, and Debian ships several only as shared libraries. |
| Bundle all but glibc, with an `$ORIGIN` run path. | Not tried: it still needs glibc 2.36 on every machine, and leaves libm to the machine. |
| **Bundle glibc and the loader too, behind a shell wrapper.** | Chosen. It works for any application without relinking. |

Starting through the loader has two costs. `/proc/self/exe` becomes the loader, so `run` could not start its nodes; the
wrapper passes its own path in `NUDGE_EXECUTABLE`. And `ps` shows the loader's name, so the copy is named after the program.

The bundle holds 29 libraries and takes 19 MB, with line-number debug information. Started through its loader in a chroot
that held nothing else, `simulate` gave the reference's digests. `tests/test_bundle.py` checks the loader's log of a real
3-node run for libraries from outside the bundle.

## The library

It is static, so the executable's build id covers the runtime as well as the application. With a shared library, a node
with another runtime would pass the identity check. The price is that `find_package(nudge)` needs the development
packages of the dependencies.

The Fortran module ships as source and is compiled in the user's project, because `.mod` files are specific to a compiler
version. The C functions return no error codes: every failure in a callback ends the run anyway, so they throw through
the C or Fortran frames. `tests/outside_project` checks that this reports the task's name in both languages.

## A fresh machine

The README's commands were run in a `debootstrap --variant=minbase` root of Debian 12 with only `make` added, on 2 cores
of a busy host.

`make test` failed at once, although CI had always passed. `python3-vtk9` pulls in Open MPI's compiler wrapper without its
headers, and CMake's `FindMPI` treats that as a fatal error even when MPI is optional. CI installs the headers. The
benchmarks now look for Open MPI's pkg-config file, which comes with the headers.

After that, 13 fault tests failed because the kernel refuses user namespaces in a chroot. Containers usually do too, so
they are now skipped with that reason, except in CI. `make test` took 827 s after `make run`, of which the tests ran 490 s.

`make run` worked, but took 695 s, of which 630 s were compilation.

| option | measured | verdict |
|---|---|---|
| A precompiled header of the standard library, fmt, abseil and cereal | Three sample files took 4 to 23% less. | Parsing is the smaller part. |
| **One translation unit per component** | The library takes about 510 s of CPU time instead of 1,260 s, and `make run` 281 s. | Chosen for `make`. `storage` fell from 188 to 60 s and `cli` from 299 to 81 s. |

The price is that an edit recompiles its whole component, and that file-local names must be unique in a directory; four
had to change. So the CMake presets still compile each file by itself, which clang-tidy also needs.

Before the release the check was repeated in a root without `/etc/hosts`. Three dashboard tests failed, because Selenium and
ChromeDriver both resolve `localhost`. They now use 127.0.0.1 and a pipe. At `202d925`, on 2 cores of a busy host, `make run` then
took 224 s and `make test` 896 s, with their package installations. 20 tests were skipped for lack of user namespaces, and 3 for Open MPI.

## Spack

The first `spack install` configured and compiled, but that was a false pass. Spack's cpp-httplib installs a CMake
package and no pkg-config file, so the build had combined Spack's 0.15 header with Debian's 0.11 library. The build now
looks for the CMake package first. It was repeated with Debian's headers and package files of the libraries that Spack
builds hidden by bind mounts, and the installed program gave the reference's digests and served the dashboard. The
dependencies came from a local mirror of their git tags, so checksums were off, and Spack's downloaded patches for fmt
and cereal were left out.

## Slurm's own signal

The test used to send `SIGUSR1` with `scancel`. It now lowers the job's time limit, so that Slurm sends the signal of
`--signal`, at its next check within 30 s. A manual run with two requeues showed that Slurm sends it again in the
requeued job. Two private Slurm instances on one host both numbered their first job 1, and so gave their nodes the same
ports; the test now sets `FirstJobId`.

## A build without root

conda-forge has a glibc 2.28 sysroot and every dependency but libraft, so one environment file replaces a vendored toolchain. Building in it
found what Debian hid: `sigabbrev_np`, `fmt::join` without its header, and httplib's `getaddrinfo_a`, which needs libanl before glibc 2.34.
libraft's main branch reports the version of the last tag, so CMake tells them apart by the text of `raft.h`.

## Slurm on several hosts

One `slurmd` hid every fault of addresses and task layout, so the tests start four in network namespaces. `srun` derives a task count from
the allocation, and the scale followed it. Refusing such jobs would have broken the documented script, so the script now starts one node per
host unless a task count is given, and passes what `sbatch` was asked for as `--default-scale`.

Under a plain `srun`, a task gets the same variables for a requested count and a derived one. Always demanding `--scale` would burden the
many programs that ignore it. So a node builds the application at two scales, and refuses only if the two problems differ.

`OOMKillStep` needs a newer Slurm than Debian's, and cgroups, so it was tested with 25.05 in a virtual machine. Without `--oom-kill-step=0`, one task that
exceeded `--mem` ended all 8 nodes on 4 hosts. With it, the other 7 continued.

## Flang

Its flags were right: without them, `slab.f` has 4 fused instructions. But under Flang 19 the first call through the module crashed, because that version returns every
struct through a hidden pointer. Output arguments would need 10 wrappers in each of two languages, for a defect that LLVM 20 has fixed, so the build refuses the older versions.
