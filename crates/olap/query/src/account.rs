//! A bound on some bytes, which is also their metric.

use prometheus::IntGauge;

#[derive(Clone)]
pub struct Account {
    bytes: IntGauge,
    pub bytes_max: u64,
}

/// Counts against a bound for as long as it lives.
pub struct Charge {
    account: IntGauge,
    bytes: usize,
}

impl Account {
    pub fn new(name: &str, help: &str, bytes_max: u64) -> Account {
        let bytes = IntGauge::new(format!("tidemark_query_{name}_bytes"), help);
        Account { bytes: bytes.expect("the name is valid"), bytes_max }
    }

    pub fn register_metric(&self) -> prometheus::Result<()> {
        prometheus::register(Box::new(self.bytes.clone()))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.get() as u64
    }

    pub fn try_charge(&self, bytes: usize) -> Option<Charge> {
        (self.bytes() + bytes as u64 <= self.bytes_max).then(|| self.charge(bytes))
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.bytes.add(bytes as i64);
        Charge { account: self.bytes.clone(), bytes }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.sub(self.bytes as i64);
    }
}
