//! Tests of the public API.

mod admissions;
mod altered_heartbeats;
mod congestion;
mod cut_links;
mod deaths;
mod evictions;
mod join_validation;
mod joins;
mod large_sites;
mod load;
mod membership;
mod query_model;
mod registry;
mod restarts;
mod virtual_site;

use std::sync::Arc;

use quic_handoff_routing::{IdConfig, IdFormat, IdKeyring, SiteKey, SiteKeyring};
use quic_handoff_types::{Random, ServerId, WorkerId};
use rand::SeedableRng;

fn create_random(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

fn create_worker_id(server_id: u16, index: u8) -> WorkerId {
    WorkerId {
        server_id: ServerId(server_id),
        index,
    }
}

fn create_id_config(config_id: u8, format: IdFormat) -> IdConfig {
    IdConfig::new(config_id, format, &[config_id; 16]).unwrap()
}

fn create_id_keyring(format: IdFormat) -> Arc<IdKeyring> {
    Arc::new(IdKeyring::new(create_id_config(4, format), Vec::new()).unwrap())
}

fn create_site_keyring(active_id: u8, accepted_ids: &[u8]) -> Arc<SiteKeyring> {
    let create_key = |&id: &u8| SiteKey::new(id, &[id; 32]);
    let accepted = accepted_ids.iter().map(create_key).collect();
    Arc::new(SiteKeyring::new(create_key(&active_id), accepted).unwrap())
}
