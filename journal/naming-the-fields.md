# Naming the fields

## The problem

Every message was the postcard encoding of a live struct: fields by position, variants by number. One more field anywhere was a new protocol, and the handshake wanted
one exact version. There were ten versions in the project's short life, and each stopped the whole rack.

## The options

The real types, encoded into a `Vec` and decoded from a slice. Times are the best of five on four CPUs of a busy machine, so read them as ratios.
Each cell is bytes, then microseconds to encode and to decode.

| | postcard | rmp-serde, with names | cbor4ii | ciborium |
|---|---|---|---|---|
| The answer to a `stat` | 74; 0.15; 0.10 | 297; 0.21; 0.45 | 297; 0.32; 0.71 | 297; 0.37; 1.87 |
| A heartbeat | 23; 0.23; 0.16 | 165; 0.30; 0.49 | 166; 0.16; 0.47 | 166; 0.43; 1.38 |
| A submission with 60 variables | 2,954; 3.0; 8.9 | 4,180; 4.9; 15 | 6,761; 5.5; 16 | 6,761; 32; 102 |
| A listing of 4,096 names | 90,160; 61; 132 | 131,316; 128; 347 | 200,950; 86; 537 | 200,950; 527; 2,778 |
| A million inodes' attributes, in MB and ms | 50; 119; 153 | 226; 409; 562 | 226; 389; 760 | 226; 595; 1,523 |

prost, on a hand-written mirror of the last row, gave 71 MB, 204 ms and 270 ms. Numbered tags are three times smaller than names and twice as fast, and on those figures
it would have won. But every type would need a mirror and two conversions, since protobuf has no Rust enums with data, no required fields and no `u128`. That is a second copy of
the whole protocol, to save 0.2 microseconds on a call that takes tens. minicbor has numbered tags without mirrors, but needs an attribute on every field, cannot derive for
openraft's types, and has a licence that `deny.toml` does not list. It was not measured.

rmp-serde won. It decodes about as fast as the best or faster, and it alone writes a `Vec<u8>` or an `OsString` as bytes with no attribute (`BytesMode::ForceIterables`), which is
the difference in the middle rows. It also bounds its depth.

## What stays positional

The headers of page changes (`memory-link`) keep postcard, and reads keep their fixed layouts, so no byte of the page path changed. Their link's version covers them.

The link between a compute monitor and its shims is within one binary, and was first left positional. That was wrong. A view goes over it, and a stored field is left out while it has its
default, which postcard cannot read back. With the first such field no job started, so that link has names too.

## What had to be checked

MessagePack has one `nil`, as CBOR has one `null`, so `Some(None)` reads back as `None`. No sent type has that shape, and the check of saved examples refuses one.

An `OsString` is an enum to serde, so each word of a program carried the name `Unix`: 8 bytes where it had 2. That was missed by reading, and a test with a million variables found it. An environment
that Linux can execute no longer fitted in a user's 8 MiB, so those two fields are now plain bytes (`word_bytes.rs`). The submission above was measured before that.

Structs grow about fourfold, so every bound on a message was gone through against the frame's 64 MiB. These are estimates from the fields' names:

| Message | Bound | Now |
|---|---|---|
| A commit | 65,536 extents, and as many chunks | About 15 MB |
| Grants | 2 MiB of company by an estimate of 128 bytes an item | Up to twice the estimate; four wants stay under 40 MiB |
| A session's list of held files | A million numbers | 9 MB |
| A listing or layout | 4,096 items | 1.2 MB |
| A view | 512 groups | 96 KB, and was 28. It is encoded once for all nodes |
| `inspect` | All mappings of a job in one answer | Refused as too large beyond about a million mappings, and before beyond three |
