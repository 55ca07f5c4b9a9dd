# RWD1 to RWD3, RWD5. Regressions of receipts and kept names

**Found by.** An independent tester of those changes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A query was renamed and later withdrawn, and stayed served under its former name. | That name was kept like any former query. | It is withdrawn with the query that it stands for. | `TestAFormerNameIsWithdrawnWithItsQuery` |
| One user's 12 sockets held 180 MiB of unfinished messages. | A `have` could pass a message in parts, which then had no deadline. | That is `bad_message`. | `TestAHaveMayNotLeaveAMessageInPartsBehind` |
| With TLS and a slow uplink, a client left its socket while 100 writes of 8 KB were being saved. | Its one `ask` was behind them all, and the node got each whole, so it was never busy. | Clients ask after each 16 KiB. | packages/client/test/middlebox.test.ts |
| After a round trip had risen from 40 to 440 ms, a write of 900 KB took 24 s. | The least round trip of the socket's life made every receipt look late. | The window may fall to one part, and a part that is alone measures anew. | `TestALongMessageTakesFewRoundTripsThoughThoseHaveBecomeLonger` |

**Cost.** A short frame each way for each 16 KiB of short messages.
