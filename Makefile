.PHONY: build test lint

# Leaves target/release/tidemark.
build:
	@scripts/install-dependencies
	cargo build --release --locked --workspace

test: lint
	@scripts/python -c ""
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
