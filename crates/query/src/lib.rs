//! The analytic endpoint.

pub mod scan;
