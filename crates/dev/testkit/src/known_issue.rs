//! Tests of open bugs and of documented limits. Each asserts what Linux would do, and names the way in which that fails.
//!
//! Call these from a module named `known_issues` or `limits`. The test runner prints what such tests say, and
//! `splitkernel/tests/tidy` holds the documents to them.

use std::panic::{self, AssertUnwindSafe};

/// Passes only if `test` panics with a message that contains `reason`, and not for another, such as a broken set-up.
#[track_caller]
pub fn must_fail_with(reason: &str, test: impl FnOnce()) {
    let outcome = panic::catch_unwind(AssertUnwindSafe(test));
    let Err(panic) = outcome else { panic!("it passed; if its bug is fixed, make it an ordinary test") };
    let message =
        panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    assert!(message.is_some_and(|it| it.contains(reason)), "it failed, but not with `{reason}`: {message:?}");
    println!("EXPECTED FAILURE: {reason}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_failure_is_expected() {
        must_fail_with("stale", || panic!("{} bytes", "stale"));
        assert!(panic::catch_unwind(|| must_fail_with("stale", || {})).is_err());
        assert!(panic::catch_unwind(|| must_fail_with("stale", || panic!("no rack"))).is_err());
        assert!(panic::catch_unwind(|| must_fail_with("stale", || panic!("no rack"))).is_err());
    }
}
