# A replica that answered for its leader

**Problem.** A log server failed a write and stayed stuck, and its watch did not notice in 60 s ([202](0202-a-log-that-mends-itself.md)). `a9eb7ed` restarted it by the error's text, tested by logging that text.

**Provoking it.** The test takes the stream's folder from one of three servers, and stores until that needs another file. My first try broke a follower, and the watch caught it in 11 s. In the
failed run the stream had paused for 2 s, so the broken server had been the leader. Breaking the leader left it stuck.

**Cause.** The watch asked its own server for the stream's description, to compare the leader's last sequence with its own. A leader that fails a write steps down and stops listening to its group, so
it never hears of the next. A member that knows of no leader answers that question itself, and being nearest, first. The watch saw "no leader", took that for an election, and waited for ever.

**What failed.** Reading on until an answer names a leader: NATS passes on only the first.

**Choice** (`a8c305b`). The watch asks any replica for its last message, and drops an answer that may be its own server's. It counts the checks in which the others have gained since its own replica
last passed its highest sequence. A check without an answer no longer starts the count again, and nor does a replica that keeps resetting itself. The test takes about 20 s, and passed 30 times beside busy loops.

Only a full disk is still told by its text, because that needs waiting for room and not emptying. If most servers fail to write for another reason, or the only one does, the tailer replaces the stream: by hand, with one server, that took 17 s.
No test held that, so a lone server has since got back its restart by the text, and the old test with it.
