//! Gives a frozen process a [`Workspace`] for as long as it makes calls for us, and leaves nothing of it behind.

use sk_sys::ptrace::Tracee;

use super::{Result, lasting, thread};
use crate::batch::Workspace;
use crate::inject::syscall_instruction_in_vdso;
use crate::paged::Lifted;
use crate::procfs;
use crate::stops::Stops;
use crate::tracer::tracees::Tracees;

/// A paged process's agent maps it. A light process does so itself.
pub fn with_workspace<T>(
    stops: &mut Stops,
    tracees: &mut Tracees,
    process: Tracee,
    work: impl FnOnce(&mut Stops, &mut Tracees, Workspace) -> Result<T>,
) -> Result<T> {
    let workspace = Workspace::outside(procfs::mappings(process.0)?.iter().map(|mapping| &mapping.range))?;
    if let Some(paged) = tracees.space_of(process).paged() {
        let added = paged.add_workspace(process, workspace).map_err(Into::into);
        let outcome = added.and_then(|()| work(stops, tracees, workspace));
        let paged = tracees.space_of(process).paged().expect("no stop has been handled since");
        paged.remove_workspace(workspace)?;
        return outcome;
    }
    let (workspace, instruction) = (workspace.small(), syscall_instruction_in_vdso(process)?);
    let added = thread::borrow(stops, tracees, process, workspace, |caller| {
        let _limits = Lifted::new(process.0)?;
        caller.install_workspace(instruction)
    })?;
    let outcome = match added {
        Ok(()) => work(stops, tracees, workspace),
        Err(error) if error.raw_os_error() == Some(libc::ENOMEM) => {
            lasting("is too near its `ulimit -v` or `ulimit -d`, or has too many mappings, to be described")
        }
        Err(error) => Err(error.into()),
    };
    thread::borrow(stops, tracees, process, workspace, |caller| caller.remove_workspace(instruction))??;
    outcome
}
