# E9. The ticks that were kept for a slow view had no bound in bytes

**Found by.** The review of b9051ec.

**How it showed.** One user with one slow view made tiny writes to long rows, and a node with `node_mib` 256 grew by 2.7 GiB in 6 s.

**Cause.** A view that is behind keeps every later tick, with the whole old and new row of each change. That was bounded by age and by the number of changes only.

**Fix.** Ticks count their bytes. Beyond a quarter of `node_mib`, or 32 MiB, the views that hold the older half of the ticks let go of them and are hydrated again.

The same writes now grow that node by 230 to 300 MiB.

**Tests.** The case "bytes" of `TestASharedPartThatLosesItsTicksStillFeedsItsPersonalParts`, and `TestTheTicksKeptForASlowViewTakeAQuarterOfTheNodesBudget`.

**Cost.** A view whose hydration takes longer than that many bytes of changes take to arrive cannot finish meanwhile, and its query is refused as `overloaded` after `wait_s`.

The first reproduction made its changes by a client's writes. Those now wait for the bytes that they touch, so it was repeated with the same updates in SQL.
