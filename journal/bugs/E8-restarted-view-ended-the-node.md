# E8. A shared part that had lost its ticks made the node panic

**Found by.** The review of b9051ec.

**How it showed.** A list with "my" related rows was in a slow repair for a minute, or while a million rows changed. The node then died with `index out of range [-1]`.

**Cause.** The view let go of its ticks, and only the latest was kept. It was hydrated there, and gave its personal parts a hit in that tick. Their repair looked at the tick before, which was gone.

**Fix.** All that anybody needs of that tick is the last whole version up to it, so `ticks` remembers that when it drops a tick. Keeping the tick itself would have held one more snapshot at all times.

**Tests.** `TestASharedPartThatLosesItsTicksStillFeedsItsPersonalParts`. The bounds are now `registry.Config.Kept`, and the simulation draws small ones ([E1](E1-personal-part-lost-its-feeds.md)). Without the fix, three of its first 320 seeds panic.

**Cost.** None.
