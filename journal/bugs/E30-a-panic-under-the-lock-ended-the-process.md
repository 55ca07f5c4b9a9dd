# E30. A panic under the hub's lock ended the process

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** [E8](E8-restarted-view-ended-the-node.md) was one such. Only a step's `Run` was recovered from, and not `Start`, `Finish`, `Advance`, `Poll` or a client's request. The process may also be the tailer and a log server.
A fault in a mapped file during a tick was recovered from, but the hub was then shut down as if it were whole.

**Fix.** Every call of the hub is guarded (`engine/guard.go`). Code under the lock changes what all groups share, so ending only one query could leave wrong state in service. A panic therefore stops the run at once, and sends every client away, each under a guard of its own.
The follower then begins a new run on the same copy, after its usual back-off. Builds with the tag `invariants` still crash, so that tests notice.

**Tests.** `TestAPanicUnderTheLockEndsTheRunAndNotTheProcess` and `TestARestartKeepsTheCopy`.

**Cost.** All the node's clients connect again. A snapshot that the broken hub fails to release keeps its files until the process ends.

**The attack on the fix.** Three real nodes ran the black-box check with 98 panics planted at the start or the end of 16 functions under the lock. No process ended, 677,000 answers were right, no write was lost or doubled, and all devices converged.
The nodes' goroutines and heaps did not grow. When a panic keeps coming, the pause between runs doubles up to about 30 s, and the node is not ready meanwhile. It is not kept from the client whose request causes the panic, so that client can stop one node after another.
