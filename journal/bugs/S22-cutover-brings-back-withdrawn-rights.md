# S22: `cutover` brought back old passwords, memberships and `SUPERUSER`

**How it showed.** Found by independent testing. While it was followed, the source changed a leaked password and revoked a membership, `SUPERUSER` and `CONNECT`. After the cutover all four worked again.

**Cause.** `cutover` copied only new roles. The compared dump has neither roles nor the database's own grants and settings.

| Option | Outcome |
|---|---|
| Stop at any change | A password's rotation would cost a new copy |
| Overwrite the cluster's roles | They are shared. A second database's cutover would bring back a password that was changed in the cluster since the first |
| Apply only what the source has changed | A role that a failed import left behind would keep its old rights |
| **Apply that, and stop at any other difference in a role's rights** | |

**Fix.** One query reads either side as facts: an attribute, a membership, a setting, a grant. The first copy records their digests. The transaction that lets writers in applies the source's changes, and reads the facts back before it commits. `follow/rights/mod.rs` has the rule.

**Cost.** A role that the cluster had before must now be made the same as the source's, where it used to be left alone. `--follow` says so after the first copy. A copy that an earlier release began has no digests, so only additions are applied there, and other differences stop it.

**Tests.** `a_cutover_brings_roles_settings_and_views_up_to_date`, `a_cutover_neither_overwrites_nor_accepts_a_role_that_the_cluster_had`, `a_copy_that_has_no_record_of_the_roles_is_cut_over_only_with_equal_ones`, and the finder's script.

**Left.** A plain `import` still leaves the cluster's roles as they are. A role that the source dropped between two attempts stays in the cluster.
