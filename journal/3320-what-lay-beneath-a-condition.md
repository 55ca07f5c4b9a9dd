# What lay beneath a condition

A condition has the values that an app was shown, and the names of the pending writes in those ([3120](3120-a-condition-names-what-it-was-made-on.md)). Three things were still missing: the value under those writes, the names if the app's row is a copy, and the names of what the last release had stored.

## The confirmed value

An update without a condition gives `status` "BEGUN", and a trigger stores "begun". The next edit expects "BEGUN". Postgres cannot tell that trigger from one that throws the value away and builds on another user's change, so it rejected the edit.
Now a condition also has the confirmed value beneath its writes. It passes if an unbroken run of those writes *found* that value and left the stored one. No guess takes part in that test.

The value must be no later than what the app saw. TypeScript reads both in one step. In Go the replica can be ahead, so the log keeps the row that a write found when it first became the lowest pending one.

## Names on a trail

A write used to take the place of those that it named, in every cell. A form that still named the first then found no step. Now steps keep their names, and the trail lists which write named which.

| option | why not |
|---|---|
| Each step lists all its heirs. | 100 steps with up to 100 heirs each are rewritten by every write. |
| A step has a range of names. | A retry puts a name in the range that never showed the step. |
| Clients name, by column, every write since the last condition on it. | It changes what stored writes mean. |

The list has the last 100 heirs, and the oldest then takes its steps' place as before. Each user has a trail of their own for a row, under the table's OID and the columns' numbers.
A write with several updates locks and notes the later rows before its first operation, since that one's triggers may change them. That costs a statement for each, on tables with triggers only.

The model has two more apps, one that guesses its version and one whose trigger tidies. It now counts a rejection as needless unless somebody changed *that column*. No history is unsafe or needlessly rejected, and each new part has one that shows its need.

## Copies

No mark survives JSON, so a copy is judged by its values, on two separate questions.

- **Which writes excuse a change?** Those whose whole net effect the copy has. Whoever holds those values has seen all that the writes did, wherever the copy came from.
- **Which must be saved?** Each pending or failed write that showed the compared values, unless those were the confirmed ones when it was made. The exception keeps one constraint failure from rejecting every later `{id, version}`. A copy that equals today's row, and has every column that tells it from the failed one, is cleared.

A draft that was edited, and that has the same version as a rejected write, cannot be told from that write's. It is rejected and kept.
We weighed notes in Postgres instead. Postgres never sees a mutator's guess, nor a write whose file was refused.
A tab remembers what its settled writes showed. After a restart only the kept writes are known, so a copy that outlives both its write's discard and a restart is judged by values.
[3600](3600-when-a-version-vouches-for-nothing.md) has since ended that.

## What the last release stored

Its retries are not marked, and neither are its tabs' views. To name its writes as today's client would, could excuse a change that was never shown. So a first try stays nameless, and Postgres keeps its check for retries.
The client adds two things when it opens the store. `follows` lists the earlier launches, where there are no tabs. And a retry names the earlier writes to its rows, which must be saved but excuse nothing.
In a browser, a reload cannot be told from a second tab, so that chain is still rejected.
