//! A record with other shards' pages blanked must be to a shard what the real one is.

use anyhow::{Result, ensure};
use pgformat::record::Record;
use pgformat::redo::Splitter;
use pgformat::relation::PageId;
use pgformat::state::relation_events;
use pgformat::wal::{RawRecord, blank_record};

/// Each page that the record changes is in turn the only one that is kept, and then none is.
pub fn check(raw: &RawRecord<'_>) -> Result<()> {
    let changed =
        Vec::from_iter(Splitter::default().split(&Record::parse(raw)?)?.map(|it| it.page));
    for kept in changed.into_iter().map(Some).chain([None]) {
        let mut bytes = Vec::new();
        if blank_record(raw, |page| Some(page) == kept, &mut bytes) {
            let blanked = RawRecord { bytes: &bytes, ..*raw };
            ensure!(
                seen(&blanked, kept)? == seen(raw, kept)?,
                "the record at {} has changed",
                raw.start
            );
        }
    }
    Ok(())
}

fn seen(raw: &RawRecord<'_>, kept: Option<PageId>) -> Result<impl PartialEq + use<>> {
    let (record, mut splitter) = (Record::parse(raw)?, Splitter::default());
    let changes = splitter.split(&record)?;
    let changes =
        changes.map(|it| (it.page, it.effect, (Some(it.page) == kept).then(|| it.bytes.to_vec())));
    let events = format!("{:?}", relation_events(&record)?);
    // The header is summed after these, and is the same.
    let (header, rest) = raw.bytes.split_at(24);
    Ok((
        Vec::from_iter(changes),
        events,
        record.main_data.to_vec(),
        header.to_vec(),
        crc32c::crc32c(rest),
    ))
}
