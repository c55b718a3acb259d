//! Tests of replication in virtual time.

mod model;
