# B171: the gateway refused direct TLS

**Found by** independent testing of the gateway.

**How it showed.** With `sslnegotiation=direct`, libpq got "wrong version number", though the primary's own port took it on 18.

**Cause.** The gateway took the handshake for a packet's length.

**Fix.** Both of its ports look at the first bytes, and shake hands at once under the protocol name `postgresql`. A query node's own port still does not.

**Test.** `tests/bugs/clients/direct_tls_is_refused_on_18.sh`.
