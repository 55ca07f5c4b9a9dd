# What a write rule checks, and what a rejection may say

"The rule holds before and after" left three holes, each found by asking what a stranger could do or learn.

**A row can vouch for itself.** Take "members may add members". Checked after the insert, the stranger's new row makes them a
member, and the rule holds. Checked only against the table as it was, as Postgres's row security does, a change that
makes its own rule false gets through. So where a rule reads the table being written, the new row must pass both ways. The price
is that the first member of a new team must come from a mutator or a trigger.

**Constraints run before `RETURNING`.** Checking only the stored row let a stranger tell `constraint` from `forbidden`, and so
ask whether a title exists in a project that they cannot see. The rule is now also checked first, on the given values. If it needs
a column that was left to its default, that cannot be done, and any error of that statement is reported as `forbidden`.

**Deleting a missing row.** The protocol first said that this succeeds. Then deleting a hidden row must either be rejected, which
shows that it exists, or be reported as saved, which is false. Rejecting both is honest, but makes a double click on "unwatch" an
error. We split the case: if the rule reads only the key, it is decided without looking at the row, and a missing row succeeds.
Otherwise missing and hidden are both `not_found`.

`TestHiddenRowsChangeNoOutcome` makes twelve probes with and without the hidden rows, and wants the same code and text.

Rules must mean in SQL what they mean in a view. Text is compared as `COLLATE "C"`, which would lose the column's index, so
equality is tested twice: in the column's collation for the index, and exactly. `ilike` becomes a regular expression that lists each
letter's cases, since Postgres 15 folds by locale. 1,500 random conditions agree with the views' own test on columns with an ICU, a
case-blind and a padded comparison. One guess was wrong: a join between two columns of different collations is an error in Postgres,
not a slow plan, so the parent's value now gives up its collation.
