# One state for a branch, with one owner

Three bugs came from commands that guessed a branch's state from what they found: a missing position meant "unfinished" in any register (W713), `cluster.toml` meant "made" (W714), and `detach` saw only its own loan (L705).

| Option | Verdict |
|---|---|
| Refuse branches of branches in S3 | It ends two of the three, and takes away what the manual offers |
| Write the position to every lender | Several objects for one state, and a kill between them brings the bug back |
| Go on with an unfinished branch if nothing has been committed since | Another guess, and the options would still have to be compared |
| A new field for the state | Nodes of 6473b158 read the register before each sweep, and its commands would drop the field |
| **The parent's register has the state. An unfinished branch admits nobody, and is discarded** | Chosen |

The order is what makes discarding safe. `create` holds the directory's lock, starts the nodes with rules that admit nobody, seals the branch, writes the position, and only then removes `unsealed`.
`up` no longer seals, and refuses a directory with that file. That took away the stored request, its comparison, and the second place that could finish a branch.

The position and the file are two writes. Where they differ and the directory is at hand, the file counts. That is for a kill between them, and for 6473b158, whose `up` opened a branch and never told the register.
Such a branch of 6473b158, if it has been moved or is on another machine, is still listed as unfinished. `create` refuses its name, and only `delete` by that name ends it.
