//! The lake: every table as Parquet and Iceberg in the bucket, published in cuts.
//!
//! A [`Publisher`] makes each [`Cut`] from the one before and a difference. A [`Lake`] finds cuts
//! and reads their files through a local cache. The README beside this crate has the bucket's
//! layout, and argues why a cut is whole and has each row once.

mod addresses;
mod bucket;
mod cache;
mod cut;
mod cut_object;
mod data_file;
mod digest;
mod extent;
mod file_list;
mod first_format;
mod follower;
mod fresh;
#[doc(hidden)]
pub mod fuzz;
mod garbage;
mod head;
mod iceberg;
mod inventory;
mod listing;
mod lost_metadata;
pub mod metrics;
mod proof;
mod publisher;
mod reader;
pub mod rest;
mod rewind;
mod scales;
pub mod sealed;
mod seed;
mod statistics;
mod tiers;

pub use addresses::AddressMap;
pub use bucket::{Lost, Request, Unavailable, Uploads, stuck_request, unreadable_object};
pub use cut::{Cut, DataFile, Shown, Stamp, StoredFile, Table, Unfinished};
pub use data_file::{
    Coded, ColumnChunk, DecimalType, FileIndex, FileReader, FileWriter, Forms, LiveRows, Meaning,
    ROW_GROUP_ROWS, Section, Values, WholeColumn,
};
pub use digest::{Digest, StoredRows};
pub use extent::Extent;
pub use fresh::{Born, OwnRows};
pub use garbage::{DIRECTORY, Kept};
pub use head::{Deposed, KEY as HEAD_KEY, check_format, newest_position};
pub use iceberg::Warehouse;
pub use inventory::Inventory;
pub use lost_metadata::LostMetadata;
pub use proof::Prover;
pub use publisher::{
    Draft, Lane, Mismatch, Publisher, RowWriter, StripeImage, TableWriter, Uploaded, Written,
    image_name, table_directory,
};
pub use reader::{CacheLimits, Lake, get_or_load};
pub use rewind::{check_rewind, rewind};
pub use sealed::HEAD_FORMATS;
pub use seed::Seed;
pub use statistics::{Bound, ColumnStatistics, Condition, Statistics, Test};
