//! Checks and quotes the values of a systemd unit.

use anyhow::ensure;

pub fn check_text(text: &str) -> anyhow::Result<()> {
    ensure!(
        !text.contains(char::is_control) && !text.ends_with('\\'),
        "{text:?} has a control character or ends with a backslash"
    );
    Ok(())
}

pub(super) fn quote_word(word: &str) -> anyhow::Result<String> {
    check_text(word)?;
    Ok(format!("\"{}\"", word.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%")))
}

pub(super) fn format_command(words: &[String]) -> anyhow::Result<String> {
    let words = words.iter().map(|word| quote_word(&word.replace('$', "$$")));
    Ok(words.collect::<anyhow::Result<Vec<_>>>()?.join(" "))
}
