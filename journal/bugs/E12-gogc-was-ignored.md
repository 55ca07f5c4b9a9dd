# E12. A node ignored GOGC

**Found by.** The review of b9051ec.

**How it showed.** With `GOGC=off`, a node still collected garbage four times for 300 MiB, unless `GOMAXPROCS` was set too. No answer was wrong.

**Cause.** `cores.Govern` starts collections itself, and went by its own percentage. Only `SpaceCollections` looked at `GOGC`.

**Fix.** The collector starts none if the operator has set `GOGC`. This came with the rework of the collector, before the test was adopted.

**Test.** `TestAnOperatorsGOGCIsObeyed` counts the collections of a child process. It failed at b9051ec.

**Cost.** With `GOGC` set, collections are no longer timed to miss bursts of work.
