# Admission: a few load at once, and the engine sets the pace

Replaced by [1051](1051-one-controller-for-arrivals.md).

When a machine dies, each surviving node gets about 3,333 clients at once, with 20 queries each. They should be in
within seconds, and a connected client's new query must not wait behind all of theirs.

A fixed rate of arrivals would be wrong on every machine but one, and wrong there too when the copy is cold. So we bound
how many clients are between joining the engine and their first patch, and the next goes in when one is done. All that
can be slow for other reasons (reaching the client's version, reading its record, asking for its keys) is done before its
turn, while it waits in line and hears beats. A turn that passes 500 ms while the engine has little to open is ended,
so a few costly groups cannot hold up the line. Beyond 8,192 waiting, or 20 s, a client is told `overloaded`, with half
the line's expected time as its `retry_ms`.

## Measured

Tallyboard at scale 0.1 with no writes, two nodes of three cores, and the Go client, just after `c5c63aa`. One node is
killed, and its 3,333 clients move to the other. There, 600 connected clients open 100 issue panes a second between
them. Two runs of each, on a shared machine with a load of 25 to 35 on 32 cores, so the tails are noisy. The driver was
a throwaway; the limit is `Limits.Loading`.

| loading at once | until the last has its first patch | connected clients' opens, p90 | p99 |
|---|---|---|---|
| no limit | 4.4 s, 4.4 s | 660 ms, 983 ms | 1,028 ms, 1,270 ms |
| 32 | 3.6 s, 5.6 s | 118 ms, 127 ms | 206 ms, 426 ms |
| 8 | 4.4 s, 5.1 s | 112 ms, 121 ms | 227 ms, 498 ms |

Without a limit the connected clients miss their bound of one second, and the storm ends no sooner that we can tell.
Between 8 and 32 these runs show nothing. We keep 32, which leaves more work in hand for a node with more cores.

The 120 ms at p90 does not fall with the limit, so it is not the wait behind arrivals' views. We suspect the storm's
first second, when 3,333 hellos are parsed at about 0.3 ms each and nothing paces that. This is not confirmed.

No client was reset. Each was sent under 300 bytes to resume, against 35.6 KB for its first load, as nothing had changed.
Most had been connected for only seconds and had no record yet, so they sent all their keys: 11 KB up, against 4.5 KB for
a hello with none.

A first set of runs was spoiled because the node was handing some of the measuring clients to its emptier neighbour.
Handing over was switched off for the runs above. In that first set two thirds of the clients had records, and it showed one
more thing: with no limit, 871 clients who had a record were asked for their keys, and with any limit, none. The likely
cause is reads that ran out of their 500 ms on a node busy opening views.
