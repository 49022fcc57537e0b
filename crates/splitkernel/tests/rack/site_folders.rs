//! Jobs write to the folders of their machines that `[site_folders]` names. A tmpfs stands in for NFS.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use fuser::{FileHandle, FileType, Filesystem, INodeNo, ReplyAttr, ReplyEntry, Request};
use sk_fuse::{Mount, MountSettings, fresh_attributes};
use sk_protocol::config::Sharing;
use sk_protocol::ids::JobId;
use sk_testkit::{Rack, finish, wait_until};

use crate::batch::{field, submit};
use crate::isolation::{enter_own_mounts, on_host};
use crate::storage_sessions::visitor;
use crate::suspending::log;

const ALICE: u32 = 61_001;

fn rack_with(options: &str, sharing: Sharing) -> Rack {
    enter_own_mounts();
    on_host("mkdir /mnt/site; mkdir -m 777 /mnt/other; mount -t tmpfs -o mode=1777 site /mnt/site");
    let rack = Rack::up(options);
    rack.reconfigure(|config| _ = config.site_folders.insert("/mnt/site".into(), sharing));
    rack
}

/// A job in `/mnt/site` that runs each line of Python that it is given.
struct Job<'a> {
    rack: &'a Rack,
    id: String,
    lines: u32,
}

impl<'a> Job<'a> {
    fn start(rack: &'a Rack, options: &str) -> Self {
        let script = r#"cd /mnt/site; exec python3 -uc '
import ctypes, itertools, mmap, socket, time
from os import *
from fcntl import *
for number in itertools.count():
    while not path.exists(f"/rack/line-{number}"): time.sleep(0.01)
    exec(__builtins__.open(f"/rack/line-{number}").read())
    print("did", number)'"#;
        let mut job = Self { rack, id: submit(rack, options, script), lines: 0 };
        job.run("pass");
        job
    }

    fn run(&mut self, line: &str) {
        let (draft, done) = (self.rack.files().join("draft"), format!("did {}\n", self.lines));
        fs::write(&draft, line).unwrap();
        fs::rename(draft, self.rack.files().join(format!("line-{}", self.lines))).unwrap();
        wait_until(line, || {
            let log = log(self.rack, &self.id);
            assert!(!log.contains("Traceback"), "{line}: {log}");
            log.contains(&done)
        });
        self.lines += 1;
    }

    fn order(&self, command: &str) -> sk_testkit::Finished {
        self.rack.cli(&format!("{command} {}", self.id))
    }
}

#[test]
fn a_job_writes_to_a_site_folder_with_its_users_rights_and_nowhere_else() {
    let rack = rack_with("", Sharing::Shared);
    on_host(&format!(
        "cd /mnt/site; mkdir roots below; mount -t tmpfs below below; mknod -m 666 zero c 1 5
        install -d -o {ALICE} alice; install -m 4755 /usr/bin/id id"
    ));
    let alice = rack.account(ALICE);
    let script = "echo $HOME; echo 7 > ~/made; mv made result; ../id -u
        for path in ../roots/a ../below/a ../zero /mnt/other/a; do (echo > $path) 2> /dev/null && echo $path; done
        grep -c . slurm-$SLURM_JOB_ID.out";
    let mut command = alice.command("sbatch --wait --parsable --wrap");
    let submitted = finish(command.arg(script).current_dir("/mnt/site/alice").env("HOME", "/mnt/site/alice"));
    assert_eq!(submitted.stderr, "");
    let output = fs::read_to_string(format!("/mnt/site/alice/slurm-{}.out", submitted.succeeded().trim()));
    assert_eq!(output.unwrap(), format!("/mnt/site/alice\n{ALICE}\n2\n"));
    assert_eq!(fs::metadata("/mnt/site/alice/result").unwrap().uid(), ALICE);
}

