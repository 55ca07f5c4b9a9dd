# 1040. Compiling a query once for each pattern of its values

**The problem.** Each open joined its query with the user's rules, simplified the result and encoded it. That took 20 of an open's 47 µs on Tallyboard, and made much of a node's garbage.
The result mostly has the same shape for every user, and only other values. But not always: the compiler drops a test that repeats another, sorts tests, and folds a rule that the query's own
equality decides. In a trial, filling in one stored form was wrong for 3,690 of 50,000 opens ([980](0980-the-flat-engines-interface.md)). A wrong form is another user's rule.

**The options.**

1. *Compile every request,* as before.
2. *Key the stored forms by a pattern that is worked out beforehand* ([592](0592-compiling-once-for-all-users.md)). Each kind of test had to say what it looks at, and cursors, lists and searches were left out.
3. *Let the compiler itself record what it looks at.* This is what we built. It is the method of concolic testing, and of a tracing compiler's guards.

**How it works.** Package `query/traced` hands the compiler each param, claim and fact as a `Value`, whose bytes are private to that package. The compiler can derive one Value from another (parse it, sort a list),
or ask a question (is it NULL; how do these two sort). Each step is noted, with each answer. The steps of all compilations of one query make a decision tree, whose leaves have the shapes, and the places of their arguments.
An open takes the steps again for its own values. If it comes to no leaf, it is compiled, and adds one.

Three things make a forgotten guard impossible, or harmless:

- The one way to read a Value's bytes spoils the trace, which is then not kept. So does any error.
- A step is a comparable value, and not a closure, so it cannot write to the compiler's variables. Equal steps are taken once, and the tree checks that the same answers led to the same steps.
- Under `invariants`, every open that finds a leaf is also compiled afresh, and the forms are compared. All the random cases run so.

**Sizes were the awkward part.** The limits on a query's values need their lengths, but a length as a guard would give each request a leaf of its own. So a leaf lists what was measured, and is used only if all of that together is within the least limit.

| a list with two relations, from its text through one gate to its views (`BenchmarkOpen`, on a busy, shared machine) | µs | bytes of garbage | allocations |
|---|--:|--:|--:|
| compiled every time | 7.0 | 6,229 | 73 |
| prepared | 2.0 | 521 | 21 |

A third of what is left parses the values' JSON, twice: once to find the gates, and once for the parts. Keeping them in between would cost memory in each waiting subscription.

**What went with it.** The caches of bound rules, of parsed claims and of repeated parts of rules, and the compiled tree that a subscription kept while it waited for its gates.
A first compilation is slower than before, since it notes its steps.

**Not built: a number for each plan.** A shape is already interned, so a view's key is one pointer and its arguments.
