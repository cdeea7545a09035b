# L3: a lost manifest restored an empty database

**How it showed.** With `pages/0/manifest` gone, `restore` succeeded at the first position, and the sweep then deleted the real
database.

**Cause.** "Not found" was read as the manifest of a shard that had never been claimed.

**Fix.** A cluster is created with every shard's manifest, so in a bucket with a deed (W9) one that is not found is an error that
names it. In a bucket without a deed it is empty only if nothing is under `pages/N/`, nor, for shard 0, under `log/` or `lake/`. A
restore also refuses if the configuration or any archived log is of an epoch that `epochs/restores` lacks. That check was first in
every listing of the log, and was moved: there it would have kept a cluster with intact safekeepers from electing.

**Test.** `bucket/manifests`: `a_restore_does_not_take_a_lost_manifest_or_record_for_an_empty_one`, and a unit test in
`remote/bucket.rs` for buckets without a deed.

**Cost.** One more write for each shard at creation. If no pageserver has the manifest and the bucket keeps no versions, nothing
rebuilds it from the layers: the cluster stays down, with its objects untouched.

**Checked independently.** The manifests of two shards were lost together with the safekeepers: `restore` refused, the pageservers
wrote them again, and it then gave all rows. Two holes were mended. A *first* manifest put back after the start of the log had
expired restored an empty database; a restore now refuses a manifest that is older than a layer when the log does not lead on from
it (`a_restore_does_not_go_back_to_a_first_manifest_whose_log_has_expired`). A lost `epochs/restores` went unnoticed until a restore
needed it, and a damaged one kept a restarted cluster from electing; the first shard's uploader now writes it again from the runs'
names (`a_lost_or_damaged_record_of_restores_is_written_again`), at one read in 5 s.

**Checked independently, again.** Two more holes. The record of restores, written again before the new epoch had archived any log, said
that the epoch began at the manifest's position, and a second restore then gave up commits that were in the bucket. It is now written
only once the epoch's own runs reach as far as the earlier ones, and the uploader archives that log at once. Until then `restore` refuses
and names the record (`a_record_of_restores_that_is_written_again_gives_up_no_log`). Merely waiting for the next upload was tried first,
and kept `up` waiting for 36 s. And a lost or damaged `genesis` made `restore` refuse, and a deployment's new pageserver wait for ever. Nobody
has a copy of it, but a shard's first layers hold all that it did, so both now do without it once there are layers
(`a_restore_does_without_a_lost_or_damaged_genesis`, and a step in `a_deployment_is_founded_once`). Its loss is not reported.

**Checked independently, a third time.** With two shards and no genesis, `restore`, `restore --to` and `up` refused, and changed nothing in: an empty
bucket, one with only the deed, another cluster's (with its deed, none, or ours), a copy's (with its deed or ours), and ours with another's genesis.
Ours then gave all rows, and so did a copy of it that lost its own disks. The record of restores was deleted, replaced by an older one under
load, and emptied, each after a restore: it was back within 12 s, and a further restore at once kept every row that the first had.
One hole was mended. Without the genesis, a restore did not know the first position, and went back to the manifest of the first layers after its log had
expired. It now takes the manifest's oldest position for the first (`a_restore_without_the_genesis_does_not_go_back_to_the_first_layers`). So it also
refuses, with no genesis, a last manifest of a single position that has a gap in the log right after it.

Another was found too. A *later* old manifest that was put back with its layers, after its log had expired and with the same uploader throughout, was still
restored (`storage/old_manifest_restores_an_old_database`). An upload that was cut short also leaves layers beyond the manifest, and must be restored, but it leaves
the log before its gap as well. So a restore now refuses when there are layers that the manifest does not name and all the log begins beyond its reach
(`a_restore_does_not_go_back_to_an_old_manifest_whose_log_has_expired`).

**Checked independently, a fourth time.** That last mend was attacked, and five cases broke it. Each has a test in `bucket/manifests` that fails on 8ccbaf1.

