# Who may connect, and from where

## The problem

`hba_file` was fixed, and PostgreSQL took the gateway's address for every client's. A trial could not keep the superuser off the applications' port, and its audit log named no client.

## Decisions

| Question | Taken | Not taken, and why |
|---|---|---|
| Where rules are checked | Where the password is: in the query node, and in the backend, which asks its supervisor. Both call `Hba::check` | In the gateway, as the trial proposed: it knows no roles, so `+group` could not work, and a primary's own port would stay open |
| Whose engine | One of our own, in Rust | PostgreSQL's for the primary: it runs before any hook, with the gateway's address, needs a reload, and the query node needs a second anyway. 15 would also lack patterns |
| Where rules are kept | In the configuration, as the text of the user's file | In the catalog: rules that lock everybody out could then not be mended |
| The cluster's own logins | Exempt, since they take only the cluster's key as their password | Lines of our own in front, by address: every client on a node's machine would pass too |
| `trust` and `local`, which every stock file has | `local` can match nothing. `trust` asks for the password, and the command says so | Refusing them would refuse nearly every real file |
| Other methods, options, hosts' names | Refused, with the line | A password in place of `cert` or `ldap` would be weaker than what was asked for |

The gateway tells a primary of its client inside the value of its first parameter, which an earlier shim ignores. A parameter of its own would have been open to any client of an earlier gateway.

Reading the analysts' route showed a trap. A client could repeat the gateway's parameter, which spoiled the voucher, and the query node then fell back on the peer's address: the gateway's.
That was harmless until addresses decided anything. A spoiled voucher is now refused.

## The address in PostgreSQL

A pooled session already carried its origin from backend to backend, for `backend_start`. It now has the client's address there, so no byte is added to a move.
The shim copies it to the `Port` and to the backend's status. It makes the host's text only when the host differs from the last session's.

That takes 101 ns, measured alone. 200 pooled sessions from one host inserted single rows for 6 s on ten cores, with each build in turn. The rest of the machine had a load of 100.

| CPU of all nodes and the client, µs a write | First | Second | Third |
|---|--:|--:|--:|
| 9a38e50d | 342 | 312 | 331 |
| With the client's address | 248 | 316 | 316 |

The difference is within the noise, which was large. The cost of the question to the supervisor, once for each login, was not measured.

Two fault tests, of C31 and C32, found the gateway's connection by `inet_client_port()`, and would now have cut the client's. They read the same port from the backend's title, and on 9a38e50d the two were equal.
