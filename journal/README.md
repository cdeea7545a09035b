# The journal

Why Tidemark is as it is: each problem, the options with their numbers, and what failed. Entries are history, and are not kept up to date.

| Files | Have |
|---|---|
| `NN-the-decision.md` | One key decision each, roughly in the order in which they were taken |
| `runs-*.md`, `report-*.md`, `bugs-found-at-*.md` | Past measurements in full, the reports of independent testing, and the lists of what it found |
| `bugs/ID-title.md` | One bug each, with who found it and what its fix cost. The letter is its kind: **L**ost data, **W**rong answer, **S**ecurity, **C**rash or hang, **B**roken promise, **U**nproven, or **K**nown at 2422e60 with no id until then |

## Read these first

- [01](01-stock-postgresql-with-a-shim.md) Stock PostgreSQL with a shim
- [02](02-the-commit-path.md) The commit path: a ring, and a gate on every reply
- [87](87-a-disk-that-may-have-gone-back.md) A disk that may have gone back
- [14](14-differences-between-two-positions.md) One primitive: the difference between two positions, from pages
- [26](26-a-skeleton-is-a-difference.md) A skeleton is the difference from what the file gives back
- [74](74-each-table-moves-by-itself.md) Each table moves by itself
- [20](20-our-own-binder.md) Our own binder, and DataFusion only to execute
- [51](51-the-backend-carries-the-session.md) The backend says what a session has, and the session takes it along
- [24](24-the-promises-under-fire.md) The promises under fire
- [223](223-three-runs-of-ten-minutes.md) Three runs of ten minutes

## Commits: the shim, the gate and the primary

- [01](01-stock-postgresql-with-a-shim.md) Stock PostgreSQL with a shim
- [02](02-the-commit-path.md) The commit path: a ring, and a gate on every reply
- [03](03-the-primarys-page-cache.md) The primary's page cache
- [09](09-state-outside-relations.md) Commit status as shared pages, shipped whole at boot
- [45](45-checksums-for-a-primarys-own-files.md) Checksums for a primary's own files
- [46](46-a-primary-gives-way.md) A primary gives way only to one that has offered to do better
- [47](47-free-space-after-a-failover.md) Vacuums find the free space again, and why a long soak slows down
- [53](53-vacuum-settings.md) Vacuum is given more room, and is not called more often
- [71](71-a-page-says-who-needs-it.md) A page says who needs it
- [72](72-rations.md) Rations
- [73](73-placeholders-on-first-use.md) Placeholders on first use
- [77](77-pacing-a-bulk-writer.md) Pacing a bulk writer
- [79](79-what-one-definition-may-cost.md) What one definition may cost
- [82](82-replies-wait-in-the-gateway.md) A reply waits in the gateway, and not in its backend
- [88](88-two-syncs-side-by-side.md) Two syncs side by side. *Undone by [L64](bugs/L64-a-last-group-cut-twice.md)*
- [107](107-the-shim-fails-closed.md) The shim fails closed
- [161](161-a-planned-stop-drains.md) A planned stop drains
- [162](162-a-successor-starts-warm.md) A successor starts with the leader's hot pages
- [180](180-a-successor-holds-the-pages.md) A successor holds the hot pages before it is needed
- [213](213-vacuum-reads-ahead-by-the-map.md) Vacuum reads ahead by the visibility map
- [214](214-an-age-of-a-billion.md) An age of a billion
- [222](222-replies-still-wait-for-all-commits.md) Replies still wait for all earlier commits. *Replaced by 388*
- [312](312-a-successor-warms-with-many-requests.md) A successor warms with many requests
- [316](316-later-segments-are-not-opened.md) A relation's later segments are not opened
- [321](321-one-open-transaction-with-many-savepoints.md) gets larger caches of subtransactions and multixacts, and 18's follow the machine
- [346](346-lookups-beside-an-old-transaction.md) Beside an old transaction, a lookup begins at the newest version and needs no pg_subtrans
- [362](362-the-clocks-mark-is-a-flag-of-the-commit.md) The clock's mark is a flag in the commit's header
- [363](363-the-change-stream.md) The change stream is PostgreSQL's own walsender
- [364](364-slots-in-the-log.md) A slot is a record in the log, and holds only log
- [365](365-what-a-stream-costs.md) What a stream costs, and how far it lags
- [368](368-a-slow-leader-gives-way.md) A slow leader gives way
- [370](370-a-former-leader-has-been-in-touch.md) A former leader has been in touch, and a layout names its zones
- [388](388-a-reply-waits-for-what-it-saw.md) A reply waits only for what it saw
- [389](389-roll-calls.md) Roll calls: a round that touches no disk
- [390](390-a-far-gateway.md) A gateway on another machine counts the wire
- [418](418-a-replica-with-no-copy-of-the-data.md) A read replica with no copy of the data
- [419](419-how-long-a-read-on-a-replica-waits.md) How long a read on a replica waits
- [420](420-a-slow-query-on-a-replica.md) A slow query on a replica
- [821](821-which-positions-a-stream-takes.md) Which positions a stream takes
- [860](860-who-may-log-without-room.md) Who may log without room

