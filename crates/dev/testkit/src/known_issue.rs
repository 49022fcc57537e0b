//! Tests that are expected to fail, because the bug that they show is still open.

use std::panic::{self, AssertUnwindSafe};

/// Runs a test of a bug in the README's known issues, and says whether the bug showed.
///
/// It passes either way, since many bugs are races. Call it from a module named `known_issues`: the test runner
/// prints what such tests say, and `splitkernel/tests/tidy` holds the README to them.
pub fn expected_to_fail(test: impl FnOnce()) {
    let thread = std::thread::current();
    let name = thread.name().unwrap_or("a test");
    match panic::catch_unwind(AssertUnwindSafe(test)) {
        Err(_) => println!("EXPECTED FAILURE: {name}"),
        Ok(()) => println!("DID NOT SHOW: {name}. If its bug is fixed, make it an ordinary test."),
    }
}
