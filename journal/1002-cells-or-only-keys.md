# 1002. Cells, or only keys

**The question.** A view can hold its rows' cells, or only their keys, and read the copy when it needs more. [980](0980-the-flat-engines-interface.md) measured both on the real copy. It planned *thin* rows, without cells,
for the rows that only one idle view has, if a client of the slice still took over 70 KB. **Thin rows are not built,** so only one side of this trade-off has run on a node. These are the reasons.

| | gain or cost | from |
|---|---|---|
| memory, on the slice | 9 KB a client less, if every such row stays thin | 980's census |
| … on Longview and Grantham | about 1 and 3 KB less | the same: 36 and 66 rows a client have one view |
| placing one changed row in a list of 50 | 3.2 to 4.2 µs, in the place of 0.7 to 0.9 | 980's spike |
| making the rows thin | a new block for each, a new set, and a silent patch: about 14 µs for each open | estimated |
| all, on the slice | about 60 ms a second, or 8% fewer clients a core | estimated |

Clients a core is the more important number, and is itself short of its bound.

**Large changes would stall.** A thin row's cells must be in the latest snapshot, or attached to it. So before a migration is published, or a commit too large to list its changes, every thin row of that table
needs its cells back. The slice has about four million thin rows, and a read takes 1 µs. Keeping the old snapshot instead would keep its files for as long as any client stays.

**Thinning only the views that have long been idle** would be cheap, but gains little. The views that are repaired within a minute have 69% of the hydration work, and so most of the rows.

**Hydrating a thin view again at its first change** needs no cells from the past. But it could then tell an unchanged row from a changed one only by a hash, which [587](0587-frozen-views.md) rejected.

Placing clients by affinity shares rows between them, and saves more of the same memory with none of these costs.
