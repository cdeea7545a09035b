.PHONY: build demo test lint

# Where rustup puts cargo, for shells that have not read a profile.
export PATH := $(PATH):$(HOME)/.cargo/bin
IS_ROOT := $(filter 0,$(shell id -u))

# Leaves target/release/tidemark.
build:
	@scripts/install-dependencies
	cargo build --release --locked --workspace

# That program alone. Each of the others has all its crates optimised again as it is linked.
.PHONY: program
program:
	@scripts/install-dependencies
	cargo build --release --locked --workspace --bin tidemark

# Kestrel's job for a minute, with a failover in the middle and a verification at the end.
demo: build
	@scripts/demo

# Leaves target/tidemark.deb.
.PHONY: package
package: program
	scripts/package target/release/tidemark

# The linters, and one queue of the suite, the bugs' scripts and a minute of the promise check.
# The last two need root. Without it, the summary says that they were left out.
test: lint test-docs test-queue

.PHONY: test-queue
test-queue: test-programs $(if $(IS_ROOT),program script-dependencies)
	@TIDEMARK_SCRIPTS="ci promises" scripts/test

# The suite alone. ARGS go to nextest: ARGS="--test gateway pooling".
.PHONY: test-suite
test-suite: test-dependencies
	@scripts/test $(ARGS)

# The scripts alone, by bug, folder or name: SCRIPTS="L1 gateway loss_of_power".
# SCRIPTS="open mended" is all of them, with those that CI has no time for, and takes about an hour.
.PHONY: test-scripts
SCRIPTS ?= ci promises
test-scripts: program script-dependencies
	@TIDEMARK_SCRIPTS="$(SCRIPTS)" scripts/test --test scripts

# The scripts that upgrade an earlier release. Those releases are built from the history, as far as this clone has it.
# The builds and the scripts get sessions of their own, for the reason in scripts/time-test.
.PHONY: test-earlier earlier-programs
EARLIER = $(shell scripts/build-earlier --list)
test-earlier: earlier-programs program script-dependencies
	$(if $(EARLIER),RELEASES=target/releases LOGS=target/releases/logs JOBS=2 setsid --wait tests/regress/run target/release/tidemark $(EARLIER),\
		@echo "LEFT OUT: this clone lacks the history.")

earlier-programs: test-programs
	setsid --wait scripts/build-earlier $(EARLIER)

.PHONY: test-docs
test-docs: test-programs
	cargo test --locked --workspace --doc

# Two minutes of the shortest tests, from every module.
.PHONY: test-quick
test-quick: test-programs
	@scripts/test --profile quick

# After `make test` or .ci/run on a quiet machine: its times order the queue from now on.
.PHONY: record-times
record-times:
	scripts/test-queue --record
	[ ! -f target/stages/seconds.tsv ] || cp target/stages/seconds.tsv tests/stages.tsv

# Writes the generated parts of docs/commands.md and docs/settings.md.
.PHONY: reference
reference:
	TIDEMARK_WRITE_REFERENCE=1 cargo test --locked --workspace --bin tidemark --test operating the_manual_has -- --test-threads 1

.PHONY: test-programs
test-programs: test-dependencies
	cargo test --locked --workspace --no-run

.PHONY: test-dependencies
test-dependencies:
	@scripts/install-dependencies --linters
	@scripts/python -c ""
	@TIDEMARK_PACKAGES=dbt scripts/python -c ""
	@scripts/node -e ""
	@scripts/nextest --version >/dev/null
	@! command -v micromamba >/dev/null || scripts/seaweedfs version >/dev/null

# Packages cannot be installed side by side.
.PHONY: script-dependencies
script-dependencies: test-dependencies
	@scripts/install-dependencies --faults
	@tests/regress/install-engines

.PHONY: ci-dependencies
ci-dependencies: script-dependencies
	@scripts/seaweedfs version >/dev/null
	@scripts/install-dependencies --browser

# A cluster of the packaged program, for a few seconds.
.PHONY: test-release
test-release: package
	scripts/try-release

# A cluster of the older build OLD is taken to this one in each way that there is. About five minutes.
.PHONY: test-upgrade
test-upgrade: build
	scripts/try-upgrade $(or $(OLD),$(error say where the older build is: make test-upgrade OLD=...)) target/release/tidemark $(WAYS)

