# What one client may take

Replaced by [580](0580-one-scheduler.md), as to the limits on a user's work.

These limits came from asking, of each resource, how a hostile client would take all of it. They are reasoned, not
tuned. Each has a test over real sockets in `internal/gateway`.

**Connections.** Refusing new connections when full would let silent ones keep everybody out. Instead the oldest
connection without a token is closed, once it is a second old. Clients get nine tenths of the process's open files,
and the last 256 connections are kept for saying `overloaded` and for `/ready`.

**Memory.** A hello may be 16 MiB long, and comes before we know who sent it. Memory is taken as the bytes arrive, not as
the header promises them. Beyond 32 KiB each, all strangers share 128 MiB, and clients with tokens another 128 MiB.
Decoded JSON can be many times its text, so a hello is skimmed for its token first and decoded only afterwards.

**Rates.** A socket that is too fast is read more slowly; an error would only make it reconnect. The first version
missed that reconnecting is itself a way to open views, and that 70 users with 256 sockets each fill a node. So a user's
joins have a rate too, and the last quarter of a node is kept for users who have few sockets (`87bfb7f`).

**Client ids** are signed for their user, so a stolen one yields nothing. A bad signature alone cannot tell a thief from
an honest browser whose developer has made the database anew, and the two need opposite answers: stop, or start again
as a new group. So an id also carries two bytes that mark the installation.

## Still open

Whoever keeps one of the two shared budgets full makes others' messages of over 32 KiB fail with `overloaded` meanwhile.
Ordinary messages are smaller. Nothing is limited by address, since behind a load balancer all clients have the same one.
