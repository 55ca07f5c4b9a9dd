# H130: one malformed key disabled a whole key set

If one key at `jwks_url` could not be read, or its `x5t` was not the thumbprint of its certificate, the node used none of the keys, and told every client `unavailable`. Some issuers write `x5t` as hexadecimal in base64.

**Found by.** A tester of the clients.

**Cause.** The library that fetched the keys failed the whole set at its first bad key.

**Fix.** The node parses each key by itself, and logs and leaves out one that it cannot read, as RFC 7517 asks. It ignores certificates and thumbprints, which it never checked against any authority.
A set with no usable key counts as a failed fetch, so that clients wait and do not stop.

**Test.** `TestOneMalformedKeyLeavesTheOthersInUse`.
