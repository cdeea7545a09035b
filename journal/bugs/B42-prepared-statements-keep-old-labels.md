# B42: a prepared statement failed for good once its enum was changed

**How it showed.** After `ALTER TYPE … ADD VALUE`, a statement with `WHERE status = $1` that was prepared before called the new label invalid, and was refused for the old ones.
Drivers keep such statements for as long as a connection lasts.

**Cause.** A parameter's type has its labels, and was kept from when the statement was prepared.

**Fix.** A label is read by the enum as it is at the `Bind` or `EXECUTE`, and the value is planned with the enum of the statement's position.

**Test.** `analytic/statements`: `a_prepared_statements_parameters_follow_their_enum`.

**Cost.** Outside a block, a `Bind` with such a parameter asks for a position once more. Unmeasured.

**Checked independently, read only.** A parameter holds its label's oid, so a change between `Bind`'s reading and the query's does not give it another value.
