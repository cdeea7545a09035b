//! Roots of numerics.

use types::{Numeric, Result, Rounding, big_power_of_ten};

/// The root of a number that is not negative, correctly rounded.
pub fn square_root(number: &Numeric, scale: u16) -> Result<Numeric> {
    let Some((units, own_scale)) = number.parts() else { return Ok(number.clone()) };
    let working = (scale + 1).max(own_scale.div_ceil(2));
    let root = (&*units * big_power_of_ten(u32::from(2 * working - own_scale))).sqrt();
    Numeric::new(root, working).round(scale.into(), Rounding::HalfAwayFromZero)
}
