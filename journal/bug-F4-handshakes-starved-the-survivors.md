# F4. A crowd's handshakes starved a survivor's own clients

**How it showed.** When a dead node's 2,100 clients came over TLS, commits took 1.6 to 1.8 s at p99 to reach the 4,400 clients of the surviving core.

**Cause.** Thousands of handshakes ran as goroutines beside the engine's one worker, and Go shares its cores equally among them.

**Fix.** Handshakes compute in turns, at first one at a time for every four cores. The run that first showed the bug now gave 501 ms.
One more gave 1,024 ms, but was not valid, since the lab itself was short of cores. Since [F10](bug-F10-handshakes-for-clients-that-had-gone.md) there is a turn for every two cores (`tlsLine`), and the run gave 546 ms.

**Test.** `TestACrowdsHandshakesTakeTurnsAndThoseWhoGaveUpAreSkipped` fails without the turns. The run itself depends on the machine, and so is no test.

**Cost.** A crowd's handshakes get at most half of a large node's cores.
