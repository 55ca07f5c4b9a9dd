# Resume skips ids, where a larger one is known to fit

## The problem

A restore sets sequences back, so a link in an email can find a new row by a lost row's id. [Nodes used to remember the highest ids](0901-move-the-sequences-on.md) and move the sequences past them, because queued writes depended on that.
It needed a node's folder, stalled behind locked sequences, and once moved a sequence to a value that broke the app's inserts (FX5). Queued writes are now held without it, so only outside links are left to protect.

## The decision

`levada resume` skips 1,000,000 values of each sequence. It cannot tell restored files from a repeat, so it does so every time, unless it is given `--migrated` or `--skip-ids 0`.
Since nothing's safety rests on it, it gives way wherever it might do harm, and says so:

- It takes at most a hundredth of the values that are left, so repeats never exhaust a sequence. What is left is bounded by the narrowest column that takes the values or refers to them: an old `serial` has a `bigint` sequence.
- It leaves a sequence alone unless the catalog shows plain integer columns. `lpad(nextval('s')::text, 4, '0')` would silently cut a larger value, and so repeat keys. A check, a range of partitions, a generated column or a `BEFORE INSERT` trigger can refuse one. A sequence that no column has is used in ways that nothing shows.
- It leaves one that cycles, that stays locked for 2 s, or that its role may not set.

So a computed key is given again after a restore, [as it is with no Levada](../lab/plain/computed-key.sh). The command names that sequence.

## Moving it

| option | for a million values |
|---|---|
| Draw each value. | 0.46 to 0.60 s, which is minutes for a large schema. It can never go back, whatever the app draws meanwhile. |
| `ALTER SEQUENCE ... RESTART`. | Not built. It is exact, but needs the owner, and waits for every transaction that has drawn a value. |
| `setval(s, nextval(s) + n)`. | 0.3 to 0.5 ms, as measured for 500 sequences. It goes back if the app draws more than `n` values between the two calls. |

We jump 100,000 values or more, and draw fewer.