# Records what clients see while nodes fail under load, and judges it by tests/promises/PROMISES.md.
# It needs root. ARGS picks the shape: ARGS="--shards 2 --retention 10 --disasters 2".
.PHONY: check-promises
check-promises: build
	@scripts/install-dependencies --faults
	tests/promises/check target/release/tidemark --seed $(SEED) --minutes $(MINUTES) $(ARGS)

lint: lint-files lint-rust

.PHONY: lint-files
lint-files: test-dependencies
	cargo fmt --all --check
	scripts/lint-scripts
	scripts/check-links
	scripts/check-crates
	tests/regress/run --check
	scripts/planted-bugs --check

# Clippy has a directory of its own, so that it can run beside the tests' build.
.PHONY: lint-rust
lint-rust: test-dependencies
	cargo clippy --locked --workspace --all-targets --target-dir target/clippy -- -D warnings

# About ten minutes, on a quiet machine. ARGS picks parts and sizes: ARGS="hot-row pauses --seconds 5".
.PHONY: bench-commit
bench-commit: build
	target/release/bench-commit $(ARGS)

# rows-at against stock PostgreSQL's archive recovery, at 150 positions instead of 12.
.PHONY: test-recovery
test-recovery:
	TIDEMARK_POSITIONS=50 cargo test --locked -p tidemark --test stock_recovery -- --nocapture

# All of PostgreSQL on a tiny cache, as in `make test`, through many more failovers.
.PHONY: soak-eviction
soak-eviction:
	TIDEMARK_FAILOVERS=40 cargo test --locked -p tidemark --test eviction

# The safekeepers without PostgreSQL, in about a minute. TMPDIR picks the disk.
.PHONY: bench-log
bench-log:
	cargo bench --locked --package tidemark-safekeeper --bench log

# More seeds of the quorum's simulation than `make test` runs. A million take two or three CPU-hours.
.PHONY: simulate
SEEDS ?= 1000000
simulate:
	TIDEMARK_SEEDS=$(SEEDS) cargo test --locked --package tidemark-quorum every_seed -- --nocapture

# About three minutes: one pageserver's ingest rate, and the time to read a page.
.PHONY: bench-pages
bench-pages: build
	target/release/bench-commit pages $(ARGS)

# About eight minutes: what images cost under Kestrel's mix, and the wait for a cold page.
.PHONY: bench-images
bench-images: build
	target/release/bench-commit images $(or $(ARGS),--bookings 5000000 --rate 10000 --seconds 300)

# About eight minutes: Kestrel's job on Tidemark and on PostgreSQL with two standbys, in turn.
.PHONY: bench-job
bench-job: build
	target/release/bench-commit job $(or $(ARGS),--bookings 5000000 --rate 10000 --seconds 30)

# About six minutes: Kestrel's writers flat out, on Tidemark and on PostgreSQL with two standbys, in turn.
# ARGS="--delay-ms 0,1,2 --only book_stepwise --peer-cores 0-19/20-23/24-31".
.PHONY: bench-closed-loop
bench-closed-loop: build
	target/release/bench-commit closed-loop $(ARGS)

# Faults under load, with every history checked against docs/promises.md. See crates/test/chaos/README.md.
.PHONY: chaos
SEED ?= $(shell date +%s)
MINUTES ?= 10
chaos: build
	target/release/chaos run --jobs --seed $(SEED) --minutes $(MINUTES) $(ARGS)

# Plants bugs in a scratch copy of the system, and fails unless the checker catches each. About 25 minutes,
# after a build of its own.
.PHONY: planted-bugs
planted-bugs:
	scripts/planted-bugs $(ARGS)

# About three minutes: what it costs a pageserver to feed the columnar view.
.PHONY: bench-differences
bench-differences: build
	target/release/bench-commit differences $(ARGS)

# About four minutes: what a step, a query and a cut cost beside 20,000 tables and temporary ones.
.PHONY: bench-tables
bench-tables: build
	target/release/bench-commit tables $(ARGS)

# The columnar view against the row store, with six times the positions and failovers of `make test`.
.PHONY: test-exactness
test-exactness:
	TIDEMARK_SCALE=6 cargo test --locked -p tidemark --test exactness -- --nocapture

# A pageserver's memory, watched from outside, under loads of more than its limit.
.PHONY: test-memory
test-memory:
	TIDEMARK_SCALE=10 cargo test --locked -p tidemark --test pageservers values::hostile -- --nocapture

