# Krylov solves and implicit steps

## Problem

A Newton-Krylov step written from the manual took 128 lines and had no error control. 32 scalars could not hold
GMRES(10), each new basis vector copied the basis, and the preconditioner's setup ran in all 297 iterations.

SUNDIALS itself does not fit. It owns the control flow and calls the right-hand side, while here every patch must return
to the runtime between stages, and may move to another node. So the methods are state machines over blocks, with
ARKODE's error norm and its factor 0.25 after a failed Newton iteration.

## One loop for all evaluations

The user's operations exist once. An operation after them measures their result, waits for one global sum, and jumps to
whatever the method asks for next. Nested `add_do_while` loops were rejected: steps, attempts, Newton iterations,
restarts and Krylov iterations need 5 levels of the 4 that exist, and the right-hand side would be compiled 3 times.
Every patch keeps the small matrices, 16 KB at a restart length of 30, so no scalar and no root patch is needed.

## One reduction per iteration

| option | reductions in iteration j | why not |
|---|---|---|
| Modified Gram-Schmidt, the default of SUNDIALS | j + 2 | Latency. |
| Classical Gram-Schmidt with the norm by Pythagoras | 1 | A good preconditioner makes the image nearly parallel to the basis, so the norm cancels, and later projections assume it is 1. |
| The same, with the last vector's products in the next sum (chosen) | 1 | It takes twice as many inner products. |

The Arnoldi relation holds whatever norm is used, so a wrong norm only spoils the projections, and those use the measured
Gram matrix. Below a remainder of 1e-7, Pythagoras gives only a bound. If that does not reach the tolerance, a second
sum orthogonalizes the remainder again. The options in the table were compared by analysis, not by runs.

The basis lies in blocks of 2, 2, 4, 8 ... vectors, which are created when they are reached. One block of full size
would clear 60 vectors for a solve that needs 6.

A linear operator with inhomogeneous walls is affine. Its products are differences around the iterate, like those of
Newton's method, so one code serves both. The step is 2^20 times the iterate, since it has no truncation error.

The tolerance was first relative to f, or to the first residual if f was 0. A Laplace problem that its walls drive then
failed in its second step, whose guess is already the solution. It is now relative to f - A 0, for one more evaluation.

## The scheme

The implicit table is TR-BDF2. ARKODE's ARK2 pairs it with an explicit table whose last stage is not the result, so the
explicit correction would be added after the last stiff solve and never be damped. The explicit table here has the same
stage times and ends with its weights, (1 - 1/(4 g), 1/(4 g), 0) for g = 1 - 1/sqrt(2). The pair is of second order.

- The error estimate is the difference to TR-BDF2's third-order weights. In a stiff component it grows with the
  stiffness, for example after a regrid has disturbed the state. Above 0.1 it is therefore multiplied by the inverse of
  the stage's matrix, as Hosea and Shampine propose. That is one more cycle of GMRES. With an explicit rate, an
  [embedded stage](bugs/solvers/implicit-error-estimate.md) completes the estimate.
- A stage's rate is recovered from its equation, because evaluating it would multiply the Newton error by the stiffness.
- Newton's method tests the residual, which bounds the error of a dissipative problem. Once rounding stalls the
  residual, it tests the update. It always iterates once, or a slow solution would never change.
- The first guess is the last stage. An extrapolation would save iterations, but can make a temperature negative.

## Results

Robertson's reactions at a tolerance of 1e-6 reach t = 1e11, within 1e-3 of the reference solution of the
[Bari test set](http://www.dm.uniba.it/~testset/) (Mazzia and Magherini, `rober.f`). The test's values at 40 and 4e5 agree
with SUNDIALS' `cvRoberts_dns.out` to its own error of 3e-4, and with SciPy's Radau at 1e-11 to all their digits.

The first version stalled beyond t = 4e6. Two guesses were wrong: a smaller perturbation and a test of the updates
changed nothing. A NumPy model of the method then separated the causes:

| linear solver of the model | t reached | steps | failed Newton iterations |
|---|---|---|---|
| As first built | 4e8 | 5,000 | 2,193 |
| With the exact Jacobian in place of differences | 4e8 | 5,000 | 2,202 |
| With a tighter linear tolerance | 4e8 | 5,000 | 2,201 |
| Always orthogonalizing twice, with the exact Jacobian | 1e11 | 1,395 | 4 |
| **Orthogonalizing twice where the norm cancels** | 1e11 | 1,395 | 4 |
| A direct solve | 1e11 | 1,396 | 4 |

The cause was the bound of 1e-7 on the remainder. It entered the Hessenberg matrix as if it were the remainder. With a
condition number above 1e7 it exceeded the true diagonal, and damped the update of the slow component to nothing. Each
restart did the same.

In `examples/implicit` on 10 patches of 32^2 cells, the step grows to 0.4, which is 1e5 explicit steps, with about 7
Newton and 60 Krylov iterations.

The preconditioner's walls were first `wall(u) - wall(0)`. Its rounding error is large against a small correction, and the
elliptic solve refused it as not affine. The slope is now taken at 2^200.

The first profile of that example under `reference` had 42% of its time in the delivery of messages, which offered all
unreceived ones again at every stage. A step with hundreds of solves has many of those.

## Steps with many solves

Two costs grew with the stages of a step. Halos were numbered by exchange and solves by branch, so the tags did not
ascend, and the runtime's set of them never compressed. And each solve left one empty message per link unreceived, so
the mailbox overflowed into the node's backlog, which every later stage searched.

These are 10 steps of `examples/implicit` with 40 patches of 16^2 cells, on 3 nodes of 4 workers, in alternating runs
on a machine at a load of 60. The digests are equal.

| version | seconds | peak MB |
|---|---|---|
| Before | 5.1, 5.5, 6.0 | 254 to 287 |
| Halo tags follow the branch count | 4.1, 4.3; in a second series 5.9, 7.3 | 71 |
| A solve also receives its last messages | 3.1, 3.8; in that series 3.1, 5.3 | 65 |

`reference` takes 2.1 s on one core, so such a small mesh gains nothing from a cluster. With 160 patches of 64^2 cells, 4
steps took 3.8 s before these changes. There 26% of the CPU time is the example's source term, which every product with
the Jacobian evaluates again, and 3% is inner products and updates.

`benchmarks/mesh_peers/nudge_krylov.cpp` has no preconditioner. On the same cluster, at a load of 120, in 3 runs:

| cells | ms per iteration | limit |
|---|---|---|
| 128^3 in patches of 32^3 | 13.9 to 15.0 | Two passes over the basis, 520 MB per iteration, take 57% of the CPU time. The operator takes 2%. |
| 32^3 in patches of 8^3 | 1.3 to 1.9 | The workers are idle for 57 to 70%, in one exchange and one reduction. |

## Targets

| target | measured |
|---|---|
| One global reduction per iteration | Met: a test counts the rounds. An iteration whose norm cancels takes a second one. |
| The basis is never copied | Met by its layout. |
| A manufactured solution and a published stiff test | Second order in `test_implicit.py`; Robertson's problem to t = 1e11. |
| Random combinations under faults | 250 seeds of `combination_test.cpp` equal the reference under simulated kills, power losses and pauses, and 600 conserve mass within the tolerance. |
