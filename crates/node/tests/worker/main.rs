//! Tests of one worker with many quinn clients, in memory and in virtual time.

mod admission;
mod isolation;
mod resets;
mod support;
