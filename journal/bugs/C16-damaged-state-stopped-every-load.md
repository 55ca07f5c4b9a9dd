# C16. One changed letter in the stored state stopped every load

**Found by.** The review of b9051ec.

**How it showed.** With a letter of the group's id or of the claims changed, the client stopped at every load, in place of starting anew.

**Cause.** Only the types of the state's fields were checked.

**Fix.** The state is stored with a checksum, and a mismatch counts as damage. A state without one, from an older client, is accepted.

**Test.** packages/client/test/reload.test.ts.

**Cost.** Each commit hashes the state, with the real ids that it remembers.

**The Go client** now has a checksum over its id and the numbering of its writes, and refuses a state that does not match, as it does any other damage.
`TestAStateWhoseNumberingIsDamagedIsRefused` shows that.

**Found later.** The TypeScript checksum depended on the order of fields. With a driver that does not keep it, each load gave up the queued writes as if the state
were damaged. It is now a sum over the fields.
