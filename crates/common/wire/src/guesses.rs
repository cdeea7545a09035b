//! Slows the guessing of passwords.
//!
//! Each wrong password puts its role and its client's address in debt, and their next logins wait that out before they begin.
//! Delaying only the refusal would not do: a guesser need not wait for it. The shim has the same rule for a primary's own port.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const COST: Duration = Duration::from_millis(100);
/// So that mistakes, and a pool that still has the old password, delay nobody.
const CREDIT: Duration = Duration::from_secs(3);
/// A login has a minute, so a right password still gets in beside a guesser.
const DEBT_MAX: Duration = Duration::from_secs(20);
const ACCOUNTS: usize = 4096;
/// PostgreSQL cuts a role's name there.
const NAME_BYTES_MAX: usize = 63;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
static PAID_AT: Mutex<[Option<Instant>; ACCOUNTS]> = Mutex::new([None; ACCOUNTS]);

/// The logins as one role from one address.
pub struct Account(usize);

impl Account {
    pub fn of(address: IpAddr, role: &[u8]) -> Account {
        let role = &role[..role.len().min(NAME_BYTES_MAX)];
        Account(HASHER.hash_one((address.to_canonical(), role)) as usize % ACCOUNTS)
    }

    pub async fn wait_out_debt(&self) {
        let debt = PAID_AT.lock()[self.0].map(|at| at.saturating_duration_since(Instant::now()));
        if let Some(wait) = debt.and_then(|it| it.checked_sub(CREDIT)) {
            crate::lobby::step_aside();
            tokio::time::sleep(wait).await;
        }
    }

    pub fn note_wrong_password(&self) {
        let (now, paid_at) = (Instant::now(), &mut PAID_AT.lock()[self.0]);
        *paid_at = Some((paid_at.map_or(now, |at| at.max(now)) + COST).min(now + DEBT_MAX));
    }
}
