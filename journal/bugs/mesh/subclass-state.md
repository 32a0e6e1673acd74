# The state and the overrides of a subclass vanished

**Symptom.** A subclass of `Simulation` kept particles in a block of its own. `run_main` ignored its overrides, and `--from` dropped the
block, both with exit code 0.

**Fix of `run_main`.** Both overloads copied the object into a `SimulationBase`. One now refers to the caller's object, and the other is a
template that constructs the factory's result in place. A refusal was the first plan, but the program is valid, and keeping the type is
no longer. A copy that the program slices itself, as in a function that returns `Simulation<2>`, is refused at first use: a copy records
whether its source had another type.

**Fix of `--from`.** A nonempty block that the source's configuration does not name is refused. Carrying it over was rejected: the new program may
use that id for a field, or have no code for the block, which the next regrid would then drop. Persistent reductions beyond the library's
rounds cannot collide, so they pass on.

Sources of 48feb99 store gather trees in blocks that their configuration does not name either. They are recognized by their form, and only
in an adaptive source that names none.

**Tests.** `MeshContinuation.*`, `SimulationCopy.*` and `tests/test_mesh_subclass.py`.
