# G147. A bad value made the node open a new connection

**How it showed.** Each write of a malformed `tsquery` or `regclass` closed a pooled connection, and ran again on a new one. Any client that may write such a column could do that at will.

**Found by.** A tester of the fix of [G100](G100-stale-plans-of-triggers.md), which caused it.

**Cause.** That fix tries again after an error of class 42 that has a context. Some types report bad input in that class, and Postgres gives a context to an error in a statement's parameter too.

**Fix.** The context must name PL/pgSQL, which is what keeps stale types, and the error must not be a syntax error, as `to_tsquery` in a trigger gives.

**Test.** `TestABadValueCostsNoConnection`.

**Cost.** A function in another procedural language gets no second run. As G100 says, a write that breaks a PL/pgSQL function with another error of these classes still costs a connection.
That includes a trigger that looks up a table or a type by a name that the client gives. The limits on a user's writes bound how often.
