# 2564. The two stragglers

**The problem.** On five machines, a silent machine's clients were back after 19 s, but the last after 31. A rolling restart dropped nobody, yet had a wait of 20 s ([1292](1292-the-target-once-more.md)). Neither had been traced.
We read the two saved reports again. **Nothing here was repeated on separate machines.**

## The wait of 20 s was the lab's

We expected a hand-over that hung, since two of the node's timeouts are 20 s. [The report](runs/last-target-restarts.json) says otherwise:

- No client got a change of a row that it held over 5 s late. The lab has an event for that, and it did not occur.
- 82 patches brought a row that *entered* a replica, and had been created over 5 s before. A grant of access does that for a client that has had no patch for a while.
- The lab asks SQL about the 200 longest such waits. All 200 turned out to have been out of sight. The others count in full, so the longest wait in the report is the 201st doubt.
- Such waits began in the warm-up, and many lie just under 19.9 s, as they would below a cut.

The lab now asks about 5,000 more of those that are over a second. It only asks when the read rule let the row in, which is quick and excuses less. The real waits of that run reached about 2 s, which still misses the bound of 1.

## The last client of a death

That one was real: the recovery ended when a client without a node came back, 30.7 s after the death. [The report](runs/last-target-death.json) has 23,897 dials that timed out, but not each client's story. The clients' rules allow this one:

| seconds | |
|--:|---|
| 2 to 5 | A spare waits in a survivor's crowd, and is given up after 3 s. |
| to 18 | Two more dials time out in crowds, or are steered away. Each timeout doubles the next dial's time. |
| to 30 | After four dials the client no longer passes over the silent host. It dials that again, and now waits for 12 s. |

[Crowd mode](2561-crowd-mode.md) removes each step. A dial keeps its turn, nobody is steered, and any dial is raced after 3 s.
One hole was left: a dial and its spare could both go to the dead machine, and both would last 12 s. A spare that races a dial now goes to another host.
