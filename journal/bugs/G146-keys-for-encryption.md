# G146. A key that was marked for encryption verified tokens

**How it showed.** A token was accepted although its key was listed at `jwks_url` with `"use": "enc"`. An issuer may give the private half of such a key to parties who must not sign.

**Found by.** A tester of the fix of H130.

**Cause.** The node read neither `use` nor `key_ops`.

**Fix.** It leaves out a key whose `use` is `enc`, or whose `key_ops` lists something but neither `verify` nor `sign`. The second of those passes because a public key may be listed with the operations of its private half.

**Test.** `TestAKeyForEncryptionVerifiesNoToken`.

**Cost.** The tokens of an issuer that mislabels its signing key are refused.
