//! What people call columns and ops. The words that Python's tables need too are in `words.txt`.

use std::sync::LazyLock;

use heck::ToSnakeCase;
use roundhouse_client::Op;
use roundhouse_model::op_named;
use serde::Deserialize;

use super::vocabulary::{self, List, list};

static FILLERS: List = List::new(|| list("fillers"));
static VERTICES: List = List::new(|| list("vertices"));
static DETAILS: List = List::new(|| list("details"));
static WHOLE_DETAILS: List = List::new(|| list("whole details"));
static DELETES: List = List::new(|| [list("deletes"), list("cancellations")].concat());
static OP_LETTERS: List = List::new(|| list("op letters"));
static TOTALS: List = List::new(|| list("totals"));
static MARGINS: List = List::new(|| list("margins"));
static MISSING: List = List::new(|| list("missing"));

/// The lines that give names their roles, in order.
static PATTERNS: LazyLock<Vec<Pattern>> = LazyLock::new(|| {
    let pattern = |(key, phrases): (&str, Vec<&'static str>)| {
        let (role, fit) = key.strip_prefix("role ")?.split_once(' ')?;
        let may_be_id = list("roles of ids").contains(&role);
        let (role, fit) = serde_json::from_value(serde_json::json!([role, fit])).expect("words.txt has known roles");
        Some(Pattern { role, fit, phrases, may_be_id })
    };
    vocabulary::lines().filter_map(pattern).collect()
});

struct Pattern {
    role: Role,
    fit: Fit,
    phrases: Vec<&'static str>,
    /// Whether a name that ends in `id` can have this role.
    may_be_id: bool,
}

/// Where a name must have a phrase.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fit {
    Is,
    Starts,
    Ends,
    Has,
}

impl Fit {
    /// Both have a space between their words.
    fn holds(self, name: &str, phrase: &str) -> bool {
        let starts =
            |text: &str| text.strip_prefix(phrase).is_some_and(|rest| rest.is_empty() || rest.starts_with(' '));
        match self {
            Self::Is => name == phrase,
            Self::Starts => starts(name),
            Self::Ends => name.strip_suffix(phrase).is_some_and(|rest| rest.is_empty() || rest.ends_with(' ')),
            Self::Has => starts(name) || name.match_indices(' ').any(|(at, _)| starts(&name[at + 1..])),
        }
    }
}

/// Words in names that may say how much a vertex takes.
const AMOUNTS: &str = "seats slots spots places spaces space room rooms beds bays berths pallets loads units trucks vehicles \
                       passengers riders orders jobs tasks shifts positions openings vacancies count number num size limit \
                       max maximum quota qty quantity amount volume supply demand stock free available availability \
                       tons tonnes kg teu \
                       sitze plätze plaetze kapazität anzahl menge sièges capacité plazas asientos capacidad posti";

/// Words with which a note on a whole file begins, as in `author,Ann`.
const LABELS: &str = "source from by author creator title license licence version created generated exported format";

/// The rest of a longer name says nothing more, and its words could take many times its size.
const NAME_BYTES_MAX: usize = 1024;

/// What a column's name says that it holds.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Src,
    Dst,
    Op,
    /// Whether or when a row was deleted.
    Deleted,
    Weight,
    /// A weight of which more is better, as a matching has.
    Gain,
    /// A weight of which less is better, as a route has.
    Length,
    Capacity,
    Owner,
    #[serde(rename = "ttl_ms")]
    Ttl,
    #[serde(rename = "until_ms")]
    Until,
    /// The numbers of a table's rows.
    Index,
    Note,
    Other,
}

impl Role {
    pub fn of(name: &str) -> Self {
        let name = in_snake_case(name);
        let words = Vec::from_iter(name.split('_').filter(|word| !FILLERS.contains(word))).join(" ");
        let fits = |it: &&Pattern| {
            (it.may_be_id || !name.ends_with("_id")) && it.phrases.iter().any(|phrase| it.fit.holds(&words, phrase))
        };
        PATTERNS.iter().find(fits).map_or(if name.is_empty() { Self::Index } else { Self::Other }, |it| it.role)
    }
}

fn in_snake_case(name: &str) -> String {
    name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_snake_case()
}

fn ends_in(name: &str, words: &[&str]) -> bool {
    name.rsplit('_').next().is_some_and(|last| words.contains(&last))
}

/// Whether one of `phrases` is among the words of a name.
pub fn has_phrase(name: &str, phrases: &[&str]) -> bool {
    let words = in_snake_case(name).replace('_', " ");
    phrases.iter().any(|phrase| Fit::Has.holds(&words, phrase))
}

/// Whether two names say that both columns have vertices. So do `u,v` and `person1,person2`, which name two of a kind.
pub fn are_vertices(names: &[String; 2]) -> bool {
    let stems = names.each_ref().map(|name| {
        let name = in_snake_case(name).replace(|c: char| c.is_ascii_digit(), "");
        Vec::from_iter(name.split('_').filter(|word| word.len() > 1)).join("_")
    });
    stems[0] == stems[1] || stems.iter().all(|stem| is_vertex(stem))
}

/// Whether a name says that its column has vertices.
pub fn is_vertex(name: &str) -> bool {
    matches!(Role::of(name), Role::Src | Role::Dst) || ends_in(&in_snake_case(name), &VERTICES)
}

