.PHONY: build test lint

# Where rustup puts cargo, for shells that have not read a profile.
export PATH := $(PATH):$(HOME)/.cargo/bin

# Leaves target/release/tidemark.
build:
	@scripts/install-dependencies
	cargo build --release --locked --workspace

test: lint
	cargo test --locked --workspace --no-fail-fast

lint:
	@scripts/install-dependencies --linters
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings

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

# Faults under load, with every history checked against docs/promises.md. See crates/chaos/README.md.
.PHONY: chaos
SEED ?= $(shell date +%s)
MINUTES ?= 10
chaos: build
	target/release/chaos run --seed $(SEED) --minutes $(MINUTES) $(ARGS)
