//! Safekeepers as separate processes, with real sockets and real files.

mod catching_up;
mod churn;
mod disk_faults;
mod group;
mod leading;
mod lost_memory;
mod removed;
mod strangers;
