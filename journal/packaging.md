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
