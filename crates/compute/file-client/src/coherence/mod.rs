//! Keeps the kernel's copy of a shared file right while other machines change the file.

mod folder_access;
pub mod mappings;
mod pace;
pub mod pinned_pages;
pub mod resizer;
pub mod revalidator;
pub mod truncations;
pub mod watcher;
