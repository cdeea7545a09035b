# C35: a role could pass its share of definitions by holding its own types locked

**How it showed.** In the check of [C33](C33-definitions-fail-beside-a-dropped-type.md). With a limit that admits 16 views of a long constant, a role made 80. Another of its sessions dropped their types, and rolled back at the end.

**Cause.** A constant that could not be printed just then counted as nothing.

**The first fix.** An expression with such a constant counts as at least 64 kB, which is as much as the nodes keep of any value outside the owner's allowance for large ones.
That allowance, 132 MB, could still be filled in this way.

**Test.** `analytic/hostile`: `definitions_are_counted_beside_a_transaction_that_makes_a_type`.

**It fell short.** In `columnar/locked_types_pass_a_roles_share` a role whose share is 11 MB makes 120 views that print as 103 MB. At b7f1eee a query node of 200 MB had 262 in one run and 198 in another,
and queries failed. Without the locks the role is refused after 12 views.

**Fix.** The count no longer prints constants of users' types, so it takes no locks, and nothing that another session holds can change it. That replaces C33's fix. They count as 64 kB and 32 times
their stored size, and that is made true at both ends. The primary refuses, with 53400, a view or a domain's check whose constants print longer. The nodes keep no longer ones, which a change to a type could make.

**Test.** `analytic/hostile`: `constants_of_users_types_take_no_more_than_they_are_counted_as`. The script's first view is now refused with a message of its own, which it accepts.
So it has a second case, with constants just below the bound.

**Cost.** A view with a constant of a composite, of `citext` or of an array of an enum counts as 64 kB more. Longer ones are refused on the analytic endpoint, a superuser's too.
Each constant of an ordinary role's view is printed once as the view is made.

**Checked independently, with the change to its script.** The first case keeps its workload and bounds. It still fails without the fix (120 views, 103 MB, a query fails), and with it makes no view.
The second passes on both builds, with 167 views before and 122 now, so it guards the new bound and does not show the old bug. The script is as strict as it was.
