// The table of the data's lost_time, which adds up to the lost time at the top.
// `group` is the label of a cause in the charts.
const CAUSE_DETAILS = [
  {key: "halo", group: "halo wait", meaning: "The oldest patch waits for a neighbor's message.",
   action: "Use more patches per node, or interior tasks."},
  {key: "reduction", group: "reduction wait", meaning: "It waits for a reduction, and so for the slowest node.",
   action: "Use a lagged reduction, or fewer and wider ones."},
  {key: "no_work", group: "no work", meaning: "The node has no patch left for this worker.",
   action: "Use more or smaller patches."},
  {key: "storage", group: "storage", meaning: "Computation may not run further ahead of the last commit.",
   action: "Raise --commit-interval, or use faster disks or links."},
  {key: "recovery", group: "recovery", meaning: "Start-up, membership changes and pauses.",
   action: "See the events, and the reason at the top."},
  {key: "absent", group: "absent", meaning: "Nodes were dead, frozen, drained or not yet added.",
   action: "Start the missing nodes again.", actionWithAllNodes: "None: no node is missing now. See the events."},
  {key: "repeated_tasks", label: "repeated tasks", meaning: "Work that a failure discarded, or that is not committed yet.",
   action: "Drain a node that is lost again and again."},
  {key: "replication", label: "replication", meaning: "Estimated CPU time to send and receive copies.",
   action: "Raise --commit-interval, or store fewer fields."},
  {key: "balancing", label: "balancing", meaning: "CPU time of load reports and plans.",
   action: "Compare with --policy none."},
  {key: "runtime", label: "other runtime CPU", meaning: "Halo packing, hashing, scheduling and disk writes.",
   action: "Use larger patches, or longer tasks."},
  {key: "off_cpu", label: "off the CPU", meaning: "A busy worker did not run: other processes, locks or page faults.",
   action: "Give each worker its own core, with --pin."},
].map(({group = "overhead", label, ...rest}) => ({...rest, group, label: label ? `overhead: ${label}` : group}));

/** The largest first. */
function listCauseRows(lostTime, hasAllNodes) {
  return [...CAUSE_DETAILS].sort((left, right) => lostTime[right.key] - lostTime[left.key])
      .map(({key, label, meaning, action, actionWithAllNodes = action}) =>
        [label, formatPercent(lostTime[key]), meaning, hasAllNodes ? actionWithAllNodes : action]);
}
