# C35: a role could pass its share of definitions by holding its own types locked

**How it showed.** In the check of [C33](bug-C33-definitions-fail-beside-a-dropped-type.md). With a limit that admits 16 views of a long constant, a role made 80. Another of its sessions dropped their types, and rolled back at the end.

**Cause.** A constant that could not be printed just then counted as nothing.

**Fix.** An expression with such a constant counts as at least 64 kB, which is as much as the nodes keep of any value outside the owner's allowance for large ones.
That allowance, 132 MB, can still be filled in this way (docs/limits.md). It has not been checked by another.

**Test.** `analytic/hostile`: `definitions_are_counted_beside_a_transaction_that_makes_a_type`.

**Cost.** While a type is being changed, a role near its limit is refused sooner.
