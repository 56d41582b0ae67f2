//! Exhaustive search of the voting, view-change and epoch rules for four members, one of them Byzantine.
//!
//! The Byzantine member leads every view, signs everything and controls the network, so a certificate exists as
//! soon as two honest members have voted. Two reductions keep the search small:
//! - A step in view `v` depends only on statements of views up to `v`, so every execution has an equivalent one
//!   that runs the views in order. The search runs them in order and forgets the votes of finished views.
//! - An epoch depends on earlier ones only through its base block. The search covers one epoch and checks that each
//!   possible base of the next extends every final block, which gives agreement over any number of epochs.
//!
//! A member that lost its disk takes no further step in the epoch, like a slow member.
//! Bodies, restarts and liveness are the subject of the second model, [`check_availability_model`].

mod availability;
mod block;
mod options;
mod search;
mod voter_table;
mod voting;

pub use availability::{
    AvailabilityBounds, AvailabilityWeakening, MAX_AVAILABILITY_VIEW_COUNT, check_availability_model,
};
pub use options::{Bounds, MAX_HEIGHT, Weakening};
pub use search::ModelReport;
use search::{Model, search_states};
use voting::{Action, State};

/// Upper bound on [`Bounds::view_count`].
pub const MAX_VIEW_COUNT: u8 = 5;

struct VotingModel {
    bounds: Bounds,
    weakening: Option<Weakening>,
}

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn to_canonical(state: &State) -> State {
        state.to_canonical()
    }

    fn list_actions(&self, state: &State) -> Vec<Action> {
        state.list_actions(self.bounds, self.weakening)
    }

    fn apply_action(&mut self, state: &State, action: Action) -> Result<State, String> {
        state.apply_action(action, self.weakening)
    }
}

/// Explores every state within `bounds`, or stops at the first violation.
///
/// # Panics
/// If `bounds` exceeds [`MAX_VIEW_COUNT`] or [`MAX_HEIGHT`].
pub fn check_model(bounds: Bounds, weakening: Option<Weakening>) -> ModelReport {
    assert!(
        bounds.view_count <= MAX_VIEW_COUNT && bounds.max_height <= MAX_HEIGHT,
        "{bounds:?} is too large"
    );
    search_states(VotingModel { bounds, weakening }, State::new())
}
