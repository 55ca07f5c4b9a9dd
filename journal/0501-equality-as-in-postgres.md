# Equality as in Postgres

**Problem.** All text was compared by its bytes, on purpose: the write rules even cast every column to `text COLLATE "C"` so as to agree with the nodes. For `citext`
and for nondeterministic collations that is a wrong answer. With `Ann@Example.com` on a ban list and `ann@example.com` in the token, the banned user could read.

## citext

| option | outcome |
|---|---|
| Store the lowercased text in a hidden column, and compare that. | Not built. It doubles each such value on the wire, and clients would still have to lowercase literals and pending writes. |
| Send the database's whole case table in the schema. | Not built. It is exact for every version of every library, but the table would have to be computed in each migration's event trigger. |
| **Lowercase in `Type.Compare` and in sort keys, by one of three named mappings.** | Chosen. Floats and numerics already had equal values with different bytes, so no operator and no part of the copy had to change. |

Our first guess was that `citext` uses Unicode's lowercasing. It uses the *database's default collation*: only A to Z under the locale C, the simple mapping under the C library,
and the full mapping (İ keeps its dot, and a final Σ becomes ς) under ICU. The catalog function lowercases a probe of seven characters, and the node takes the mapping that gives the same result. If none does,
as under Turkish, tests of the column are refused. A test compares each mapping with real databases on every letter that has a case.

SQL for write rules and mutators names the operator with its schema. Hosted services install `citext` outside `public`, and where that schema is not in the search path Postgres silently compares as `text`.

## Nondeterministic collations are refused

We did not try to reproduce them. Go's collation tables are from CLDR 23, browsers each have their own ICU, and even at the common "ignore case" strength equality involves normalisation and ignorable characters. A near miss in a ban list is the bug
that we set out to fix. Keys and orders are still allowed: values that are unique under the collation are unique by bytes, and all text is ordered by bytes anyway.

## What the audit of the other types found

| | before | now |
|---|---|---|
| `like` on `char(n)` | ignored the padding, which Postgres sees | pads to the declared width |
| `char(n)` joined to `varchar` | kept the varchar's trailing spaces, which Postgres ignores | refused |
| `timestamp` joined to `timestamptz` | UTC on nodes, and the session's zone in write rules and mutators | UTC |
| an offset in a value for `timestamp` | ignored by nodes and clients, and applied by mutators on the backend | ignored |
| an integer too wide for its column, in a write rule | an error | unequal |
| a literal over 63 bytes for `name` | kept whole, where Postgres cuts it | refused |
| `real` | 0.1 read as 0.10000000149011612, and TypeScript took 1e39 for infinity | read with Postgres's digits; 1e39 is refused |
| -0, NaN, the scale of a numeric | right | |

The cell of a `real` stays the exact value, because that is what Postgres compares with a `double precision`. Only the app's view of it is rounded.

## Long values

A numeric parameter of 120,000 digits was turned into a sort key again for every row, while the budget counted one step. Making that one comparison faster would have left the same hole for `citext`, and for
long text that is copied into the key of every seek. So there are two general bounds. A value in a query has at most 1 KiB, or 8 KiB for text, and all values together 256 KiB after parsing (`1e999` is five bytes that become a thousand).
And a test is charged by the length of what it compares, which covers stored values too.
