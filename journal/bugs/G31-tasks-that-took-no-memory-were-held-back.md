# G31. Tasks that took no memory were held back for their user's memory

**How it showed.** A user held 136 MiB of views, within all limits, and opened 190 sums over a million rows. An idle node gave them two of its five cores, and with `wait_s` at 10 refused 20 to 36 of them as `overloaded`.

**Found by.** A tester of the fix of [P62](P62-wide-queries-on-many-cores.md), which caused it.

**Cause.** That fix gave a user who holds much only two cores for tasks that outlast a slice, whether or not those took any memory.

**Fix.** After each slice, a view tells the scheduler what it holds (`Task.Holds`). Only a large task counts towards the two cores: one with over a 512th of `Queue.MuchMemory`, which is 256 KiB by default. The same sums now have 4.7 cores, and none is refused.

**Test.** `TestAUserWhoRetainsMuchHasFewCoresForItsLongTasks` has a case for such tasks. Its earlier cases used views that held nothing, and so demanded this bug. They now use lists of 900 rows, and demand the same numbers.

**What remains.** The large queries of a user who holds over `user_mib` still have two cores, and while two of them run, that user's other tasks of the same kind wait for a slice to end. That time counts towards `wait_s`. It is the price of the bound on memory.
