//! A burst of files leaves nothing behind in the compute monitor.

use sk_testkit::{Rack, procfs, wait_until};

use super::Puppet;

#[test]
fn the_monitor_gives_back_the_memory_of_many_tiny_files_in_tmp() {
    let rack = Rack::up("");
    let monitor_mib = || procfs::private_bytes(rack.pid("compute-0")) >> 20;
    let (mut job, before) = (Puppet::on(&rack, "compute-0"), monitor_mib());
    for first in (0..18_000).step_by(1000) {
        eprintln!("{first} files are written");
        job.run(&format!(
            "for name in range({first}, {first} + 1000): Path(f'/tmp/{{name}}').write_text('12345678')"
        ));
    }
    job.run("import time; time.sleep(8)");
    job.0.finish().succeeded();
    wait_until("the monitor is small again", || monitor_mib() < before + 64);
}
