# C35: a role could pass its share of definitions by holding its own types locked

**How it showed.** In the check of [C33](bug-C33-definitions-fail-beside-a-dropped-type.md). With a limit that admits 16 views of a long constant, a role made 80. Another of its sessions dropped their types, and rolled back at the end.

**Cause.** A constant that could not be printed just then counted as nothing.

**Fix.** An expression with such a constant counts as at least 64 kB, which is as much as the nodes keep of any value outside the owner's allowance for large ones.
That allowance, 132 MB, can still be filled in this way (docs/limits.md). It has not been checked by another.

**Test.** `analytic/hostile`: `definitions_are_counted_beside_a_transaction_that_makes_a_type`.

**Cost.** While a type is being changed, a role near its limit is refused sooner.

**Still open.** In `columnar/locked_types_pass_a_roles_share` a role whose share is 11 MB makes 120 views that print as 103 MB. At b7f1eee a query node of 200 MB had 262 in one run and 198 in another,
and queries failed. Without the locks the role is refused after 12 views.
