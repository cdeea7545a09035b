# Tests of the nodes that could fail by chance

Each change has a commit of its own. No limit, count or seed was changed.

## `images`: `rebuilding::cold_reads_share_the_fetch_of_one_part`

**How it showed.** In CI, 32 reads of one part of a table seemed to take two fetches.

**Cause.** The test was wrong. It counts all of a pageserver's fetches, just after that has been emptied. The first cut then reads the catalogs, and the image from the cluster's
creation is not among what warms up. In a run that passed, that fetch ended 0.13 s before the test's reads. With the cut held until the store was slow, the test failed just as in CI,
and the log showed one fetch of that image and one of the part. Fetches are shared as before.

**Change.** The primaries, the query node and the other replica are gone, no cut begins, and the warm-up has ended, before the reads are made.

**As strict.** The table, the disk, the store's latency, the reads and every assertion are the same. It still counts every fetch of the node.

## `pageservers`: `last_copies::a_replica_that_has_only_some_of_a_lost_layer_comes_up_and_keeps_that_aside`

**How it showed.** It failed once at a load of 90: the follower's newest file was not set aside.

**Cause.** The test was wrong. It kills the follower as soon as a layer's file is there, and that may be before the catalog names it. Such a file is no layer yet, nothing has
relied on it, and the next start deletes it. With the follower frozen at the moment when the file appears, the test failed in the same way.

**Change.** The follower is started once beside a stalled store, which deletes such a file, before the test picks the newest. With the same freeze it then passed, and one file of six had gone.

**As strict.** The loss and the assertions are the same, about the newest layer that the follower has.

## `pageservers`: `last_copies::a_replica_that_cannot_catch_up_stands_in_for_the_changes_that_it_has`

**Cause.** The same, found by reading. If the only file that reaches past the lost layers is not in the catalog, the follower has nothing to stand in with. Frozen at that moment, the test failed.

**Change.** It waits for two such files, as its neighbours do, so the first is in the catalog. With a freeze at the second it passed.

**As strict.** The writes, the loss and the assertions are the same.

## `gate`: `a_backend_that_must_quit_at_the_gate_says_that_the_outcome_is_unknown`

**Cause.** Found by reading, and never seen. It took a backend that sleeps on a futex to be at the gate. One that waits for one of PostgreSQL's light locks does so too, and if it is told to quit
before its reply, it rightly says something else.

**Change.** The futex counts only once another session has seen the commit, and the writer calling itself idle.

**As strict.** The signal and the assertion are the same. With B40's fix taken out, it failed in three runs of three.

## `node`: `worker::tests::a_job_that_runs_away_costs_only_itself`

It failed once at a load of 100. The system was at fault ([B46](bugs/B46-a-starved-worker.md)), and the test is unchanged.

## `pageservers`: `uploads::a_stalled_store_holds_up_nothing_but_uploads_and_trimming`

It counted too many change layers once, at a load of 300, where `checkpoint --compact` took over 35 s.

**Cause.** It counted all layers, and log goes on being written and flushed while compacting lasts. With the same steps and a store of 2 to 5 s, 9498a74 published five where three are allowed:
the backlog in one, the checkpoint's, and three of later log. So [L23](bugs/L23-an-exchange-under-a-request.md)'s fix is not the cause, though it makes compacting a little longer. The failed run's own files were not kept.

**Change.** The same limit, for the layers that begin before the checkpoint's position. And no two layers may overlap, which any leftover of the killed uploader would.

## `pageservers`: `damage::a_damaged_layer_that_is_not_published_is_made_again_from_the_log`

It failed three times at that load. In the two runs whose output was kept, it saw no rebuild.

**Cause.** Rounds are 10 s apart. If one began between the last flush and the damage, it had the layers in memory while they were whole, and rightly published them. With a pause of 11 s before the damage it failed in the same way.

**Change.** An earlier round is held until the damage is done, so none can read the new layers before. With that pause it then passed. The assertions are the same.

## Read and repeated, and left as they are

The tests that were added since 8ccbaf1 to `images`, `pageservers`, `failover`, `failover_state`, `gate`, `gateway`, `operating` and `command` were read. Most were run one to five times,
at a load of about 100 on 32 cores, and no other failed. So few runs do not show a rare failure.

- `signals::a_pooled_session_has_one_id_to_itself_to_its_listeners_and_while_it_is_idle` passed four times, and reading found no race that B33 has left.
- B30's test waited 49 to 50 s of its 120 in each of four runs. 30 s of that is the follower's fixed patience, and the store's latency adds to it.
- `silence::a_peer_that_vanishes_before_a_reply_loses_its_locks_and_a_slow_reader_does_not` waited 25 s of its 120 in each of four runs.
- `security::logins_that_go_silent_keep_nobody_out_and_can_still_be_finished` needs both floods to end within a login's 60 s. The whole test took 13 s.
- The tests of connection limits in `several` need both gateways' control connections, which are made anew after a second or two of silence. A longer stall of the machine could fail them.

