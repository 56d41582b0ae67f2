//! A replicated key-value store. Clients write to it by submitting `set KEY VALUE` or `delete KEY` to the group.
//!
//! The state is in memory only: after a restart the replica replays the log, or restores a snapshot if the log is
//! pruned.

use std::{
    collections::BTreeMap,
    io::{Cursor, Read},
    sync::{Arc, Mutex, MutexGuard},
};

use stockade_node::{Application, Message, ServiceBlock, ServiceError};

enum Command<'a> {
    Set { key: &'a str, value: &'a str },
    Delete { key: &'a str },
}

fn parse_command(payload: &[u8]) -> Result<Command<'_>, String> {
    let text = str::from_utf8(payload).map_err(|error| format!("payload is not UTF-8: {error}"))?;
    match text.splitn(3, ' ').collect::<Vec<_>>()[..] {
        ["set", key, value] => Ok(Command::Set { key, value }),
        ["delete", key] => Ok(Command::Delete { key }),
        _ => Err("payload is neither `set KEY VALUE` nor `delete KEY`".into()),
    }
}

#[derive(Default)]
struct State {
    height: u64,
    /// Ordered, so that every replica encodes the same snapshot.
    entries: BTreeMap<String, Arc<str>>,
}

#[derive(Default)]
pub struct KeyValueStore(Mutex<State>);

impl KeyValueStore {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it holds the state")
    }

    /// Reads this replica's copy, which may be behind the group's.
    pub fn get_value(&self, key: &str) -> Option<Arc<str>> {
        self.lock_state().entries.get(key).cloned()
    }

    pub fn count_keys(&self) -> usize {
        self.lock_state().entries.len()
    }
}

impl Application for KeyValueStore {
    fn admit_message(&self, message: &Message) -> Result<(), String> {
        parse_command(&message.get_payload()).map(drop)
    }

    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.lock_state().height)
    }

    fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
        let mut state = self.lock_state();
        for message in &block.messages {
            match parse_command(&message.get_payload()) {
                Ok(Command::Set { key, value }) => state.entries.insert(key.into(), value.into()),
                Ok(Command::Delete { key }) => state.entries.remove(key),
                // A hostile member bypasses `admit_message`.
                Err(_) => None,
            };
        }
        state.height = block.height;
        Ok(())
    }

    fn create_snapshot(&self, _height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        let entries = self.lock_state().entries.clone();
        Ok(Box::new(Cursor::new(borsh::to_vec(&entries)?)))
    }

    fn restore_snapshot(
        &self,
        height: u64,
        _size_bytes: u64,
        mut snapshot: &mut dyn Read,
    ) -> Result<(), ServiceError> {
        let entries = borsh::from_reader(&mut snapshot)?;
        *self.lock_state() = State { height, entries };
        Ok(())
    }
}
