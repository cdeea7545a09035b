# B171: new certificates lost the machines' names

**Found by** independent testing of changes to the layout.

**How it showed.** After a deployment's certificates were replaced as the manual says, `sslmode=verify-full` failed on both endpoints.

**Cause.** `deploy prepare` named the machines only in a new cluster's certificate.

**Fix.** It does so whenever the cluster's file has none.

**Test.** `tests/bugs/layout/new_certificates_lose_the_machines_names.sh`.