#[test]
fn a_paged_process_reads_and_writes_a_site_folder_in_every_way() {
    let rack = rack_with("", Sharing::Shared);
    let script = r#"cd /mnt/site; python3 -c '
import mmap, os
data = bytearray(os.urandom(96 << 20))
file = os.open("data", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
assert os.write(file, data) == len(data)
shared = mmap.mmap(file, 0)
shared[::4096] = data[::4096] = bytes(len(data) // 4096)
assert mmap.mmap(file, 0, flags=mmap.MAP_PRIVATE).read() == data == open("data", "rb").read()'"#;
    rack.shell("--cache 32M", script);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_change_to_a_site_folder_voids_a_checkpoint_first_and_then_succeeds() {
    let rack = rack_with("", Sharing::Shared);
    let mut job = Job::start(&rack, "--requeue");
    let (session, id) = (visitor(&rack).await, JobId(job.id.parse().unwrap()));
    let changes = [
        "close(open('a', O_WRONLY | O_CREAT | O_EXCL))",
        "close(open('b', O_RDONLY | O_CREAT))",
        "close(open('a', O_RDWR | O_DIRECT))",
        "truncate('a', 9)",
        "close(open('a', O_RDONLY | O_TRUNC))",
        "mkdir('folder')",
        "rename('b', 'folder/b')",
        "unlink('folder/b')",
        "rmdir('folder')",
        "link('a', 'hard')",
        "symlink('a', 'soft')",
        "mkfifo('fifo')",
        "utime('a')",
        "chown('a', 0, 0)",
        "f = open('a', O_RDONLY); fchmod(f, 0o600); close(f)",
        "f = open('a', O_RDONLY); flock(f, LOCK_EX); close(f)",
        "f = open('a', O_PATH); close(open(f'/proc/self/fd/{f}', O_WRONLY)); close(f)",
        "setxattr('a', 'user.a', b'')",
        "s = socket.socket(socket.AF_UNIX); s.bind('socket'); s.close()",
        "assert access('a', W_OK)",
        "assert system('seq 20 | xargs -P 20 -n 1 mkdir') == 0",
    ];
    for change in changes {
        job.order("checkpoint").succeeded();
        // While the job has this, no new checkpoint can replace a void one.
        job.run("obstacle = ctypes.CDLL(None).inotify_init(); listdir(); mkdir('/tmp/a'); rmdir('/tmp/a')");
        assert!(session.find_checkpoint(id).await.is_ok(), "{change}");
        job.run(change);
        assert!(session.find_checkpoint(id).await.is_err(), "{change}");
        job.run("close(obstacle)");
    }
    job.order("checkpoint").succeeded();
    rack.cli(&format!("srun --jobid {} mkdir /mnt/site/visited", job.id)).succeeded();
}

#[test]
fn a_job_that_has_changed_a_site_folder_never_goes_back_to_its_checkpoint() {
    let rack = rack_with("--compute 1", Sharing::Shared);
    on_host("touch /mnt/site/input");
    // The changer's inotify keeps it from a new checkpoint.
    let ids = ["cat input", "rm -f input"].map(|act| {
        let script = format!(
            r#"cd /mnt/site; echo ready; until [ -e /rack/act ]; do sleep 0.05; done
            exec python3 -uc 'import ctypes, os, time
ctypes.CDLL(None).inotify_init(); os.system("{act}"); print("acted")
while not os.path.exists("/rack/go"): time.sleep(0.05)'"#
        );
        submit(&rack, "--requeue", &script)
    });
    wait_until("they are ready", || ids.iter().all(|id| log(&rack, id) == "ready\n"));
    rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
    fs::write(rack.files().join("act"), "").unwrap();
    wait_until("they have acted", || ids.iter().all(|id| log(&rack, id).contains("acted")));
    rack.kill("compute-0");
    rack.start("compute-0");
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {}", ids.join(" "))).succeeded();
    assert_eq!(ids.map(|id| rack.json(&format!("jobs {id}"))[0]["resumed"] == true), [true, false]);
}

#[test]
fn a_job_does_not_read_on_in_a_site_file_that_was_overwritten_with_its_old_time() {
    let rack = rack_with("--compute 1", Sharing::Shared);
    on_host("printf 'old\\nold\\n' > /mnt/site/input; touch -d @1 /mnt/site/input");
    let script =
        "exec < /mnt/site/input; read row; echo $row; until [ -e /rack/go ]; do sleep 0.05; done; cat";
    let id = submit(&rack, "--requeue", script);
    wait_until("it has begun", || log(&rack, &id) == "old\n");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    rack.kill("compute-0");
    on_host("printf 'new\\nnew\\n' > /mnt/site/input; touch -d @1 /mnt/site/input");
    rack.start("compute-0");
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    let attempt = &rack.json(&format!("jobs {id}"))[0]["attempt"];
    assert_eq!(rack.cli(&format!("logs --attempt {attempt} {id}")).succeeded(), "new\nnew\n");
}

#[test]
fn a_job_moves_between_nodes_of_which_only_one_names_its_inputs_folder_a_site_folder() {
    let rack = rack_with("--compute 2", Sharing::Shared);
    on_host("echo small > /mnt/site/small; seq 100000 > /mnt/site/large");
    let mut config = rack.config();
    config.site_folders.clear();
    rack.kill("compute-1");
    fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    rack.cli("start compute-1").succeeded();
    rack.wait_for_state("compute-1", "up");
    let script = "exec < /mnt/site/small 3< /mnt/site/large; echo ready
        until [ -e /rack/go ]; do sleep 0.05; done; cat; tail -n 1 <&3";
    let id = submit(&rack, "", script);
    wait_until("it has begun", || log(&rack, &id) == "ready\n");
    (0..2).for_each(|_| _ = rack.cli(&format!("move {id}")).succeeded());
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "ready\nsmall\n100000\n");
}

#[test]
fn a_job_is_neither_moved_nor_saved_while_it_could_write_to_a_site_folder_unseen() {
    let rack = rack_with("--compute 2", Sharing::Shared);
    on_host("seq 9999 > /mnt/site/a");
    let mut job = Job::start(&rack, "--requeue");
    job.run("libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; unmap = lambda: libc.munmap(ctypes.c_void_p(m), 4096)");
    let cases = [
        ("f = open('a', O_WRONLY)", "for writing", "close(f)"),
        ("f = open('a', O_RDWR); m = libc.mmap(0, 4096, 3, 1, f, 0); close(f)", "for writing", "unmap()"),
        ("f = open('a', O_RDONLY); lockf(f, LOCK_SH)", "holds a lock", "close(f)"),
        (
            "f = open('a', O_RDONLY); flock(f, LOCK_EX); m = libc.mmap(0, 4096, 1, 1, f, 0); close(f)",
            "a lock",
            "unmap()",
        ),
    ];
    for (hold, reason, release) in cases {
        job.run(hold);
        for command in ["move", "checkpoint"] {
            let answer = job.order(command);
            assert!(answer.refusal().contains(reason), "{hold}: {answer:?}");
        }
        job.run(release);
    }
    job.run("f = open('a', O_RDONLY); assert read(f, 2) == b'1\\n'");
    job.order("move").succeeded();
    job.run("assert read(f, 2) == b'2\\n'; mkdir('moved')");

    // It must see what is added while it is suspended.
    job.order("suspend").succeeded();
    on_host("printf x >> /mnt/site/a");
    job.order("resume").succeeded();
    job.run("lseek(f, -1, SEEK_END); assert read(f, 1) == b'x'");
}

#[test]
fn a_job_whose_output_is_in_a_site_folder_begins_again_and_spares_others_lines() {
    let rack = rack_with("--compute 1", Sharing::Shared);
    let id =
        submit(&rack, "--requeue -o /mnt/site/out", "echo ready; until [ -e /rack/go ]; do sleep 0.05; done");
    let output = || fs::read_to_string("/mnt/site/out").unwrap_or_default();
    wait_until("it is ready", || output() == "ready\n");
    assert!(rack.cli(&format!("checkpoint {id}")).refusal().contains("its output goes there"));
    on_host("echo other >> /mnt/site/out");
    rack.kill("compute-0");
    rack.start("compute-0");
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    let notice = format!("splitkernel: job {id} was requeued, and its output begins again here");
    assert_eq!(output(), format!("ready\nother\n{notice}\nready\n"));
}

#[test]
fn a_suspended_job_goes_on_in_its_working_folder_though_that_has_been_renamed() {
    let rack = rack_with("--compute 1", Sharing::Shared);
    let mut job = Job::start(&rack, "");
    job.run("mkdir('run'); chdir('run')");
    job.order("suspend").succeeded();
    on_host("cd /mnt/site; mv run old; mkdir run");
    job.order("resume").succeeded();
    job.run("mkdir('result')");
    assert!(fs::exists("/mnt/site/old/result").unwrap());
}

#[test]
fn no_job_leaves_a_machine_that_has_a_local_site_folder() {
    let rack = rack_with("--compute 2", Sharing::Local);
    let mut job = Job::start(&rack, "");
    job.run("mkdir('mine')");
    assert!(job.order("move").refusal().contains("/mnt/site, which is local"));
}

/// A file server that answers nothing while this is set.
static IS_HUNG: AtomicBool = AtomicBool::new(false);

struct Server;

impl Server {
    fn await_recovery() {
        while IS_HUNG.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Filesystem for Server {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        Self::await_recovery();
        reply.error(fuser::Errno::ENOENT);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        Self::await_recovery();
        reply.attr(&Duration::ZERO, &fresh_attributes(inode, FileType::Directory, 0o777));
    }
}

fn mount_server(at: &str) -> Mount {
    let settings = MountSettings {
        name: "server",
        threads: 1,
        read_ahead_bytes: 4096,
        dirty_bytes: None,
        block_device: None,
    };
    Mount::unwatched(Server, at.as_ref(), &settings).unwrap()
}

#[test]
fn a_site_folder_that_hangs_stalls_only_the_jobs_that_use_it() {
    struct Recovery;
    impl Drop for Recovery {
        fn drop(&mut self) {
            IS_HUNG.store(false, SeqCst);
        }
    }
    let rack = rack_with("--compute 2", Sharing::Shared);
    let _mount = mount_server("/mnt/site");
    let recovery = Recovery;
    IS_HUNG.store(true, SeqCst);
    let user = submit(&rack, "", "echo ready; mkdir /mnt/site/a; echo done");
    wait_until("it is ready", || log(&rack, &user) == "ready\n");

    // The nodes build their images anew after a change to the machine's mounts, and as they start.
    on_host("mount -t tmpfs disk /mnt/other");
    let other_node = if field(&rack, &user, "node") == "compute-0" { "compute-1" } else { "compute-0" };
    rack.kill(other_node);
    rack.start(other_node);
    let bystander = submit(&rack, "--requeue", "echo ready; until [ -e /rack/go ]; do sleep 0.05; done");
    wait_until("it is ready", || log(&rack, &bystander) == "ready\n");
    ["checkpoint", "move"].iter().for_each(|it| _ = rack.cli(&format!("{it} {bystander}")).succeeded());
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {bystander}")).succeeded();

    assert_eq!(log(&rack, &user), "ready\n");
    drop(recovery);
    rack.cli(&format!("wait {user}")).succeeded();
}

#[test]
fn a_site_folder_that_cannot_work_is_refused_by_name() {
    let rack = rack_with("--compute 1", Sharing::Shared);
    on_host("cd /mnt; ln -s site link; touch file; mkdir frozen; mount -t tmpfs -o ro frozen frozen");
    let _mount = mount_server("/mnt/other");
    let path = rack.dir().join("rack.toml");
    let settings = fs::read_to_string(&path).unwrap();
    rack.kill("compute-0");
    for (line, reason) in [
        (r#""/tmp/site" = "shared""#, "overlaps /tmp"),
        (r#""/mnt/site" = "nfs""#, "`shared` or `local`"),
        (r#""/mnt/missing" = "shared""#, "/mnt/missing: this machine has no such folder"),
        (r#""/mnt/link" = "shared""#, "/mnt/link is a link"),
        (r#""/mnt/file" = "shared""#, "/mnt/file is no folder"),
        (r#""/mnt/frozen" = "shared""#, "/mnt/frozen: it is mounted read-only"),
        (r#""/mnt/other/a" = "shared""#, "name /mnt/other itself"),
    ] {
        fs::write(&path, settings.replace(r#""/mnt/site" = "shared""#, line)).unwrap();
        let answer = rack.cli("start compute-0");
        fs::write(&path, &settings).unwrap();
        assert!(!answer.status.success() && answer.stderr.contains(reason), "{line}: {answer:?}");
    }
}

mod known_issues {
    use super::*;

    #[test]
    fn an_output_file_in_a_site_folder_loses_nothing_in_silence() {
        let rack = rack_with("", Sharing::Shared);
        let run = |script: &str| {
            finish(rack.command("sbatch --wait -o out --wrap").arg(script).current_dir("/mnt/site"))
        };
        run("echo result; ln -s /dev/stdout /tmp/log; echo note > /tmp/log").succeeded();
        let output = fs::read_to_string("/mnt/site/out").unwrap();
        sk_testkit::must_fail_with("emptied", || assert_eq!(output, "result\nnote\n", "emptied"));
        on_host("mount -o remount,size=1M /mnt/site");
        let status = run("seq 1000000; true").status;
        sk_testkit::must_fail_with("it has completed", || assert!(!status.success(), "it has completed"));
    }

    #[test]
    fn a_job_begins_again_if_its_lock_in_a_site_folder_was_taken_over() {
        let rack = rack_with("--compute 1", Sharing::Shared);
        let script = "mkdir /mnt/site/lock; echo ready; until [ -e /rack/go ]; do sleep 0.05; done";
        let id = submit(&rack, "--requeue", script);
        wait_until("it has the lock", || log(&rack, &id) == "ready\n");
        rack.cli(&format!("checkpoint {id}")).succeeded();
        rack.kill("compute-0");
        on_host("rmdir /mnt/site/lock");
        rack.start("compute-0");
        fs::write(rack.files().join("go"), "").unwrap();
        rack.cli(&format!("wait {id}")).succeeded();
        let has_resumed = rack.json(&format!("jobs {id}"))[0]["resumed"] == true;
        sk_testkit::must_fail_with("it has resumed", || assert!(!has_resumed, "it has resumed"));
    }
}
