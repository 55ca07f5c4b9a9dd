# A beat must mean something

**Problem.** Under the fault `overload`, nodes went on sending frames for over 5 s after a closed query's grace period, with no drop.
With the machine to itself a run passed, since the fault then starves a node so far that all its clients leave. With four runs on four
cores, 9 of 12 failed.

**What the histories showed.** A node had 0.1 to 2% of a core, so ten seconds were some tens of milliseconds of work. Beats are cheap and got out,
each saying how far behind the node was, while its loop made no patch. No order of work in the loop can mend that. The node has to stop
saying that it is there.

It got in on purpose. Beats had been moved off the loop so that an overloaded node keeps its clients ([113](0113-a-starved-node-fell-silent.md)), and nothing
told such a node from one that hardly runs.

**Options.** Only the last was built.

1. *No beat unless the loop has gone round lately.* One long tick would send every client away at once.
2. *No beat to a socket that is owed a drop.* That is gradual, but a huge transaction or a migration would then close sockets, on a node that has enough to do.
3. *The same, only if the process uses under a third of a core.* A node that is late and at work is believed. One that is late and not at
   work is frozen, throttled or stuck, and its client is better off elsewhere. So a real overload cannot turn into a storm by this.

**It took three steps,** each found by the traces of the one before. The short run is that of `make test`, with a grace of 1 s and
a close every second; 14 to 20 of them shared four cores.

| | short runs that failed | |
|---|--:|---|
| no beat while a drop is overdue (2a66bd7) | 1 of 20 | A close lay unread for 8 s. Go looks at its timers far more often than at its sockets, when it has no time. |
| nor while input is unread, or being handled | 3 of 60 | The loop made patches meanwhile. With four threads on one core, any goroutine can stand still for seconds while others go on. |
| the sender itself holds all frames of such a socket, and closes it after 2 s | 0 of 80 | |

The last step costs a system call for each write and can delay a patch, so it is only for a node that has also been stopped for 100 ms
three times in a row or so. One pause does not count.

With all three, 21 long runs of Quaydesk and a third workload passed, on new seeds; 12 of them four at a time, as when 9 of 12 had failed. In none did frames go on for over 1.4 s
after a drop was due.

**Wrong guesses.**

- *That a second of patience would do no harm.* The first four runs with it all failed. But I had eight runs on four cores just then, and
  in the two of Quaydesk old patches arrived in a steady stream, at other times for each client: the lab's own clients were seconds behind. Of five later
  ones, four passed and one fell short of its rates. I took the patience out all the same, since a client waits 4.8 s by itself.
- *That twelve passes in a row showed it mended.* They were of the first step, three at a time, and two came within 0.3 s of the limit.
- *That taking a node for starved by mistake would be harmless.* On a busy machine a small healthy node is. A socket with 4 KiB held counted as busy, so its group
  never sent the drop that it was held for, and it was closed. The suite found that (64e9726).

**Left.** This is no proof: a process can be frozen between looking at a socket and writing to it. And a node that is at work can still be late with a drop,
by one long tick, or while it holds a group for a huge transaction or a migration. We chose that over disconnecting.
