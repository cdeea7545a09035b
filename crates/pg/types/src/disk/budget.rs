//! Counts what decoding makes, before it is made.
//!
//! What is read says little about that: 8 bytes of a numeric are 131,072 digits, a null in an array
//! is one bit, and compression multiplies either by 255.

use pgformat::heap::Malformed;

use super::Result;

/// A value may cost this much however small it is, and so much more for each stored byte. That is
/// twice what compression alone can reach.
const FREE_BYTES: usize = 4 << 10;
const BYTES_PER_STORED_BYTE: usize = 512;

/// Beyond this, a value is decoded only if keeping its stored bytes as text would take as much.
const VALUE_BYTES_MAX: usize = 32 << 20;

/// The error for a budget that is spent.
pub const TOO_LARGE: Malformed = Malformed("it is too large once it is decoded");

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Bytes of the result. Work that is slow for its size counts as more.
    work: usize,
    /// Those bytes, and what is needed only meanwhile.
    memory: usize,
}

impl Budget {
    pub const fn new(bytes: usize) -> Budget {
        Budget { work: bytes, memory: bytes }
    }

    /// What a value may take without anyone having asked for it. Whether it does depends on the value
    /// alone, so all nodes agree on it, at every position.
    #[inline]
    pub(super) fn of_value(stored_bytes: usize) -> Budget {
        Budget {
            work: FREE_BYTES + BYTES_PER_STORED_BYTE * stored_bytes,
            memory: VALUE_BYTES_MAX.max(2 * stored_bytes),
        }
    }

    /// How many bytes may still be made.
    pub fn left(self) -> usize {
        self.work
    }

    #[inline]
    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.work = self.work.checked_sub(bytes).ok_or(TOO_LARGE)?;
        self.hold(bytes)
    }

    /// For memory that is not part of the result.
    #[inline]
    pub(super) fn hold(&mut self, bytes: usize) -> Result<()> {
        self.memory = self.memory.checked_sub(bytes).ok_or(TOO_LARGE)?;
        Ok(())
    }
}

/// A value's own budget, inside that of the job which decodes it.
pub(super) struct Meter<'a> {
    pub value: Budget,
    pub job: &'a mut Budget,
    /// Set if it was the job's budget that ran out. Then nothing is known of the value.
    pub is_job_over: bool,
}

impl<'a> Meter<'a> {
    #[inline]
    pub fn new(value: Budget, job: &'a mut Budget) -> Meter<'a> {
        Meter { value, job, is_job_over: false }
    }

    #[inline]
    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.value.spend(bytes)?;
        self.job.spend(bytes).inspect_err(|_| self.is_job_over = true)
    }

    #[inline]
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.value.hold(bytes)?;
        self.job.hold(bytes).inspect_err(|_| self.is_job_over = true)
    }
}
