# G173. An answer that was no key set made a node forget its keys

**How it showed.** `jwks_url` answered with the status 200 and `{"error": "rate limited"}`, `{}` or `null`. The node then told every valid token `unavailable`, until a later fetch succeeded.

**Found by.** A tester of the fix of H130.

**Cause.** A missing `keys` was taken for an empty list, which withdraws all keys.

**Fix.** It is a failed fetch, so the keys fetched last stay in use. `"keys": []` still withdraws them all.

**Test.** `TestOnlyAKeySetWithdrawsKeys`.

**Cost.** None.
