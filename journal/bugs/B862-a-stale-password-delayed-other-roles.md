# B862: one role's stale password delayed the logins of others

**Found by** independent testing of the fix of C733, which had caused it. No release had it.

**How it showed.** 300 clients kept trying a role's old password, and one a second came with the new one. Another role's logins waited for over 10 s.

**Cause.** Logins that waited out their role's debt kept their turns. Those that were then admitted looked like a slow, honest crowd, and so kept the turns few. The wrong guess had been that quick logins would overtake them: those queued behind them.

**Fix.** A login steps aside when it begins to wait out a debt, at a query node, at the catalog and at PostgreSQL's own port. The gateway cannot see a node's debts, so there a login steps aside if the node takes 250 ms to ask for the password.

**Test.** `replicas/stale_password_delays_other_roles`.

**Cost.** With a node that is that slow for another reason, the gateway's turns bound only the handshakes and the start of backends.