## The gateway

- [51](51-the-backend-carries-the-session.md) The backend says what a session has, and the session takes it along
- [52](52-turns-and-not-backends.md) The pool bounds turns, not backends
- [58](58-caches-under-other-settings.md) What a backend has cached serves only sessions with the same settings
- [59](59-signalling-a-pooled-session.md) A pooled session can be cancelled and terminated by the id that it was told
- [60](60-connections-that-die-silently.md) The primary is asked whether a silent backend is waiting
- [61](61-a-lobby-for-postgresqls-port.md) PostgreSQL's own port has a lobby
- [83](83-a-core-for-each-worker.md) Each busy worker of the gateway has a core, and its backends join it there
- [84](84-admission-by-what-backends-wait-for.md) Admission goes by what a backend waits for
- [112](112-one-running-backend-and-sessions-that-move.md) One backend runs on each core, and sessions move to shorter queues
- [181](181-a-gateway-hands-over-its-sessions.md) A gateway hands its sessions to its new process
- [183](183-a-rush-of-logins.md) A rush of logins leaves warm backends warm
- [285](285-a-vanished-peer-loses-its-locks.md) A vanished peer loses its locks in seconds, on its kernel's silence alone
- [300](300-batches-to-one-warm-backend.md) Short requests that wait go to one warm backend, several in a write
- [301](301-the-gateway-answers-a-begin.md) The gateway answered a BEGIN itself, and that was undone
- [302](302-a-plain-loop-for-each-worker.md) A plain loop for each worker: a design, not built
- [320](320-cheap-moves.md) Of five ways to make a move cheaper, one is kept
- [345](345-a-sleeping-backend-lends-its-turn.md) A backend that sleeps lends its turn, and the crowds' turns grow
- [347](347-custom-settings-keep-plans.md) A custom setting's change keeps the plans that cannot hold its value
- [340](340-a-write-has-no-large-item-left.md) A write has no large item left, so five small ones go
- [341](341-a-backend-changes-to-a-unix-socket.md) A busy backend changes to a Unix socket after its login
- [496](496-a-cold-burst-at-one-row.md) A cold burst at one row no longer fills the pool
- [861](861-turns-in-the-lobby.md) Turns in the lobby

## The log

- [05](05-forgetting-members-rejoin-as-new-ones.md) A member that has lost its memory rejoins as a new one
- [06](06-the-safekeepers-disk.md) One thread, one sync, and a note that tells damage from a torn tail. *[L64](bugs/L64-a-last-group-cut-twice.md) Made it two syncs*
- [07](07-a-slow-safekeeper.md) A slow safekeeper costs the others nothing, also when it wakes
- [44](44-changing-the-safekeepers.md) The leader changes the safekeepers, one at a time and outside the log
- [55](55-a-stale-latest-after-a-rollback.md) A stale `latest` after a hidden rollback
- [87](87-a-disk-that-may-have-gone-back.md) A disk that may have gone back
- [121](121-a-slow-witness-is-waited-for-again.md) A slow witness is waited for again, when the safekeepers are in doubt
- [280](280-full-safekeepers-refuse-only-writes.md) Full safekeepers refuse only writes
- [335](335-one-sync-with-a-seal.md) One sync, with a seal
- [336](336-messages-are-spaced-evenly.md) The leader's messages are spaced evenly

## Pageservers

