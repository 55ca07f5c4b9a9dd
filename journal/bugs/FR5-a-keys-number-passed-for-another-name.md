# FR5. A key's own number passed for another name of its row (open as RS3)

**Found by.** An independent tester of the fixes.

**How it shows.** A queued `pay(2)` builds the lost key `2027/2`. After the restore, the app bills order 2 under that key, and that bill is paid.

**Cause.** [RS3's fix](RS3-a-mutator-builds-a-lost-key.md) spares a row that the arguments name by a unique value. `levada.named_keys` takes the 2 for the bill's `order_id`.

**What failed.** We left a key's own number out of the values that may name its row. `pay(2)` was then refused, but so was "pay the bill of order 2", which the last release saves. Both have the same argument and change the same row, and with a bill for each order the two numbers run in step. So the change was undone.

**Tests.** `TestAQueuedMutatorUsesNoNewRowByAnyKeyThatItBuilds`, which is expected to fail, has this case and the tester's others: a sequence named by a text, a default that counts inside a function, and a key of 601 characters. `TestAQueuedMutatorMayNameABillByAnOrderWhoseNumberIsTheBillsToo` guards the ordinary use.
