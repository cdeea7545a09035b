//! Safekeepers as separate processes, with real sockets and real files.

mod catching_up;
mod disk_faults;
mod group;
mod leading;
mod lost_memory;
mod strangers;