- [08](08-redo-in-rust-and-page-images.md) Redo in Rust, and page images for the rarer indexes
- [10](10-layers-by-position-images-by-stripe.md) Change layers by position, images by stripe
- [11](11-the-follower-adopts-the-manifest.md) The follower adopts the uploader's manifest
- [12](12-a-lone-read-is-answered-in-place.md) A lone read is answered on its connection's thread
- [26](26-a-skeleton-is-a-difference.md) A skeleton is the difference from what the file gives back
- [27](27-toast-from-the-tables-files.md) A TOAST relation is rebuilt from its table's files
- [29](29-an-image-is-made-at-a-cut.md) An image is made at a cut
- [30](30-merging-files-under-images.md) Merging files while images are on their way
- [31](31-what-images-cost.md) What images cost, and how finely they are fetched
- [35](35-a-manifest-in-lists.md) A manifest in lists
- [68](68-workers-decode-values.md) Other processes decode values
- [69](69-one-limit-for-a-pageserver.md) One limit on a pageserver's memory
- [118](118-four-costs-that-followed-size.md) Four costs that followed size
- [119](119-change-layers-merged-by-key.md) Change layers merged by key
- [130](130-a-pageservers-room.md) A pageserver's room
- [131](131-splitting-shards.md) Splitting shards
- [190](190-a-replica-warms-from-its-peer.md) A replica warms from its peer
- [221](221-asking-the-other-replica.md) Asking the other replica stays as it is
- [248](248-a-page-request-and-two-tests-that-starve.md) A page request's size, and two tests that starve
- [310](310-ingest-and-steps-wait-for-no-chore.md) Ingest and steps wait for no chore
- [311](311-small-commits-stay-in-the-step.md) Small commits stay in the step
- [315](315-outlines-of-layers.md) A page is read only from the layers that have it
- [317](317-a-miss-stays-on-one-thread.md) A miss stays on one thread at each end
- [372](372-pages-in-use-come-first.md) With both replicas empty, pages in use come first

## The bucket, retention and restores

- [33](33-a-restore-begins-an-epoch.md) A restore begins an epoch
- [34](34-one-position-decides-all-deletion.md) One position decides all deletion
- [36](36-from-a-time-to-a-position.md) From a time to a position
- [90](90-one-client-for-a-store-that-is-not-ours.md) One client for a store that is not ours
- [91](91-deleting-only-what-can-be-undeleted.md) Deleting only what can be undeleted
- [92](92-backups.md) Backups
- [93](93-fewer-requests-in-series-at-creation.md) Fewer requests in series at creation
- [102](102-more-small-uploads-at-once.md) More small uploads at once
- [136](136-a-sweep-lists-what-has-grown-old.md) A sweep lists what has grown old
- [215](215-verify-and-restore-in-pieces.md) `verify` in pieces, and copies bounded by bytes
- [276](276-an-epoch-has-random-digits.md) An epoch has random digits
- [375](375-a-restore-asks-for-what-is-missing.md) A restore asks for what is missing, and a copy goes on
- [440](440-a-branch-borrows-by-links-or-loans.md) A branch borrows its parent's objects, by links or by loans
- [441](441-a-branch-is-sealed-before-it-admits-anybody.md) A branch is sealed before it admits anybody
- [455](455-listings-that-end-too-soon.md) Listings that end too soon
- [820](820-one-state-for-a-branch.md) One state for a branch, with one owner

## From pages to rows, and the lake

- [14](14-differences-between-two-positions.md) One primitive: the difference between two positions, from pages
- [15](15-catalogs-and-schema-changes.md) Catalogs from their pages, and schema changes that send no rows
- [16](16-one-publisher-and-one-head.md) One publisher, and one head
- [17](17-from-an-address-to-a-row.md) From a heap address to a row of a file
- [18](18-what-other-engines-see.md) What other engines see
- [19](19-values-in-arrow.md) Every value exact in Arrow, and the common ones native
- [66](66-no-value-is-trusted-to-read-back.md) No value is trusted to read back
- [67](67-values-that-stay-in-their-bytes.md) A value that would grow enormous stays in its bytes
- [74](74-each-table-moves-by-itself.md) Each table moves by itself
- [75](75-foreseeing-a-large-commit.md) Foreseeing a large commit
- [76](76-cuts-by-table.md) Cuts by table, in a process of their own
- [78](78-catalogs-by-their-changes.md) Reading and sending only what has changed in the catalogs
- [86](86-foresight-that-waited-for-log.md) A large transaction was foreseen only while more log came
- [96](96-a-merge-needs-no-room-for-foreseen-rows.md) Foreseen rows are not given up for the room that a merge would take
- [100](100-a-decimal-for-a-numeric-with-no-precision.md) A decimal for a numeric with no precision
- [101](101-parquet-by-column-chunk.md) Parquet by column chunk
- [135](135-iceberg-is-derived-from-the-cuts.md) Iceberg is derived from the cuts
- [255](255-the-file-at-metadata-location.md) The file at `metadata-location` has the answer's names, or does not exist
- [256](256-one-position-for-any-engine.md) The warehouse `DATABASE@now` gives any engine one position
- [275](275-an-earlier-lake-is-proven-before-it-is-read.md) An earlier release's lake is proven before it is read
- [295](295-a-nan-is-packed-in-a-held-text.md) A NaN with a sign is packed in a held text
- [356](356-strays-are-copied-and-never-moved.md) Strays are copied, and never moved
- [357](357-a-scan-decodes-into-codes.md) A scan decodes into codes, and does slow things once for each value
- [400](400-snapshots-from-a-query-node.md) A query node makes snapshots for other engines
- [401](401-duckdb-gets-a-position-for-each-transaction.md) DuckDB gets one fresh position for each transaction
- [402](402-roles-log-in-to-the-catalog.md) Roles log in to the Iceberg catalog
- [840](840-only-tested-releases-of-duckdb-are-steered.md) Only the releases of DuckDB that CI runs are steered

