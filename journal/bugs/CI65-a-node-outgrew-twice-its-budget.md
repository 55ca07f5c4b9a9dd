# CI65: a node with large replicas took over twice its budget

**Found by** CI: `TestANodeWithLargeReplicasStaysNearItsBudget` measured 260 MiB, against a bound of 256. On a busy machine, `21a0660b` took 222 to 239, and `3089005c` 241 to 275.

**Cause.** The work on speed raised that peak by about 20 MiB, in several small steps. **We did not trace those.** The test's node also has `GOMAXPROCS` set. Such a node left its collections to the runtime,
whose threshold is meant as a backstop, and allows 64 MiB of garbage. By default a node collects at 32.

**Fix.** A node with clients now collects at the same amount either way. It then took 212 to 238 MiB in 28 runs. The test is unchanged. That does not undo the 20 MiB, which a node with default settings may have gained too.

**Cost.** With `GOMAXPROCS` set, a node with under 128 MiB of live heap collects up to twice as often. That was not timed.
