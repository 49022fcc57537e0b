//! Well-formed but senseless values of any message type, for fuzzing.
//!
//! This is a deserializer that makes its input up, so a new message is covered without any work.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

const TEXTS: [&str; 12] = [
    "",
    "compute-0",
    "compute-0",
    "memory-1",
    "storage-2",
    "manager-0",
    "memory-65535",
    "/tmp",
    "/tmp",
    "../../..",
    "a\0b",
    "%j%%%",
];

pub struct Fuzzer {
    random: StdRng,
    /// Only while it makes examples.
    trail: Option<Trail>,
}

/// The parts of a type that a value has.
#[derive(Default)]
struct Trail {
    /// The way from the whole value to the part that is being made.
    steps: Vec<Step>,
    parts: BTreeSet<Vec<Step>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// A field or a variant, with the name of its type.
    Named(&'static str, &'static str),
    Place(usize),
    Kind(&'static str),
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(owner, name) => write!(f, "{owner}.{name}"),
            Self::Place(place) => place.fmt(f),
            Self::Kind(kind) => f.write_str(kind),
        }
    }
}

impl Fuzzer {
    /// Takes its seed from `FUZZ_SEED` or from chance, and prints it so that a failure can be replayed.
    pub fn from_environment() -> Self {
        let seed = std::env::var("FUZZ_SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
        eprintln!("FUZZ_SEED={seed}");
        Self { random: StdRng::seed_from_u64(seed), trail: None }
    }

    /// Always makes the same values. Their numbers are wide, and their texts pass for the names of nodes.
    pub(crate) fn for_examples() -> Self {
        Self { random: StdRng::seed_from_u64(0), trail: Some(Trail::default()) }
    }

    /// Also describes each part of the value, such as `Commit.extents []`, from the nearest field or variant on.
    pub(crate) fn value_with_parts<T: DeserializeOwned>(&mut self) -> (T, Vec<String>) {
        let value = self.value();
        let describe = |part: Vec<Step>| Vec::from_iter(part.iter().map(Step::to_string)).join(" ");
        (
            value,
            self.trail.iter_mut().flat_map(|trail| std::mem::take(&mut trail.parts)).map(describe).collect(),
        )
    }

    fn within<T>(&mut self, step: Step, make: impl FnOnce(&mut Self) -> T) -> T {
        if let Some(Trail { steps, parts }) = &mut self.trail {
            steps.push(step);
            let from = steps.iter().rposition(|step| matches!(step, Step::Named(..))).unwrap_or(0);
            parts.insert(steps[from..].into());
        }
        let made = make(self);
        self.trail.iter_mut().for_each(|trail| _ = trail.steps.pop());
        made
    }

    pub fn value<T: DeserializeOwned>(&mut self) -> T {
        let found = (0..100_000).find_map(|_| {
            self.trail.iter_mut().for_each(|trail| trail.parts.clear());
            T::deserialize(&mut *self).ok()
        });
        found.unwrap_or_else(|| panic!("cannot make up a {}", std::any::type_name::<T>()))
    }

    pub fn noise(&mut self, length: usize) -> Vec<u8> {
        (0..length).map(|_| self.random.random()).collect()
    }

    /// Flips, cuts, or splices in the encoding of a huge length.
    pub fn damage(&mut self, bytes: &mut Vec<u8>) {
        let at = self.random.random_range(0..=bytes.len());
        match self.random.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..at, [0xFF; 8].into_iter().chain([0x7F]))),
            2 if at < bytes.len() => bytes[at] ^= 1 << self.random.random_range(0..8),
            _ => bytes.insert(at, self.random.random()),
        }
    }

    /// Mostly small, so that requests get past the first check, and otherwise at an edge.
    fn number(&mut self) -> u64 {
        match self.random.random_range(0..10) {
            _ if self.trail.is_some() => self.random.random(),
            0..5 => self.random.random_range(0..4),
            5..7 => 1 << self.random.random_range(0..64),
            7..9 => u64::MAX - self.random.random_range(0..2),
            _ => self.random.random(),
        }
    }

    fn text(&mut self) -> &'static str {
        TEXTS[if self.trail.is_some() { 2..6 } else { 0..TEXTS.len() }].choose(&mut self.random).unwrap()
    }

    fn some_items(&mut self) -> Items<'_> {
        let length = self.random.random_range(0..3);
        self.items(vec![Step::Kind("[]"); length])
    }

    fn items(&mut self, steps: impl IntoIterator<Item = Step>) -> Items<'_> {
        Items { left: VecDeque::from_iter(steps), fuzzer: self }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {
        $(fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.within(Step::Kind(stringify!($type)), Fuzzer::number) as $type)
        })*
    };
}

