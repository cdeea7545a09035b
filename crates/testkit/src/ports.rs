//! Ranges of ports that no other test on this machine will use.

use std::net::{Ipv4Addr, TcpListener};

const RANGE_PORTS: u16 = 100;
/// Below the kernel's ephemeral ports, so that no outgoing connection takes that of a killed node.
const FIRST_PORT: u16 = 10_000;
const RANGES: u16 = 98;

/// A hundred free ports. The claim is a socket on the port before them, so it ends with the process.
pub struct Ports {
    pub base: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn reserve() -> Ports {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let claim = |index: u16| {
            let base = FIRST_PORT + index * (RANGE_PORTS + 1) + 1;
            let claim = bind(base - 1)?;
            (base..base + RANGE_PORTS)
                .all(|port| bind(port).is_some())
                .then_some(Ports { base, _claim: claim })
        };
        let first = (std::process::id() % u32::from(RANGES)) as u16;
        (first..RANGES).chain(0..first).find_map(claim).expect("every range of ports is in use")
    }
}
