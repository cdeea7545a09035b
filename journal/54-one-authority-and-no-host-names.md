# Nodes know each other by one certificate, and strangers wait in a lobby

## The problem

Connections between nodes were authenticated once and then in the clear, status was open to all, and every accept
loop either had no bound or stopped accepting when silent connections had filled it.

## Options

| | For | Against |
|---|---|---|
| A certificate for each node, checked by host name, on both ends | One node can be revoked | The authority's key must be kept to add or move a node. Every node has the bucket's key and the superuser's password anyway, so revoking one gains little |
| **One certificate for all, checked by the cluster's authority; the cluster's secret inside** | Addresses are free to change. No key is left that could sign another | A break-in means new certificates everywhere |

On loopback nothing is encrypted unless asked for, so a cluster on one machine pays nothing. A listener tells TLS
from plain by the first two bytes, and so needs no second port.

PostgreSQL can show only one certificate, and channel binding needs it to be the gateway's. So where the user supplies
one, nodes also accept exactly that one. The cost is that all nodes must be given a new one together.

## Floods

A semaphore on connections is a bound, and also the attack: whoever takes the permits keeps everyone else out. A
timeout only sets the rate at which he must reconnect. The lobby instead closes its oldest stranger when it is full. It
spares those that have just come, or 2,000 honest clients that reconnect together would throw each other out.
The primary's own port has no such defence (`docs/security.md`).
