# Laying out the tree

A listing of `crates/` showed 28 folders in a row, and said nothing of how the system is split. Eleven of them had modules that
imported each other in a circle, so that they could not be read from the bottom up.

## Folders

| Option | Against it |
|---|---|
| By layer, as the table in the architecture is | It puts the four monitors together, and each far from its own parts |
| By role, with `monitor` and `client` as the names inside | Four folders of one name, and none that matches its package |
| By role, keeping each crate's name | `compute/compute` says a word twice |

We chose the last. A package can be found by its name, and every path that begins at a crate stayed true.
A client is beside the monitor that it speaks to, since the two change together, although it runs on other nodes.
The file client is under `compute`, because it is a file system for jobs and speaks only through `storage-client`.

## Circles

One test now holds every crate to having no circle but a parent and its child. Most circles had one of three causes:

- A monitor's `run` started the parts, and was in the same file as the state that they share. It is now in `start.rs`.
- A small type was defined by its first user, such as why a job is stopped. It moved down.
- A module was a piece of another's `impl`, or served only that one. It became its child. This shows who owns what, but
  splits no state: the simulator's `World` is as large as it was.

## Libraries

Constants in `sys` come from `libc` and `linux-raw-sys` where those have them. A throwaway test compared each with the number
that it replaced. Those of `sock_diag`, `perf_event_open` and `kcmp` are in neither. Parsing `/proc` stays ours, for the reasons
[measured in the supervisor](following-the-kernel.md).

`cargo deny` leaves out advisories: they need a database from the network, and would fail a change that did not cause them.
