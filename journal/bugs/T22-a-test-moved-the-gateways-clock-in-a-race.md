# T22. A test moved the gateway's clock while another goroutine read it

**How it showed.** `make race` failed once in `internal/gateway`, on a loaded machine. No node is affected.

**Found by.** A run of CI.

**Cause.** Simulated tests set the variable `processStart` to their own clock. A goroutine of an earlier test, which finished a blocked write, had read it, and nothing ordered the two.

**Fix.** The variable is atomic. There is no new test, since the race detector is the test, and a race on an atomic variable is not possible. It costs nothing that we could notice.
