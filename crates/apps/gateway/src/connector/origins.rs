//! Knows the node worker behind each link, and so tells a handoff's dead target from one that is paused
//! or cut off: only the kernel of a process that has ended closes a working link.

use quic_handoff_application::Instant;
use rustc_hash::FxHashMap;

use super::LinkId;

/// One worker of one node process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Origin {
    pub worker: u64,
    pub instance: u64,
}

#[derive(Default)]
pub(super) struct Origins {
    /// A link has none until its node has told it.
    by_link: FxHashMap<LinkId, Origin>,
    /// The instances of each worker that have a link, and the last one that has lost its links.
    instances: FxHashMap<u64, Vec<Instance>>,
}

struct Instance {
    id: u64,
    link_count: usize,
    /// When its kernel closed its latest link, or [`Instant::NEVER`] if that failed otherwise.
    exit_time: Instant,
}

impl Origins {
    pub fn add_link(&mut self, link: LinkId, origin: Origin) {
        if self.by_link.insert(link, origin).is_some() {
            return;
        }
        let instances = self.instances.entry(origin.worker).or_default();
        match instances.iter_mut().find(|it| it.id == origin.instance) {
            Some(instance) => instance.link_count += 1,
            None => instances.push(Instance {
                id: origin.instance,
                link_count: 1,
                exit_time: Instant::default(),
            }),
        }
    }

    pub fn remove_link(&mut self, exit_time: Instant, link: LinkId) {
        if let Some(origin) = self.by_link.remove(&link)
            && let Some(instances) = self.instances.get_mut(&origin.worker)
        {
            instances.retain(|it| it.link_count > 0);
            for instance in instances.iter_mut().filter(|it| it.id == origin.instance) {
                (instance.link_count, instance.exit_time) = (instance.link_count - 1, exit_time);
            }
        }
    }

    /// The links that have an origin.
    pub fn count_links(&self) -> usize {
        self.by_link.len()
    }

    /// The only instance of `worker` that has a link, or without any, the last one that had.
    pub fn find_origin(&self, worker: u64) -> Option<Origin> {
        let instances = self.instances.get(&worker)?;
        let mut linked = instances.iter().filter(|it| it.link_count > 0);
        let instance = match (linked.next(), linked.next()) {
            (Some(instance), None) => instance.id,
            (None, _) => instances.last()?.id,
            (Some(_), Some(_)) => return None,
        };
        Some(Origin { worker, instance })
    }

    /// When the process of `origin` seems to have ended, if it has no link.
    pub fn get_exit_time(&self, origin: Origin) -> Option<Instant> {
        let instances = self.instances.get(&origin.worker)?;
        let instance = instances.iter().find(|it| it.id == origin.instance)?;
        (instance.link_count == 0).then_some(instance.exit_time)
    }
}
