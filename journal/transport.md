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
