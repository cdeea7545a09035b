//! `FETCH` and `MOVE`.
//!
//! A client may take the rows of one `FETCH` in parts. PostgreSQL moves the cursor past them all at
//! once, and stores them. Here they stay in the cursor, whose next use passes over those that are left.

use std::sync::Arc;

use sql::Field;
use types::{Error, Result};

use super::Session;
use super::extended::no_portal;
use super::portal::Work;
use crate::protocol::backend::Signal;
use crate::protocol::frontend::Formats;

/// A `FETCH` that has begun.
pub struct Fetch {
    pub columns: Vec<Field>,
    cursor: String,
    claim: Claim,
}

/// A cursor's next rows, which belong to a `FETCH`.
#[derive(Clone)]
pub struct Claim {
    owner: Arc<()>,
    /// `None` for all.
    pub count: Option<u64>,
}

impl Session {
    /// Gives the number of rows that there were, and the cursor's columns.
    pub(super) async fn move_cursor(
        &mut self,
        name: &str,
        count: Option<u64>,
    ) -> Result<(u64, Vec<Field>)> {
        // It is put back only if all goes well, so one that was interrupted cannot skip rows.
        let mut cursor = self.portals.remove(name).ok_or_else(|| no_portal("cursor", name))?;
        let Work::Rows(rows) = &mut cursor.work else { return Err(no_portal("cursor", name)) };
        rows.resume(cursor.claim.take(), &self.settings, &mut self.output).await?;
        let moved = (rows.skip(count, &mut self.output).await?, rows.columns.clone());
        self.portals.insert(name.to_owned(), cursor);
        Ok(moved)
    }

    pub(super) async fn begin_fetch(&mut self, name: &str, count: Option<u64>) -> Result<Fetch> {
        let (_, columns) = self.move_cursor(name, Some(0)).await?;
        let claim = Claim { owner: Arc::new(()), count };
        if let Some(cursor) = self.portals.get_mut(name) {
            cursor.claim = Some(claim.clone());
        }
        Ok(Fetch { columns, cursor: name.to_owned(), claim })
    }

    pub(super) async fn fetch(
        &mut self,
        Fetch { cursor: name, claim, .. }: &mut Fetch,
        rows_max: Option<u64>,
        formats: &Formats,
    ) -> Result<()> {
        let mut sent = 0;
        if claim.count != Some(0) {
            let lost =
                || Error::unsupported("reading on from a FETCH after another use of its cursor");
            let held = self.portals.get(name).and_then(|it| it.claim.as_ref());
            held.filter(|it| Arc::ptr_eq(&it.owner, &claim.owner)).ok_or_else(lost)?;
            let mut cursor = self.portals.remove(name).ok_or_else(lost)?;
            let Work::Rows(rows) = &mut cursor.work else { return Err(lost()) };
            rows.check_settings(&self.settings)?;
            let wanted = claim.count.into_iter().chain(rows_max).min();
            sent = rows.send(wanted, formats, self.settings.zone(), &mut self.output).await?;
            claim.count =
                if Some(sent) == rows_max { claim.count.map(|it| it - sent) } else { Some(0) };
            cursor.claim = Some(claim.clone());
            self.portals.insert(name.clone(), cursor);
        }
        match Some(sent) == rows_max {
            true => self.output.signal(Signal::PortalSuspended),
            false => self.output.complete(&format!("FETCH {sent}")),
        }
        Ok(())
    }
}
