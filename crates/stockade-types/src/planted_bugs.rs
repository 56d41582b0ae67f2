//! Lets a test build break one safety rule, to show that the tests notice.
//!
//! Invariant: no bug can be planted without both the feature `planted-bugs`, which only a dev-dependency enables, and
//! debug assertions. In every other build [`is_bug_planted`] is the constant `false`.

/// Returns whether this is a test build whose environment variable `STOCKADE_PLANTED_BUG` is `name`.
///
/// Call it with a string literal where a safety rule is checked, so that `true` breaks the rule.
/// `.ci/check_planted_bugs.py` finds the calls, and fails unless some test fails for each name.
#[doc(hidden)]
#[inline(always)]
pub fn is_bug_planted(name: &str) -> bool {
    cfg_select! {
        all(feature = "planted-bugs", debug_assertions) => {
            use std::sync::LazyLock;
            static PLANTED_BUG: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("STOCKADE_PLANTED_BUG").ok());
            PLANTED_BUG.as_deref() == Some(name)
        }
        _ => {
            let _ = name;
            false
        }
    }
}