## The analytic endpoint

- [20](20-our-own-binder.md) Our own binder, and DataFusion only to execute
- [22](22-a-tail-that-outlives-its-cut.md) A tail that outlives its cut
- [23](23-system-catalogs-from-postgresql.md) System catalogs from PostgreSQL itself
- [25](25-functions-of-our-own.md) Functions of our own, admitted by a test
- [37](37-collations-from-postgresqls-libraries.md) Collations from PostgreSQL's own libraries
- [38](38-frames-of-our-own.md) Window frames of our own, where DataFusion's are missing or wrong
- [40](40-spilled-bytes-are-checked.md) Spilled bytes are checked
- [41](41-filters-in-the-scan-over-decoded-columns.md) Filters in the scan, over decoded columns
- [42](42-roles-as-they-are-now.md) Roles as they are now
- [43](43-two-lanes-and-shares-of-memory.md) Two lanes, and shares of memory
- [63](63-order-and-draws.md) What SQL leaves open and PostgreSQL does not
- [64](64-one-limit-in-the-allocator.md) One limit, in the allocator
- [70](70-a-grant-follows-its-table.md) A grant follows its table
- [94](94-totals-that-are-kept-of-each-file.md) Totals that are kept of each file. *Replaced by 305*
- [95](95-plan-once-cheap-keys-and-short-queries-first.md) Planning once, cheap keys, and short queries first
- [140](140-joins-that-sift-their-scans.md) Joins of our own, whose keys sift the scans
- [150](150-virtual-columns-are-computed-above-the-scan.md) Virtual columns are computed above the scan
- [151](151-infinite-intervals.md) Infinite intervals
- [152](152-collations-from-postgresqls-own-installation.md) Collations from PostgreSQL's own installation
- [155](155-sorts-and-windows-of-our-own.md) Sorts and windows of our own
- [156](156-no-state-holds-a-whole-group.md) No state holds a whole group
- [157](157-joins-that-spill.md) Joins that spill
- [197](197-one-query-on-several-nodes.md) One query on several nodes
- [198](198-groupings-and-deals-of-our-own.md) Groupings and deals of our own, and less work on one thread
- [199](199-decoded-columns-as-codes.md) Decoded columns as short codes
- [205](205-the-row-store-answers-what-the-engine-refuses.md) The row store answers what the engine refuses
- [206](206-inlining-sql-functions.md) Inlining SQL functions
- [207](207-row-security-in-the-engine.md) Row security in the engine
- [208](208-temporary-tables.md) Temporary tables, and keeping a result
- [227](227-the-order-of-union-all.md) The order of UNION ALL
- [265](265-a-kept-literal-is-proven-or-refused.md) A literal that PostgreSQL keeps is proven the same, or refused
- [270](270-temporary-tables-refuse-what-goes-by-a-guess.md) Temporary tables and held cursors do what PostgreSQL does, or refuse
- [271](271-the-catalogs-beside-a-temporary-table.md) A query on the catalogs must rule the temporary tables out
- [272](272-sizes-and-nans-that-are-not-known.md) An unknown size is refused, and withholding a NaN waits for `verify`
- [296](296-oids-that-the-counter-has-passed.md) The past is refused where the counter has passed an OID
- [297](297-a-majority-saves-a-holder-first.md) A majority saves a lease's holder before the first grant
- [305](305-totals-belong-to-a-position.md) Totals belong to a position
- [306](306-totals-in-the-bucket-not-built.md) Totals in the bucket, not built
- [325](325-bounds-on-the-bare-column-that-are-only-too-wide.md) Bounds on the bare column, which are only ever too wide
- [376](376-partitions-leap-together.md) Partitions that are behind leap together
- [377](377-analysts-leave-a-trace.md) Analysts' statements leave a trace
- [406](406-cliffs-among-untuned-queries.md) 406: Cliffs among untuned queries
- [430](430-a-prepared-clock-stands-while-the-catalogs-do.md) A prepared statement's clock stands while the catalogs do
- [431](431-a-query-node-computes-what-the-primary-stores.md) A query node computes what the primary stores
- [460](460-explain-names-what-it-reads.md) 460: EXPLAIN names what it reads
- [461](461-cliffs-among-new-queries.md) 461: Cliffs among 32 new queries
- [462](462-made-files-borrow-the-caches-room.md) 462: Files for other engines borrow the cache's unused room

