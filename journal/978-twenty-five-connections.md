# 978. Fitting a Postgres of 25 connections

**The problem.** Some providers allow 25 connections by default, of which Postgres keeps 3. By counting, one node could take 16 for writes, 3 for records and 5 for its tailer, and 10 more during a first copy.

**Options.** Lower defaults for everybody would slow the writes of large installations. To shrink after Postgres refuses a connection is too late, since the app is then refused too. Neither was built.
Instead, writes take a sixth of what the server, the role and the database allow, from 2 to 16, and a first copy takes a twelfth, up to 8. With the usual 100 connections, nothing changes. With 25, those are 3 and 1.

**A wrong guess.** We expected that to be enough. In a test where the app holds 8 connections through a first copy, 600 writes by 30 clients and a backfill, Postgres still refused 2.
`levada status` asked five questions at once, each on its own connection. It now asks them in turn, and none is refused.

**Cost.** `levada status` takes longer beside a distant Postgres. Each node takes its own share, so several nodes still need a higher limit. The change has 324 lines added and 52 deleted, with tests and the checks of privileges.

**A sixth left too little slack.** In one of three whole runs of CI, Postgres refused the connection of `levada status`: the node had 12 lasting connections of its 14, and probably two brief ones at that moment.
Writes now take a fifth of what is allowed beyond 12, which is 2 of 25 and still 16 of 100. The test is unchanged. Brief connections still have no common bound; one small pool for them would give that.
