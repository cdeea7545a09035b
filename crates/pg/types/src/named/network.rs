//! `inet`, `cidr` and `macaddr`.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::{Error, Result, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network {
    pub address: IpAddr,
    pub mask_bits: u8,
}

impl Network {
    /// PostgreSQL's abbreviations, such as `10/8`, are refused.
    pub fn parse(text: &str, is_cidr: bool) -> Result<Network> {
        let refusal = || Error::unsupported(format!("a network address written as \"{text}\""));
        let (address, mask) = text.split_once('/').map_or((text, None), |(a, b)| (a, Some(b)));
        let mut network = Network::host(address.parse().map_err(|_| refusal())?);
        match mask.map(|mask| (mask, mask.parse::<u8>())) {
            Some((mask, Ok(bits))) if bits <= network.width() && mask == bits.to_string() => {
                network.mask_bits = bits
            }
            // Without a mask, the class of an IPv4 address can decide that of a `cidr`.
            None if !is_cidr || network.bits() >> 96 < 0xe000_0000 || network.width() > 32 => {}
            _ => return Err(refusal()),
        }
        if is_cidr && network.first() != network {
            return Err(SqlState::INVALID_TEXT.error(format!("invalid cidr value: \"{text}\"")));
        }
        Ok(network)
    }

    pub fn host(address: IpAddr) -> Network {
        Network { address, mask_bits: if address.is_ipv4() { 32 } else { 128 } }
    }

    /// How many bits its address has.
    pub fn width(self) -> u8 {
        Network::host(self.address).mask_bits
    }

    /// The address, from the highest bit down.
    pub fn bits(self) -> u128 {
        match self.address {
            IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
            IpAddr::V6(address) => address.to_bits(),
        }
    }

    pub fn with_bits(self, bits: u128) -> Network {
        let address = match self.address {
            IpAddr::V4(_) => Ipv4Addr::from_bits((bits >> 96) as u32).into(),
            IpAddr::V6(_) => Ipv6Addr::from_bits(bits).into(),
        };
        Network { address, ..self }
    }

    /// Ones in the places of the host's part of [`Network::bits`].
    pub fn host_mask(self) -> u128 {
        u128::MAX.checked_shr(self.mask_bits.into()).unwrap_or(0)
    }

    /// With zeros for the host's part.
    pub fn first(self) -> Network {
        self.with_bits(self.bits() & !self.host_mask())
    }

    /// Whether the other is the same network, or lies in it.
    pub fn covers(self, other: Network) -> bool {
        self.mask_bits <= other.mask_bits
            && self.first() == Network { mask_bits: self.mask_bits, ..other }.first()
    }

    /// As a `cidr` is printed, and as either type is cast to text.
    pub fn with_mask(self) -> String {
        format!("{}/{}", Network::host(self.address), self.mask_bits)
    }
}

/// As an `inet` is printed.
impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.address {
            _ if self.mask_bits != self.width() => f.write_str(&self.with_mask()),
            // Rust no longer prints the obsolete "compatible" addresses with dots.
            IpAddr::V6(address) if (1 << 16..1 << 32).contains(&address.to_bits()) => {
                write!(f, "::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
            }
            address => write!(f, "{address}"),
        }
    }
}

pub fn mac_address(text: &str) -> Result<String> {
    let is_octet = |part: &str| part.len() == 2 && part.bytes().all(|it| it.is_ascii_hexdigit());
    let is_parted_by = |mark| text.len() == 17 && text.split(mark).all(is_octet);
    match is_parted_by(':') || is_parted_by('-') {
        true => Ok(text.to_ascii_lowercase().replace('-', ":")),
        false => Err(Error::unsupported(format!("a MAC address written as \"{text}\""))),
    }
}
