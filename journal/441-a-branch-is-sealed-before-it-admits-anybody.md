# A branch is sealed before it admits anybody

A branch has the passwords of its position, withdrawn ones too, and user mappings that lead to production's other servers. Neon's branches once inherited running subscriptions.

| Option | Verdict |
|---|---|
| Change the roles after `up`, as a restored backup's password is | Between the first login and that commit, the parent's passwords work. If the command is killed there, they do for good |
| Write the catalogs' pages in the branch's first layer | No window, but it forges WAL and pages for two versions of PostgreSQL |
| Keep a `pg_hba.conf` that admits only the superuser | It would admit the old password at first, and the user's own `--hba-file` would open every role unnoticed |
| **Start the nodes with rules that reject everybody, change the roles, and then give them the real rules** | Chosen. The commands are exempt from those rules, and nodes already take new ones while they run |

The file `unsealed` is written before `cluster.toml`, and whoever writes a node's configuration looks for it. So any later `up` finishes the job, and `node start` opens nothing.

Roles get `NOLOGIN` and keep their passwords, so one statement lets one in again. User mappings are dropped, since they hold other servers' passwords and have no switch.
Event triggers are off meanwhile: they are the parent's code. Slots needed nothing, since no slot crosses an epoch.

It fails closed. A prepared transaction that holds a role's row leaves the branch shut, with an error that says so.
