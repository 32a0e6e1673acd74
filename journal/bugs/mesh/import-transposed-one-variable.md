# An import transposed one of two variables, and dropped a component

**Found by** a model tester of the clients.

**Transposition.** A NetCDF file had `density(r, theta)` and `source(theta, r)`, as xarray writes them after arithmetic. On a square
mesh both were accepted, one with r on axis 1 and the other with r on axis 0. `n(x, y)` with `u(x_face, y)` had the same fault, because
only the first has the names x and y. `assign_axes` looked at each variable alone.

`NetcdfArrays::check_equal_axes` now refuses a dimension name that would be two axes. Transposing by name was rejected: nothing
tells which variable has the intended order. A variable such as `a(n, n)` is exempt.

**Cost.** A square staggered file with `u(n, n1)` and `v(n1, n)` is refused too, since it cannot be told from a transposed one. Its
dimensions need one name per axis.

**Components.** `momentum(momentum_component, y, x)` with 3 components filled a field of 2 without an error. The default match now
compares the counts. `import.variables` can still name single components.

**Tests.** `test_a_dimension_is_one_axis_in_all_variables` and `test_variable_with_more_components_than_its_field_is_refused`.
