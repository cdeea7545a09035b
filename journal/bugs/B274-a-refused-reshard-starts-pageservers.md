# B274: a refused `reshard` started pageservers

**Found by** the suite, once, on a busy machine: `pageservers splits::a_split_that_waits_keeps_its_log_and_can_be_given_up_and_begun_again`.

**How it showed.** A split into 2 waited for a pageserver that was down. `reshard 4` was rightly refused, but had started that one and four more. So the split went through, and `reshard 1` could no longer give it up.

**Cause.** The command asks the first shard's replicas what is planned, and where they differ it leaves the decision to the uploader, after it has started the new pageservers.
The logs have those four, so its own check had passed: one replica had not read the new manifest yet.

**Fix.** It waits up to 10 s for the replicas to agree. Believing whichever names a plan would refuse a split that follows one that was just given up, and a status does not say which replica uploads.

**Left.** A replica that answers but cannot read the bucket still differs after that wait.

**Test.** That test, unchanged. It meets this only by timing, and failed once without the fix.
