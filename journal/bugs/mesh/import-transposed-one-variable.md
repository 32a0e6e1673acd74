# An import transposed one of two variables, and dropped a component

**Found by** a model tester of the clients.

**Transposition.** A NetCDF file had `density(r, theta)` and `source(theta, r)`, as xarray writes them after arithmetic. On a square
mesh both were accepted, one with r on axis 1 and the other with r on axis 0. `n(x, y)` with `u(x_face, y)` had the same fault, because
only the first has the names x and y. `assign_axes` looked at each variable alone.

`NetcdfArrays::check_equal_axes` now refuses a dimension name that would be two axes. Transposing by name was rejected: nothing
tells which variable has the intended order. A variable such as `a(n, n)` is exempt.

**Regression.** A second tester found that this refused valid staggered files with `u(n, n1)`, `v(n1, n)` and the selection `n1=:-1`.
`are_staggered` now exempts two dimensions whose lengths differ by one, unless their coordinates do not alternate. With equal lengths it
needs a variable such as `p(n, n)`, which shows that `n` is no single axis.

A third tester found that any such variable, for example `covariance(r, r)`, let the transposed `source(theta, r)` pass again, even with
coordinates from 0 to 1 and from 0 to 2 pi. Coordinates must now alternate with equal lengths too, starting with either dimension.

**Cost.** A periodic staggered file with only `u(n, n1)` and `v(n1, n)` of equal lengths is refused, since it cannot be told from a transposed
one. Conversely, a transposed variable passes if its dimensions differ in length by one, have no coordinates, and are selected to a square.
It also passes beside a variable such as `p(n, n)` if the lengths are equal and the coordinates are absent or equal.

**Components.** `momentum(momentum_component, y, x)` with 3 components filled a field of 2 without an error. The default match now
compares the counts. At first it ignored a range such as `momentum_component=0:2` in `import.selection`, and refused that too. Before,
`1:3` had silently given the components 0 and 1. The range now applies.

**Tests.** `test_a_dimension_is_one_axis_in_all_variables`, `test_variable_with_more_components_than_its_field_is_refused`,
`test_staggered_dimensions_may_serve_both_axes`, `test_transposed_variable_with_a_selection_is_refused` and `test_selection_chooses_the_components`.
