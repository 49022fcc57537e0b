//! The bound on file data cached by a compute node, as the kernel counts it.

use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::Rack;

#[test]
fn cached_file_data_stays_within_its_bound() {
    const BOUND: u64 = 128 * MIB;
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = ByteSize(BOUND));
    rack.shell("", "echo warm > /rack/warm; echo warm > /tmp/warm; sync /tmp/warm");
    let idle_bytes = rack.monitor_resident_bytes("compute-0");

    let mut job =
        rack.spawn("-c 2", &["python3", "-u", "-c", include_str!("cache.py"), &(BOUND * 3 / 2).to_string()]);
    while let Some((phase, kernel_bytes)) = job.read_line().split_once(": ") {
        let kernel_bytes: u64 = kernel_bytes.parse().unwrap();
        let monitor_bytes = rack.monitor_resident_bytes("compute-0").saturating_sub(idle_bytes);
        println!("{phase}: kernel {}, monitor {}", ByteSize(kernel_bytes), ByteSize(monitor_bytes));
        assert!(kernel_bytes + monitor_bytes <= BOUND, "{phase}: {kernel_bytes} + {monitor_bytes} bytes");
        job.write_line("go on");
    }
    job.finish().succeeded();
}
