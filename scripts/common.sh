# Shared by the scripts beside this file.

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

binary="${CARGO_TARGET_DIR:-target}/release/splitkernel"
