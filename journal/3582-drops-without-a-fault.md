# 3582. Drops without a fault

**The problem.** At full size, on eight machines, 317 clients left healthy nodes within two minutes. A rolling restart had dropped 35. The bound is 0.

## The cause

The drops did not come when hosts took time from the VMs. All came one or two seconds after a hot row, when the machines' tunnels lose packets. A load machine had dropped 368,000 on their way out, and a node's machine 40,000.
A socket with one frame in flight sends it again after 0.2, 0.4, 0.8, 1.6 and 3.3 s. A client leaves after 2 s of silence (promise 34), so what matters is how much of that time the frame has in hand.

| the client | its next frame leaves after | in hand |
|---|--:|--:|
| has a spare, and has sent nothing | | 5.4 s |
| has a spare, and has just sent something | 0 to 0.7 s | 1.3 to 2 s |
| has no spare | 1.4 s | 0.6 s |

Every new client went through the last row twice. It was invited to dial a spare only after 1.5 s. And when it reported that spare, its rest began only with the next heartbeat, 1.4 s later.
A restart does the same to thousands at once, since a draining node closes the spares that it keeps.

## The change

- The first invitation comes after half a second. So does the next after a spare that has lasted, or after a second if that spare was young.
- A refusal, a dial that may still be under way, and a watcher's death keep the longer pauses. The last is followed by a crowd, which must have time to show in the pulses.
- The rest begins as soon as the client reports its spare.

That is also one heartbeat less for each arrival. A client that stays for about a second now costs a spare, which it did not before.

Two nodes with 9,000 clients ran behind `--link-packets 40000`. About every 4.5 s, `tc` cut their links to 2,000 packets a second and a queue of 10, for a second. Runs were of 35 s, and the last two of each build alternated.

| | clients dropped |
|---|--:|
| before | 477; 97; 59; 104 |
| after | 2; 1 |

## A wrong guess: even pauses

Linux has `TCP_THIN_LINEAR_TIMEOUTS`, which keeps the first six pauses from doubling. The first pair of runs gave 477 drops without it and 97 with it, and we nearly kept it.
Its test then showed that the pauses still doubled. The option does nothing during a socket's first slow start, which under BBR a sparse socket never leaves. So both runs were of the same behaviour, and both are in the table's first row.

## What remains

- **A client whose message or its answer is lost four times in a row still leaves.** Its spare serves it a second sooner than the fifth try would. Only less loss ends that.
- **After a death, the target's 21 nodes lack files for all spares.** Their limit is 20,000, so about 39,000 clients stayed in the table's last row. Those were four fifths of that run's drops.
