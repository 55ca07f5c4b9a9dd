# Sending: shared senders, a pace, and two lanes

A node sends up to 25,000 small frames a second, and now and then one frame to nearly every socket. Measurements made
before any code showed that such a burst, sent all at once between machines, loses packets and takes five times as long.

## The cost of a frame

The engine appends a frame to its socket's pooled buffer and puts the socket in a shared queue. Up to four senders take
sockets from it, 32 at a time, and make one non-blocking `sendto` for each. Only a write that the kernel does not take
whole gets a goroutine and a deadline, and the socket is busy until that is done. A test checks that nothing is allocated.

`BenchmarkCrowd` at `33f6a36`: 15,000 sockets, 200-byte frames, loopback, a shared machine, medians of three.

| | CPU for each frame |
|---|---|
| a bare `conn.Write` in a loop, 25,000 a second | 14.9 µs |
| our path, at the same rate | 11.3 µs |
| our path, one frame to every socket (54 ms in all) | 7.8 µs |
| of which on the engine's goroutine | 0.6 µs |

The bare write was meant as the floor, and we came out under it. Ours skips the file layer and does not tell the
scheduler of a call that cannot block. On loopback all these figures include the receiver's half of TCP.

## The pace

The default share is 40,000 writes a second. It is calculated, not measured here: a machine of 8 cores carried 90,000
a second almost without loss and lost packets at 150,000, and three nodes share one. Frames to loopback addresses cross
no network, so by default they are not counted. A share that is set by hand counts them too.

## Ordinary frames behind a burst

With one queue, every ordinary patch waits for the whole burst. Our first idea was a second lane for bursts. On paper
that helps little: three clients in four get the hot row, so their sockets would be busy in the slow lane anyway.

So a socket that only waits for the pace is not called busy. A second frame for it joins the first in its buffer and
brings the socket to the front lane. Both leave in one write, and the burst has one socket fewer to pay for. Nobody has
to say what a burst is: it is whatever comes while 256 sockets wait in front. It always gets a quarter of each batch.

`BenchmarkBurst` at `be710bd`: 9,000 sockets, a share of 40,000, and 18,000 ordinary frames a second. For one lane,
`frontLaneLength` was set out of reach. Medians of three, on a busy machine.

| | ordinary frames, p99 | the last frame of the burst |
|---|---|---|
| one lane | 165 ms | 205 ms |
| two lanes | **3.9 ms** | 275 ms |

The burst ends 70 ms later, well inside its aim of 500 ms, and everything else no longer notices it.

## A client that does not read

The kernel is told to hold at most 128 KiB unsent, so that the group starts merging early instead of queuing stale
patches. A socket is closed as `slow` after 20 s without taking 32 KiB, or with 4,096 frames waiting. A socket that is
closed for any reason is read until the client hangs up: closing it with unread input resets the connection, and the
client can lose the error that says why.
