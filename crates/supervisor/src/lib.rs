//! Watches the calls that change a job's address spaces, and keeps the pager in step with them.
