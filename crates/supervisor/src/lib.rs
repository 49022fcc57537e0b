//! Follows a job's processes, and tells the pager whenever an address space changes.
