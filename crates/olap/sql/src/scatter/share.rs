//! Deals a table's stripes to nodes: evenly, and so that few move when a node comes or goes.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The stripes that one node reads. The shares of all that are `present` have each stripe once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Share {
    /// How many the cluster has. They are numbered from 0.
    pub nodes: usize,
    /// They also take the stripes of the others.
    pub present: Vec<usize>,
    pub node: usize,
    /// Each page counts as a stripe, so that small tables are divided too.
    pub is_by_page: bool,
}

impl Share {
    pub fn has(&self, stripe: u64) -> bool {
        let (owner, rank) = deal(stripe, self.nodes as u64);
        match self.present.contains(&(owner as usize)) {
            true => owner as usize == self.node,
            false => self.present[rank as usize % self.present.len()] == self.node,
        }
    }

    pub fn others(&self) -> impl Iterator<Item = Share> {
        let others = self.present.iter().filter(|node| **node != self.node);
        others.map(|node| Share { node: *node, ..self.clone() })
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "share {} of {}", self.node + 1, self.nodes)
    }
}

/// Whose a stripe is, and its number among that node's. The nth node takes every nth stripe of each
/// earlier one. A random hash moves as few, but gives the busiest of four nodes 13 stripes of 40.
fn deal(stripe: u64, nodes: u64) -> (u64, u64) {
    (2..=nodes).fold((0, stripe), |(owner, rank), count| {
        let (round, turn) = (rank / count, rank % count);
        match turn == owner {
            true => (count - 1, round * (count - 1) + owner),
            false => (owner, rank - round - u64::from(turn > owner)),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owners(nodes: usize, present: &[usize]) -> Vec<usize> {
        let owner = |stripe| {
            let share = |node| Share { nodes, present: present.to_vec(), node, is_by_page: false };
            let owners = Vec::from_iter(present.iter().filter(|node| share(**node).has(stripe)));
            assert_eq!(owners.len(), 1, "stripe {stripe} among {present:?}");
            *owners[0]
        };
        (0..2000).map(owner).collect()
    }

    #[test]
    fn any_run_of_stripes_is_dealt_evenly_and_only_a_newcomers_or_an_absentees_move() {
        for nodes in 2..=12 {
            let all = Vec::from_iter(0..nodes);
            let (before, now) = (owners(nodes - 1, &all[..nodes - 1]), owners(nodes, &all));
            assert!(before.iter().zip(&now).all(|(a, b)| a == b || *b == nodes - 1));
            let without_first = owners(nodes, &all[1..]);
            assert!(now.iter().zip(&without_first).all(|(a, b)| a == b || *a == 0));
            for run in now.windows(10 * nodes) {
                let most = all.iter().map(|node| run.iter().filter(|it| *it == node).count()).max();
                assert!(
                    most <= Some(if nodes <= 4 { 11 } else { 10 + nodes.div_ceil(2) }),
                    "{most:?} of {nodes}"
                );
            }
        }
    }
}
