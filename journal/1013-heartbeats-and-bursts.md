# 1013. Heartbeats, bursts and the senders

**The problem.** A frame costs 12 µs in the kernel, which is over a quarter of a node's time. A profile of the kernel shows nothing that a node could avoid: 60% is loopback's receiving side, and the rest is TCP. So only fewer frames help.

## Heartbeats

An active client looks for another node after 2 s of silence, and that must stay. Heartbeats came every 1.4 s, from a loop that counted rounds of 200 ms, and the protocol allowed them to be one round late.
We replayed the trace of [1011](1011-one-pacer.md) under other rules.

| heartbeats a second | Tallyboard | Quaydesk | what it costs |
|---|--:|--:|---|
| before | 3,670 | 1,600 | |
| idle ones every 4 s | 3,620 | 1,550 | nothing gained, since few clients are ever idle |
| the first one says `idle` | 2,670 | 1,090 | most clients would notice a death after 4.8 s |
| eight rounds for seven | 3,030 | 1,360 | up to 1.8 s, which leaves a late frame 200 ms |
| exactly every 1.7 s, and one fewer | 2,460 | 1,170 | leaves 300 ms, which one lost packet can take |

**We chose exactly every 1.6 s** (`8539fdbe`), which is the latest that the protocol already allowed. A socket now has a deadline in the place of a count. The loop still looks at it five times a second, and puts it in a wheel of 20 ms slots once that is near.
A node with 10,000 clients went from 3,450 heartbeats a second to 2,640, which is 11% of its frames.
The price is that a frame usually has 400 ms to be late, where it had 600. That lost clients in short stalls, so [1055](1055-arrivals-and-slabs-tried-from-outside.md) went back to 1.4 s.

## A burst's share of the link

Prompt frames passed a burst without limit for 600 ms, and then the rest of the burst passed them. On a busy link a hot row therefore took over 600 ms, and delayed the others all the same.
`burst_test.go` in `net/egress` simulates one node of the target: 30,000 writes a second, and a burst to 10,000 of 13,333 sockets.

| the burst's time; a prompt frame's longest wait, in ms | 15,000 prompt frames a second | 20,000 | 25,000 | 28,000 |
|---|--:|--:|--:|--:|
| before | 516; 0 | 621; 21 | 688; 88 | 735; 135 |
| a quarter of each batch for the burst | 516; 0 | 621; 21 | 685; 85 | 707; 107 |
| three eighths | 516; 0 | 621; 21 | 660; 61 | 679; 78 |
| **half** | 516; 0 | 569; 36 | 560; 84 | 556; 110 |

Where the link has room, prompt frames never fill half of a batch, and nothing changes.

The share at first held up heartbeats, which were prompt frames too, and an active socket was silent for 2.02 s in a test. They now have a queue of their own, which also passes a burst that is overdue.
