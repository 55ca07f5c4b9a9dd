# Q10. One long number froze every reader

**Found by.** The review of b9051ec.

**How it showed.** A `numeric` of a one, 131,070 zeros and a one blocked each TypeScript client that got its row for 12 s. So did a sum of it, or a test of it inside `jsonb`.

**Cause.** Two regular expressions that strip trailing zeros took quadratic time on a run of zeros that does not end the text.

**Fix.** Each match now starts only at the first zero of a run, in `sortableNumeric` and in `addUp`. This was done before the test was adopted.

**Test.** `packages/client/test/long-number.test.ts` bounds the processor time of all three, so other load does not count. It failed at b9051ec.

**Cost.** None.
