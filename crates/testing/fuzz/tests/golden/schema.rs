//! Lists the fields and variants of a type, and of all types in it, in the order of their bytes.
//!
//! It has the type decode made-up values until every variant has had its turn, and notes what it asks for.
//! `serde-reflection` does the like, but needs every inner enum named, and ours may be private or generic.

use std::collections::BTreeMap;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};

/// Enough for a variant that lies behind several others.
const VALUES_PER_TYPE: usize = 5_000;

/// For each struct or enum, its fields and variants by their places.
#[derive(Default)]
pub struct Schema(BTreeMap<String, BTreeMap<usize, String>>);

/// The name of a type without the paths of modules, so that moving it changes nothing.
pub fn name_of<T>() -> String {
    let parts = std::any::type_name::<T>().split_inclusive(['<', '(', '[', ' ']);
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

impl Schema {
    pub fn with<T: DeserializeOwned>(self) -> Self {
        let mut tracer = Tracer { schema: self, rng: fastrand::Rng::with_seed(1) };
        (0..VALUES_PER_TYPE).for_each(|_| drop(T::deserialize(&mut tracer).unwrap()));
        tracer.schema
    }

    /// A line for each field and variant, of the types that are not `known`.
    pub fn describe_beyond(&self, known: &Self) -> String {
        let types = self.0.iter().filter(|&(name, parts)| known.0.get(name) != Some(parts));
        types.flat_map(|(name, parts)| parts.iter().map(move |(at, part)| format!("{name} {at} {part}\n"))).collect()
    }
}

/// The lines of the `new` description that give a type of the `old` one another field, which is not marked with `Since`.
pub fn added_fields<'a>(old: &str, new: &'a str) -> Vec<&'a str> {
    let split = |line: &str| {
        let mut words = line.split(' ').map(String::from);
        let owner = Vec::from_iter(words.by_ref().take_while(|word| word.parse::<usize>().is_err()));
        (owner, Vec::from_iter(words))
    };
    let old_parts = BTreeMap::from_iter(old.lines().map(split));
    let is_added = |line: &&str| {
        let (owner, part) = split(line);
        // One word is a variant, unless it is in a variant.
        let is_field = part.len() > 1 || owner.concat().contains("::");
        is_field && old_parts.contains_key(&owner) && !line.contains("__DeserializeWith")
    };
    new.lines().filter(|line| !old.lines().any(|it| it == *line)).filter(is_added).collect()
}

struct Tracer {
    schema: Schema,
    rng: fastrand::Rng,
}

/// The parts of one value. Those of a list have no `owner`, as the name of its type says what they are.
struct Parts<'a> {
    tracer: &'a mut Tracer,
    owner: Option<String>,
    names: &'static [&'static str],
    places: std::ops::Range<usize>,
}

impl Tracer {
    fn parts(&mut self, owner: Option<String>, names: &'static [&'static str], count: usize) -> Parts<'_> {
        Parts { tracer: self, owner, names, places: 0..count }
    }
}

impl Parts<'_> {
    fn note(&mut self, place: usize, kind: impl FnOnce() -> String) {
        if let Some(owner) = self.owner.clone() {
            let text = || format!("{} {}", self.names.get(place).unwrap_or(&""), kind()).trim().to_owned();
            self.tracer.schema.0.entry(owner).or_default().entry(place).or_insert_with(text);
        }
    }
}

macro_rules! answers {
    ($this:ident, $visitor:ident, $V:ident: $($($method:ident)|+: $arguments:tt => $answer:expr;)*) => {
        $($(answers!(@one $this, $visitor, $V, $method, $arguments, $answer);)+)*
    };
    (@one $this:ident, $visitor:ident, $V:ident, $method:ident, ($($arguments:tt)*), $answer:expr) => {
        fn $method<$V: Visitor<'de>>($this, $($arguments)* $visitor: $V) -> Result<$V::Value, Error> {
            $answer
        }
    };
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    answers! { self, visitor, V:
        deserialize_any | deserialize_identifier | deserialize_ignored_any | deserialize_unit: () => visitor.visit_unit();
        deserialize_u8 | deserialize_u16 | deserialize_u32 | deserialize_u64 | deserialize_u128: () => visitor.visit_u8(1);
        deserialize_i8 | deserialize_i16 | deserialize_i32 | deserialize_i64: () => visitor.visit_u8(1);
        deserialize_f32 | deserialize_f64: () => visitor.visit_u8(1);
        deserialize_bool: () => visitor.visit_bool(true);
        deserialize_char | deserialize_str | deserialize_string: () => visitor.visit_str("a");
        deserialize_bytes | deserialize_byte_buf: () => visitor.visit_bytes(&[]);
        deserialize_option: () => visitor.visit_some(self);
        deserialize_unit_struct: (_: &str,) => visitor.visit_unit();
        deserialize_seq: () => visitor.visit_seq(self.parts(None, &[], 1));
        deserialize_map: () => visitor.visit_map(self.parts(None, &[], 1));
        deserialize_tuple: (len: usize,) => visitor.visit_seq(self.parts(None, &[], len));
        deserialize_newtype_struct: (name: &'static str,) => self.deserialize_tuple_struct(name, 1, visitor);
        deserialize_tuple_struct: (_: &str, len: usize,) =>
            visitor.visit_seq(self.parts(Some(name_of::<V::Value>()), &[], len));
        deserialize_struct: (_: &str, fields: Names,) =>
            visitor.visit_seq(self.parts(Some(name_of::<V::Value>()), fields, fields.len()));
        deserialize_enum: (_: &str, variants: Names,) =>
            visitor.visit_enum(self.parts(Some(name_of::<V::Value>()), variants, variants.len()));
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(place) = self.places.next() else { return Ok(None) };
        self.note(place, name_of::<S::Value>);
        seed.deserialize(&mut *self.tracer).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.tracer)
    }
}

impl<'de> de::EnumAccess<'de> for Parts<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<(S::Value, Self), Error> {
        let place = self.tracer.rng.usize(self.places.clone());
        self.note(place, String::new);
        let owner = self.owner.map(|owner| format!("{owner}::{}", self.names[place]));
        Ok((seed.deserialize(U32Deserializer::new(place as u32))?, self.tracer.parts(owner, &[], 1)))
    }
}

impl<'de> de::VariantAccess<'de> for Parts<'_> {
    type Error = Error;

    answers! { self, visitor, V:
        tuple_variant: (len: usize,) => visitor.visit_seq(Self { places: 0..len, ..self });
        struct_variant: (names: Names,) => visitor.visit_seq(Self { names, places: 0..names.len(), ..self });
    }

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<S::Value, Error> {
        self.note(0, name_of::<S::Value>);
        seed.deserialize(self.tracer)
    }
}
