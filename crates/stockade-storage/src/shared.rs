//! The state that the threads of one open directory share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
};

use crate::{
    block_store::BlockStore,
    config::StorageConfig,
    error::{IoContext, StorageError},
    event::StorageEvent,
    id_index::IdIndex,
    queue::Queue,
    space::SpaceMonitor,
};

/// What the threads of one open directory share.
pub(crate) struct Shared {
    pub config: StorageConfig,
    pub blocks: Arc<BlockStore>,
    pub ids: IdIndex,
    pub space: SpaceMonitor,
    pub queue: Queue,
    /// See [`crate::Reader::set_result_bytes`].
    pub result_bytes: AtomicU64,
    pub on_event: Box<dyn Fn(StorageEvent) + Send + Sync>,
}

impl Shared {
    pub fn new(
        config: StorageConfig,
        blocks: Arc<BlockStore>,
        on_event: Box<dyn Fn(StorageEvent) + Send + Sync>,
    ) -> Result<Self, StorageError> {
        let (ids, space) = (IdIndex::open(blocks.clone())?, SpaceMonitor::new(&config));
        Ok(Self {
            config,
            blocks,
            ids,
            space,
            queue: Default::default(),
            result_bytes: AtomicU64::new(0),
            on_event,
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.blocks.get_used_bytes() + self.ids.get_used_bytes() + self.result_bytes.load(Ordering::Relaxed)
    }

    pub fn update_space(&self) {
        let used_bytes = self.get_used_bytes();
        self.space.update_usage(used_bytes, self.blocks.disk.is_full.load(Ordering::Relaxed), &self.on_event);
    }
}

pub fn spawn_thread(
    name: &str,
    shared: &Arc<Shared>,
    run: impl FnOnce(&Shared) + Send + 'static,
) -> Result<JoinHandle<()>, StorageError> {
    let thread_shared = shared.clone();
    let result = thread::Builder::new().name(name.into()).spawn(move || run(&thread_shared));
    result.add_context("start a thread for", &shared.config.directory)
}
