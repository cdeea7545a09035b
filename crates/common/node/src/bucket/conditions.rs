//! Tries whether a store honours conditional writes. Some take the headers and ignore them, and then
//! two uploaders, or two clusters, would each think that the bucket is theirs.

use anyhow::Result;
use object_store::{Error, ObjectStore, PutMode, PutPayload, UpdateVersion};

/// An empty object, which nobody reads.
pub const KEY: &str = "conditions";

/// Well formed, and not that of an empty object.
const WRONG_TAG: &str = "\"00000000000000000000000000000000\"";

#[derive(Debug, thiserror::Error)]
#[error(
    "the store does not honour conditional writes ({0}), without which one writer could undo \
     another's; use a store that does"
)]
pub struct IgnoresConditions(&'static str);

/// Fails with [`IgnoresConditions`], or with the store's own error.
///
/// It takes the time of one request. Of two that create the same object at once, one at most may succeed.
pub async fn try_conditions(store: &dyn ObjectStore) -> Result<()> {
    let is_taken = async |header, mode: PutMode| match store
        .put_opts(&KEY.into(), PutPayload::new(), mode.into())
        .await
    {
        Ok(_) => Ok(true),
        Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(false),
        Err(error) if error.to_string().contains("501 Not Implemented") => {
            Err(IgnoresConditions(header).into())
        }
        Err(error) => Err(anyhow::Error::from(error)),
    };
    let create = || is_taken("If-None-Match", PutMode::Create);
    let wrong = UpdateVersion { e_tag: Some(WRONG_TAG.to_owned()), version: None };
    let replace = is_taken("If-Match", PutMode::Update(wrong));
    match tokio::try_join!(create(), create(), replace)? {
        (true, true, _) => Err(IgnoresConditions("If-None-Match").into()),
        (.., true) => Err(IgnoresConditions("If-Match").into()),
        _ => Ok(()),
    }
}
