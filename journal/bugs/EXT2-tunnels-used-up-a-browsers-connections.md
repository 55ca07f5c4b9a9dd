# EXT2. Six clients on HTTP used up a browser's connections

**Found by.** Independent testers of other projects' sources, and of devices (as DEV8).

**How it showed.** With six tabs that each had a client, a write took up to 13 s. A seventh loaded after 35 s.

**Cause.** By HTTP/1.1 a browser opens six connections to a host, and each tunnel kept one for up to 20 s.

**Fix.** Tunnels count each other by a `BroadcastChannel`. From five on, each asks the node to wait for at most its share of 1.5 s. The node does the waiting, since a hidden tab's timers are slow.

**Tests.** packages/client/test/many-tunnels-chromium.test.ts.

**Cost.** Each of five or more such clients makes up to four requests a second, with HTTP/2 too. Pages of different origins do not count each other.
