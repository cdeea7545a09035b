# S9: a cut-off query node took the superuser's withdrawn password without end

**How it showed.** The old password logged in and read at `available`, whatever `query.roles_age_max` was.

**Cause.** The superuser that the cluster was created with was exempt from that bound.

**Fix.** The bound holds for its password, and for a session that an unconfirmed password opened. Beyond it the node takes the
cluster's secret as that role's password, so the operator still has a way in. A session that logged in while the node was current goes on.

**Test.** `analytic/access`: `a_node_that_is_long_behind_takes_only_the_secret_for_the_superusers_password`.

**Within the bound** the withdrawn password still worked. That is mended with [S10](S10-revoked-grant.md): `ALTER ROLE` waits for the node.

**Cost.** After a minute of an outage, or a restart of the node in one, a new session needs the secret.

**Checked independently.** With two safekeepers frozen, old sessions and the superuser's new one read at `available` after 5 s. After 63 s only its
session from before, and a new one with the secret, did. The secret let in no other role, and nobody once the node was current. The session that had
been refused then read again.
