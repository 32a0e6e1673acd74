# The manifests of a backlog took quadratic space

- **Found by:** a model developer, while fixing the [time per archived step](cost-per-step.md).
- **Symptom:** A backlog of 1,500 tiny steps at the end of a run left 137 MB of manifests, which `prune` keeps.
- **Cause:** A manifest holds all commits since the previous one that exists, and the backlog was written newest first.
- **Fix:** The newest step that can be stored still comes first, since the next job resumes from it. The others follow oldest first, also
  without a quorum. Cost: if the job is killed meanwhile, the archive lacks the later steps of the backlog instead of the earlier ones.
- **Rejected:** Shorter manifests in the old order. They could not be resumed alone.
- **Test:** `Archive.ManifestsOfABacklogTakeLinearSpace`. Without the fix, 200 manifests held 20,100 commits.
