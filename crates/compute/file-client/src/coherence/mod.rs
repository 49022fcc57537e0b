//! Keeps the kernel's copy of a shared file right while other machines change the file.

pub mod mappings;
mod pace;
pub mod pinned_pages;
pub mod resizer;
pub mod revalidator;
pub mod truncations;
pub mod watcher;
