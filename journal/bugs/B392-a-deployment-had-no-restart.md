# B392 and B393: a deployment had no restart, and a planned stop held up REVOKE

**How it showed.** `status` advised commands that a deployment refuses (B392). After SIGTERM to a query node on another machine, `REVOKE` and `DROP COLUMN` took 66 s (B393).

**Cause.** The remedies and `restart` knew only processes on this machine. A leader could see that a node had gone only on loopback.

**Fix.** [`deploy restart`, remedies that name the service and its host, and a lease that is returned](../427-operating-a-deployment.md).

**Test.** `commands/deployment_cannot_be_restarted`.
