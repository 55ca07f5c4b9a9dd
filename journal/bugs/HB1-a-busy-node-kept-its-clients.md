# HB1. A node that was behind kept its clients for well over 5 s

**Found by.** An independent check of the promises.

**How it showed.** By reading, and in a test of the rule.

**Cause.** No node counted as having time if its machine was three quarters busy, however well it kept up. The node that was behind then waited for 10 s, and handed its clients to any node that was current.

**Fix.** A node has time if its own work is on time and its line is short. Clients go there within 5 s, and nowhere else ([3362](../3362-one-sign-of-being-short-of-time.md)).

**Tests.** `TestABusyNodeHandsOverWheneverAnotherHasTimeAndOnlyThen`. It replaces a test that asked for a hand-over to a node with a crowd too.

**Cost.** While every other node is short of time, a busy one keeps its clients.

**What stays.** Clients leave only as fast as other nodes load them, so a large node needs over 5 s. To ask all at once would only move the wait to the others' lines. `known_hb1_test.go` shows it.