## The peak, and size

- [110](110-a-load-that-keeps-its-schedule.md) The load has threads of its own, and says how late it was
- [111](111-dividing-the-cores.md) The cores are divided, but only while transactions keep them busy
- [120](120-what-stalls-the-peak.md) What stalls the peak
- [170](170-seventeen-cores-for-transactions.md) Seventeen cores for transactions, and the background's only when saturated
- [171](171-the-backgrounds-bursts.md) The background's bursts, and the first runs of ten minutes
- [172](172-where-the-bytes-go.md) Where the bytes go
- [182](182-the-peak-through-faults.md) The peak through each fault
- [191](191-twelve-sparse-terabytes-on-eight-shards.md) Twelve sparse terabytes on eight shards
- [216](216-sizing-for-12-tb.md) How the sizes for 12 TB were derived. *Replaced by 235*
- [220](220-the-peak-on-a-host-that-steals.md) The peak on a host that steals
- [223](223-three-runs-of-ten-minutes.md) Three runs of ten minutes
- [226](226-the-suites-at-full-scale.md) The suites at the scale of their goals
- [232](232-real-rows-at-three-sizes.md) Real rows at three sizes
- [233](233-kept-totals-end-near-20-gb.md) Kept totals end near 20 GB
- [234](234-a-thin-terabyte-and-4000-sparse-rounds.md) A thin terabyte, and 4,000 sparse rounds
- [235](235-sizing-after-the-runs.md) Sizing, after the runs
- [288](288-where-the-time-goes.md) Where the time goes
- [289](289-the-peak-after-batches.md) The peak after batches
- [330](330-the-stall-every-35-seconds.md) The stall every 35 seconds
- [337](337-bytes-written-and-kept.md) Bytes that are written and kept
- [350](350-a-loader-that-commits-and-freezes.md) A loader that commits and freezes as it goes
- [351](351-a-load-is-imaged-as-it-arrives.md) A load is imaged as it arrives
- [352](352-bulk-work-gives-way.md) Bulk work runs at full speed alone, and gives way to a crowd
- [353](353-a-pageserver-fills-its-own-volume.md) A pageserver fills a volume of its own
- [331](331-ten-minutes-after-one-sync.md) Ten minutes after one sync
- [332](332-the-peak-after-one-sync-and-a-unix-socket.md) The peak after one sync and a Unix socket
- [393](393-250-gb-on-separate-machines.md) 250 GB of real rows on separate machines
- [394](394-a-load-is-published-by-a-task-for-each-shard.md) A load is published by a task for each shard
- [395](395-a-shard-is-sent-its-share-of-the-log.md) A shard is sent its share of the log
- [396](396-a-round-reads-the-log-three-times-abreast.md) A round archives three stretches of the log at once
- [380](380-a-rush-divides-the-cores-at-once.md) A rush divides the cores at once
- [381](381-the-peak-within-every-limit.md) The peak within every limit
- [382](382-leads-at-the-peak-that-gave-nothing.md) Leads at the peak that gave nothing
- [450](450-what-the-first-minute-touches.md) What the first minute touches
- [456](456-after-a-failover-to-another-zone.md) After a failover to another zone
- [445](445-variants-and-faults-at-the-peak.md) Variants and faults at the peak
- [446](446-the-final-code-at-the-peak.md) The final code at the peak

## Moving in, deploying and versions of PostgreSQL

