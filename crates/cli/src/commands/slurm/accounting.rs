//! The tables of `sacct`, `sstat` and `sacctmgr`.

use anyhow::Result;

use super::columns::{self, Column};
use super::fields::{FIELDS, Row, Units};
use crate::output;

#[derive(clap::Args)]
pub struct Style {
    /// List the columns that there are
    #[arg(short = 'e', long)]
    pub helpformat: bool,
    #[command(flatten)]
    layout: Layout,
    /// Give all sizes in this unit
    #[arg(long, ignore_case = true)]
    units: Option<Units>,
    /// Give measured sizes in bytes, and requested ones in M
    #[arg(long)]
    noconvert: bool,
}

#[derive(clap::Args)]
pub struct Layout {
    /// Print no header
    #[arg(short, long)]
    noheader: bool,
    /// End each value with a |
    #[arg(short, long)]
    parsable: bool,
    /// Put a | between values
    #[arg(short = 'P', long)]
    parsable2: bool,
    /// Use this for the |
    #[arg(long, default_value = "|", hide_default_value = true)]
    delimiter: String,
}

pub fn list_fields() -> Result<()> {
    FIELDS.iter().flat_map(|field| field.names).try_for_each(output::print)
}

impl Style {
    pub fn print(&self, columns: Vec<Column<Row>>, mut rows: Vec<Row>) -> Result<()> {
        rows.iter_mut()
            .for_each(|row| row.units = self.units.or(self.noconvert.then_some(Units::Unconverted)));
        self.layout.print(columns, &rows)
    }
}

impl Layout {
    pub fn print<Row>(&self, mut columns: Vec<Column<Row>>, rows: &[Row]) -> Result<()> {
        if !self.parsable && !self.parsable2 {
            return print_table(&columns, rows, !self.noheader);
        }
        columns.iter_mut().for_each(|column| (column.width, column.after) = (None, self.delimiter.clone()));
        columns.last_mut().filter(|_| self.parsable2).into_iter().for_each(|last| last.after.clear());
        columns::print(&columns, rows, !self.noheader)
    }
}

fn print_table<Row>(columns: &[Column<Row>], rows: &[Row], with_header: bool) -> Result<()> {
    if with_header {
        columns::print(columns, &[], true)?;
        output::print(
            columns.iter().map(|it| it.cell(&"-".repeat(it.width.unwrap_or(1)))).collect::<String>(),
        )?;
    }
    output::print_lines(rows.iter().map(|row| columns.iter().map(|column| cell(column, row)).collect()))
}

/// A value that is cut short ends in `+`.
fn cell<Row>(column: &Column<Row>, row: &Row) -> String {
    let value = (column.field.value)(row);
    match column.width.filter(|&width| !column.is_never_cut && value.chars().count() > width) {
        Some(width) => column.cell(&value.chars().take(width - 1).chain(['+']).collect::<String>()),
        None => column.cell(&value),
    }
}
