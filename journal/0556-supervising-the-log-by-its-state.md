# 556. Supervising the log's server by its state, and testing it on a simulated clock

**The problem.** JetStream does not recover from a failed write by itself, so we restart it ([202](0202-a-log-that-mends-itself.md), [431](0431-a-replica-that-answered-for-its-leader.md)). We learned of such a failure by searching its log messages for
four phrases, and of damaged files by the word "corrupt". A new release of NATS could reword any of them, and our tests would not notice, since they logged the phrases themselves.

Reading the server's source showed that each case leaves a state that can be asked for (`377d192`):

| failure | how it shows | remedy |
|---|---|---|
| The disk is full | JetStream turns itself off. | Wait for room, and restart. |
| Another write fails, on a lone server | Its health check fails for a stream that exists. | The same. |
| Another write fails, in a cluster | The replica gains nothing while the others do, as before. The health check is of no use here, since it also fails in every election. | Restart empty. |
| The Raft group's files are damaged | The start fails with JetStream open, but not clustered. A port that is taken fails before or after that. | Start empty. |

A failure is now noticed within 2 s, where it was at once. Clients do not wait for the stream. The tests now remove a stream's folder, damage a snapshot and take a port.

**A wrong guess.** I expected the health check to answer 503 after a failed write. With the stream's folder gone it answers 404, and the first version never restarted.

## Simulated time

I had assumed that a real NATS server could not run under `testing/synctest`. It can, over its in-process connections, and sixteen of the log's tests now do (`0cd409d`). One that took 18 s takes 0.3. It needed three precautions:

- NATS shares a goroutine and a pool of timers across a process, so these tests run one at a time, and empty the pool.
- A server that is stopped while it creates a stream leaves that stream's goroutines behind, which `synctest` takes for a deadlock. That failed three of four series of 40 rounds, until the tests let the server settle first. Then 600 rounds passed.
- Tests of a cluster stay on the real clock, because the servers reach each other only over TCP.

The gateway's tests of time run on a network in memory (`f37dfdd`), with the real timeouts. Asserting exact times showed at once that a heartbeat can be 250 ms later than the protocol said, which it now says.
Tests of the poller and of TLS keep real sockets.
