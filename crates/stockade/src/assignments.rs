//! The `KEY=VALUE` assignments of `--set` and `--parameter`.

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use stockade_node::merge_tables;

/// Applies each `KEY=VALUE` to the serialized form of `value`. A `VALUE` that is not TOML is a string. The result is
/// validated once, because some keys are valid only together.
pub fn apply_assignments<T: Serialize + DeserializeOwned>(
    value: T,
    option: &str,
    assignments: &[String],
) -> anyhow::Result<T> {
    let mut table = toml::Table::try_from(value)?;
    for assignment in assignments {
        let describe_error = || format!("{option} {assignment} does not have the form KEY=VALUE");
        let (key, text) = assignment.split_once('=').with_context(describe_error)?;
        let value: toml::Value = text.trim().parse().unwrap_or_else(|_| text.trim().into());
        merge_tables(&mut table, &format!("{key} = {value}").parse().with_context(describe_error)?);
    }
    table.try_into().with_context(|| format!("{option} {}", assignments.join(&format!(" {option} "))))
}
