# Strangers, and writers together

**Problem.** The documents admitted two things that nothing bounded: strangers' hellos, and the writes of all users together. Neither
had been measured, since the lab's attackers forge only four small tokens in their turn.

## Strangers

I added the scenario `strangers`: fifty senders with no token, each with twenty junk hellos of 30 KiB a second and one of 2 MiB. The small
install, for 40 s on two cores of a shared machine, once each:

| | node's cores | commit p99, ms | first load p99, ms | memory, MB |
|---|--:|--:|--:|--:|
| before | 1.90 | 193 | 197 | 874 |
| after (3f0efe4) | 0.68 | 41 | 78 | 613 |

Reading the code showed something worse. Eight strangers that stop one byte short of 16 MiB fill the memory that all long hellos shared,
and so kept out every client with a hello of over 32 KiB, which is one that resumes with many keys. A test even made that attack, and then
checked only a small hello. A stranger could also send 200 pings a second on each of 4,096 connections.

**Options.** Only the last was built.

1. *One rate for all strangers.* Every client is a stranger at first, so it makes locking them out ten times cheaper.
2. *A rate for each address.* Behind a proxy that is option 1.
3. *Look at the token first.* Our clients have always sent it before the queries. It is now checked after 32 KiB, and from then on the hello counts
   against its user. Only long hellos that hide their token share a rate, and a good one gets its part back.

It got in because hellos were made to take turns ([113](0113-a-starved-node-fell-silent.md)), which protects the others from many, and we took that for a bound.

**Left.** A connection, its TLS handshake and one signature cost what they cost. Only an address could tell whose they are.

## Writers

Each write is a commit that every node follows, even a rejected one, and each of fifty attackers could have 800 a second. Bytes already had
the right shape of bound ([191](0191-far-more-than-its-peers.md)), so writes now use it: 5 a second of a user's own, 256 ahead for one who has been offline,
and beyond that 800 a second for all. The price is paid by an app in which hundreds of users each keep writing over 5 times a second; it has to
raise `writes_per_second`. One user could also take all 64 requests to the mutator backend: the bound of four had been given only to Postgres's pool.

With `hostile` and `lurking`, the same way:

| p99, ms | commit | open | settle | hot row | node's cores |
|---|--:|--:|--:|--:|--:|
| before | 235 | 185 | 220 | 278 | 1.24 |
| after | 95 | 128 | 149 | 100 | 1.04 |

The profile of the second has nothing large left but the shares that are meant: 0.29 of a core opening views, and 0.15 compiling.

**Beside a larger load,** 10,000 clients on the same two cores, twice the attackers took the node from 0.39 cores to 1.53. Commits, opens, writes and the hot row
kept within 620 ms, but first loads took 3.3 s at p99, against a median of 36 ms. About a hundred clients were waiting in the first seconds, when all attackers begin at once,
each with its own allowance unspent. That is my reading; I did not trace it, and it is not mended.
