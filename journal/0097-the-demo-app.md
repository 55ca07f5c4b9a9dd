# The demo app

**Readable data without touching the workload.** The workload's titles are five random words and a hex number. A second seed would drift
from the first, so `levada dev` continues each of the workload's files with a few statements that replace its text functions. The live
traffic then writes readable titles too. The lab never sees them. The first version took start-up from 4 to 53 core-seconds: functions that
call `format` but claim to be immutable, or hold a subquery, are not inlined, and each call split its word list again. It is 4 again.

**A button is a button until it is pressed.** Each row has three menus. With a popover component mounted for each, scrolling through
ten pages of 50 rows took 5.5 s in React's development build; mounting it on the press, with rows off the screen not laid out, 2.6 s
(busy machine, one run each; the first also logged a warning about keys, which is mended). Lists are not virtualized: with 1,550 rows on
the page a patch is a task of about 70 ms in that build. The list was still in order, under live traffic.

**Lag** in the panel is measured, not reported: the header row carries its time of change, and the tab subtracts that on arrival. The
node's own `behind_ms` says nothing about the last leg, and is shown only when over a second. It read 4 to 16 ms on loopback on a quiet page,
and is only as good as the two clocks' agreement.

**A rejection that can be seen.** On loopback a forbidden write is taken back within a few frames. The tests make it offline, see it in
both tabs, and then let it fail. One test first read the page straight after a reload, before IndexedDB had answered, and failed on an empty
header. It now records everything that the reloaded page ever shows, which is stricter.

**The guide is a test.** Its code blocks are run in order, in an empty folder, with the packed tarballs and Vite's own template from the
registry. So it fails when the template changes under it, as a reader would.
