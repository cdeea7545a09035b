//! Ranges of ports that no other test on this machine will use.

use std::net::{Ipv4Addr, TcpListener};

const RANGE_PORTS: u16 = 100;
const FIRST_PORT: u16 = 10_000;
const RANGES_MAX: u16 = 98;

/// Those below the kernel's ephemeral ports, so that no outgoing connection takes that of a killed node.
fn range_count() -> u16 {
    let ephemeral = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let first = ephemeral.ok().and_then(|text| text.split_whitespace().next()?.parse::<u16>().ok());
    let below = first.unwrap_or(u16::MAX).saturating_sub(FIRST_PORT) / (RANGE_PORTS + 1);
    if below == 0 { RANGES_MAX } else { below.min(RANGES_MAX) }
}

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
        let count = range_count();
        let first = (std::process::id() % u32::from(count)) as u16;
        (first..count).chain(0..first).find_map(claim).expect("every range of ports is in use")
    }
}
