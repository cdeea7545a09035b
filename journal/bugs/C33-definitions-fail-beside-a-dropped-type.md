# C33: a role's definitions failed or waited while it dropped a type in another session

**How it showed.** In the check of [C14](C14-copies-of-an-enum.md). Four sessions of one role made and dropped their own types and views, with a limit of 2 MB.
60 statements of 600 rounds failed with "could not open relation with OID".

**Cause.** The count of the role's definitions prints the constants of its views. For a composite that waits for the type's lock, and then finds the type gone.

**Fix.** The count locks a constant's type and all its parts without waiting, for as long as it prints it. One that is being made, changed or dropped counts only as it is stored.
That replaces the test of who had written the view.

**Test.** `analytic/hostile`: `definitions_are_counted_beside_a_transaction_that_makes_a_type`. The 600 rounds now have no error.

**Cost.** A few locks for each constant of a user's type. Unmeasured.

**Checked independently.** What could not be printed counted as nothing: [C35](C35-constants-of-a-locked-type-are-free.md).