macro_rules! methods {
    ($($method:ident($this:ident $(, $argument:ident: $type:ty)*; $visitor:ident) $body:block)*) => {
        $(fn $method<V: Visitor<'de>>($this, $($argument: $type,)* $visitor: V) -> Result<V::Value, Error> $body)*
    };
}

type Names = &'static [&'static str];

impl<'de> de::Deserializer<'de> for &mut Fuzzer {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16,
        deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64, deserialize_f32 visit_f32 f32,
        deserialize_f64 visit_f64 f64
    }

    methods! {
        deserialize_any(self; visitor) { self.within(Step::Kind("()"), |_| visitor.visit_unit()) }
        deserialize_u128(self; visitor) { visitor.visit_u128(self.random.random()) }
        deserialize_bool(self; visitor) { visitor.visit_bool(self.random.random()) }
        deserialize_str(self; visitor) { visitor.visit_str(self.text()) }
        deserialize_string(self; visitor) { visitor.visit_str(self.text()) }
        deserialize_bytes(self; visitor) { visitor.visit_bytes(self.text().as_bytes()) }
        deserialize_byte_buf(self; visitor) { visitor.visit_bytes(self.text().as_bytes()) }
        deserialize_option(self; visitor) {
            if self.random.random() {
                self.within(Step::Kind("?"), |it| visitor.visit_some(it))
            } else {
                visitor.visit_none()
            }
        }
        deserialize_newtype_struct(self, _name: &'static str; visitor) { visitor.visit_newtype_struct(self) }
        deserialize_seq(self; visitor) { visitor.visit_seq(self.some_items()) }
        deserialize_map(self; visitor) { visitor.visit_map(self.some_items()) }
        deserialize_tuple(self, length: usize; visitor) { visitor.visit_seq(self.items((0..length).map(Step::Place))) }
        deserialize_tuple_struct(self, name: &'static str, length: usize; visitor) {
            self.within(Step::Named(name, ""), |it| it.deserialize_tuple(length, visitor))
        }
        deserialize_struct(self, name: &'static str, fields: Names; visitor) {
            visitor.visit_seq(self.items(fields.iter().map(|field| Step::Named(name, field))))
        }
        deserialize_enum(self, name: &'static str, variants: Names; visitor) {
            // An `OsString` is an enum whose second variant only Windows accepts.
            let choices = if name == "OsString" { 1 } else { variants.len() as u32 };
            let index = self.random.random_range(0..choices);
            let step = Step::Named(name, variants[index as usize]);
            self.within(step, |fuzzer| visitor.visit_enum(Variant { index, fuzzer }))
        }
    }

    serde::forward_to_deserialize_any!(char unit unit_struct identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a> {
    fuzzer: &'a mut Fuzzer,
    left: VecDeque<Step>,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.left.pop_front().map(|step| self.fuzzer.within(step, |it| seed.deserialize(it))).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        self.fuzzer.within(Step::Kind("=>"), |it| seed.deserialize(it))
    }
}

struct Variant<'a> {
    fuzzer: &'a mut Fuzzer,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.fuzzer)
    }

    methods! {
        tuple_variant(self, length: usize; visitor) { de::Deserializer::deserialize_tuple(self.fuzzer, length, visitor) }
        struct_variant(self, fields: Names; visitor) {
            visitor.visit_seq(self.fuzzer.items(fields.iter().map(|field| Step::Kind(field))))
        }
    }
}
