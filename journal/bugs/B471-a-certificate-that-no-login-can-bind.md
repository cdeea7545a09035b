# B471: a certificate that no login can be bound to

**How it showed.** `up --tls-certificate` took one that was signed by Ed25519, or with SHA-3. Then libpq's logins at the gateway failed by default, while `status` said that all was well.

**Cause.** PostgreSQL offers channel binding on every encrypted connection. Ed25519 names no digest for it, so libpq gives up, as it does with a stock server. With SHA-3 the gateway had none to pass on.

**Fix.** A change to such a certificate is refused, and the old one stays in use. So is a new cluster with one. A cluster that has one still starts.

**Test.** Two more pairs, and a new cluster, in `security/certificate_change_refuses_logins`.
