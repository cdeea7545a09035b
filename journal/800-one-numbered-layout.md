# 800: one numbered layout, kept by the safekeepers

## The problem

Eleven bugs at 6473b158 had one cause: each role and command took the nodes from its own file.

| The file | Bugs |
|---|---|
| Kept the spares apart, so only code that asked for them saw them | L702, L703, L704, B750, B751, B754 |
| Was read once, so a spare that came later was never used | B752 |
| Was believed by a machine that had been given up for lost | S721, C730, B755 |

Independent testing of deployments found them, each with a script. L69 was the same bug for one role, and its fix asked the primaries in the old file. That fails once the old machine has a primary too.

## The choice

- **`node::Nodes` answers "whom do I ask?"** It has the latest layout, the pageservers of later splits, and the spares. The helpers that added spares on request are gone.
- **`deploy prepare` numbers each change of the nodes.** Each process of a deployment exchanges its latest layout with each safekeeper twice a second. The safekeepers save it, and the primaries put it in the bucket's list.
- **A node says who it is on each connection to a safekeeper** (version 5 of that protocol). A primary, gateway, query node or replica that a *later* layout has no place for gets no vote and no position.
  Without those it has no term and no lease on its roles, so it admits nobody. It also ends, and then waits with no port open.
- **A restore asks the union of all layouts** that it can find, since the old machines are the ones that matter there.

No consensus is needed on the layout. One directory issues the numbers, the greater wins, and refusing a connection is always safe for the quorum.

## Options that were dropped

| Option | Why not |
|---|---|
| The node only checks for itself when it starts | A machine's network often comes up after its units, and a paused machine never starts. So the safekeepers refuse, and the node's own check is only for saying why |
| The node waits at its start until a majority has answered | In an outage no node would have a status to say what it lacks. It waits 2 s |
| The layout in the roster, changed by the leader | A change could then not be made while no primary leads, which is just when all have moved. It would also change the safekeeper's `control` and every message |
| `prepare` sends the layout to the quorum | Preparing would stop nodes before their successors were installed, and need a running cluster |
| Gateways follow whoever holds the lease (the report's second fix) | The old primary would still lead, with its old rules and settings |
| A counter for the number | A copy of the deployment's directory from a backup would give out a number twice. It is at least the time in seconds |
| A number in every file | 6473b158 refuses a file with a key that it does not know. The first layout has none, so an upgrade changes no node's file. `deploy restart` numbers it at its end, for the machines that were lost before |
| Ending a safekeeper or pageserver that has been moved | A layout for a restore onto new machines would stop the last copy of the log. A safekeeper's vote goes by the roster, and such a pageserver only stops uploading |
| Refusing a node whose `pg_hba.conf` differs | Every change of the rules would refuse logins until the last `install`. A node of the layout that lacks them is named, as before |

## An old machine has the old program

It neither checks nor says who it is. So a safekeeper notes which nodes of the layout have called by name. Once all primaries have, a vote for a nameless caller is refused, and once all nodes have, so is any question.
The note is not saved, so that restarting the safekeepers is a way back.

## What it costs

- Two small calls a second from each node of a deployment to each safekeeper. A cluster of `tidemark up` makes none.
- A primary, gateway, query node or replica that reaches no majority starts 2 s later.
- During an upgrade, a new node shakes hands twice with an old safekeeper.
- A moved or removed node that was not disabled first now ends at the first `install`, with its sessions. So does one whose host gets another name.
- A change of the nodes restarts each uploader's publisher, and page clients connect anew.
- After a change of the nodes, 6473b158 cannot read the files. After `deploy restart` it cannot read the deployment's `cluster.toml`.

## What is left

`ClusterConfig::members` is still public. Commands that make or start nodes need the file's list, and some 200 lines of tests edit it. Gateways and readers still look for the primaries in their file.
L69's check stays, for files that were written by hand and have no number.
