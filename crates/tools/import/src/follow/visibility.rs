//! Which of the source's transactions a snapshot shows.

use std::collections::BTreeSet;

use anyhow::Context;
use serde::Deserialize;

/// Read from the text of `pg_current_snapshot()`. The stream has only the low half of each id.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Visibility {
    next: u32,
    running: BTreeSet<u32>,
}

impl TryFrom<String> for Visibility {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Visibility> {
        let ids = text.split([':', ',']).filter(|it| !it.is_empty()).skip(1);
        let mut ids = ids.map(|it| anyhow::Ok(it.parse::<u64>()? as u32));
        let next = ids.next().context("it is no snapshot")??;
        Ok(Visibility { next, running: ids.collect::<anyhow::Result<_>>()? })
    }
}

impl Visibility {
    /// For a transaction that has committed.
    pub fn shows(&self, xid: u32) -> bool {
        xid.wrapping_sub(self.next).cast_signed() < 0 && !self.running.contains(&xid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_compared_across_the_end_of_their_range() {
        let snapshot =
            Visibility::try_from("4294967290:4294967301:4294967290,4294967299".to_owned());
        let snapshot = snapshot.unwrap();
        let shown = [4294967289, 4294967290, 4294967295, 3, 4, 5].map(|it| snapshot.shows(it));
        assert_eq!(shown, [true, false, true, false, true, false]);
    }
}
