//! Depth-first search of a model's states.
//!
//! Memory: one 64-bit fingerprint per state.

use std::{
    collections::HashSet,
    fmt::Debug,
    hash::{DefaultHasher, Hash, Hasher},
};

#[derive(Debug)]
pub struct ModelReport {
    pub state_count: usize,
    /// The steps to a violation, then its description, if there is one.
    pub counterexample: Option<Vec<String>>,
}

pub(super) trait Model {
    type State: Hash;
    type Action: Copy + Debug;

    /// Returns the same value for states that differ only by a permutation of the honest members.
    fn to_canonical(state: &Self::State) -> Self::State;

    fn list_actions(&self, state: &Self::State) -> Vec<Self::Action>;

    /// Returns the successor, or a description of the violation that it contains.
    fn apply_action(&mut self, state: &Self::State, action: Self::Action) -> Result<Self::State, String>;
}

/// Explores every state that is reachable from `initial`, or stops at the first violation.
pub(super) fn search_states<M: Model>(mut model: M, initial: M::State) -> ModelReport {
    let mut fingerprints = HashSet::new();
    let mut counterexample = find_violation(&mut model, &initial, &mut fingerprints);
    counterexample.iter_mut().for_each(|steps| steps.reverse());
    ModelReport { state_count: fingerprints.len(), counterexample }
}

/// Returns a violation and the steps from `state` to it, in reverse order.
fn find_violation<M: Model>(
    model: &mut M,
    state: &M::State,
    fingerprints: &mut HashSet<u64>,
) -> Option<Vec<String>> {
    let mut hasher = DefaultHasher::new();
    M::to_canonical(state).hash(&mut hasher);
    if !fingerprints.insert(hasher.finish()) {
        return None;
    }
    model.list_actions(state).into_iter().find_map(|action| {
        let mut steps = match model.apply_action(state, action) {
            Ok(successor) => find_violation(model, &successor, fingerprints)?,
            Err(violation) => vec![violation],
        };
        steps.push(format!("{action:?}"));
        Some(steps)
    })
}
