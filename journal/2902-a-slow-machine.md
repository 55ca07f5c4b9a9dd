# 2902. A slow machine

**The problem.** In a run of the target, one machine's host took 18% of its time, and half in bursts. Its nodes were last in most hot rows, and set the cluster's p99. Clients come and go at 0.5% a second, so it could have been rid of them within a minute. Three things kept it full:

- A node counted as slow only if under a third of all were strained. On a full cluster most are, now and then.
- A slow node nearly always has a crowd, and nobody in a crowd was steered. So it kept every client that dialed it, while the others sent theirs on.
- Its share stayed an equal one. Whatever it lost, it was sent again.

## The design

Each node reports a running mean of how far behind it is. One that is over 250 ms behind, and twice as far as the median node, asks for a share that is 12% less than it has, down to half of an equal one.
It steers its arrivals even in a crowd, and is nobody's new home or fallback. No connected client is moved for this.

Once it keeps up, its share grows by 0.25% a second. With a plain flag it would be the emptiest node as soon as that was cleared, and be filled at five times its usual rate.

In a simulation of ten nodes of 8,000 clients, two of which bear only 6,000, those are within 5% of that after 70 s, and stay between 5,750 and 6,050. Nodes that are all behind keep equal shares. **It has not yet been run on separate machines.**

The 12% were at first counted from an equal share. But what a node yields raises all shares, so it asked for only 6% less, which is too little to steer for. It came to rest at 6,320 clients, still slow, and the test passed in 3 runs of 30.
