//! libFuzzer, on the target that `TIDEMARK_FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<fuzz::Target> = LazyLock::new(|| {
    let wanted = std::env::var("TIDEMARK_FUZZ_TARGET").unwrap_or_default();
    let target = fuzz::TARGETS.iter().find(|(name, _)| *name == wanted);
    target.expect("TIDEMARK_FUZZ_TARGET names a target").1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TARGET(input);
});
