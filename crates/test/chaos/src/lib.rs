//! Tidemark's promises under fire. The README explains the method.
//!
//! [`clients`] load a cluster and write a [`history`], while [`faults`] follow a seeded plan. The
//! [`checker`] then judges that history, and knows nothing else about the cluster.

pub mod checker;
pub mod clients;
mod crashes;
pub mod faults;
pub mod history;
pub mod report;
pub mod trial;
