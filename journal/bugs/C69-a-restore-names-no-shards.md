# C69: `restore --config` names no shards, and a deployment that was split since its backup serves nothing

**Found by** independent testing of the operator's tools. It is what C52's fix left.

**How it shows.** A deployment is split as the manual says, and later goes on from a backup from before that. `restore` prints only the epoch. `deploy prepare` writes the later count into every file, and no table can be read. The status asks for a manifest that this history never had.

**Cause.** `name_epoch` compares the bucket's count with that of the node's file, which a split leaves as it was. Only the deployment's `cluster.toml` has the new one. C52's test prepares the files once more before it restores.

**Fix.** `restore --config` always names the count. `deploy prepare` also takes one that is a multiple of its own, since the line is now there after a plain split too.

**Test.** `tests/bugs/upkeep/restore_does_not_name_the_shards_of_a_deployment.sh`, which fails on 0d2f2c1.
