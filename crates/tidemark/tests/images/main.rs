//! A table's pages are in the bucket once, as the Parquet that analysts read, and that is compacted.

mod compaction;
mod loading;
mod losses;
mod rebuilding;
mod size;
mod support;
mod toast;
