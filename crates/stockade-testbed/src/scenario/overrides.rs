//! Applies `--set KEY=VALUE` to a scenario.

use anyhow::Context;
use toml::{Table, Value};

/// Applies `KEY=VALUE`. `KEY` is a dotted path in which a number indexes a list. A `VALUE` that is not TOML is a
/// string.
pub(super) fn assign_value<'a>(document: &'a mut Value, assignment: &str) -> anyhow::Result<&'a Value> {
    let (path, text) = assignment.split_once('=').context("expected KEY=VALUE")?;
    let mut node = &mut *document;
    for key in path.trim().split('.') {
        node = match node {
            Value::Table(table) => table.entry(key).or_insert_with(|| Table::new().into()),
            Value::Array(items) => {
                let length = items.len();
                let item = key.parse().ok().and_then(|index: usize| items.get_mut(index));
                item.with_context(|| format!("{key} is not an index into a list of length {length}"))?
            }
            scalar => anyhow::bail!("the value {scalar} has no key {key}"),
        };
    }
    *node = text.trim().parse().unwrap_or_else(|_| text.trim().into());
    Ok(document)
}
