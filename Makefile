.PHONY: build test lint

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
