# A claim that cannot be used

**Problem.** A claim that the token lacked, or that was not of its column's type, was NULL in rules as in queries. A test of NULL is
never true, which looked safe. It is not: `not exists (a ban whose email = claim)` is then true for everybody, and `org is claim`
finds every row with no organisation. A trial on somebody else's schema let a banned user read by leaving the claim out. The random
tests had drawn such rules many times and passed, because the reference evaluator had the same definition as the engine.

The same trial found that a claim inside an object, as Supabase and Clerk issue them, could not be named, and that the subjects `"02"`, `"+2"`
and `"2.0"` all read the rows of user 2 while counting as three more users.

## What an unusable claim means in a rule

These were weighed on paper; only the last was built.

| option | why not |
|---|---|
| Refuse the token, or deny the whole table. | Optional claims are common. `role = "admin" or owner = sub` must work for a token with no role. |
| Give each test the truth value that denies: false, or true under an odd number of `not exists`. | It is safe, and grants the most that is safe. But a broken token then passes a ban list for as long as the list is empty, so the mistake is found on the day of the first ban. It also tells that user which rows have any ban. |
| **A test of the claim is false, negated or not, and so is a `not exists` that has such a test at any depth.** | Chosen. |

The parser has already pushed every negation down to a test or to an `exists`, so what is left above them is monotone. Replacing one of those by false can
only take rows away. The binder counts the unusable claims that it reads, and compares the count before and after each such part. Write rules are bound by the same code
before they become SQL, so they needed no change. Queries keep SQL's meaning: they grant nothing, and the workload format promises it.

A JSON `null` counts as missing. Issuers differ in whether they omit an unset field or send null, and a rule should not depend on that.

## One subject, one user

We could have normalised the subject, so that `"02"` is user 2 everywhere. But against a text column `"02"` and `"2"` are different people, and
would then share client ids and quotas. So a subject stays its text, and is usable as a value of a type only if it is spelled as Postgres prints that value.
The price is that an issuer of upper-case UUIDs gets no rows from a `uuid` column, with a log line that says why. A subject that is a JSON number must be a plain integer.

## Nested names

A list of names (`["app", "org"]`) is unambiguous, but is a second form in five evaluators. We took dots, with the longest name at each level, because Auth0 and Hasura
use URLs as the names of claims. A claim is compared with a constant only in rules, where it is decided when the rule is bound, so neither the planner nor a client knows of it.

## Telling the operator

The node checks each token once, when it is presented, against the list of claims that the rules read. Counting in the binder would have counted queries and not tokens,
and would have missed every request that is compiled from a cache.
