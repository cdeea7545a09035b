# A package, with PostgreSQL 18 in it where the distribution has none

The program runs the PostgreSQL that its shim was compiled against, by its path. Debian's 15 is a dependency. Where 18 came from conda-forge, no package provides it,
so `/opt/tidemark/postgresql-18` goes into ours. Leaving it out would give a program that fails on every machine but the builder's.

`scripts/package` calls `dpkg-deb` and `dpkg-shlibdeps`, which the build's machine has. `cargo-deb` would be one more tool to compile, and its files are fixed in the manifest, while ours depend on what the build found.

The units are made from the template that `deploy` uses. They name the program without a path, since systemd looks in both `/usr/local/bin` and `/usr/bin`.
CI's trial of the release takes the program out of the package, and runs it as an ordinary user outside the checkout.

By hand, the package was installed with `dpkg -i` where `/opt` was empty. An ordinary user ran `up` and `bench` on 15 and on 18, `systemd-analyze verify` passed a unit, and a purge removed the program. The units have not run under systemd.

`cargo install --git` ignores `.cargo/config.toml`, and so builds without [the hook for refused allocations](../crates/common/quota/README.md). Cargo forbids a build script to open that gate, so the manual gives the two variables that do.