| Case | Mend | Test |
|---|---|---|
| A backup is copied over the bucket with its old log | A round's log begins where the last manifest ends. So a run beyond the gap that begins at the end of a layer shows a later manifest. This rule replaces the last mend's | `a_restore_does_not_go_back_to_a_backup_that_has_its_old_log` |
| The same, when all later log has expired | Before the sweep deletes log, it writes `epochs/expired/POSITION`. No backup has that name, and a restore must reach it | `…_to_a_backup_when_all_later_log_has_expired` |
| An old manifest whose log is whole, and whose layers have been swept | Refused if a later manifest shows, in any shard | `a_restore_takes_no_old_manifest_whose_layers_have_been_swept` |
| A shard's manifest from before the last restore, which may have layers that were given up | Refused, also by `restore --to` | `a_restore_takes_no_manifest_from_before_the_last_restore` |
| A round that was cut short after all earlier log had expired was *refused* | The first rule does not take it for a later manifest | `a_round_that_was_cut_short_is_restored_though_all_earlier_log_has_expired` |

That costs one write and one listing each time that log expires, and a restore lists the layers. Earlier versions ignore the note. A backup that *replaces* the bucket,
with all disks lost, is the very bucket of that earlier day, and nothing can tell. `restore --dry-run` makes none of these checks.

**Checked independently, a fifth time.** With two shards under load and a retention of 20 s, each shard's last six or eight manifests were put back in turn. Every restore that succeeded gave all rows. But another shard's
layers end where a run begins only at a checkpoint or after a pause, so under steady load its old manifest was restored though its layers had been swept. Only the past was missing then; a swept
image would have cost the present. A note of expiry beyond a manifest's oldest position now shows it to be old as well (`a_restore_takes_no_old_manifest_of_another_shard_whose_layers_have_been_swept`).
That does not show while another shard holds the log's expiry back.

**Checked independently, a sixth time.** That hole was real: with the first shard stopped, the second swept, and its old manifest was restored. And with no restore at all, an emptied pageserver claimed such a manifest,
after which its sweep deletes what the later one named. So it is no longer inferred from the log. Before a sweep deletes anything, it writes `epochs/swept/SHARD/EPOCH-REVISION` for each manifest
on whose word it does so. An earlier one is not claimed, nor restored if anything that it names is missing, in the lake either
(`a_manifest_from_before_a_sweep_is_neither_claimed_nor_restored`, which fails without that).

It costs a write and a listing for each sweep that deletes, and in the first shard for each shard, and a listing for each takeover. A pageserver also refuses an old manifest that would still have served,
until the note is moved away. `restore` did so at first, which broke a test that restores one with all its layers. The earlier rules stay, for buckets that have no note yet.
And a store whose disk is full cannot take the note, so it deletes nothing until it is given room. a6a0212 still deleted what was garbage already. Each was seen once, with garbage that filled the disk. That is [B72](B72-a-full-store-deletes-nothing.md).

**Checked independently, a seventh time.** Three ways past the notes were found: [L17](L17-old-manifests-that-passed-the-notes.md). By reading, each sweep deletes the earlier notes, so `epochs/swept/` does not grow,
and no note outranks a restore's manifest or reaches a copy.

**Checked independently, among mixed faults.** Two shards with a retention of 6 s or 3 s and small disks were written for 16 minutes, through some 60 faults of 14 kinds. After each, every acknowledged row was there
and the views agreed. Manifests were lost alone, with a replica's process or with its disk, and a backup was copied over the live bucket. `storage/stress.py` passed with seed 310117.
Reading found [L19](L19-an-old-disk-writes-a-lost-manifest.md) and [L20](L20-an-idle-uploader-in-another-bucket.md).

`a_restore_does_not_take_a_shard_that_has_lost_all_for_a_new_one` fails with only the look at the deed taken out. `…_is_neither_claimed_nor_restored` fails with the restore's check of the notes taken out.

## An older copy, with all disks lost: no fix is possible

Take two worlds. In one, the cluster is killed on Monday, and all its disks are lost. In the other it runs until Friday, all its disks are lost, and Monday's copy replaces the bucket.
`restore` has the same bytes before it in both, and must succeed in the first. To tell them apart, something that changes with each round would have to be kept in a third place, and that is a disk that was not lost.
What can be known is used: the note of a clean stop, any node's disk, the notes and versions that a copy *over* the bucket leaves. `restore` says how far it reaches, and is only ever run by an operator in this case.

`storage/older_copy_passes_for_the_bucket` is the expected failure.
