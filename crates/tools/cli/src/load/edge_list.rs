//! NetworkX's edge lists: two ends, and a dict as Python prints it.

use anyhow::{Context, Result, ensure};

use super::names::Role;

/// How one such file is read.
#[derive(Clone, Copy, PartialEq)]
pub struct EdgeList {
    pub delimiter: u8,
    /// The attribute that has the weights.
    key: &'static str,
    has_costs: bool,
}

impl EdgeList {
    /// The list whose first edge is `line`, if that is one, and whether it has attributes.
    pub fn beginning_with(line: &[u8], has_costs: bool) -> Option<(Self, bool)> {
        let (ends, dict) = split(line)?;
        let delimiter = *ends.last()?;
        let is_csv = delimiter == b' ' && words(ends, delimiter).next()?.iter().any(|byte| b",;|\t".contains(byte));
        let attributes = attributes(dict);
        // Beside a cost, a `weight` is more likely that of the freight.
        let key = if has_costs && attributes.iter().any(|it| it.0 == "cost") { "cost" } else { "weight" };
        (!is_csv && words(ends, delimiter).count() > 1)
            .then_some((Self { delimiter, key, has_costs }, !attributes.is_empty()))
    }

    /// The ends in `line`, and its weight if it has one.
    pub fn row(self, line: &[u8]) -> Result<Vec<u8>> {
        let Some((ends, dict)) = split(line) else { return Ok(line.into()) };
        let mut fields = Vec::from_iter(words(ends, self.delimiter));
        ensure!(
            fields.len() == 2,
            "it should have two ends. If names have spaces, use write_edgelist(G, path, delimiter='\\t')"
        );
        let attributes = attributes(dict);
        let weight = attributes.iter().find(|it| it.0 == self.key);
        if dict != b"{}" {
            let advice = "Choose one with write_edgelist(G, path, data=[NAME])";
            let (_, weight) =
                weight.with_context(|| format!("the edge has attributes, and none is `{}`. {advice}", self.key))?;
            ensure!(
                !self.has_costs || self.key == "cost" || attributes.iter().all(|it| Role::of(&it.0) != Role::Length),
                "several attributes may hold the cost. {advice}"
            );
            // NumPy's numbers are printed as `np.float64(3.5)`.
            let bare = weight.strip_prefix("np.").and_then(|it| it.split_once('(')?.1.strip_suffix(')'));
            fields.push(bare.unwrap_or(weight).as_bytes());
        }
        Ok(fields.join(&self.delimiter))
    }
}

fn words(ends: &[u8], delimiter: u8) -> impl Iterator<Item = &[u8]> {
    ends.split(move |&byte| byte == delimiter).filter(|word| !word.is_empty())
}

/// What comes before a line's dict, and the dict.
fn split(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let at = line.windows(3).position(|it| matches!(it, [b' ' | b'\t', b'{', b'}' | b'\'']))?;
    Some(line.trim_ascii_end().split_at(at + 1))
}

/// The keys and values of a dict, but none within those.
fn attributes(dict: &[u8]) -> Vec<(String, String)> {
    let (mut found, mut start, mut depth, mut quote, mut is_escaped) = (Vec::new(), 1, 0, None, false);
    for (at, &byte) in dict.iter().enumerate() {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            _ if quote.is_some() => quote = quote.filter(|&open| open != byte),
            b'\'' | b'"' => quote = Some(byte),
            b',' | b'}' if depth == 1 => {
                let item = String::from_utf8_lossy(&dict[start..at]);
                let pair = item.split_once(':');
                found.extend(pair.map(|(key, value)| (key.trim().trim_matches('\'').into(), value.trim().into())));
                start = at + 1;
            }
            b'{' | b'[' | b'(' => depth += 1,
            b'}' | b']' | b')' => depth -= 1,
            _ => {}
        }
    }
    found
}
