# RE6. A write overtook the token that it was made under

**Found by.** An independent tester of the promises.

**How it showed.** An app changed its organisation and called `refreshToken()` just after a routine renewal. Its next insert was rejected as `forbidden`, and a mutator was saved in the former organisation.

**Cause.** A client offers no token until a patch has answered the last. It sent its writes meanwhile.

**Fix.** Both clients hold their writes until the latest token has been offered.

**Tests.** packages/client/test/renewed-token.test.ts and `TestAWriteDoesNotOvertakeTheTokenThatItWasMadeUnder`.

**Cost.** After two tokens within a round trip, writes wait for the answer to the first.
