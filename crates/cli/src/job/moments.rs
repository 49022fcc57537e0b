//! Dates and times of day, written as Slurm takes them. All are in local time.

use anyhow::{Context, Result};
use chrono::{DateTime, Datelike, Local, NaiveDate, NaiveTime, TimeDelta};
use sk_protocol::job::Timestamp;

/// A time of day with no date is today's, and a later month with no year is last year's.
pub fn past(text: &str) -> Result<Timestamp> {
    moment(text, Local::now(), false)
}

/// A time of day with no date is the next such time, and a date with no year is the next such date.
pub fn future(text: &str) -> Result<Timestamp> {
    moment(text, Local::now(), true)
}

fn moment(text: &str, now: DateTime<Local>, looks_ahead: bool) -> Result<Timestamp> {
    let text = text.trim().to_lowercase();
    let absolute = || {
        let today = now.date_naive();
        let alone = time_of_day(&text).and_then(|time| {
            Some((if looks_ahead && time < now.time() { today.succ_opt()? } else { today }, time))
        });
        let with_date = |at: usize| date(&text[..at], today, looks_ahead).zip(time_of_day(&text[at + 1..]));
        let (day, time) = alone
            .or(date(&text, today, looks_ahead).zip(Some(NaiveTime::MIN)))
            .or_else(|| text.match_indices(['t', ' ', '-']).find_map(|(at, _)| with_date(at)))?;
        day.and_time(time).and_local_timezone(Local).earliest()
    };
    let at = text.strip_prefix("now").map_or_else(absolute, |rest| now.checked_add_signed(offset(rest)?));
    let at =
        at.context("write a time such as 2027-01-31, 2027-01-31T08:00, 08:00, now+1hour or now-2days")?;
    Ok(Timestamp(at.timestamp_millis().max(0) as u64))
}

fn offset(text: &str) -> Option<TimeDelta> {
    let (count, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let units = [("seconds", 1), ("minutes", 60), ("hours", 3600), ("days", 86_400), ("weeks", 604_800)];
    let (_, seconds) = units.into_iter().find(|(name, _)| name.starts_with(unit))?;
    let count = if text.is_empty() { 0 } else { count.replace(' ', "").parse::<i32>().ok()? };
    Some(TimeDelta::seconds(i64::from(count) * seconds))
}

fn date(text: &str, today: NaiveDate, looks_ahead: bool) -> Option<NaiveDate> {
    let parse = |text: &str, format| NaiveDate::parse_from_str(text, format).ok();
    let digits = text.replace(['/', '.'], "");
    match text {
        "today" => Some(today),
        "tomorrow" => today.succ_opt(),
        _ if text.contains('-') => parse(text, "%Y-%m-%d").filter(|day| day.year() >= 1000),
        _ if text.split(['/', '.']).any(|part| part.len() % 2 == 1) => None,
        _ if digits.len() == 4 => {
            let (month, day): (u32, u32) = (digits.get(..2)?.parse().ok()?, digits.get(2..)?.parse().ok()?);
            let years = if looks_ahead {
                i32::from((month, day) < (today.month(), today.day()))
            } else {
                -i32::from(month > today.month())
            };
            parse(&format!("{digits}{}", today.year() + years), "%m%d%Y")
        }
        _ => parse(&digits, "%m%d%y"),
    }
}

fn time_of_day(text: &str) -> Option<NaiveTime> {
    let named = [("midnight", 0), ("elevenses", 11), ("noon", 12), ("fika", 15), ("teatime", 16)];
    if let Some((_, hour)) = named.into_iter().find(|(name, _)| *name == text) {
        return NaiveTime::from_hms_opt(hour, 0, 0);
    }
    ["%H:%M", "%H:%M:%S", "%I:%M %p", "%I:%M:%S %p"]
        .iter()
        .find_map(|it| NaiveTime::parse_from_str(text, it).ok())
}

#[cfg(test)]
mod tests {
    use chrono::TimeZone;

    use super::*;

    #[test]
    fn moments_read_as_under_slurm() {
        let now = Local.with_ymd_and_hms(2027, 1, 20, 12, 0, 0).unwrap();
        let seconds =
            |text, looks_ahead| Some(moment(text, now, looks_ahead).ok()?.0 as i64 / 1000 - now.timestamp());
        let hour = 3600;
        for (text, expected) in [
            ("now", 0),
            ("now+60", 60),
            ("NOW-1hour", -hour),
            ("2027-01-21", 12 * hour),
            ("tomorrow", 12 * hour),
            ("012127", 12 * hour),
            ("2027-01-20T08:00:07", 7 - 4 * hour),
            ("01/20/27-13:00", hour),
            ("01.20-13:00", hour),
            ("4:00PM", 4 * hour),
            ("teatime", 4 * hour),
        ] {
            assert_eq!([seconds(text, false), seconds(text, true)], [Some(expected); 2], "{text}");
        }
        assert_eq!([seconds("08:00", false), seconds("08:00", true)], [Some(-4 * hour), Some(20 * hour)]);
        let days = |text, looks_ahead| (seconds(text, looks_ahead).unwrap() + 12 * hour) / (24 * hour);
        assert_eq!([days("01/01", false), days("01/01", true)], [-19, 346]);
        assert_eq!([days("12/01", false), days("12/01", true)], [-50, 315]);
        for text in ["", "soon", "now-1fortnight", "2027-13-01", "27-01-20", "1/2/27", "25:00", "16"] {
            assert_eq!(seconds(text, true), None, "{text}");
        }
    }
}
