# H101: a new key without an id of its own stopped every client

If tokens had no `kid`, or always the same one, a change of keys at `jwks_url` made valid tokens `unauthorized` for up to ten minutes, and their clients stopped for good.

**Found by.** A tester of the clients, who also found H130.

**Cause.** The library that kept the keys fetched them again only for an unknown key id, and knew one key for each id.

**Fix.** The node keeps the keys itself, and still has a library parse them. It tries every key that fits a token's id and algorithm. If none has signed the token, it is refused only after a fetch that began after it came.
Tokens that wait share that fetch. They still cause at most one in 5 s, and one that has waited for 2 s is told `unavailable`.

**Tests.** `TestANewKeyNeedsNoIDOfItsOwn` and `TestAChangeOfKeysRefusesNoneOfACrowd`.

**Cost.** A token with a known key id and a wrong signature was refused at once. Now it waits for a fetch, and may be told `unavailable` a few times before `unauthorized`.
