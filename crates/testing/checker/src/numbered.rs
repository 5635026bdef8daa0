//! Rewrites an answer that has text ids and decimals as one that has whole numbers, so that the same rules judge both.

use anyhow::{Context, Result, ensure};
use csv_core::{ReadFieldResult, Reader};
use serde_json::Value;

use crate::record::{Answer, Named};
use crate::reference::{Ids, Kind, number_of};

pub fn numbered(graph: &Named, answer: &Answer, is_csv: bool) -> Result<Answer> {
    let body = if graph.ids == Ids::Numbers {
        answer.body.clone()
    } else if is_csv {
        answer.body.lines().map(|line| csv_line(line, 2)).collect::<Result<_>>()?
    } else {
        let mut body = answer.json()?;
        json_field("", &mut body, graph.kind)?;
        body.to_string()
    };
    Ok(Answer { body, ..answer.clone() })
}

/// So many ids come first, or after a change's sign.
pub fn csv_line(line: &str, id_count: usize) -> Result<String> {
    let (mut reader, mut rest, mut fields) = (Reader::new(), line.as_bytes(), Vec::new());
    let (mut field, mut length) = (vec![0; line.len() + 1], 0);
    loop {
        let (outcome, read, written) = reader.read_field(rest, &mut field[length..]);
        (rest, length) = (&rest[read..], length + written);
        match outcome {
            ReadFieldResult::Field { .. } => {
                fields.push(String::from_utf8(field[..std::mem::take(&mut length)].into())?)
            }
            ReadFieldResult::End => break,
            _ => {}
        }
    }
    for id in fields.iter_mut().skip(usize::from(line.starts_with(['+', '-']))).take(id_count) {
        *id = number_of(id)?.to_string();
    }
    Ok(fields.join(",") + "\n")
}

fn json_field(name: &str, value: &mut Value, kind: Kind) -> Result<()> {
    match (name, &mut *value) {
        (_, Value::Null) => {}
        (_, Value::Object(fields)) => fields.iter_mut().try_for_each(|(name, value)| json_field(name, value, kind))?,
        (_, Value::Array(items)) => items.iter_mut().try_for_each(|item| json_field(name, item, kind))?,
        ("left" | "right" | "lefts" | "src" | "dst" | "vertex", id) => {
            *id = number_of(id.as_str().with_context(|| format!("the id {id} is no string"))?)?.into();
        }
        ("weight" | "upper_bound" | "cost" | "cost_bound", amount) if kind == Kind::Rides => {
            let stated = amount.as_f64().with_context(|| format!("{amount} is no number"))?;
            let cents = (stated * 100.0).round() as u64;
            ensure!(cents as f64 / 100.0 == stated, "{amount} is no amount with two decimals");
            *amount = cents.into();
        }
        ("switch_cost", amount) if kind == Kind::Rides => {
            *amount = (amount.as_f64().with_context(|| format!("{amount} is no number"))? * 100.0).into();
        }
        _ => {}
    }
    Ok(())
}