## Checked independently

The first four changes were read, and not run. Each is as strict as before, and hides no fault.

- `cold_reads_share_the_fetch_of_one_part` still has 32 reads at once and counts exactly one fetch. Only other readers, of other layers, are gone.
- The first of `losses` now starts its follower twice. That start only deletes a file that no catalog names, and the later one still has to set the layer aside. The second only waits longer before the kill.
- `gate` signals at the same place, and has one more assertion.

The changes to `uploads` and `damage` were checked by reading too, and neither test was run. Both old tests were wrong. Each new one is as strict in what it guards, and hides no fault.

- `uploads`: later log is rightly flushed for each cut that is imaged, and after 30 s, so no fixed limit holds for its layers. They are now only checked for overlap.
  All of the backlog begins before the checkpoint, so a dozen unmerged layers still fail. Nor has the backlog gained room: a stall, 60 MB and a compaction of under 20 s were run twice on 9498a74, without the load and the kills, and gave two layers and no later one.
  It could still fail by chance if the uploader's ingest lagged by several rounds, as before, or if a deposed uploader's layer arrived after the compaction's sweep.
- `damage`: a layer that was read whole and damaged afterwards is rightly published, and needs no rebuild. Rounds follow one another, and the held one has chosen its layers, so the three or more later ones are damaged before any round reads them.
  Publishing them, or not rebuilding, fails the same assertions. The 8 MB fill a memory table, so a round does reach the hold. Notes stop at that hold too, but only in a sweep that has found garbage. No new way to fail by chance was found.

## `chaos with_probes::seeds_810200_and_903000`

It failed once, at a load of 370: "the log moves" for 120 s in `LoneWitness`, and no primary afterwards.

**Wrong guesses.** The gateway that stops writes, the log's new checksums, and a new kind of fault that might have changed the plan. The logs show none of them.

**Cause.** The scenario kills two of five safekeepers, and then pauses a third to copy its disk. On that saturated disk a copy took 5 to 10 s, so the primary rightly gave up its majority, with its last record not yet known as committed.
The scenario had also cut the primaries off from the gateway, so the election needed 30 s in touch with a majority. But each retry paused the third again, every 10 s, to make a copy that it then rejected.
Its timeout came during a pause, which left three of five down or stopped for the final checks.

**Change.** The condition that a copy must meet afterwards is now also checked before the pause. The same copies are accepted, and no limit, seed or load is changed.

**It failed once more**, at a load of 700 while 7 GB were being copied on the same disk: "no commit without the pageservers". The logs have the primary giving up its majority in two tries, after 5 s without it.
That fits the same pause, though the copies were not timed. Three tries used up the 120 s. Nothing more was changed: a copy that needs no pause would remove this.

## `chaos with_probes::a_rollback_with_one_witness`

It failed once, at a load of 200: five tries of `LoneWitness` in a row got no commit, under one primary.

**Likely cause.** The history has each direct writer commit a few times in each try, and then wait 20 s, with no page out of reach for that long. The failover just before had recovered two prepared transactions.
Only a client of the gateway finishes those, and the scenario cuts the gateway off. Between tries it was back for only a few commits. The locks themselves were not seen.

**Change.** Before another try, what was left prepared is committed. The first try, the limits and the state that is judged are the same.
Checked independently, by reading: it is as strict. A writer in flight can still prepare afterwards.

## L5's expected failure, `last_copy_stays_aside_without_its_skeleton`

**How it showed.** It passed once on a very busy machine, which fails CI.

**Wrong guess.** That the changes under the image outlive their log. In six runs, four of them starved, they had expired with it.

**Cause.** The script was wrong. The bug needs an image from beyond the follower's reach, but an image is made at the newest cut. If the set-up is slow, the table is imaged before the next cut,
at a position that the follower has. That makes the same image again, and the rows are rightly read. With 70 s of delay before the follower's crash, the old script passed.

**Change.** A cut is published after the follower has gone, and the script checks that the image is beyond it. With the same delay it fails, as it should, and its control still passes.

## Waiting for a round

Most of these tests raced a round of background work, or slept in the hope of covering one. A pageserver now counts the rounds that have ended, by job, in `tidemark_pageserver_rounds_total`.
`Cluster::wait_for_round` waits for two more, so that one began after the call. A checkpoint would force a round, but then nothing tests those that come unasked.

`last_copies::what_is_aside_outlasts_an_older_copy_of_the_bucket` slept for 6 s, to cover a round of 5. On a starved machine it could pass without one. It now waits for the round, which is stricter.

## `verify` found no port for its row store

`verify::a_dropped_row_is_named` failed once with "could not create any TCP/IP sockets", three times in a row, while other tests had 50,000 sockets in `TIME_WAIT`.
`rows-at` chose a free port, closed it, and had PostgreSQL bind it about 0.4 s later. It now keeps the port bound meanwhile. That another socket took the port each time is likely, and not proven: PostgreSQL's reason was not logged.
