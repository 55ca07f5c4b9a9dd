# LG1. A queued insert is rejected once its key is no plain integer

Replaced by [2132](../2132-a-nameless-constraint-and-a-quoted-id.md).

**Found by.** A review of [TF7's fix](TF7-a-serial-key-was-retyped.md), of which it is the remainder.

**How it shows.** A migration retypes a serial key to text, with a default that makes `001`. An insert that was queued before is rejected as `bad_write`.

**Cause.** A real id is an integer all the way: in `levada.note_id`, in the ledger's results, and in the clients, which put it in the place of a temporary id in later writes. As 1, the key `001` would name another row.

**Why it is open.** Released clients read the id with `BigInt`, so they cannot be told a text. To save the row and tell no id would lose the writes that use it, in the same write and in later ones. A fix needs a new kind of id in the protocol and both clients, and none was built.

**Test.** `TestAQueuedInsertIsSavedOnceItsKeyIsNoPlainInteger` is expected to fail.
