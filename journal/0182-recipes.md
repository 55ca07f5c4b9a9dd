# Compiling by recipe

Replaced by [1040](1040-compiling-once-for-each-pattern.md).

**Problem.** Once Quaydesk's lists were shared, most opened queries found their view running, and what was left of their cost
was compiling: binding the rules, simplifying them, and encoding the gates and the form. That was 7% of the node, and most of
the garbage, whose collection was 9% more. A part ran on the loop, after the gates had answered.

**Options.**

1. Tune it: bind each rule once, allocate in slabs. I estimated 40% of the cost.
2. Remember results by params and claims. Only `sub` could be left out, and Tallyboard's params seldom repeat.
3. Compile once for all requests whose values *compare* alike, and copy each request's values into the result.

I built 3 (2ecd644). The compiler looks at a value only to compare it with others, so a signature of those comparisons
decides all that it does. A recipe is the first request with that signature, compiled in full; the addresses of its values
tell where each request's go.

| the queries of one of Quaydesk's panes, with their forms | before | after |
|---|---|---|
| ticket (4 queries) | 61 µs, 34 KB | 9 µs, 4 KB |
| queue (6) | 95 µs, 52 KB | 15 µs, 6 KB |
| shell (8) | 65 µs, 36 KB | 10 µs, 5 KB |

In a replay of Tallyboard's slice without sockets, compiling fell from 17 to 20 ms in each second to 7 or 8, and the hub's garbage
from 14 MB a second to 7 (two runs of each, alternating).

**The risk** is that it decides who may read what. So whatever is unusual is compiled in full: long or empty values, long lists,
patterns with a prefix or in a rule, and gathered lists that an index or another list would look at. A recipe is also
turned down if it has a value that is neither a variable nor a literal. `TestRecipesChangeNoForm` compares every key, gate and
common form with a full compilation, on values that often collide: 837,000 requests in the long run, with no difference.
It caught each of 11 parts of the signature and its checks being left out on purpose.

The random test did find one mistake at once. Templates were numbered by their compiler, and a request that moved to another
met a different query's recipe. Only the compiler that parsed a template now uses recipes for it.
