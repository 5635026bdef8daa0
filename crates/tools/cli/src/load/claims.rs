//! The table of `roundhouse claim-many`. Its lines, fields and ids are read as those of a load.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use roundhouse_client::{Claim, ClaimTerms, Id, Ids, ListedClaim, Op};
use roundhouse_model::Shape;

use super::csv::Dialect;
use super::ids::name_in;
use super::input::{self, Field, Heading, Table};
use super::layout::Layout;
use super::numbers::whole;

const TAKEN: [&str; 7] = ["left", "right", "owner", "ttl_ms", "renew", "if_unclaimed", "group"];
/// So the pairs of `matching --weights`, and the outcomes of offers, can be claimed as they are.
const PASSED_OVER: [&str; 4] = ["weight", "granted", "reason", "held"];

/// All the claims in a file, or on standard input. `owner` and `usual` stand for what a row leaves out.
pub fn read_claims(
    path: &Path,
    mut dialect: Dialect,
    ids: Ids,
    owner: Option<u64>,
    usual: ClaimTerms,
) -> Result<Vec<ListedClaim<Id>>> {
    dialect.has_text_ids = ids == Ids::Text;
    let mut table = input::open(path, &dialect, &ProgressBar::hidden())?;
    let names = names_in(table.heading())?;
    let mut reader = Reader { names, dialect, owner, usual, has_only_numbers: [None; 2] };
    table.select(&reader.layout()?)?;
    let mut claims = Vec::new();
    while table.advance()? {
        claims.push(reader.claim(&*table).with_context(|| table.place())?);
    }
    table.passed_over().inspect(|lines| remark!("{lines}"));
    Ok(claims)
}

fn names_in(heading: &Heading) -> Result<Vec<String>> {
    let rule = format!("the first line names the columns, each once, from {}", TAKEN.join(", "));
    let Heading::Names(written) = heading else { bail!(rule) };
    let names = Vec::from_iter(written.iter().map(|name| name.to_ascii_lowercase()));
    for (at, name) in names.iter().enumerate() {
        let is_known = TAKEN.contains(&&**name) || PASSED_OVER.contains(&&**name);
        ensure!(is_known && !names[..at].contains(name), "{rule}: not {}", heading.name(at));
    }
    Ok(names)
}

struct Reader {
    names: Vec<String>,
    dialect: Dialect,
    owner: Option<u64>,
    usual: ClaimTerms,
    /// Of each end, in the rows so far.
    has_only_numbers: [Option<bool>; 2],
}

impl Reader {
    fn column(&self, name: &str) -> Option<usize> {
        self.names.iter().position(|it| it == name)
    }

    /// What tells a table which columns will be asked for.
    fn layout(&self) -> Result<Layout> {
        let end = |name| self.column(name).with_context(|| format!("there is no column {name}"));
        Ok(Layout {
            shape: Shape::Bipartite,
            decimals: None,
            unmatched_cost: None,
            has_text_ids: self.dialect.has_text_ids,
            mark: Default::default(),
            usual_op: Op::Claim,
            op: None,
            src: end("left")?,
            dst: Some(end("right")?),
            weight: None,
            reverse_weight: None,
            one_way: None,
            capacity: None,
            owner: self.column("owner"),
            ttl_ms: self.column("ttl_ms"),
            // Any column of whole numbers may stand here.
            until_ms: self.column("group"),
            padding: Vec::new(),
            unknown: ["renew", "if_unclaimed"].into_iter().filter_map(|name| self.column(name)).collect(),
        })
    }

    fn field<'a>(&self, table: &'a dyn Table, name: &str) -> Option<Field<'a>> {
        table.field(self.column(name)?).filter(|field| !matches!(field, Field::Missing))
    }

    fn number(&self, table: &dyn Table, name: &str) -> Result<Option<u64>> {
        self.field(table, name).map(|field| whole(name, field, self.dialect.decimal_point)).transpose()
    }

    fn truth(&self, table: &dyn Table, name: &str) -> Result<Option<bool>> {
        let read = |field| match field {
            Field::Text(text) if text.eq_ignore_ascii_case(b"true") => Ok(true),
            Field::Text(text) if text.eq_ignore_ascii_case(b"false") => Ok(false),
            _ => match whole(name, field, false) {
                Ok(number @ (0 | 1)) => Ok(number == 1),
                _ => bail!("{name} is {field}, and not true or false"),
            },
        };
        self.field(table, name).map(read).transpose()
    }

    fn end(&mut self, table: &dyn Table, side: usize) -> Result<Id> {
        let name = TAKEN[side];
        Ok(Id::Text(match self.dialect.has_text_ids {
            true => name_in(name, table, self.column(name), &mut self.has_only_numbers[side])?.into(),
            false => self.number(table, name)?.with_context(|| format!("{name} is missing"))?.to_string(),
        }))
    }

    fn claim(&mut self, table: &dyn Table) -> Result<ListedClaim<Id>> {
        table.check_width()?;
        let (left, right) = (self.end(table, 0)?, self.end(table, 1)?);
        let owner = self.number(table, "owner")?.or(self.owner);
        let owner = owner.context("owner is missing: add the column, or --owner")?;
        let ttl_ms = self.number(table, "ttl_ms")?.map(u32::try_from).transpose().context("ttl_ms is over a week")?;
        let renew = self.truth(table, "renew")?.unwrap_or(self.usual.renew);
        let if_unclaimed = self.truth(table, "if_unclaimed")?.unwrap_or(self.usual.if_unclaimed && !renew);
        Ok(ListedClaim {
            claim: Claim { left, right, owner },
            terms: ClaimTerms { ttl_ms: ttl_ms.or(self.usual.ttl_ms), renew, if_unclaimed },
            group: self.number(table, "group")?,
        })
    }
}
