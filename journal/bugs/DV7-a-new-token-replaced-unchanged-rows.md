# DV7. Each new token replaced the rows of every query that uses a claim

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A list by `claim("sub")` got new objects for all its rows whenever the token was renewed.

**Cause.** Any change of the claims, such as of `exp`, built those views anew.

**Fix.** A view is built anew only if a claim that it names has changed.

**Tests.** packages/client/test/renewed-token.test.ts.

**Cost.** None to speak of.