# Commit, then query at once on the analytic endpoint, 100,000 times instead of 6,000, through faults.
.PHONY: test-freshness
test-freshness:
	TIDEMARK_PROBES=100000 cargo test --locked -p tidemark --test analytic a_commit_is_seen -- --nocapture

# Every function of the analytic endpoint against PostgreSQL, with ten times the calls of `make test`.
.PHONY: test-functions
test-functions:
	TIDEMARK_CALLS=400 cargo test --locked -p tidemark-sql --test differential every_function -- --nocapture

# 100,000 generated queries on both endpoints of a cluster, instead of 1,500. About 100 a second.
.PHONY: test-sql
QUERIES ?= 0..100000
test-sql:
	TIDEMARK_SQL_SEEDS=$(QUERIES) cargo test --locked -p tidemark --test sql generated -- --nocapture

# The queries of PostgreSQL's own regression suite on both endpoints. SOURCE is a source tree of the clusters' version.
.PHONY: test-regress
test-regress:
	cargo build --locked --workspace --bin tidemark --example regress
	target/debug/examples/regress $(or $(SOURCE),$(error say where PostgreSQL's source is: make test-regress SOURCE=...))

# PostgreSQL's own regression and isolation suites on the transaction endpoint. SOURCE is that of PG_CONFIG's release.
.PHONY: test-postgres-suites
test-postgres-suites: build
	scripts/postgres-suites target/release/tidemark $(or $(PG_CONFIG),pg_config) \
		$(or $(SOURCE),$(error say where PostgreSQL's source is: make test-postgres-suites SOURCE=...)) $(ARGS)

# The gateway's tests and two plans of chaos, in a PostgreSQL with assertions and with the shim under a sanitizer. SOURCE is that of VERSION.
.PHONY: test-checked
CHECKED ?= binary(gateway) | binary(chaos) & test(/read_replicas$$|four_backends$$/)
test-checked: test-dependencies
	scripts/test-checked $(or $(VERSION),15) \
		$(or $(SOURCE),$(error say where PostgreSQL's source is: make test-checked SOURCE=...)) --test gateway --test chaos --filterset '$(CHECKED)'

# Generated conversations, pooled and not: 240 instead of 8, which is each setting five times. About a quarter of an hour.
.PHONY: test-pool
CONVERSATIONS ?= 240
test-pool:
	TIDEMARK_SEED=$(SEED) TIDEMARK_CONVERSATIONS=$(CONVERSATIONS) cargo test --locked --workspace --test gateway generated

# One transaction of 3 GB, with a safekeeper down meanwhile. It needs about 20 GB of disk.
.PHONY: test-huge
test-huge:
	TIDEMARK_TRANSACTION_MB=3000 cargo test --locked -p tidemark --test large_log a_huge_transaction

# The dashboard in a real browser. Debian has the package; elsewhere, put a `chromium` on the PATH.
# It gets a session of its own, for the reason in scripts/time-test.
.PHONY: test-browser
test-browser: test-programs browser-program
	@scripts/install-dependencies --browser
	setsid --wait cargo test --locked --workspace --test browser

.PHONY: browser-program
browser-program: test-dependencies
	cargo test --locked --workspace --test browser --no-run

# deploy/alerts.yml against made-up outages. It needs Prometheus's promtool.
.PHONY: test-alerts
test-alerts:
	promtool test rules crates/tidemark/tests/operating/alerts_test.yml

# Kestrel's job at its peak, for ten minutes. ARGS picks failures and sizes: ARGS="none pauses --seconds 120".
# scripts/plot-peak draws the reports that it leaves.
.PHONY: bench-peak
bench-peak: build
	target/release/bench-peak $(ARGS)

# Where the time of Kestrel's job goes, on a new cluster. ARGS go to `tidemark bench`: ARGS="--time 4m --rate 60000".
.PHONY: time-peak
time-peak: build
	scripts/time-peak target/release/tidemark $(ARGS)

# Kestrel's job at its peak through each fault, with a verdict on each. About 25 minutes, and 80 GB of disk.
.PHONY: bench-faults
bench-faults: build
	target/release/bench-peak none:60,pauses:30,killed-safekeeper:30,killed-pageserver:60,killed-primary:120,handover:40 --output target/faults $(ARGS)
	target/release/bench-peak stopped-transcoder:400 --output target/faults $(ARGS)
	target/release/bench-peak stalled-store:400 --output target/faults $(ARGS)

# Real schemas with any number of connections, twice the load that they bear, and 2,000 logins at once. About ten minutes.
# ARGS picks parts, sizes and the server: ARGS="tpcc logins --connections 64,2000 --seconds 5 --peer".
.PHONY: bench-overload
bench-overload: build
	target/release/bench-overload $(ARGS)

# Large jobs beside Kestrel's, at half the rate that it holds. About 40 minutes.
.PHONY: bench-beside
bench-beside: build
	target/release/bench-peak none load update index vacuum-full load-new update-bookings subtransactions temporary-tables --rate 7500 --seconds 120 $(ARGS)
	target/release/bench-peak dump --rate 7500 --output target/peak-dump -- --primary-cache 400MB

# The CPU time of each of Kestrel's queries, against DuckDB and with the store stalled. It needs 15 GB of disk.
.PHONY: bench-queries
BOOKINGS ?= 20000000
bench-queries: build
	dir=$$(mktemp -d); trap 'target/release/tidemark down --now --dir $$dir/cluster; rm -rf $$dir' EXIT; \
	scripts/python crates/test/benchmarks/queries.py target/release/tidemark $$dir/cluster $(BOOKINGS)

# DuckDB and pyiceberg just after a commit, on a slow store. ARGS is the rows, the changes a second, the reads and the engines.
.PHONY: bench-other-engines
bench-other-engines: build
	dir=$$(mktemp -d); trap 'target/release/tidemark down --now --dir $$dir/cluster; rm -rf $$dir' EXIT; chmod a+x $$dir; \
	target/release/tidemark up --detach --dir $$dir/cluster --store-latency 2s..5s >/dev/null; \
	target/release/tidemark status --json --dir $$dir/cluster >$$dir/status.json; \
	scripts/python crates/test/benchmarks/other_engines.py $$dir/status.json $(or $(ARGS),2200000 4000 30 duckdb pyiceberg)

# TPC-H, TPC-DS, ordinary and untuned queries beside DuckDB. About half an hour, and 60 GB of disk.
# ARGS picks suites, scales and queries: ARGS="tpch=1 tpcds=1 --only 1,18".
.PHONY: bench-suites
bench-suites: build
	dir=$$(mktemp -d); trap 'rm -rf $$dir' EXIT; chmod a+x $$dir; \
	scripts/python crates/test/benchmarks/suites.py target/release/tidemark $$dir $(ARGS)

# The same suites on 1, 2 and 4 query nodes. ARGS is as above, and takes --nodes and --cores too.
.PHONY: bench-scatter
bench-scatter: build
	dir=$$(mktemp -d); trap 'rm -rf $$dir' EXIT; chmod a+x $$dir; \
	scripts/python crates/test/benchmarks/scatter.py target/release/tidemark $$dir $(ARGS)

# What grows with a database's size, on real rows, thin tables and sparse ones. About a quarter of an hour.
# ARGS picks kinds and sizes: ARGS="real=12GB thin=128GB sparse=12TB --seconds 600 -- --shards 8".
.PHONY: bench-size
bench-size: build
	target/release/bench-size $(ARGS)

# A running database moves in, by `import --follow` and `cutover`. ARGS=670 makes it 10 GB.
.PHONY: bench-move
bench-move: build
	scripts/bench-move target/release/tidemark $(ARGS)

# The bytes that a manifest costs in each round, by simulation, for a shard of 1.5 TB.
.PHONY: bench-manifest
bench-manifest:
	TIDEMARK_IMAGES=96000 TIDEMARK_RETAINED_ROUNDS=8640 cargo test --locked --workspace --lib a_round_writes_little -- --nocapture

# About three minutes: tables as Parquet and skeletons, and the rate of rebuilding their pages.
.PHONY: bench-skeletons
bench-skeletons: build
	target/release/bench-commit skeletons $(ARGS)

# libFuzzer on every parser of outside bytes, or on TARGETS. `make test` replays what this keeps.
.PHONY: fuzz
FUZZ_SECONDS ?= 60
fuzz:
	scripts/fuzz $(FUZZ_SECONDS) $(or $(JOBS),4) $(TARGETS)
