//! The operators and functions of `inet` and `cidr`.

use types::named::Network;
use types::{Error, Result, SqlState};

use super::{Table, functions};

pub fn register(table: &mut Table) {
    functions! { table, call;
        #[total] ">>="(a: Inet, b: Inet) -> Bool = a.covers(b);
        #[total] "<<="(a: Inet, b: Inet) -> Bool = b.covers(a);
        #[total] ">>"(a: Inet, b: Inet) -> Bool = a.covers(b) && a.mask_bits < b.mask_bits;
        #[total] "<<"(a: Inet, b: Inet) -> Bool = b.covers(a) && b.mask_bits < a.mask_bits;
        #[total] "&&"(a: Inet, b: Inet) -> Bool = a.covers(b) || b.covers(a);
        #[total] "family"(a: Inet) -> Int4 = if a.address.is_ipv4() { 4 } else { 6 };
        #[total] "masklen"(a: Inet) -> Int4 = i32::from(a.mask_bits);
        #[total] "host"(a: Inet) -> Text = Network::host(a.address).to_string();
        #[total] "network"(a: Inet) -> Cidr = a.first().with_mask();
        #[total] "broadcast"(a: Inet) -> Inet = a.with_bits(a.bits() | a.host_mask()).to_string();
        #[total] "netmask"(a: Inet) -> Inet = Network::host(a.with_bits(!a.host_mask()).address).to_string();
        #[total] "hostmask"(a: Inet) -> Inet = Network::host(a.with_bits(a.host_mask()).address).to_string();
        #[total] "inet_same_family"(a: Inet, b: Inet) -> Bool = a.width() == b.width();
        "set_masklen"(a: Inet, bits: Int4) -> Inet = masked(a, bits)?.to_string();
        "set_masklen"(a: Cidr, bits: Int4) -> Cidr = masked(a, bits)?.first().with_mask();
        "+"(a: Inet, by: Int8) -> Inet = moved(a, by)?;
        "+"(by: Int8, a: Inet) -> Inet = moved(a, by)?;
        "-"(a: Inet, by: Int8) -> Inet = moved(a, by.wrapping_neg())?;
        "-"(a: Inet, b: Inet) -> Int8 = distance(a, b)?;
    }
}

fn masked(network: Network, bits: i32) -> Result<Network> {
    let mask_bits = if bits == -1 { Some(network.width()) } else { u8::try_from(bits).ok() };
    let mask_bits = mask_bits.filter(|bits| *bits <= network.width()).ok_or_else(|| {
        SqlState::INVALID_PARAMETER_VALUE.error(format!("invalid mask length: {bits}"))
    })?;
    Ok(Network { mask_bits, ..network })
}

fn number(network: Network) -> u128 {
    network.bits() >> (128 - network.width())
}

fn moved(network: Network, by: i64) -> Result<String> {
    let unused = u32::from(128 - network.width());
    let sum =
        number(network).checked_add_signed(by.into()).filter(|it| it.leading_zeros() >= unused);
    let sum = sum.ok_or_else(|| Error::out_of_range("result is"))?;
    Ok(network.with_bits(sum << unused).to_string())
}

fn distance(a: Network, b: Network) -> Result<i64> {
    if a.width() != b.width() {
        let message = "cannot subtract inet values of different sizes";
        return Err(SqlState::INVALID_PARAMETER_VALUE.error(message));
    }
    let difference = number(a).wrapping_sub(number(b)).cast_signed();
    difference.try_into().map_err(|_| Error::out_of_range("result is"))
}
