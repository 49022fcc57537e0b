# What a replica could not decode, it dropped

**Found by.** Reading, before any two releases had met in one rack.

**How it would have shown.** A replica that met one record from a later release would have lost the rest of its log, with only a warning about a torn file.
One that got such a snapshot from its leader would have overwritten its own, and then never started again. One that got such a command would have
stored and acknowledged it, and panicked at every start.

**Cause.** Reading a record gave one `None` for a wrong checksum and for a failure to decode. `install_snapshot` saved first and restored second. Commands
were decoded only as they were applied, with an `expect`.

**Fix.** A right checksum shows that the bytes are as they were written, so a record that has one and cannot be decoded refuses the whole file
(`consensus/src/log_file.rs`). A snapshot is restored before it is saved. Every command is decoded when the log is opened, and before it is appended
(`consensus/src/log.rs`), so a replica stops before it has vouched for what it cannot apply. Replies are no longer encoded at all.

A sibling came with the new encoding, which skips fields that it does not know. That is right for messages, but a replica that skips a stored field
drops it from its next snapshot, or applies a command otherwise than its leader. `codec::decode_stored` refuses it.

| Tried for unknown fields | Outcome |
|---|---|
| `deny_unknown_fields` on each type | The types of `protocol` are both sent and stored, so it cannot be a property of the type |
| The crate `serde_ignored` | It fails with "non-string key" on maps whose keys are bytes, as a folder's are |
| Comparing lengths after encoding again | Not built. A default that is filled in can hide a field that was dropped |
| A wrapper of the deserializer (`protocol/src/codec/strict.rs`) | Chosen. It allocates nothing |

**Tests.** `consensus/src/tests/undecodable.rs`, and `a_stored_field_that_is_unknown_is_refused`.

**Cost.** Each replica decodes each command twice. [The page on formats](../stored-formats.md) has the figures.
