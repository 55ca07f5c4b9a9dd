# 1580. A default says which key a number means

Replaced by [2020](2020-postgres-holds-a-write-inside-its-claim.md).

**The problem.** After a restore, a queued mutator that is given 15 may build `INV-15`, which a new row now has ([RS3](bugs/RS3-a-mutator-builds-a-lost-key.md)). [The list of keys](1500-a-backup-lists-its-computed-keys.md) was searched only for whole arguments.

**The decision.** Levada runs the column's default with the number in place of `nextval`. That gives one key for each number and column, whether the key is padded, hashed or has other numbers in it.

- Only numbers that the sequence has given are tried, and only in a default with no other volatile call. So nothing is used up.
- The keys are built before the mutator begins. In its transaction, a look at the sequence would leave the lock by which `levada.may_have_computed` tells a computed key from a chosen one.
- Only a whole number counts. A `uuid` has several short runs of digits, which would match the first bills.
- A row that the arguments name by a temporary id or another unique value is not watched for a number beside that name.
- A search of the table is not enough to refuse the mutator, since most numbers are amounts.

**Turned down.**

| option | why not |
|---|---|
| Watch every new key that has the number among its digits | It was built, and took up to 83 s ([FM1](bugs/FM1-a-small-number-was-near-thousands-of-keys.md)). |
| Refuse a mutator that changes any row from after the cut | Not built. It would refuse "mark all as read", and every queue that makes a row and then finds it by its `uuid`. |

**Cost.** Only a write from beyond a cut pays. These are single runs on a busy machine, of judging and watching a mutator each of whose numbers is a new row's, among 30,000.

| numbers | before | after |
|---|---|---|
| 1 | 16 ms | 24 ms |
| 100 | 45 ms | 47 ms |
| 10,000 | 0.14 s | 1.8 s |
