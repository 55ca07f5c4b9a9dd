# 1170. A small change to a long row sends little

## The problem

A patch put each changed row whole. An answer of 4,500 bytes, appended in 900 steps, cost one viewer 2,050,475 bytes: the square of its length.
A new status on a row with a long description is the same waste.

## The design

A patch may give a row as an [edit](../protocol/README.md#edits): steps that keep, drop and add bytes of the row that the client holds.

- **The base needs no new state.** A patch is the difference between the sets that a group was last sent and its present ones. So the maker already has the very row that the client holds,
  however many versions a hold or a slow socket has skipped.
- **The steps count in bytes of the row, and not in cells.** The node finds them cell by cell, but a client needs no schema, and one loop serves both "these cells changed" and "this value was spliced".
  That loop is 112 bytes of the gzipped TypeScript client.
- **A comparison is shared through a table of 4,096 slots,** keyed by the pair of rows. An entry has only offsets. The added bytes are taken from the row that this client would otherwise be sent whole,
  so even a wrong entry could reveal nothing. Entries hold no row, so freeing is unchanged, and a row has no new field.
- **Clients expand edits as a patch arrives.** Storage, the other tabs and the replay of pending writes see whole rows, so no stored format changes.

## What was not chosen

| option | why not |
|---|---|
| Work out the edit when a row is interned, against the version before | A held client skips versions, and would get the whole row just when the node is busy. Rows that nobody is sent would pay too. |
| Trim only a common prefix and suffix | `{"n": 9, "text": "…"}` changes at both ends, so its 8 KB would be sent whole. Dividing at a run of 24 common bytes, at most six levels deep, makes that under 22 bytes. |
| A general diff, or zstd with the old row as its dictionary | The first has no linear bound on its time. The second needs a decoder that browsers lack. |
| Store edits on the device | It would spare the device's disk, but changes the stored format, and makes a start replay chains of edits. |

None of these was built.

## Numbers

With a real node and the TypeScript client, and a patch for each of the 900 appends, the viewer gets 39,029 bytes with the WebSocket's framing (`edits.test.ts`).

`BenchmarkAppend` makes one client's patch and its frame. The machine was busy, and the same run varied by a third.

| old row, bytes | whole | as an edit |
|---|---|---|
| 60 | 146 ns, 82 bytes | 135 ns, 82 bytes (it is not edited) |
| 300 | 136 to 194 ns, 324 bytes | 231 to 278 ns, 31 bytes |
| 4,500 | 197 to 229 ns, 4,524 bytes | 331 to 345 ns, 31 bytes |
| 1,048,576 | 76 to 79 µs | 240 ns, 32 bytes |

The guess that an edit would also be cheaper to make was wrong: copying 4 KB that are in the cache takes less than reading two rows' identities. An edit costs about 0.1 µs more there,
and saves the encrypting and the sending of those bytes. Rows under 128 bytes are left alone for that reason, and so that the lab's thin clients need keep the bytes of only the longer rows.

`BenchmarkDiff`, which has small rows, allocates nothing before or after. In four alternating runs, one changed row took 150 to 275 ns before and 179 to 306 after; 50 rows took 5.7 to 7.8 µs, and 6.0 to 7.2.

The oracle's rows are mostly too short to be edited. So its tests were also run once with every changed row sent as an edit, whatever its length, and passed.
