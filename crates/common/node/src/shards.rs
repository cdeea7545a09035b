//! How many shards there are now. A configuration file may be from before a split.
//!
//! Every pageserver tells those who connect to it what it knows, and the count only grows within an epoch.
//! It only chooses whom to ask: a pageserver refuses what it does not hold, so an old count costs time alone.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{ClusterConfig, Member, Role};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shards {
    pub count: u32,
    /// For those whose own file is from before the split.
    pub pageservers: Vec<Member>,
}

impl Shards {
    /// Its pageservers that are worth asking beside the `members` of a file that counts so many shards.
    ///
    /// One of a shard that the file does not count is then listed at the file's address, and at the
    /// split's. Either may be the old one: it may have moved since, or the file be from a split that was given up.
    pub(crate) fn news_to(&self, members: &[Member], counted: u32) -> Vec<Member> {
        let is_known = |shard| {
            shard < counted
                && members.iter().any(|it| (it.role, it.shard) == (Role::Pageserver, shard))
        };
        let is_news = |it: &&Member| !is_known(it.shard) && !members.contains(it);
        self.pageservers.iter().filter(is_news).cloned().collect()
    }

    /// Whether these can be asked for, with `now` in service and perhaps a split `planned`.
    pub fn check_after(&self, now: u32, planned: Option<u32>) -> Result<(), String> {
        if self.count < now || !self.count.is_multiple_of(now) {
            return Err(format!(
                "the cluster has {now} shards, and each can only be split into equal parts; ask for {}, {} \
                 or another multiple",
                2 * now,
                3 * now
            ));
        }
        match planned.filter(|planned| ![now, *planned].contains(&self.count)) {
            None => Ok(()),
            Some(planned) => Err(format!(
                "a split into {planned} shards is under way; \"tidemark reshard {planned}\" waits for it, \
                 and \"tidemark reshard {now}\" gives it up"
            )),
        }
    }
}

/// What a process has heard since it read its file. All clones of a configuration share it.
#[derive(Clone, Debug, Default)]
pub struct Heard {
    shards: watch::Sender<Shards>,
    pub(crate) layouts: watch::Sender<crate::layout::News>,
}

impl ClusterConfig {
    pub fn shard_count(&self) -> u32 {
        self.shards.max(self.heard.shards.borrow().count).max(1)
    }

    /// Those of a split that has taken effect.
    pub fn hear_of(&self, shards: Shards) {
        self.heard.shards.send_if_modified(|known| {
            let is_news = shards.count > known.count;
            if is_news {
                *known = shards;
            }
            is_news
        });
    }

    /// What has been heard, if it is of more than `count` shards.
    pub fn heard_beyond(&self, count: u32) -> Option<Shards> {
        let known = self.heard.shards.borrow();
        (known.count > count).then(|| known.clone())
    }

    pub async fn until_heard_beyond(&self, count: u32) -> Shards {
        let mut known = self.heard.shards.subscribe();
        known.wait_for(|it| it.count > count).await.expect("this holds the sender").clone()
    }

    /// Asks with the count of shards, and begins again whenever that grows before the answer is there.
    pub async fn with_shard_count<F: Future>(&self, ask: impl Fn(u32) -> F) -> F::Output {
        loop {
            let count = self.shard_count();
            tokio::select! {
                biased;
                answer = ask(count) => if self.shard_count() == count {
                    return answer;
                },
                _ = self.until_heard_beyond(count) => {}
            }
        }
    }

    /// With the shards that are known to be in service, and no pageserver that waits for a split.
    pub fn in_service(&self) -> Cow<'_, ClusterConfig> {
        let heard = self.heard_beyond(self.shards);
        if heard.is_none() && self.members.iter().all(|it| it.shard < self.shards) {
            return Cow::Borrowed(self);
        }
        let configured = Shards { count: self.shard_count(), pageservers: Vec::new() };
        Cow::Owned(self.with_shards(&heard.unwrap_or(configured)))
    }

    pub fn with_shards(&self, shards: &Shards) -> ClusterConfig {
        let added = shards.news_to(&self.members, self.shards);
        let members = self.members.iter().chain(&added).filter(|it| it.shard < shards.count);
        ClusterConfig { shards: shards.count, members: members.cloned().collect(), ..self.clone() }
    }
}
