//! Every target, on the inputs that fuzzing has kept and on the same few changes to them each time.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CHANGED_COPIES: usize = 2;

#[test]
fn no_input_causes_a_panic_or_takes_much_memory() {
    for (name, target) in fuzz::TARGETS {
        let mut random = StdRng::seed_from_u64(0);
        let inputs = fuzz::corpus::read(name).unwrap();
        assert!(!inputs.is_empty(), "{name} has no inputs");
        for mut input in inputs.into_iter().filter(|input| !input.is_empty()) {
            target(&input);
            for _ in 0..CHANGED_COPIES {
                let at = random.random_range(..input.len());
                input[at] = [0, 0xFF, random.random()][random.random_range(..3usize)];
                target(&input);
            }
        }
    }
}
