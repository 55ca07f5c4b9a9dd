# 710. Chosen columns: families for each table, or any set for each query

**The problem.** A client got every synced column of every row that it needed. A new user's list of 40 titles cost 799 kB, because each came with its body. And a rule decided about whole rows, so
a salary that only some may see had to move to a table of its own.

Everything after a view rests on one fact: a row is its bytes, and has one key. Patches, the digest, reference counts, records and both kinds of resume all use that. The question was how much of it to give up.

## The options

**Any set for each query** (`b4f0588`, removed in `54d8e32`). A view keeps exactly the columns that its query needs. A client holds, for each row, the union of its queries' columns. A put has only the cells
that the client lacks or that have changed, and says which columns the client is to keep. To make one, the node looks the row up in every one of the client's views, before and after, where it could otherwise stop at the first.
We built the views and the patches. We did not build the digest, which would need a hash for each cell, nor records, resuming, rules or a real client. So its processor time below is too low.

**Column families** (`d76816a`). The rules divide a table's columns into fixed groups, as in HBase or CockroachDB. A row travels as one *piece* for each family, and a piece is an ordinary row whose key has one more cell.
A query may still `select` any columns. It is sent the families that have them.

## What we measured

A wiki of 40,000 documents with nine columns, on the real hub and copy in one process. Each of 2,000 clients has three overlapping lists that choose different columns, and one open document.
Spaces, visits and commits are skewed as 1/x. Of 20,000 commits, 40% save a body, 25% change a title or a status, and 35% change a count of views that no list shows. Fifty clients apply their patches, and are compared with the data at the end.

Bodies have a median of 8 KB. Each figure is the median of three runs on new data. The machine was shared and very busy, so the times have their range. [The output](runs/column-designs.txt) has every run.

| | whole rows | the body in a family | the body, the summary and the count in three | any set |
|---|--:|--:|--:|--:|
| first load, bytes | 1,374,798 | 27,340 | 9,414 | **8,939** |
| opening a row, bytes | 1,159 | 10,665 | 10,838 | 10,811 |
| a commit, bytes to all clients | 761,367 | 26,863 | 15,241 | **14,185** |
| first load, µs | 847 (637–1,129) | 256 (249–256) | 202 (193–220) | 246 (207–254) |
| opening a row, µs | 41 (34–47) | 36 (34–41) | 45 (42–51) | 39 (27–42) |
| a commit, µs | 241 (179–273) | 198 (198–266) | 161 (141–177) | 172 (155–184) |
| node memory for each client, bytes | 151,311 | 25,189 | **21,778** | 22,627 |

With whole rows, opening one is cheap only because a list has mostly brought it already. With bodies of 200 bytes, the same columns are:

| | whole rows | one family | three | any set |
|---|--:|--:|--:|--:|
| first load, bytes | 60,815 | 27,340 | 9,414 | **8,939** |
| a commit, bytes to all clients | 34,822 | 16,603 | 4,982 | **3,926** |
| a commit, µs | 147 (138–148) | 152 (143–176) | 141 (121–148) | 174 (132–185) |
| node memory for each client, bytes | 15,651 | 11,696 | **8,332** | 9,104 |

## What we chose, and what that costs

**Any set sends the fewest bytes, and needs no configuration.** Families that are well chosen send 5 to 27% more. A developer who sets only the body apart sends two to four times as much as any set would, though still a
fiftieth of the first load with whole rows. Processor time and memory do not tell the two apart.

We chose families all the same, for three reasons that the table does not show.

- **Hiding a column needs a named set of columns anyway,** to hang the rule on. Families give one mechanism for both ([711](0711-what-a-hidden-column-means.md)).
- **Nothing after the view changed.** The hub, the registry, patches, records, resuming and the clients' storage and tabs have no code for families. Any set would put a set of columns into every key of a record, and a hash for each cell into the digest
  and into the resume by content, in the node and in both clients.
- **An app that chooses no columns pays nothing** but 0.6 KB of the client's code. Its rows, its schema and its patches are the same bytes as before.

The price is that the developer must name the long columns. `levada doctor` says which: those of 500 bytes or more that a declared query does not select. We thought of deriving the families from the declared queries,
and did not build it. A deploy that changed one `select` would then send a whole table to every client again.

**Wrong guesses.** We expected each further family to cost memory and time, since it is one more relation for each row that shows it. Three were cheaper than one: the lists hold shorter rows, and a change of the count
no longer changes them. We also expected any set to be clearly slower at making patches. With four views for each client it is not; we did not try clients with fifty.

## In the lab

We gave Quillnest's documents a family for the body, and left the body out of every query but the two that show one document:

```sh
cp -r examples/quillnest/workload bin/quillnest-columns
jq '.rules.document.families = [{columns: ["body"]}] | .queries |= (walk(if type == "object" and .from == "document" then .select = ["title"] else . end)
  | del(.document.select, .editing.select))' examples/quillnest/workload/workload.json > bin/quillnest-columns/workload.json
```

These are alternating runs at `201b2e1` with 1,000 clients at scale 0.05, a tenth of the size at which [the bounds](0946-two-engines-on-eight-apps.md) apply. The machine was shared, so the latencies differ more between runs than between the two workloads. No run had a violation.

| | sent, MB/s | memory for each client, KB | clients for each core | commit p99, ms | open p99, ms | first load p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| whole rows, [seed 71](runs/families-quillnest-whole-1.json) | 0.54 | 214 | 7,353 | 47 | 16 | 29 |
| with the family, [seed 71](runs/families-quillnest-columns-1.json) | 0.39 | 205 | 7,194 | 27 | 12 | 20 |
| whole rows, [seed 72](runs/families-quillnest-whole-2.json) | 0.54 | 207 | 7,463 | 22 | 12 | 23 |
| with the family, [seed 72](runs/families-quillnest-columns-2.json) | 0.34 | 187 | 8,197 | 43 | 14 | 28 |

It saves about a third of the bytes, and costs nothing that these runs can show. The open document still gets every save of its body, and the search page still gets the bodies that it finds.
