# Q72. Go saved NaN in a JSON column as a string

**Found by.** A tester of an earlier fix.

**How it showed.** `client.Values{"meta": math.NaN()}` was reported saved, and the `jsonb` column had the string `"NaN"`. So it was with the infinities, in a `[]any`, and in an array of JSON.

**Cause.** The literal of such a float is a string. The Go client may not know a column's type, and the node could not tell that string from the app's own.

**Fix.** A write spells the number as `{"$json": "NaN"}`. That text is no JSON, so a JSON column refuses it, as [TypeScript does](C51-nan-inside-json-is-saved-as-null.md). Any other column takes it for the usual literal.

**Test.** `TestANumberThatIsNotFiniteIsNoStringInJSON`. **Cost.** An older node refuses that form for a float too, so upgrade nodes first.
