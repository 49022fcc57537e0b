# Authenticated links, and what encryption costs

Every link must be authenticated, and a miss should cost one system call each way.

## The protocol

| Option | Verdict |
|---|---|
| gRPC | Only reasoned about. A faulting thread would hand its request to a runtime, and a wake-up costs more than the fetch |
| QUIC | Only reasoned about. Always encrypted, and every packet passes through user space |
| Kernel TLS | Our kernels are built without it |
| Mutual TLS over TCP, which bulk links may leave after the handshake | Chosen. A link in the clear is a plain socket, so pages can be [lent](moving-pages.md) to it |

A real rack encrypts unless its file declares the network trusted. Control traffic is always encrypted.

## What encryption costs

One quiet host (AMD EPYC, virtual), one run each, with `--encrypt`. First `sk-bench transfer`, before lending (1529205):

| | In the clear | Encrypted |
|---|---|---|
| Write 2 MiB: GB/s, and compute CPU seconds a GB | 2.46, 0.36 | 0.80, 0.85 |
| Read 2 MiB: the same | 1.36, 0.31 | 0.70, 0.82 |
| Read one page, median | 15 to 22 µs, over several racks | 29 µs |

Then six jobs of the mix with a cache of 50%, with lending (bc6f5f0):

| Slowdown | sort | Polars | Matrix | DuckDB | PageRank | JVM | Geometric mean |
|---|---|---|---|---|---|---|---|
| In the clear | 1.35 | 1.32 | 4.80 | 3.68 | 1.80 | 2.96 | 2.35 |
| Encrypted | 1.65 | 1.43 | 7.52 | 5.49 | 2.42 | 3.18 | 3.01 |

So it adds 28%, and most to the jobs that move most. Besides the cipher, each byte is copied into and out of the TLS
library's buffers, and nothing can be lent. A sealed page, encrypted once by the compute node and stored that way, would
let memory nodes lend again. It was not built.

## Records of our own for bulk links

Since 2b11420 an encrypted bulk link leaves TLS after the handshake too. It makes one pass of AES-GCM between the caller's memory and the socket's
buffer, in records of at most a page, under keys exported from the session. TLS's own records end in a type byte and span pages, so they cannot be
decrypted into place. Storing sealed pages would stop memory nodes from compressing them.

| Compute CPU seconds a GB; three interleaved runs on a very busy host | 2a0fa89, clear | Encrypted | f615e47, clear | Encrypted |
|---|---|---|---|---|
| Write 2 MiB | 0.39, 0.35, 0.35 | 0.72, 0.47, 0.57 | 0.57, 0.35, 0.52 | 0.40, 0.48, 0.53 |
| Read 64 KiB (now [by datagram](reading-by-datagram.md)) | 0.78, 0.89, 0.86 | 1.53, 1.23, 1.30 | 0.82, 0.87, 1.13 | 0.73, 1.21, 0.85 |
| Read 2 MiB | 0.24, 0.25, 0.25 | 0.51, 0.39, 0.54 | 0.30, 0.42, 0.37 | 0.61, 0.48, 0.40 |

Small reads now cost the same either way, as they take the same path. For writes the gap is within the noise, though partly because the
clear figure rose. For large reads we could show no gain. The host was too busy to time whole jobs.

## The provider of cryptography

rustls can use aws-lc or ring. a5e40bb tried ring, and dbfaca6 went back, saying that aws-lc's AES-GCM is faster. Those
figures were lost, so we ran `examples/speed.rs` from both again, twice, on one CPU of a very busy host:

| Encrypted, both ends together | ring | aws-lc |
|---|---|---|
| A call with 4 MiB | 4.1, 4.2 ms | 4.0, 3.6 ms |
| Asking for a page | 8.9, 6.5 µs | 6.3, 6.2 µs |
| Connecting | 0.63, 0.47 ms | 0.36, 0.66 ms |

The lead is small, and within this host's noise. aws-lc stays because it is rustls's default, and the release that we use
deprecates ring. It had one trap: by default it gathers CPU jitter before its first random number, which delayed every
command. `.cargo/config.toml` turns that off.