- [13](13-a-cluster-on-one-machine.md) A cluster on one machine: the store, the gateway, and finding processes
- [54](54-one-authority-and-no-host-names.md) Nodes know each other by one certificate, and strangers wait in a lobby
- [57](57-import-and-deployment.md) Getting a database in, and onto real machines
- [105](105-two-versions-of-postgresql.md) Two versions of PostgreSQL
- [106](106-the-version-is-in-the-clusters-id.md) The version is in the cluster's id
- [108](108-answers-that-changed-in-18.md) Answers that changed in 18
- [109](109-why-18-is-not-yet-the-default.md) Why 18 is not yet the default
- [153](153-following-a-source.md) Following a source
- [165](165-a-short-manual.md) A short manual, with the rare cases beside the code
- [166](166-a-package.md) A package, with PostgreSQL 18 in it where the distribution has none
- [238](238-moving-ten-gigabytes.md) Moving ten gigabytes
- [239](239-the-job-and-faults-on-18.md) Kestrel's job, and faults, on 18
- [260](260-the-import-compares-with-a-twin.md) The import compares the source with a twin
- [369](369-the-status-names-a-cause.md) The status names a cause of slow commits
- [371](371-spares.md) Spares replace what stays away
- [411](411-a-batch-is-applied-by-its-outcome.md) A batch is applied by its outcome
- [412](412-comparing-beforehand.md) Comparing beforehand
- [413](413-new-partitions-indexes-and-columns.md) New partitions, indexes and columns are applied
- [425](425-a-certificate-is-renewed-one-node-at-a-time.md) A certificate is renewed one node at a time
- [426](426-who-may-connect.md) Who may connect, and from where
- [427](427-operating-a-deployment.md) Restarting and watching a deployment
- [414](414-the-first-copy-goes-table-by-table.md) The first copy goes table by table, and can be resumed
- [490](490-every-released-format-is-opened.md) Every released format is opened
- [800](800-one-numbered-layout.md) 800: one numbered layout, kept by the safekeepers

## Testing

- [21](21-what-generated-queries-found.md) What generated queries found
- [24](24-the-promises-under-fire.md) The promises under fire
- [28](28-fuzzing-behind-the-checksums.md) Fuzzing behind the checksums
- [39](39-random-data-and-common-costs.md) Random data under the generated queries, and what common expressions cost
- [48](48-faults-below-the-process.md) Faults below the process, and plans that keep their meaning
- [49](49-what-the-new-faults-found.md) What the new faults found
- [50](50-planted-bugs.md) Planted bugs
- [56](56-an-independent-audit.md) An independent audit of logins, pooling and deletion
- [62](62-postgresqls-own-queries.md) PostgreSQL's own queries, and its last word on errors
- [80](80-jobs-in-the-fault-harness.md) Jobs in the fault harness
- [81](81-checks-that-could-not-fail.md) Checks that could not fail
- [85](85-verify-and-a-forged-cut.md) A test in which `verify` passed over a forged cut
- [117](117-one-queue-for-the-tests.md) One queue for the tests
- [250](250-a-script-says-its-own-state.md) A bug's script says its own state
- [251](251-the-scripts-join-the-queue.md) The scripts join the suite's queue
- [435](435-replicas-and-offload-checked-independently.md) Read replicas, offload and the engine's shortcuts, checked independently
- [436](436-an-independent-check-of-early-replies.md) Early replies, fresh snapshots and following, checked independently
- [437](437-tests-that-failed-beside-replicas-and-early-replies.md) Tests that failed when replicas and early replies came in
- [465](465-shares-spares-and-replicas-checked-independently.md) Shares of the log, deployments, replicas and offload, checked independently
- [480](480-what-the-promise-check-did-not-meet.md) What the promise check did not meet
- [481](481-changed-tests-checked-independently.md) Changed tests, checked independently
- [497](497-one-reader-of-a-snapshot.md) An offloaded statement's snapshot has one reader, and the latest fixes are checked independently
- [498](498-tests-that-failed-beside-branches.md) Tests that failed in the full runs with branches
- [520](520-shortcuts-and-elders-checked-independently.md) 520: The engine's newest shortcuts and the elders, checked independently
- [506](506-branches-checked-independently.md) Branches, checked independently
- [482](482-the-promise-check-of-3632babf.md) The promise check of 3632babf
- [880](880-what-ci-runs-and-where-its-time-goes.md) What CI runs, and where its time goes
- [881](881-tests-that-can-fail.md) Tests that can fail
- [882](882-the-changed-tests-checked-independently.md) The changed tests, checked independently
- [883](883-later-changed-tests-checked-independently.md) Later changed tests, checked independently
- [884](884-what-failed-beside-the-numbered-layout.md) Tests that failed in the first full run with the numbered layout
