# 687. Reference counts: stored, or derived from the views

**The problem.** A client's replica is the union of its views. When a row leaves one view, the node has to know whether another still has it. [582](0582-route-first-and-immutable-sets.md) chose to look in the other views, and compared that only with a
whole older engine. We have now built the alternative in the same engine (`e1794bc`, where `STORED_COUNTS=1` selects it).

1. **Derived.** A group stores nothing for each row. It looks for a row that came or went in its other sets, unless a Bloom filter of 1.5 KB rules that out.
2. **Stored.** A group has a hash table with a count for each row, and never looks in another set. We made it as small as such a table can be: 8 bytes for a row, with 48 bits of a hash in the place of the key.
   That is not exact, so a product would need twice as much.

These are single runs of 45 s, one after the other on an otherwise idle 8-core VM for each app, with TLS and the node on 3 cores. The hosts' speed changes from minute to minute, so the last column divides by the load generator's cores, whose work is the same in both runs.

| | | KB a client | commit to client: median, p99 ms | cores | for each of the generator's |
|---|---|--:|--:|--:|--:|
| Quaydesk | [derived](runs/tradeoff-quaydesk-plain.json) | 137 | 13, 354 | 1.31 | 1.68 |
| | [stored](runs/tradeoff-quaydesk-counts.json) | 152 | 14, 197 | 1.38 | 1.76 |
| Tallyboard | [derived](runs/tradeoff-tallyboard-plain.json) | 132 | 12, 108 | 1.30 | 0.97 |
| | [stored](runs/tradeoff-tallyboard-counts.json) | 149 | 12, 123 | 1.32 | 0.98 |
| Longview | [derived](runs/tradeoff-longview-plain.json) | 94 | 42, 386 | 1.55 | 1.02 |
| | [stored](runs/tradeoff-longview-counts.json) | 161 | 33, 185 | 1.22 | 0.94 |

No run had a wrong answer or a miss. The p99 of one run of 45 s varies by a factor of two on these machines, so only the memory and the last column are worth comparing.

**We kept derived counts,** and removed the table in `06c967c`. Stored counts save nothing on two apps, and take 11 to 13% more memory there. On Longview they save about 8% of the node's time, which is what a profile shows for looking in
other sets. But they take 71% more memory, because every client of a shared list of 1,000 posts pays for each of its rows. With stored counts, the test that a client's memory does not grow with a view that it shares fails: a client of 10,000 rows
takes 116 KB more than one of 10.

Stored counts are not faster everywhere, probably because most patches change a row that stays, and neither design looks anything up for that.

The Bloom filter has since given way to a directory of three bytes for each row (`internal/group/directory.go`). It lies between the two designs: it names the sets that may have a row, and leaves out the large ones.
