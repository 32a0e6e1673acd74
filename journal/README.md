# Journal

The journal says why Nudge is built as it is. Each file in this directory records one design decision: the problem, the
options that were tried with their measurements, and what failed. Entries describe the code of their time, and use its
names. The [manual](../README.md#documentation) describes the present.

`bugs/COMPONENT/` has one file per kind of bug, with how it was found, its cause, its fix and its test. The directories
are named after the components of `src/`, and after `history` (the commit files), `identity` (telling runs, copies and
backups apart), `packaging`, `retention` and `slurm`.

## Running tasks

- [node-lock](node-lock.md): one lock per node instead of a queue between threads.
- [worker-scheduling](worker-scheduling.md): thread priorities, CPU time and the allocator.
- [task-overhead](task-overhead.md): the runtime's CPU time per task.
- [visits](visits.md): one path for short and long tasks.
- [shards](shards.md): the design that visits replaced.
- [many-workers](many-workers.md): nodes with many workers on a slow network.
- [two-plane-engine](two-plane-engine.md): queues and ledgers per worker, and safe points, in place of the node lock.
- [buffer-caches](buffer-caches.md): caches that grow with the patches, against more arenas and three allocator libraries.
- [long-chains](long-chains.md): which chains of tasks start before the probes.
- [solver-rounds](solver-rounds.md): hundreds of short rounds in one step.
- [bounded-memory](bounded-memory.md): spilling and checkpoints for retained messages.
- [api-rules](api-rules.md): one set of checks for `reference`, `simulate` and `run`.
- [input-writes](input-writes.md): finding kernels that write to their inputs.
- [fault-containment](fault-containment.md): kernels that exit, crash or hang.

## Load balancing

- [tile-placement](tile-placement.md): placing and moving tiles.
- [tile-table](tile-table.md): the table of owners, and recovery on it.
- [worker-shares](worker-shares.md): placement by worker count.
- [loans](loans.md): lending tasks within a step.
- [repeated-work](repeated-work.md): loans under stalls, and why no node shadows another.
- [group-plans](group-plans.md): planning loans per group of 256 nodes.
- [early-requests](early-requests.md): asking for work before it runs out.
- [idle-owner-loans](idle-owner-loans.md): no loan of a task that an idle worker would start at once.
- [loan-price](loan-price.md): what a loan costs a slow node.
- [link-costs](link-costs.md): measuring the cost of a message and a byte.
- [degraded-nodes](degraded-nodes.md): taking work from a slow node.
- [late-nodes](late-nodes.md): selecting the nodes whose stalls delay a phase.
- [late-node-handover](late-node-handover.md): taking their work away without an epoch.
- [slow-node-epochs](slow-node-epochs.md): lost loans and interrupted handovers.
- [stealing-policy](stealing-policy.md): the brokered policy of release 0.1.
- [stealing-rounds](stealing-rounds.md): the cost of that policy's rounds.
- [stealing-end-of-step](stealing-end-of-step.md): its idle time at the end of a step.
- [stealing-fragmentation](stealing-fragmentation.md): how it scattered the halos.
- [routing](routing.md): finding moved patches in release 0.1.

## Communication

- [transport](transport.md): one TCP connection with priority lanes.
- [shared-memory](shared-memory.md): links between the nodes of one host.
- [link-threads](link-threads.md): threads and connections for the copies.
- [stalled-threads](stalled-threads.md): polling and hand-overs on a host that steals cores.
- [rerouting](rerouting.md): relaying around broken links.
- [slow-links](slow-links.md): late transfers between separate machines.
- [message-counts](message-counts.md): sending fewer messages per step.
- [route-compression](route-compression.md): compressing halos and moved patches.
- [id-lookup](id-lookup.md): checking spawned ids at the owners of their tiles.
- [tree-aggregator](tree-aggregator.md): one mechanism for all reports up the tree.
- [reduction-latency](reduction-latency.md): radix, mirrors and recursive doubling.
- [work-before-a-reduction](work-before-a-reduction.md): copies and halos wait for a contribution that all nodes need.
- [growing-callbacks](growing-callbacks.md): what still grew with the cluster on the root.
- [scale-limits](scale-limits.md): what limits large clusters of many-worker nodes.

## Membership and recovery

- [raft-adapter](raft-adapter.md): using libraft despite its defects.
- [control-tree](control-tree.md): distributing the log to all nodes.
- [failure-detection](failure-detection.md): detecting failures among 1,000 nodes.
- [stable-topology](stable-topology.md): opening few links at a membership change.
- [founding-a-run](founding-a-run.md): when empty nodes may start a run.
- [log-generations](log-generations.md): restarting the log from disks.
- [restart-rule](restart-rule.md): which disks suffice for that restart.
- [recovery](recovery.md): one protocol for start, resume and failure.
- [suspect-calls](suspect-calls.md): naming a fatal task without slowing the others.
- [recovery-plan](recovery-plan.md): the plan for recovery on many nodes, and what is left of it.
- [spread-replay](spread-replay.md): dealing a lost node's work to many nodes.
- [recomputation](recomputation.md): continuing after the loss of all copies of a record.
- [racks](racks.md): nested failure domains.
- [unattended-nodes](unattended-nodes.md): restarting dead nodes, and leaving a pause.
- [control-robustness](control-robustness.md): four gaps in the control plane's fault model.
- [typed-variables](typed-variables.md): a type for each variable of the log.
- [membership-structure](membership-structure.md): injectable timeouts and the phases of shutdown.

## Storage and the archive

- [kept-steps](kept-steps.md): one rule for which steps must be kept, and which are intact.
- [storage-segments](storage-segments.md): self-contained segment files.
- [storage-write-path](storage-write-path.md): the CPU cost of storing every step.
- [replication-timing](replication-timing.md): when a step's copies are sent.
- [commit-pipeline](commit-pipeline.md): the roofline of a commit, and a design that overlaps it with the next step.
- [commit-costs](commit-costs.md): the CPU time of a committed byte.
- [disk-queues](disk-queues.md): several disk queues, and prompt deletion.
- [retention-in-memory](retention-in-memory.md): extra checkpoints and backpressure where nothing can be spilled.
- [diskless-hosts](diskless-hosts.md): data directories in RAM.
- [compression](compression.md): compressing the copies.
- [chunk-identity](chunk-identity.md): why an equal hash does not count as equal bytes.
- [repair-speed](repair-speed.md): repair that uses the whole cluster.
- [copy-counts](copy-counts.md): copy counts that never overstate.
- [lost-patches](lost-patches.md): naming the patches of a lost segment.
- [archive-confirmation](archive-confirmation.md): reading a step back before deleting its copies.
- [one-archive-writer](one-archive-writer.md): the same writer for running and stopped nodes.
- [archive-shares](archive-shares.md): one reader per archived part.
- [stored-settings](stored-settings.md): settings that belong to the run, and `prune`.

## Campaigns and clients

- [run-identity](run-identity.md): checking libraries and data files.
- [continuing-a-run](continuing-a-run.md): `--from`, for another build or input.
- [long-campaigns](long-campaigns.md): what grows in a million steps.
- [client-commands](client-commands.md): clients that pull, and fast commands.
- [client-accuracy](client-accuracy.md): what a client may conclude from an absence.
- [reading-results](reading-results.md): time series and parts of steps.
- [results-on-demand](results-on-demand.md): `--set`, recomputed steps and NetCDF.
- [reading-large-steps](reading-large-steps.md): parallel and sharded reads.
- [time-control](time-control.md): `keep_step` and `end_run` as reductions that split a commit.
- [import](import.md): initial states from plotfiles and arrays, through the setup steps.
- [cluster-report](cluster-report.md): one report although nodes die.
- [observability](observability.md): collecting data for the dashboard and traces.
- [dashboard-under-faults](dashboard-under-faults.md): a dashboard that stays true during failures.
- [packaging](packaging.md): bundles for machines with nothing installed.

## Mesh library and solvers

- [reading-hdf5-directly](reading-hdf5-directly.md): importing through HDF5 itself instead of the NetCDF library.
- [mesh-program](mesh-program.md): a step as a program that every patch interprets.
- [mesh-regrid](mesh-regrid.md): agreeing on a regrid between neighbors.
- [mesh-prolongation](mesh-prolongation.md): prolongation by the sender.
- [mesh-geometry](mesh-geometry.md): anisotropic patches, connections and boundary kernels.
- [mesh-data-path](mesh-data-path.md): where the time goes in real kernels.
- [mesh-staging](mesh-staging.md): three ways to give a kernel its ghost cells.
- [stencil-limits](stencil-limits.md): what limits heat and Euler against AMReX, and staging by tile.
- [subcycle-stages](subcycle-stages.md): Runge-Kutta stages in a subcycle.
- [cell-tables](cell-tables.md): slopes once per cell, and a second copy of kernels for AVX2.
- [field-rules](field-rules.md): chosen corners, labels, and several updates in a subcycle.
- [patch-data](patch-data.md): one interface for all that a patch stores.
- [particles](particles.md): moving, splitting and depositing particles.
- [index-checks](index-checks.md): index checks in every build.
- [multigrid](multigrid.md): the elliptic solver, and operations along axes.
- [line-pivoting](line-pivoting.md): tridiagonal lines that are not diagonally dominant.
- [solved-components](solved-components.md): keeping relations between components that are solved one by one.
- [exchange-chain](exchange-chain.md): the hops of a step, and why a flat gather tree lost.
- [solver-speed](solver-speed.md): kept setups, a predicted guess, and faster lines and planes.
- [coarse-grid](coarse-grid.md): the serial parts of a solve, and two distributed designs that lost.
- [implicit-steps](implicit-steps.md): Krylov solves and error-controlled implicit steps.
- [plotfile-readers](plotfile-readers.md): plotfiles that all readers read alike.
- [edge-example](edge-example.md): the design of the edge turbulence example.

## Measurements

- [baseline](baseline.md): the first working version against release 0.1.
- [release-0.1-figures](release-0.1-figures.md): all figures of that release.
- [figures-before-0.2](figures-before-0.2.md): the figures that release 0.2 replaced.
- [where-the-time-goes](where-the-time-goes.md): the main job on 499 machines beside its limit, by phase and by cause.
- [long-tail](long-tail.md): stalling machines, and the tables before and after the work on them.
- [many-core-time](many-core-time.md): the same for the light cases on many-core nodes.
- [cost-of-fixes-and-stall-handling](cost-of-fixes-and-stall-handling.md): one machine and small healthy clusters, before and after both.
- [separate-machines](separate-machines.md): release 0.2 on separate machines, with failures and hard cases.
- [stencil-application](stencil-application.md): a synthetic application that exposes errors.
- [mpi-peers](mpi-peers.md): a fair MPI code to compare with.
- [simulator-calibration](simulator-calibration.md): fitting the simulator to real machines.
- [simulated-stalls](simulated-stalls.md): persistent, uneven host stalls in the simulator.
- [measured-costs](measured-costs.md): simulating with the task times of a real run.
- [simulator-scale](simulator-scale.md): 2,000 nodes in one process.
- [simulated-comparison](simulated-comparison.md): the policies at scale, simulated.
- [scaling-prediction](scaling-prediction.md): a prediction for 1,000 machines, and the result.

## Testing and reviews

- [compatibility](compatibility.md): the data and programs of earlier builds under release 0.2.
- [ci-time](ci-time.md): concurrent CI stages and caches.
- [fault-campaign](fault-campaign.md): random faults in the simulator.
- [random-feature-tests](random-feature-tests.md): random combinations of mesh features and solvers.
- [planted-faults](planted-faults.md): proving that the tests can fail.
- [promise-audit](promise-audit.md): checking the guarantees on real processes.
- [promises](promises.md): the list of promises, and their audits.
- [loosened-tests](loosened-tests.md): independent reviews of the tests that changed.
- [contradictions](contradictions.md): statements of the manual that disagreed, and which of them changed.
- [command-line-review](command-line-review.md): using the commands from the manual alone.
- [porting-from-the-manual](porting-from-the-manual.md): writing a program from the manual alone.
- [manual-for-newcomers](manual-for-newcomers.md): a cylindrical model and a campaign from the manual alone.
- [manual](manual.md): the structure of the manual.
- [late-leads](late-leads.md): reports that were not investigated.
- [unfinished-fixes](unfinished-fixes.md): commits in the history that are only drafts.
