# What a record is worth, and writing fewer

A client without a record sends all its keys, and gets the same patch. So what does a record buy? The setting and its
noise are as in [140](0140-records-behind-the-patches.md); the side without records is `TRIAL_RECORDS=never` in `aaef096`.

## In a crash

Two nodes of 3 cores and 6,666 clients. One is killed, and about 3,310 clients move to the other. "Up" is what the
survivor received in the whole run, less what the other had received when it died, so it includes 10 s of ordinary traffic.

| | with records | without |
|---|---|---|
| until the last is current, the pair on quiet cores | 4.1 s | 3.8 s |
| the survivor's CPU in those four seconds | 10.4 s | 10.2 s |
| of which reading hellos and finding the keys | 1.5 s | 1.4 s |
| bytes down | 6.3 MB | 6.0 MB |
| bytes up | **22.7 MB** | 41.8 MB |
| bytes up in the other runs | 23.0 to 24.6 MB | 41.7 to 42.1 MB |

On busy cores the times were 3.9, 5.8 and 11.4 s with records, and 13.3 and 21 s without; they follow the machine's load.
(In the last of these, clients of the survivor dropped too, so its bytes are left out.) One more run without records
**failed**, and shared its cores and folder with another by our mistake, which broke its check. 3,315 of its 3,316 clients
were back within 7 s. The last never came back, and counts as 60 s. It seems that the lab's churn retired it during
its outage, since no client was left without a node at the end. We have not reproduced that.

**A record saves about 6 KB of upload for each client, and no time or CPU that we could see.** The same held on Quaydesk:
18.3 MB against 27.5 MB for 1,500 clients. We had expected far more than half. But the keys that moved since the record and
the queries must be sent either way, and reading a record and amending it costs what parsing the keys does. Loopback
makes upload free; on a slow uplink, or into a machine short of packets, those bytes would be time.

## In peace

| | records/s | share of the node's profile | node cores with / without | record database | its WAL |
|---|---|---|---|---|---|
| Tallyboard, 5,000 clients | 89 to 114 | 4.3% | 0.60 / 0.58 | 0.01 cores | 0.34 MB/s |
| Quaydesk at scale 0.1, 3,000 clients | 106 | 2.5% | 0.73 / 0.70 | 0.01 cores | 0.68 MB/s |

The differences in cores are within the noise. By the profiles, a record costs the node 160 to 260 µs.

## Fewer of them

A record was written whenever half the keys had changed, however often that was. Yet the sooner one is out of date,
the less it is worth. Since `716c2f6` a group earns one a minute and can save up two. The one on disconnect is always written.

| Quaydesk, 3,000 clients | before | after |
|---|---|---|
| records a second, 65 to 95 s after loading (30 are for clients that come and go) | 119 | 94 |
| records a second around a crash (35 s after loading, and 90 s) | 116 | 58 |
| clients that resumed by their record | 96% | 96% |
| bytes up, for 1,500 clients | 18.3 MB | 19.9 MB |

These are single runs. A first run of the new side was starved, lost its clients and is left out; see
[113](0113-a-starved-node-fell-silent.md) for what starving did to a node then. The gain is about 1% of the node, too little
to measure. The point is the bound: no workload can now make a client that stays cost more than a record a minute.
The price is a longer hello, at worst one with every key. Writing none while connected would save 2 to 4%, and double
the upload after a crash, which is when a node's network is fullest. We kept them.
