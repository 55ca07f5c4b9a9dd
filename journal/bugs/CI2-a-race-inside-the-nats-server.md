# CI2. A race inside the NATS server failed CI by chance

**Found by** a run of CI on a loaded machine, once, in `TestLogHealsAfterItsDisksLoseWrites`.

**Cause.** In nats-server 2.15.3, `processClusterCreateStream` clears a group's node without the lock under which `monitorStream` reads it. That needs a stream with two assignments, which the test's damaged disks produce.
Both accesses are the library's own. Its next release needs a later Go.

**Fix.** CI runs that test, unchanged, only without the race detector. The library's race remains.

**Cost.** The detector no longer watches Levada's own code in that test. It does in the package's others.

**What failed.** Compiling only that library without the detector, and without intrinsics so that its atomic operations were still seen. All 42 runs panicked, since Go's constant-time comparison needs an intrinsic.

**Turned down.** A suppression. `GORACE=suppressions=FILE` does work in Go: in a small program, a `race_top:` line hid one function's race and not its callee's. The line here would be `race_top:^github.com/nats-io/nats-server/v2/server.(*jetStream).processClusterCreateStream$`.
With it, on crowded cores, the test passed 19 of 20 runs, and 20 of 20 once [SK5](SK5-nats-logged-to-a-test-that-had-ended.md) was fixed. But only one of those 40 runs met a stream with two assignments, which says too little about other races on that path.
