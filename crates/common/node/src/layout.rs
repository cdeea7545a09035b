//! A deployment's numbered layouts, of which the latest says where each node belongs.
//!
//! A file has the layout that was installed with it, and its machine may since have been given up for lost.
//! So the safekeepers keep the latest that any node has shown them, and pass it on. See journal/800.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::spares::Spares;
use crate::{ClusterConfig, Member, NodeConfig};

static OWN_PLACE: OnceLock<Place> = OnceLock::new();

/// The greater is the later. A new deployment has zero, and so has one of an earlier release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutNumber(u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub number: LayoutNumber,
    pub members: Vec<Member>,
    pub spares: Spares,
}

/// Who a process is, by the layout that it was started with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub node: Member,
    pub layout: LayoutNumber,
}

/// A node that runs, though a later layout has no place for it at its address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stray {
    pub name: String,
    pub address: String,
    /// None if it has been removed.
    pub moved_to: Option<String>,
}

/// What a process has heard of layouts.
#[derive(Clone, Debug, Default)]
pub(crate) struct News {
    latest: Layout,
    /// A majority of the safekeepers has been asked since the process began.
    is_checked: bool,
}

impl LayoutNumber {
    /// It is at least the time in seconds, so that an old copy of a deployment's directory gives out no number twice.
    pub fn next(self) -> LayoutNumber {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        LayoutNumber(now.max(self.0 + 1))
    }

    pub fn is_first(&self) -> bool {
        self.0 == 0
    }
}

impl Layout {
    pub fn nodes(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().chain(&self.spares.members)
    }

    /// Only a later layout outranks a process's own, which may have nodes that this one has yet to hear of.
    pub fn rejects(&self, place: &Place) -> Option<Stray> {
        let Member { name, address, .. } = &place.node;
        let now = self.nodes().find(|it| it.name == *name).map(|it| &it.address);
        (self.number > place.layout && now != Some(address)).then(|| Stray {
            name: name.clone(),
            address: address.clone(),
            moved_to: now.cloned(),
        })
    }
}

impl Place {
    /// Makes this process that node. A command is none, and nor is a node of `tidemark up`, whose files cannot be left behind.
    pub fn take(config: &NodeConfig) -> anyhow::Result<()> {
        let place = Place { node: config.me()?.clone(), layout: config.cluster.layout };
        OWN_PLACE.get_or_init(|| place);
        Ok(())
    }

    pub fn own() -> Option<&'static Place> {
        OWN_PLACE.get()
    }
}

impl fmt::Display for Stray {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stray { name, address, moved_to } = self;
        match moved_to {
            Some(new) => write!(f, "{name} at {address} has been moved to {new}"),
            None => write!(f, "{name} at {address} has been removed from the layout"),
        }
    }
}

impl ClusterConfig {
    /// A spare's own file has it among the members too, which is true only for that process.
    pub fn layout_in_file(&self) -> Layout {
        let members = self.members.iter().filter(|it| !self.spares.has(it)).cloned().collect();
        Layout { number: self.layout, members, spares: self.spares.clone() }
    }

    /// The latest that has been heard of, if it is later than `number`.
    pub fn layout_after(&self, number: LayoutNumber) -> Option<Layout> {
        let news = self.heard.layouts.borrow();
        (news.latest.number > number).then(|| news.latest.clone())
    }

    pub fn latest_layout(&self) -> Layout {
        self.layout_after(self.layout).unwrap_or_else(|| self.layout_in_file())
    }

    pub fn latest_layout_number(&self) -> LayoutNumber {
        self.layout.max(self.heard.layouts.borrow().latest.number)
    }

    pub fn hear_of_layout(&self, layout: Layout) {
        self.heard.layouts.send_if_modified(|news| {
            let is_later = layout.number > news.latest.number.max(self.layout);
            if is_later {
                news.latest = layout;
            }
            is_later
        });
    }

    pub async fn until_layout_after(&self, number: LayoutNumber) -> Layout {
        self.until_news(|news| (news.latest.number > number).then(|| news.latest.clone())).await
    }

    pub async fn until_rejected(&self, place: &Place) -> Stray {
        loop {
            let latest = self.latest_layout();
            match latest.rejects(place) {
                Some(stray) => return stray,
                None => drop(self.until_layout_after(latest.number).await),
            }
        }
    }

    /// Whether this process is one, as far as it has heard.
    pub fn as_stray(&self) -> Option<Stray> {
        self.heard.layouts.borrow().latest.rejects(Place::own()?)
    }

    pub fn note_layout_checked(&self) {
        self.heard.layouts.send_modify(|news| news.is_checked = true);
    }

    /// Until this process knows whether it is a stray.
    pub async fn until_place_is_known(&self) {
        let Some(place) = Place::own() else { return };
        let is_known = |news: &News| news.is_checked || news.latest.rejects(place).is_some();
        self.until_news(|news| is_known(news).then_some(())).await
    }

    async fn until_news<T>(&self, find: impl Fn(&News) -> Option<T>) -> T {
        let mut news = self.heard.layouts.subscribe();
        loop {
            if let Some(found) = find(&news.borrow_and_update()) {
                return found;
            }
            news.changed().await.expect("this holds the sender");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_layout_rejects_a_node() {
        let node = |name, address| Member::safekeeper(name, address, "");
        let spares = Spares { members: vec![node("spare", "c:1")], ..Spares::default() };
        let layout = Layout { number: LayoutNumber(5), members: vec![node("one", "a:1")], spares };
        let verdict = |name, address, number| {
            let place = Place { node: node(name, address), layout: LayoutNumber(number) };
            layout.rejects(&place).map(|it| it.to_string())
        };
        assert_eq!(verdict("one", "a:1", 0), None);
        assert_eq!(verdict("spare", "c:1", 0), None);
        assert_eq!(verdict("new", "b:1", 5), None);
        assert_eq!(verdict("one", "b:1", 6), None);
        assert_eq!(verdict("one", "b:1", 4).unwrap(), "one at b:1 has been moved to a:1");
        assert_eq!(
            verdict("two", "a:1", 4).unwrap(),
            "two at a:1 has been removed from the layout"
        );
    }
}
