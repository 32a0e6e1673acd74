# What a node does before its contribution

**Problem.** A step of Euler begins with the reduction of its timestep, so all nodes wait for the last patch of the last node. A trace on 499 one-core machines ([the long tail](long-tail.md)) showed two things in that patch's way:

- When it finished its step, the node first sent 5.4 MB of copies and wrote its own, and only then ran the patch's task of 0.01 ms for the timestep. In three ordinary steps, the last contribution came 3, 30 and 84 ms after the last task of the step before.
- The patches that had finished sent the halos of the next step, which nobody can use before the result. Each idle moment and each quarter of the late visits flushed them, so a node received 82 batches a step from 21 peers, for two exchanges. A
  batch costs about 0.17 ms in each process, and more than that again in the tunnels.

## The rules

Both apply while patches of the node await a reduction to which others of its patches have yet to contribute.

1. **The copies wait** for the contribution. A timer ends the wait after the estimated CPU time of the copies, and at most 100 ms. Without it, a step would not commit if a task of the next one fails, and a long first stage would delay every commit.
2. **Batches that hold only messages of the reduction's step wait** until the node has finished the earlier steps. That needs no timer, because those steps need no later message. Batches of 512 KiB or more leave as before, so a node of
   many workers on a fast network still overlaps them with its computation.

`awaited_reduction_test.cpp` has a small program of this shape. Without the rules its contribution is 187 ms late and it sends 10 batches a step, and with them 0.8 ms and 2.

## What each gains

Euler on set B, in two runs of 170 steps. The four variants took turns of 6 steps, so they met the same stalls. Milliseconds from one result to the next, as the median and the mean of 32 to 35 steps:

| | `--policy none` | default policy, without its correction for a node's overhead | simulated, 56 nodes, `--policy none` | its batches per node and step |
|---|---|---|---|---|
| neither | 403; 427 | 391; 440 | 389 | 57 |
| only the copies wait | 429; 446 | 391; 458 | 353 | 63 |
| only the halos wait | 454; 457 | 405; 421 | 318 | 31 |
| both | 339; 405 | 356; 361 | 332 | 39 |

The standard error of a mean is 11 to 30. **Together the rules gain 9 to 16% in the median, and neither gains measurably alone.** The simulator disagrees about that. Why both are needed was not traced.

## What failed

- **Marking the halos as deferrable where they are sent.** That flag means that the sender's stage awaits a reduction. The mesh library sends these halos a stage earlier, before the patch has even contributed, so the first trial changed nothing. Holding all flagged
  batches would also have been wrong: a stage may await a reduction that needs its own halos.
- **A late node postpones its copies by a step,** if the result follows its contribution within 25 ms. Simulated, that took 370 ms against 351 with the first rule alone: it then has two steps to send.
- **Delaying the copies further,** so that they do not land on holders that have yet to contribute. In one run on set C, waiting for the result or for a part of the usual wait gave means of 351 to 361 ms against 425, with standard errors of 18 to 39. But
  the finished rule, which waits for the result for at most twice the copies' time, gave 379 against 392 and 405 against 400 in two more runs. It is commit 47cfad4d, and was reverted.
- **A fixed delay of the copies** [had been tried](where-the-time-goes.md#what-stands-in-the-way), and delays every commit on a fast network.
