# Components that are solved one after another

**Problem.** Each solve or sum limited its component alone, so three steep mass fractions missed their sum by 0.02 at a change of level.

**Design.** If a program applies one kind of operation to several components of a field, those operations have no slopes between levels.
Multigrid keeps its second order by `reduce_sibling_conductances`.
