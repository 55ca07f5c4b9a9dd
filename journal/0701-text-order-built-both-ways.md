# Text order built both ways, and what the client's bytes went on

[503](0503-text-in-human-order.md) chose a collation that nodes and clients both carry, but built only that side. This entry runs the other: sort keys that the node sends.

## The two builds

In `63ac041`, each patch ends with the sort key of every text in human order that it puts. The client has no table. It compares two texts by their keys if it has both, and otherwise by the platform's `Intl.Collator`.
That covers pending writes, and all rows after a reload, since this build does not store the keys. `5548c5c` removes it.

`packages/client/test/order.test.ts` syncs 13,443 names in 38 languages, each with a sentence in a second column, in the order of the name. These are three alternating runs on a busy machine.

| | keys from the node | a collation on both sides |
|---|---|---|
| KB received, after compression | 1,198; 1,188; 1,192 | 406; 407; 407 |
| The client with React, in bytes after gzip | 32,811 | 34,680 |
| ms that the client spent on the list | 125; 222; 198 | 165; 306; 294 |
| Misplaced of 897 pending rows | 0 | 0 |
| Misplaced after a reload | 1 | 0 |

**We keep the collation.** Keys save 1.9 KB once, and here cost 58 bytes for each row that is ever sent. Sending keys only for the columns that open queries order by should cut that by half or more, but a row would then have to be sent again when a query orders by another.

**A wrong guess.** 503 says that without a key a pending write "can only be guessed". The guess was right for all 897, so that argument was weaker than we thought. But Node's ICU is the one that our table was made from, and
a device with another would do worse. Cursors that an app makes, and `title < x`, would also be decided by that guess.

## Room in the bundle

Search and chosen columns were still to come, and the client had 0.3 KB left of its 35. We measured what each module adds after gzip, and `30f265e` took 1,688 bytes off:

- **The collation's table was 2,951 bytes,** nearly a tenth of the client, because bundlers write its 900 characters as `\u` escapes. As a list of differences it saved 920 bytes, and as short digits 1,410.
  Chinese characters alternate between a simplified and a traditional run, so we let each refer to either of the two before it, which saved 1,555, less the code that unpacks it.
- **Three functions walked a query,** to rename it, to take out its values, and to declare it. One does all three now.
- **Twelve exports were only for `@levada/server`,** and moved to a path of their own.

We had aimed at 2 KB. Moving `client.inspect()` to the inspector's module would have given most of the rest, but at the price of a less obvious API.
