# Four more faults in the suite

**Problem.** `make test` left out `overload`, `slow-clients`, `full-disk` and `mixed`, for being long, timing the machine, or needing root.
So the one fault that failed was one that nobody ran by default.

They need 20 to 60 s of load each, but mostly wait. With Tallyboard, checking alone took 15 s of one run. With the tests' own tiny workload and 25 clients, the
four take 57 s of processor time together. Five of the package's runs now go at once instead of three. On two cores the package took 178 s before and 176 s after, once each.

That workload also closes a query every second, with a grace of one. So it found what the long runs had not: see [300](0300-a-beat-must-mean-something.md).
The other three passed 20 times of 20, with 14 runs on four cores. The worst p99 beside slow clients was 115 ms, of the 1,000 allowed.

**A full disk without root.** A limit on file size works for anyone, but gives another error, and also stops the process's own log, in which the fault looks for its
proof. So the lab starts itself again under `unshare`, and mounts the same tmpfs. I ran that once as `nobody`. Where user namespaces are off too, the test checks
that the lab says so, and `make test` ends with a line that the fault was not tested.
