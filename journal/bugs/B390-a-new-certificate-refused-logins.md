# B390: a new certificate refused every login

**How it showed.** While a gateway had a renewed certificate and the primary the old one, every login through it failed.

**Cause.** Nodes believed only an exact copy of the user's certificate, and SCRAM was bound to the primary's.

**Fix.** [Nodes ask each other for the cluster's own, and the gateway passes on the digest](../425-a-certificate-is-renewed-one-node-at-a-time.md).

**Test.** `security/certificate_change_refuses_logins`.
