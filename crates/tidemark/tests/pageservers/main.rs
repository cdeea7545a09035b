//! Pageservers in a whole cluster, under load and under faults.

mod bounds;
mod cold;
mod damage;
mod last_copies;
mod loads;
mod losses;
mod merges;
mod misses;
mod replicas;
mod splits;
mod support;
mod uploads;
mod values;
