# S30: a redefined view's constants let a role in

**Found by** independent testing of readers beside migrations.

**How it showed.** In the past, a barrier view went by the old list of names in another view, and a view gave a constant that had been masked since.

**Cause.** A changed view was run by its old definition, and only its tables were checked.

**Fix.** The list is a second source, so [S28](S28-a-removed-member-reads-through-a-window.md)'s rule closes it. An old definition with a number or a string that today's lacks is open only to its owner, like a dropped column.
Closing every changed view was dropped, since a renamed column changes its text too.
The rule holds only at a named position. At first it also denied an open `REPEATABLE READ` transaction (`queries/replaced_view_is_denied_in_an_open_transaction`).

**Cost.** After a view's threshold is changed, others cannot read its past, even if they may read its tables.

**Test.** `tests/bugs/readers/redefined_view_of_constants_lets_a_role_in.sh`, which fails at d792f16.
