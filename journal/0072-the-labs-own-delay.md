# The lab's own delay

A simulated client that reads late makes the engine look slow, so each load process measures itself: every 10 ms it sends
the time down a socket of its own, which is read as the clients' are. The report has that as `load_lag_ms`, and warns
above 50 ms at p99. We chose a socket over a timer because the Go scheduler lets a timer's goroutine jump the queue.

A thin client has one goroutine, a 2 KB read buffer, and a map without pointers from a hash of each key to hashes of the
row. Writes go through a goroutine that lives only while there is something to write, so a node that holds one socket back
delays no other. Joining patches with commits happens elsewhere and later, and cost under 1% of the profile.

Tallyboard at scale 0.025 with 15,000 clients and 160 commits a second gives 27,000 deliveries a second, about one load
process's share of the target. Pinned to two cores, the process used 0.92 of them and 1.8 GB. Its lag was 1 ms at the
median but 197 ms at p99. The machine was busy and those cores were not ours alone, so that is an upper limit, but the
profile shows two real causes:

- A hot row's 11,000 frames arrive together. The last was applied after 136 to 309 ms.
- The collector took 3.4 s of CPU in 68 s, much of it as assists in the goroutines that read. Two seconds without a hot
  row had a p99 of 403 and 512 ms.

Letting garbage grow to twice the live heap halves the number of cycles, and the process then took 2.6 GB. We could not
measure the gain: in that run other work had saturated the cores, the process waited four times as long as it ran, and
its lag was 1.2 s. The report warned of it, which is what it is for. With 600 to 3,000 clients the lag was 1 to 4 ms.

An event loop would save a system call and a wake-up for each frame. We have not built it; four cores for each load process
are cheaper, and the lag can only make the engine's figures worse, never better.
