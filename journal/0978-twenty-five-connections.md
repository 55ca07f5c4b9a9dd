# 978. Fitting a Postgres of 25 connections

**The problem.** Some providers allow 25 connections by default, of which Postgres keeps 3. By counting, one node could take 16 for writes, 3 for records and 5 for its tailer, and 10 more during a first copy.

**Options.** Lower defaults for everybody would slow the writes of large installations. To shrink after Postgres refuses a connection is too late, since the app is then refused too. Neither was built.
Instead, writes take a sixth of what the server, the role and the database allow, from 2 to 16, and a first copy takes a twelfth, up to 8. With the usual 100 connections, nothing changes. With 25, those are 3 and 1.

**A wrong guess.** We expected that to be enough. In a test where the app holds 8 connections through a first copy, 600 writes by 30 clients and a backfill, Postgres still refused 2.
`levada status` asked five questions at once, each on its own connection. It now asks them in turn, and none is refused.

**Cost.** `levada status` takes longer beside a distant Postgres. Each node takes its own share, so several nodes still need a higher limit. The change has 324 lines added and 52 deleted, with tests and the checks of privileges.

**A wrong guess.** The test failed in one of three whole runs of CI. We blamed the node's brief connections, and gave writes one fewer. Five of 40 runs on 32 cores still failed.
The test's own pool was the cause: after each write it looked at the ledger, on up to one connection for each core, beside the app's 8. It now looks on one connection, and we undid the change to the product.
