# The first slice fell over, and what was slow in it

All figures are single runs of the slice on a machine that other tests were using, with the node pinned to 3 cores. They
guided the work; 945 has the alternating runs.

**The first run** (ffc86c5) held for 20 s, lost its cores to other work for about two, and never came back: p99 80 s, and no
client left after a minute. A goroutine dump showed 8,800 sockets waiting to leave the engine and 7,700 waiting to join.

1. Beats came from the engine's goroutine, on the theory that a stuck engine should look dead. So a stall of 1.5 s made
   every client reconnect.
2. Each hello is 0.3 ms of JSON on its own goroutine. Go shares cores equally among goroutines that can run, and the
   engine was one of thousands.
3. The loop chose at random between ticks and clients' events, and gave events 2 ms however long the ticks had taken.
   The checker found the same thing from outside: closes took effect 11 to 21 s late.

f68fbfc sends beats from the gateway, where a slow engine shows as "behind" and not as silence; decodes hellos one at a
time; and gives clients as long as the ticks took. None of the three shows in a run that is never short of CPU.

**Then the profile.** To open the views of 13,333 clients, in one goroutine and without sockets:

| | read the copy | join the hub | leave | Go heap + arena |
|---|---|---|---|---|
| Go's maps and slices (ffc86c5) | 19.9 s | 12.3 s | 6.7 s | 1,232 MB |
| an arena in huge pages, one-miss tables, prefetching (c7864d9) | 19.5 s | 7.7 s | 3.2 s | 173 + 1,034 MB |

I had expected pointer-free maps to be enough. They were nothing to the collector, but a lookup is two or three
dependent cache misses, at 200 to 400 ns each on this VM, and a quarter of all the time. The arena also stopped the
collector from leaving a gigabyte of room for garbage.

| step | p99 | without the hot row | cores |
|---|---|---|---|
| f68fbfc | 90 ms | 63 ms | 1.62 |
| 66fc01d: fan-out prefetches; records sorted by radix; no timer for each socket; a burst may use every core | 63 ms | 40 ms | 1.34 |
| the same with `GOGC=200`, not kept: 230 MB for no clear gain | 76 ms | 39 ms | 1.31 |
| `GOGC=200` and 60 ms between a client's patches, not kept | 71 ms | 71 ms | 1.16 |
| that with 15 ms ticks, not kept | 91 ms | 81 ms | 1.19 |

A surprise: 2.6% of the node was `runtime.(*timers).adjust`. Each socket had a timer for its token's expiry, and the runtime
walks all of a processor's timers when any one is moved forward, which the engine's alarm is, hundreds of times a second.

**What is left.** The hot row is 8% of deliveries, so the p99 is the time to write 10,000 sockets: 12 µs each on three
cores. A quarter of the node is that system call, an eighth opening views, and nothing else over a tenth.
