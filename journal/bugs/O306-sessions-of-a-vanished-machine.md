# O306. The sessions of a vanished machine kept out its replacement

**How it showed.** A lone node's machine lost its power. Its replacement had a changed file, and exited at every start with "another process is serving this database", for as long as Postgres kept the dead sessions: two hours by default.

**Found by.** A tester of the operator's tools.

**Cause.** Only the sessions for writes asked Postgres for TCP keepalives.

**Fix.** Every session does. All but the stream's and a copy's also set `tcp_user_timeout`, for an answer that was on its way; those two may rightly stop reading for long. The test is `TestPostgresWatchesEverySessionForAVanishedMachine`, which checks the settings. With a node behind a network link that was cut, the replacement was ready after 19 s.

**Cost.** A network outage of over 16 s ends these sessions, and they are made again. A replacement that starts within that time may still exit once. Behind a proxy, the keepalives reach only the proxy.
