//! A replicated key-value store. Clients write to it by submitting `set KEY VALUE` or `delete KEY` to the group.
//! A message's result says what it did, and a query is a key.
//!
//! The state is in memory only: after a restart the replica restores the newest certified snapshot, and replays
//! the later blocks.

use std::{
    collections::BTreeMap,
    io::{Cursor, Read},
    sync::{Arc, Mutex, MutexGuard},
};

use stockade_node::{
    Application, BlockOutcome, Bytes, Digest, Message, QueryError, ServiceBlock, ServiceError,
};

const INVALID_RESULT: &str = "invalid";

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
    /// The exclusive or of the entries' digests, which a write updates without reading the other entries.
    digest: [u8; 32],
}

impl State {
    fn toggle_digest(&mut self, key: &str, value: &str) {
        let entry_digest = Digest::of_value("stockade-key-value/entry", &(key, value));
        self.digest.iter_mut().zip(entry_digest.0).for_each(|(byte, other)| *byte ^= other);
    }

    /// Returns whether the key had a value.
    fn write_value(&mut self, key: &str, value: Option<Arc<str>>) -> bool {
        let previous = self.entries.remove(key);
        previous.iter().chain(&value).for_each(|value| self.toggle_digest(key, value));
        self.entries.extend(value.map(|value| (key.into(), value)));
        previous.is_some()
    }

    fn execute_command(&mut self, payload: &[u8]) -> &'static str {
        match parse_command(payload) {
            Ok(Command::Set { key, value }) if self.write_value(key, Some(value.into())) => "replaced",
            Ok(Command::Set { .. }) => "created",
            Ok(Command::Delete { key }) if self.write_value(key, None) => "deleted",
            Ok(Command::Delete { .. }) => "absent",
            // A hostile member bypasses `admit_message`.
            Err(_) => INVALID_RESULT,
        }
    }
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

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        let mut state = self.lock_state();
        let results =
            block.messages.iter().map(|message| state.execute_command(&message.get_payload()).into());
        let results: Vec<Bytes> = results.collect();
        let invalid =
            results.iter().zip(&block.entry_replicas).filter(|(result, _)| **result == INVALID_RESULT);
        let reported_replicas = invalid.map(|(_, replica)| *replica).collect();
        state.height = block.height;
        Ok(BlockOutcome { results, state_digest: Some(state.digest.to_vec().into()), reported_replicas })
    }

    fn query_state(&self, query: &[u8]) -> Result<Bytes, QueryError> {
        let value = str::from_utf8(query).ok().and_then(|key| self.get_value(key));
        Ok(value.ok_or(QueryError::Invalid("the key has no value".into()))?.to_string().into())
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
        let entries: BTreeMap<String, Arc<str>> = borsh::from_reader(&mut snapshot)?;
        let mut state = State { height, ..State::default() };
        entries.into_iter().for_each(|(key, value)| _ = state.write_value(&key, Some(value)));
        *self.lock_state() = state;
        Ok(())
    }
}
