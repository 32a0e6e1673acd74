# Drafts in the history

The commits d7f2f46, c3e7624 and e815849 are in the history of main without their changes. They are drafts of the fixes of the commit
history, the run key and the deletions, which e0482ea, 0d63a37 and 8392b4d completed. Nothing in them remains to be applied.
