# N6. `levada dev` waited for ever, and never said why

**Found by.** The review of b9051ec.

**How it showed.** With one free replication slot, or with an open transaction anywhere on the server, `levada dev` printed "Copying your tables …" and nothing more. The reason was only in the node's log file.

**Cause.** Nothing read the node's log until the node was ready.

**Fix.** While `levada dev`, `levada demo` or the sandbox for tests waits for its node, it prints that node's last message every 5 s, if the message is new. The message about a new epoch now names the processes and databases of the oldest open transactions.

**Test.** `TestDevShowsWhyItsNodeDoesNotStart`.

**Cost.** None. A node that is ready within 5 s still shows none of the warnings from its start; `levada doctor` does.
