# Slabs, and whose route it is

Both are 05bd60d, and both were known gaps. They got in because each bound counted what is in use, and not who can keep it so.

**The arena.** A freed block stayed in its size class for good. A client chooses the size of its views, so by asking for one size
after another it could add its whole allowance for each of 200 classes, until the arena panicked.

- *Merging free blocks now and then* leaves the hot path alone, but stalls the loop for as long as the free lists are.
- *Slabs* of 64 KiB, which go to any class once empty, cost a count at each call. I built this. A commit to 100 clients took 49 and
  52 µs before, and 45 and 47 after; to one, 7.4 and 7.5, and 7.4 and 7.6 (a shared machine).

One live block still keeps its slab, so a patient attacker can waste many times what it holds. The limits therefore count
slabs. At a quarter of the arena nobody may hold much, at half nothing is opened or grows, and at three quarters the groups that
a tick would add rows to are sent away. The last is needed even without an attacker: one shared list can grow by 50,000 rows for
every client at once.

**Routes.** A table had 256, first come, first served. Evicting the greediest user's would need a search of all views. Instead the
first 128 are free, and after that each user may add 8, which count as its own for as long as anyone uses them. It takes 240 users
together to reach the limit of 2,048.
