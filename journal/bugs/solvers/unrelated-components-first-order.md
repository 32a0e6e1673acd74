# Solves on unrelated components were of first order, and copied ones lost their sum

**Found by** model testers of [the limits of an earlier fix](../../solved-components.md). A loop over components that
solves along x and then y had 100 times its former error. Fractions that kernels copied through one field missed their
sum by 0.05.

**Cause.** The program alone decided between the order and the relations, and only the data shows whether there is a
relation.

**Fix.** See [the survey of the components](../../solved-components.md#the-data-decides).

**Tests.** `ComponentSurvey.*`.
