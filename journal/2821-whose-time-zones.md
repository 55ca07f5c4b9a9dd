# 2821. Whose time zones

## The problem

"Revenue by month in the tenant's time zone" is evaluated in three places: Postgres for `tx.read`, a node, and a device. Each has its own copy of the time zone database, of any age. Governments change the rules several times a year, and builds differ in how much history they keep.
If a node and a device disagree by an hour, the device drops a row that the node sent for "today", or adds a pending sale to the wrong month, and calls that complete.

## The choice

**Only Postgres's data counts.** A node asks Postgres for a zone's offsets, and sends them to a device as one row of the table of aggregates, in the patch that completes the query. So storage, resumes, tabs and the digest of a replica carry the rules with no new code, and they are there offline.
Before that row has come, a device estimates by its own data. It calls nothing complete then, even if it holds the whole table, and a mutator that reads by such a guess makes answers `partial`.

| option | why it lost |
|---|---|
| each uses its own data | the wrong answers above |
| Levada carries one version in the node and in each client | A released app is years old, and Postgres would still differ. |
| the device sends a fingerprint of its data, and is refused if that differs | A browser does not show its data, so that means probing thousands of moments. And an old phone would lose the screen. |
| the node sends each row's value | A pending write has no value then. Rows would also differ by query, where now all queries share them. |
| the device is sure only of moments that are far from midnight in every offset | For a day, that is no moment. |
| a message of its own for the rules | It needs storage, a resume, and an order with patches. A row has all three. |

The rules are up to 5 KB, once for each zone and device. A query that the read rules rule out gets the row too, or its absence would tell that.

## Reading rules from Postgres

Postgres has no function that lists a zone's changes. One recursive statement compares the offset every day and a half from 1800 to 2128, and halves each span whose ends differ. It takes about a tenth of a second, once for each zone and node. A query waits for that off the workers' turn, for up to a second, and is then refused as `overloaded`.
Later years repeat a year with the same calendar, as the database's own last rule does.

`TestRulesGivePostgresOffsets -all-zones` compared every zone at each of its changes, a second before each, and at 10,000 moments from the year 2 to 9999. All agreed.

A node asks again each hour. If a zone that it has used differs, it starts its engine again, and clients resume. Repairing only the affected views would be gentler, but this happens a few times a year at most.
[2861](2861-expressions-and-totals-on-trial.md) has it ask after each restart of Postgres too, with a cheaper statement.

## Names

Postgres reads `CET` as a fixed offset with no summer, and `UTC+3` as three hours to the west. People mean neither, so only `UTC`, `GMT`, `Etc/GMT±N` and names such as `Europe/Paris` pass.
