//! The checker passes what a correct third-party stack sends, and fails each mutated history.

mod correct_histories;
mod exemptions;
mod mutated_histories;
mod recording;
