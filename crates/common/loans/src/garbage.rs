//! From a listing, the manifests and the loans, to the objects that may be deleted.

use crate::{Names, Register, Unusable};

/// What its shard's uploader knows of a layer's object that was in a listing.
#[derive(Clone, Copy)]
pub struct Standing {
    /// Of the uploader that wrote it.
    pub generation: u64,
    /// The manifest names it, with that generation.
    pub is_published: bool,
    /// The uploader has the layer, and has yet to publish it.
    pub is_unpublished: bool,
}

impl Standing {
    /// Whether no manifest will ever name it again. Each is its predecessor plus layers of its own generation.
    pub fn is_unneeded(self, uploaders_generation: u64) -> bool {
        let is_waiting = self.generation == uploaders_generation && self.is_unpublished;
        self.generation <= uploaders_generation && !self.is_published && !is_waiting
    }
}

/// Layers and the lake's files are. A branch has its own log, manifests and notes.
pub fn may_be_lent(name: &str) -> bool {
    match name.split('/').collect::<Vec<_>>()[..] {
        ["pages", _, generation, _] => generation.parse::<u64>().is_ok(),
        ["lake", _, _, ..] => true,
        _ => false,
    }
}

/// All that a bucket has lent. It must be read after the manifests by which an object is unneeded.
#[derive(Clone, Debug, Default)]
pub struct Lent(Names);

impl Lent {
    /// `list` gives each list that the register names. Without one of them, nothing is known to be free.
    pub fn of(
        register: &Register,
        mut list: impl FnMut(&str) -> Result<Names, Unusable>,
    ) -> Result<Lent, (String, Unusable)> {
        let mut all = Names::new();
        for key in register.lists() {
            all.append(&mut list(key).map_err(|why| (key.to_owned(), why))?);
        }
        Ok(Lent(all))
    }

    /// Whether an object that its owner no longer needs may be deleted. `None` stands for loans that cannot be read.
    pub fn frees(lent: Option<&Lent>, name: &str) -> bool {
        !may_be_lent(name) || lent.is_some_and(|it| !it.0.contains(name))
    }

    pub fn into_names(self) -> Names {
        self.0
    }
}

/// One of the `lent` names that a sweep may have decided to delete before it could know of the loan.
///
/// `needed` must be read after the loan was recorded. What is unneeded stays so, and so a sweep that
/// finds one of those unneeded looks at the loans later still.
pub fn unsecured<'a>(lent: &'a Names, needed: &Names) -> Option<&'a str> {
    lent.iter().find(|it| !needed.contains(*it)).map(String::as_str)
}
