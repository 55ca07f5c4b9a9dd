# T31. A claim of another type than a part of a `jsonb` value is not reported

This bug is open.

**How it shows.** A rule says `meta.org = claim`, the rows have `7`, and a token has `"7"`. Its user sees no rows, which is right. But `levada_unusable_claims_total` does not count the token and the log is silent, where promise 82 says that the node reports it.

**Found by.** The developer who fixed [D1](D1-a-claim-of-another-type-passed-a-denial-by-json.md), who noted it as a cost.

**Cause.** The gateway judges a token once, against the types in the schema. A part of a `jsonb` value has a type only in each row.

**Why it is open.** No fix was built. The test of a row would have to report to the gateway, from views that many users share, and a lookup in an index never meets the rows of another type.

**Test.** `TestAClaimOfAnotherTypeThanAPartOfJSONIsReported`, which is expected to fail.
