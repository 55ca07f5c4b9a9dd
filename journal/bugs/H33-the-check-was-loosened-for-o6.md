# H33. The black-box check was loosened for the fix of O6

**How it showed.** After `ledger_behind`, the check allowed `missing_id` for any write that named a saved note, and compared none of that device's notes meanwhile. It passed two bugs that were planted in the client.

**Found by.** A tester of the fix of [O6](O6-temporary-id-after-a-restore.md), who also wrote the replacement.

**Cause.** The check skipped what it did not model.

**Fix.** It now records when a device gives up its real ids, requires `missing_id` of exactly the writes that this affects, and compares every state. It catches both planted bugs, and a run with four restores and 272 such writes held. It costs nothing.
