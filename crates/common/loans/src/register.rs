//! A bucket's list of its branches. It is one object, replaced on condition, so no listing can hide a loan.
//!
//! Each change may be made twice, since a write whose answer was lost is tried again.

use base::{Lsn, Mark, Owner};
use serde::{Deserialize, Serialize};

/// A cluster's bucket, in the same store as that of whoever names it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub bucket: String,
    pub prefix: String,
    pub owner: Owner,
}

/// All that it takes to delete a branch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    pub name: String,
    /// The branch's.
    pub mark: Mark,
    pub dir: String,
    /// `None` with a local store, whose files are shared by the file system.
    pub place: Option<Place>,
    /// Every bucket whose register has this branch. The parent's is the first.
    pub lenders: Vec<Place>,
    /// The key of the list of what this register's bucket has lent.
    pub list: Option<String>,
    /// Not read. The format requires it.
    pub request: String,
    /// Set in the parent's register alone, before the branch admits anybody.
    pub position: Option<Lsn>,
}

impl Loan {
    /// Only that cluster lists the branch, and knows it by name. The other lenders just keep its objects.
    pub fn parent(&self) -> Option<&Place> {
        self.lenders.first()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub owner: Owner,
    /// Counts the writes, so that no two have the same entity tag.
    pub revision: u64,
    is_closed: bool,
    loans: Vec<Loan>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("there is a branch named {0} already, in {1}; delete it, or choose another name")]
    Taken(String, String),
    #[error("this cluster is a branch that is being deleted")]
    Closed,
    #[error("the branch has been deleted meanwhile")]
    Withdrawn,
    #[error("the parent has been deleted or detached meanwhile; run this again")]
    Returned,
    #[error("it has a branch named {0}, in {1}; delete or detach that first")]
    Lends(String, String),
}

impl Refusal {
    fn lends(to: &Loan) -> Refusal {
        Refusal::Lends(to.name.clone(), to.dir.clone())
    }
}

impl Register {
    pub fn new(owner: Owner) -> Register {
        Register { owner, ..Register::default() }
    }

    pub fn loans(&self) -> &[Loan] {
        &self.loans
    }

    /// Those of this very cluster, without the branches of its branches.
    pub fn branches(&self) -> impl Iterator<Item = &Loan> {
        self.loans.iter().filter(|it| self.is_parent_of(it))
    }

    pub fn is_parent_of(&self, loan: &Loan) -> bool {
        loan.parent().is_none_or(|it| it.owner == self.owner)
    }

    pub fn lists(&self) -> impl Iterator<Item = &str> {
        self.loans.iter().filter_map(|it| it.list.as_deref())
    }

    /// Comes before the branch has anything, so that whatever an attempt leaves can be found.
    pub fn reserve(&mut self, loan: &Loan) -> Result<(), Refusal> {
        if self.is_closed {
            return Err(Refusal::Closed);
        }
        let key = |it: &Loan| (it.name.clone(), it.mark, it.dir.clone(), it.place.clone());
        let name = |it: &Loan| (it.parent().map(|it| it.owner), it.name.clone());
        match self.loans.iter().find(|it| name(it) == name(loan) || it.mark == loan.mark) {
            None => self.loans.push(loan.clone()),
            Some(same) if key(same) == key(loan) => {}
            Some(other) => return Err(Refusal::Taken(other.name.clone(), other.dir.clone())),
        }
        Ok(())
    }

    /// Only while the branch has never run, since it replaces an earlier attempt's list.
    ///
    /// A branch of a branch borrows what its parent has, `through` that one's loan. This bucket may
    /// no longer need those objects itself, so only that loan shows that they are still there.
    pub fn lend(&mut self, to: Mark, list: &str, through: Option<Mark>) -> Result<(), Refusal> {
        if through.is_some_and(|parent| self.loans.iter().all(|it| it.mark != parent)) {
            return Err(Refusal::Returned);
        }
        self.of(to)?.list = Some(list.to_owned());
        Ok(())
    }

    pub fn complete(&mut self, branch: Mark, position: Lsn) -> Result<(), Refusal> {
        self.of(branch)?.position = Some(position);
        Ok(())
    }

    /// A loan that came through a branch's must end first. Its borrower would go on needing this bucket,
    /// though its own parent no longer does.
    pub fn check_return(&self, branch: Mark) -> Result<(), Refusal> {
        let came_through = |it: &&Loan| it.lenders.iter().any(|it| it.owner.mark == branch);
        self.loans.iter().find(came_through).map_or(Ok(()), |it| Err(Refusal::lends(it)))
    }

    /// The last step of deleting or detaching a branch.
    pub fn give_back(&mut self, branch: Mark) {
        self.loans.retain(|it| it.mark != branch);
    }

    /// The first step of deleting this register's own bucket.
    pub fn close(&mut self) -> Result<(), Refusal> {
        if let Some(loan) = self.branches().next().or(self.loans.first()) {
            return Err(Refusal::lends(loan));
        }
        self.is_closed = true;
        Ok(())
    }

    fn of(&mut self, branch: Mark) -> Result<&mut Loan, Refusal> {
        self.loans.iter_mut().find(|it| it.mark == branch).ok_or(Refusal::Withdrawn)
    }
}
