# B391: every client had the gateway's address

**How it showed.** `inet_client_addr()`, `pg_stat_activity` and `%h` named the gateway.

**Cause.** The gateway never said who its client was.

**Fix.** [It does, and the address moves with the session](../426-who-may-connect.md#the-address-in-postgresql).

**Test.** `gateway/clients_address_is_the_gateways`.
