# F4. A crowd's handshakes starved a survivor's own clients

**Found by.** The review of b9051ec.

**How it showed.** When a dead node's 2,100 clients came over TLS, commits took 1.6 to 1.8 s at p99 to reach the 4,400 clients of the surviving core.

**Cause.** Thousands of handshakes ran as goroutines beside the engine's one worker, and Go shares its cores equally among them.

**Fix.** Handshakes compute in turns, at first one at a time for every four cores. The run that first showed the bug now gave 501 ms.
One more gave 1,024 ms, but was not valid, since the lab itself was short of cores. Since [F10](F10-handshakes-for-clients-that-had-gone.md) there is a turn for every two cores (`tlsLine`), and the run gave 546 ms.

**Test.** `TestACrowdsHandshakesTakeTurnsAndThoseWhoGaveUpAreSkipped` fails without the turns. The run itself depends on the machine, and so is no test.

**Cost.** A crowd's handshakes get at most half of a large node's cores.

**The attack on F10.** The run that gave 546 ms has nodes of one core, which have one turn either way, so it says nothing of the change from a quarter to half. And half was rounded up, to two of three cores. It is now rounded down.
We flooded a node of three cores and 12,000 clients with RSA handshakes. With one turn, commits took 0.7 and 0.8 s at p99, and 18 s in a run in which the node got half of its cores' time. With two turns they took 2, 4 and 8 s.
Other work shared those cores, and more so in the runs with two turns, so this proves little. Nodes of four or more cores have not been tried under such a flood.
