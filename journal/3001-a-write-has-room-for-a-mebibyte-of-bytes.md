# A write has room for a mebibyte of bytes

The manual said that a write may have 1 MiB. That was the length of its message, in which a `bytea` is hexadecimal, so 600 KB of bytes were refused.

| option | |
|---|---|
| Reword the limit | True, but half a mebibyte is too little for a signature or a thumbnail beside other columns, and nobody expects it. |
| Base64 | 1 MiB still takes 1.33. It adds a second spelling to every client, node and backend, and to the writes that devices have stored. |
| Count each byte once | A client would have to know each value's type, also in a mutator's arguments, and the node must read 2 MiB before it can tell. |
| **A longer message for writes only** | One constant, 2 MiB and 64 KiB. Text gains too. |

Other messages stay at 1 MiB, but the node now reads up to the longer limit before it knows their type. The memory for large messages, a socket's queue of 16 MiB and a user's pace are bounded as before.
The most operations in a write used to follow from the shortest text that names a table. It now follows from the shortest that has a row, and so hardly changes.

The TypeScript client looked for temporary ids among the digits of the hexadecimal, and at 50 MB that crashed V8. It now passes over bytes, and spells them without a string for each.
It still spells a value before it refuses it, so larger files should be [attachments](3000-a-write-waits-on-a-shelf.md).