/// Whether a word begins a note on the whole file, as in `source OSM` or `region: north`.
pub fn is_a_label(word: &str) -> bool {
    word.ends_with(':') || LABELS.split(' ').any(|label| word.eq_ignore_ascii_case(label))
}

/// Whether two words speak of a graph's size, as `node count` does.
pub fn is_a_tally(first: &str, second: &str) -> bool {
    is_among(first.as_bytes(), &["node", "vertex", "row", "column"])
        && is_among(second.as_bytes(), &["count", "number"])
}

/// Whether a word is spelt like `Berlin` or `OSM`, and is not known as a column's name.
pub fn is_a_proper_name(word: &str) -> bool {
    word.starts_with(char::is_uppercase) && !is_an_amount(word) && !is_vertex(word) && Role::of(word) == Role::Other
}

/// Whether a name may be that of a column of capacities.
pub fn is_an_amount(name: &str) -> bool {
    in_snake_case(name).split('_').any(|word| AMOUNTS.split(' ').any(|amount| amount == word))
}

/// Whether a name that has no [`Role`] is a usual one for a column, so that its line may be a header.
pub fn is_detail(name: &str) -> bool {
    let name = in_snake_case(name);
    ends_in(&name, &DETAILS) || WHOLE_DETAILS.contains(&&*name.replace('_', " "))
}

/// Whether all of a name says that its column describes an edge. `status_name` only ends so.
pub fn is_wholly_detail(name: &str) -> bool {
    let words = in_snake_case(name).replace('_', " ");
    DETAILS.contains(&&*words) || WHOLE_DETAILS.contains(&&*words)
}

/// Whether a column's `name` or its `first` value suggests that it says which rows count.
pub fn looks_like_a_state(name: &str, first: &str) -> bool {
    in_snake_case(name)
        .split('_')
        .any(|word| word != "station" && list("states").iter().any(|start| word.starts_with(start)))
        || is_among(first.as_bytes(), &[list("marks"), list("op letters")].concat())
        || op_spelt(first.as_bytes()).is_ok()
}

/// What the values of an unknown column have been like so far.
pub struct Seen {
    /// Whether any was not a letter of a change feed: I, U and D, or Debezium's c, r, u and d.
    has_other_values: bool,
    /// Without a `+`, a `-` stands for a missing value.
    has_plus: bool,
}

impl Seen {
    /// For a column with this role. In a note, only words count.
    pub fn of(role: Role) -> Self {
        Self { has_other_values: role == Role::Note, has_plus: false }
    }

    /// Takes in the next value, and says whether it marks its row as deleted.
    pub fn is_delete(&mut self, text: &[u8]) -> bool {
        self.has_other_values = self.has_other_values || !(is_among(text, &OP_LETTERS) || is_missing(text));
        self.has_plus |= text == b"+";
        match text {
            b"d" | b"D" => !self.has_other_values,
            b"-" => self.has_plus,
            _ => is_among(text, &DELETES),
        }
    }
}

/// Whether two columns that are named like ends are this graph's, whatever others there are.
///
/// In `shipment,truck,origin,destination`, the last two are the ends of a route, and not those of a matching.
pub fn are_surely_ends(names: [String; 2], is_undirected: bool) -> bool {
    let names = names.map(|name| name.to_lowercase());
    let count = |words: [&str; 2]| names.iter().zip(words).filter(|(name, word)| name.contains(word)).count();
    count(["src", "dst"]) == 2
        || count(["left", "right"]) == 2
        || count(["load", "carrier"]) == if is_undirected { 0 } else { 2 }
}

/// The op that `text` names, in any case.
pub fn op_spelt(text: &[u8]) -> Result<Op, &'static str> {
    op_named(text).or_else(|_| match &text.to_ascii_lowercase()[..] {
        b"add" => Ok(Op::Insert),
        b"remove" => Ok(Op::Delete),
        name => op_named(name),
    })
}

/// Whether `text` is one of `words`, in any case.
pub fn is_among(text: &[u8], words: &[&str]) -> bool {
    words.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()))
}

pub fn is_missing(text: &[u8]) -> bool {
    text.is_empty() || is_among(text, &MISSING)
}

/// Whether `text` stands for a value that is not known.
pub fn is_placeholder(text: &[u8]) -> bool {
    let is_spreadsheets_error = matches!(text, [b'#', .., b'!' | b'?']);
    is_spreadsheets_error
        || is_missing(text)
        || is_among(text, &["inf", "tbd", "tba", "tbc", "?", "??", "???", "unknown", "pending", "missing"])
}

/// Whether `text` is such a one, or begins a row of totals.
pub fn is_no_id_among_numbers(text: &[u8]) -> bool {
    is_placeholder(text) || is_total(text) || is_among(text, &["sum"])
}

/// Whether `text` is what a pivot table calls its row or column of totals.
pub fn is_margin(text: &[u8]) -> bool {
    is_total(text) || is_among(text, &MARGINS)
}

/// Whether `text` begins a row of totals.
pub fn is_total(text: &[u8]) -> bool {
    is_among(text.strip_suffix(b":").unwrap_or(text), &TOTALS)
}

/// Whether a column that has `sample` may hold numbers: it has a digit and is no date, or it stands for a missing value.
pub fn may_be_number(sample: &str) -> bool {
    is_missing(sample.as_bytes())
        || sample.contains(|c: char| c.is_ascii_digit()) && sample.matches(['-', '/']).count() < 2
}
