# A certificate is renewed one node at a time

## The problem

In a trial of three zones, a new certificate stopped logins for 54 s, while `status` said that all was well. Prometheus then lost all 11 targets.
Nothing warned of a certificate with one day left. There were three causes:

1. A node read its certificate only when it started.
2. PostgreSQL's port and the status ports showed the user's certificate to other nodes too, and a node believed only an exact copy of its own.
3. The gateway passes SCRAM on to the primary, which binds the login to the digest of *its* certificate. The client had seen the gateway's.

## Decisions

| Question | Taken | Not taken, and why |
|---|---|---|
| How nodes believe each other | A node offers `tidemark-node` by ALPN, and is shown the cluster's own certificate, which never changes | A list of old and new certificates, as the trial proposed: a machine that has yet to be installed cannot know the new one, so it takes two rounds. The server's name: HTTP and SQL clients send none to an address |
| Channel binding | The gateway sends the digest of what it has shown on that very connection. The shim gives it to SCRAM in place of `X509_digest`'s | Checking passwords in the gateway: every login would no longer be PostgreSQL's own |
| How PostgreSQL gets the certificate | A backend asks its supervisor during the handshake, unless the peer is a node | Files and a SIGHUP: that also applies whatever `ALTER SYSTEM` has staged, and leaves the user's key where `pg_read_file` finds it |
| What a node watches | Its own configuration file, four times a second, which is replaced whole | The two PEM files: they never change together, and would have to be copied to each machine by other means |
| Where a refusal or an expiry shows | In a field of its own, from which `status` makes a warning | As the node's problem: `/health` would fail on every node at once, and a load balancer would drop them all |
| Prometheus | It asks for `node.tidemark.internal`, and gets the cluster's certificate. That also covers machines that are added later | |

A first design chose the cluster's certificate by the server's name on every port. An earlier release's gateway sends that name to a query node,
and needs the certificate that its client has seen, so logins would have failed during the upgrade. The name now counts only for HTTP.

A new chain that has expired, or is not valid yet, is refused. One that expires while it is in use is still shown, and a node starts with it.

## What was seen

`security/certificate_change_refuses_logins` logs in at all four ports with `verify-full` and `channel_binding=require`, while the nodes change one by one among ECDSA, RSA with an intermediate, and RSA-PSS.
It passes on 15 and 18.

The first build ended every backend at its first login: a macro in PostgreSQL's headers called a function that was never declared, and the compiler is silent about system headers.

In a deployment of three zones in network namespaces, a client logged in at eight ports in turn, in the same way. Machine by machine, the cluster went from its own certificate to a user's, and then to a renewed one.
All 96 logins succeeded, and Prometheus reached all 14 targets. In a `restart` from 9a38e50d with a user's certificate, all 24 logins with channel binding and all 2,228 commits succeeded.
