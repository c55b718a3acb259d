//! Keeps the program's signals away from the node's threads.

use std::mem::MaybeUninit;

/// A thread's own faults, for which the program may have a crash handler.
const FAULT_SIGNALS: [libc::c_int; 5] = [
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGSEGV,
    libc::SIGSYS,
];

/// Runs `action` with every other signal blocked. The threads that it starts inherit that mask, so a
/// SIGTERM that the program later takes from `sigwait` or `signalfd` cannot kill the process through them.
pub(crate) fn run_with_blocked_signals<T>(action: impl FnOnce() -> T) -> T {
    let [mut blocked, mut previous] = [MaybeUninit::<libc::sigset_t>::zeroed(); 2];
    // SAFETY: both pointers are to signal sets. With valid signals, none of these calls can fail.
    unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for signal in FAULT_SIGNALS {
            libc::sigdelset(blocked.as_mut_ptr(), signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), previous.as_mut_ptr());
    }
    let result = action();
    // SAFETY: the call above has written `previous`.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, previous.as_ptr(), std::ptr::null_mut()) };
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_blocked(signal: libc::c_int) -> bool {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let mask = status.lines().find_map(|it| it.strip_prefix("SigBlk:"));
        u64::from_str_radix(mask.unwrap().trim(), 16).unwrap() >> (signal - 1) & 1 == 1
    }

    #[test]
    fn new_thread_keeps_the_mask_and_its_creator_does_not() {
        let read_mask = || [libc::SIGTERM, libc::SIGPIPE, libc::SIGSEGV].map(is_blocked);
        let previous = read_mask();
        let thread = run_with_blocked_signals(|| std::thread::spawn(read_mask));
        assert_eq!(thread.join().unwrap(), [true, true, false]);
        assert_eq!(read_mask(), previous);
    }
}
