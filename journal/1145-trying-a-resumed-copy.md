# 1145. Trying a resumed copy, and one run for a table

**Tried.** A node copied 160,000 rows of 1.5 KB, beside commits that updated, deleted, inserted again and changed keys, and beside vacuums.
It was killed four times: after its first spill, after its plan, after its first run, and just after the copy was whole. Two more nodes then fetched the copy.
That ran once each of six ways: plain; with a flipped bit in the worklog, a spill or the built runs; and with `VACUUM FULL` or a new column between two tries.
In all 18 copies every key and its changing column matched SQL. `lab/ceilings setbacks -rows 3000000` passed too, with its failover that loses commits.

**Not tried:** a full disk, a peer that dies while it gives, a small budget, and damage to death marks. The order of syncs and renames was only read.

## A table that fits in one run is not cut

[1140](1140-a-first-copy-is-a-draft-and-a-repair.md) cut a table into up to eight runs, to build it on all cores. The compactor then joined them at a third of a core, while the first clients were served,
and reads seemed 1.3 to 2 times slower until it had ([1130](1130-a-copy-on-disk.md)). Now only a table of over 2 GiB is cut.

The price is a slower first start where one such table is most of the database. By 1140's figures, its 20 million rows should take about 22 s in place of 12. That was not measured, nor was the gain.
To merge before the node is ready would write every row twice, the second time on one core. That was not built.
