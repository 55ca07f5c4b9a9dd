# Faults that prove themselves

**Problem.** A fault run that passes says nothing if the fault missed, or if the checker stopped following at the
interesting moment. It did stop at a failover, by design, since its slot stays on the dead primary.

**Choices** (ac5b45b).

- *Each injury has its own proof:* clients lost their node, a commit was a second late, a new copy was taken, the other
  tailer has the slot, the epoch changed. After each, every node must serve a later commit, and every client be current,
  within 30 s.
- *The checker takes a commit only once the synchronous standby has it,* and its slot's file is carried to the standby
  before the promotion. So it holds exactly the history that survives, and a client that was shown anything else is at a
  version where no commit ends. The fault first stops the standby until commits are waiting, so that there are some to
  lose. A slot on the standby itself would be simpler, but needs Postgres 16, and we support 15.
- *A cut holds bytes back and tells nobody,* as a partition does. Closing the sockets would only test `kill-node` again.

**Two wrong guesses about my own faults.**

*Overload.* I gave each node a third of the processor time that it had been using. The longest wait was 1.2 s: a node that
has less time takes larger ticks and merges patches, so what it uses when idle is no measure of what it needs. The fault
now halves a node's share until it is a second behind, and takes a third of that. Waits are then about 20 s.

*A full disk.* It passed at once, with the log's disk full and freed again, because live batches do not wait for the
stream and so no client could tell. I added one condition to every fault: afterwards, the slot must be confirmed again.
That failed; see [111](0111-what-the-faults-found.md).

**Two false alarms.** In `slow-clients` on Quaydesk, one client had no node at the end. By its seat it was in the scenario
of 3 s tokens, which went on lapsing after the load had stopped. The scenario now ends with a lasting token (1decb96).
In `mixed` with seed 3, `wipe-records` could not prove itself, because a new epoch had just left no client with a record to
lose. It now waits for new ones, and no epoch ends meanwhile.

**An old report, made again.** Closes that took effect 11 to 21 s late, with opens of 11 to 53 s, did not come back in
either of the two runs that had shown them. On Tallyboard, commits still took 3.2 s at p99 with a tenth of the clients
opening whole tables, on a shared and busy machine. That led to [112](0112-one-user-could-take-a-node.md).
