//! Slurm's three ways to say which columns to print.

use anyhow::{Context, Result, ensure};

use crate::output;

/// `-O` gives a column this width unless it says another.
const LONG_FORMAT_WIDTH: usize = 20;

/// Something that can be shown of a row.
pub struct Field<Row> {
    /// For `%i` and the like. A blank if it has none.
    pub letter: char,
    pub names: &'static [&'static str],
    pub title: &'static str,
    pub value: fn(&Row) -> String,
}

pub struct Column<Row: 'static> {
    pub field: &'static Field<Row>,
    pub title: &'static str,
    /// With none, a value takes the room that it needs.
    pub width: Option<usize>,
    pub aligns_right: bool,
    /// A job's id that is cut short may be another job's. So one is cut only to a width that the user has asked for.
    pub is_never_cut: bool,
    pub before: String,
    pub after: String,
}

pub const fn field<Row>(
    letter: char,
    names: &'static [&'static str],
    title: &'static str,
    value: fn(&Row) -> String,
) -> Field<Row> {
    Field { letter, names, title, value }
}

impl<Row> Column<Row> {
    /// `layout` is such as `.10`, and may have more text after it.
    fn new(field: &'static Field<Row>, layout: &str) -> Self {
        let digits = layout.trim_start_matches('.');
        let after = digits.trim_start_matches(|letter: char| letter.is_ascii_digit());
        let width = digits[..digits.len() - after.len()].parse::<u16>().ok().filter(|&width| width > 0);
        let (title, aligns_right) = (field.title, layout.starts_with('.'));
        Self {
            field,
            title,
            width: width.map(Into::into),
            is_never_cut: false,
            aligns_right,
            before: String::new(),
            after: after.into(),
        }
    }

    pub fn cell(&self, text: &str) -> String {
        let (Self { before, after, .. }, text) = (self, output::harmless(text));
        match self.width {
            None => format!("{before}{text}{after}"),
            Some(width) if self.is_never_cut && text.len() >= width => format!("{before}{text}{after}"),
            Some(width) if self.aligns_right => format!("{before}{text:>width$.width$}{after}"),
            Some(width) => format!("{before}{text:<width$.width$}{after}"),
        }
    }
}

/// By `-o` if that is given, or else by `-O`.
pub fn chosen<Row>(
    fields: &'static [Field<Row>],
    letters: Option<String>,
    names: Option<String>,
    usual_letters: &str,
) -> Result<Vec<Column<Row>>> {
    match (letters, names) {
        (None, Some(names)) => by_names(fields, &names),
        (Some(letters), _) => by_letters(fields, &letters),
        (None, None) => {
            let columns = by_letters(fields, usual_letters)?.into_iter();
            Ok(columns.map(|column| Column { is_never_cut: column.field.letter == 'i', ..column }).collect())
        }
    }
}

/// As in `-o "%.10i %j"`.
pub fn by_letters<Row>(fields: &'static [Field<Row>], format: &str) -> Result<Vec<Column<Row>>> {
    ensure!(!format.eq_ignore_ascii_case("%all"), "the format %all is not supported; name the fields");
    let mut parts = format.split('%');
    let mut before = parts.next().unwrap_or_default().to_owned();
    let column = |part: &str| {
        let rest = part.trim_start_matches(|letter: char| letter == '.' || letter.is_ascii_digit());
        let letter = rest.chars().next().filter(char::is_ascii_alphabetic).context("a % lacks its letter")?;
        let field = fields.iter().find(|field| field.letter == letter);
        let field = field.with_context(|| format!("the format %{letter} is not supported"))?;
        let (before, after) = (std::mem::take(&mut before), rest[1..].into());
        Ok(Column { before, after, ..Column::new(field, &part[..part.len() - rest.len()]) })
    };
    parts.map(column).collect()
}

/// As in `-O JobID:.10,Name`.
pub fn by_names<Row>(fields: &'static [Field<Row>], format: &str) -> Result<Vec<Column<Row>>> {
    let column = |item: &str| match item.split_once(':') {
        Some((name, layout)) => Ok(Column::new(named(fields, name)?.1, layout)),
        None => Ok(Column { width: Some(LONG_FORMAT_WIDTH), ..Column::new(named(fields, item)?.1, "") }),
    };
    format.split(',').map(column).collect()
}

/// As in `sacct -o JobID%20,State`.
pub fn for_accounting<Row>(fields: &'static [Field<Row>], format: &str) -> Result<Vec<Column<Row>>> {
    let column = |item: &str| {
        let (name, width) = item.split_once('%').unwrap_or((item, ""));
        let (title, field) = named(fields, name)?;
        let usual = match title {
            "JobID" | "JobIDRaw" => -12,
            "Start" | "End" | "Submit" | "Eligible" => 19,
            "NodeList" => 15,
            "ExitCode" => 8,
            _ => 10,
        };
        let is_never_cut = width.is_empty() && title.starts_with("JobID");
        let width: i16 = if width.is_empty() { Ok(usual) } else { width.parse() }
            .with_context(|| format!("`{item}` has no width after its %"))?;
        let (aligns_right, width) = (width > 0, Some(width.unsigned_abs().into()).filter(|&width| width > 0));
        Ok(Column {
            field,
            title,
            width,
            aligns_right,
            is_never_cut,
            before: String::new(),
            after: " ".into(),
        })
    };
    let spell_out = |item: &str| match item.split_once('%').unwrap_or((item, "")) {
        (name, width) if name.eq_ignore_ascii_case("all") => {
            fields.iter().map(|field| format!("{}%{width}", field.names[0])).collect()
        }
        _ => vec![item.to_owned()],
    };
    format.split(',').filter(|item| !item.is_empty()).flat_map(spell_out).map(|item| column(&item)).collect()
}

/// Also gives the name in its usual capitals.
fn named<Row>(fields: &'static [Field<Row>], name: &str) -> Result<(&'static str, &'static Field<Row>)> {
    let mut all = fields.iter().flat_map(|field| field.names.iter().map(move |&known| (known, field)));
    let found = all.find(|(known, _)| known.eq_ignore_ascii_case(name.trim()));
    found.with_context(|| format!("the field {name} is not supported"))
}

pub fn print<Row>(columns: &[Column<Row>], rows: &[Row], with_header: bool) -> Result<()> {
    if with_header {
        output::print(columns.iter().map(|column| column.cell(column.title)).collect::<String>())?;
    }
    output::print_lines(rows.iter().map(|row| line(columns, row)))
}

pub fn line<Row>(columns: &[Column<Row>], row: &Row) -> String {
    columns.iter().map(|column| column.cell(&(column.field.value)(row))).collect()
}
