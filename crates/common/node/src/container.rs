//! The limits that a container, or a service manager, has put on this process's memory and cores.

use std::fs;
use std::path::{Path, PathBuf};

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemoryGroup {
    pub limit_bytes: u64,
    pub directory: PathBuf,
}

/// How much there is, and the group if it is not the machine that sets the limit.
pub fn memory() -> nix::Result<(u64, Option<MemoryGroup>)> {
    let machine_bytes = nix::sys::sysinfo::sysinfo()?.ram_total();
    let group = memory_group().filter(|it| it.limit_bytes < machine_bytes);
    Ok((group.as_ref().map_or(machine_bytes, |it| it.limit_bytes), group))
}

/// Unlike the standard library's count, it may be a part of one.
pub fn cores() -> f64 {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = memberships.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let quota = |path: &Path| {
        let text =
            fs::read_to_string(Path::new("/sys/fs/cgroup").join(path).join("cpu.max")).ok()?;
        let (time, period) = text.trim().split_once(' ')?;
        Some(time.parse::<f64>().ok()? / period.parse::<f64>().ok()?)
    };
    let whole = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    Path::new(own).ancestors().filter_map(quota).fold(whole, f64::min)
}

/// The control group with the lowest limit, of this process's own and those above it.
fn memory_group() -> Option<MemoryGroup> {
    tightest(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").ok()?)
}

fn tightest(root: &Path, memberships: &str) -> Option<MemoryGroup> {
    let of_membership = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (root, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        // A container may see its own group as the root, and then the path names nothing.
        let limited = |path: &Path| {
            let directory = root.join(path);
            let limit_bytes = fs::read_to_string(directory.join(file)).ok()?.trim().parse().ok()?;
            Some(MemoryGroup { limit_bytes, directory })
        };
        Path::new(path.trim_start_matches('/')).ancestors().filter_map(limited).min()
    };
    memberships.lines().filter_map(of_membership).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_a_process_counts_in_both_versions() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("pod/memory.max", "500\n"),
            ("pod/own/memory.max", "max\n"),
            ("other/memory.max", "1\n"),
            ("memory/memory.limit_in_bytes", "700\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        let limit = |memberships| tightest(root.path(), memberships).map(|it| it.limit_bytes);
        assert_eq!(limit("0::/pod/own\n"), Some(500));
        assert_eq!(limit("5:cpu:/other\n4:memory:/docker/unseen\n0::/\n"), Some(700));
        assert_eq!(limit("0::/\n"), None);
    }
}
