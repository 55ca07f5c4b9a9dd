# H310. The Go client saved a nil `[]byte` or `[]any` as an empty value

**Found by.** A tester.

**How it showed.** `thumb, _ := row.Get("thumb").([]byte)`, saved back, turned NULL into an empty `bytea`. A nil `[]any` became an empty array, although
a nil `[]string` was NULL.

**Cause.** The two types have spellings of their own, which did not test for nil as `json.Marshal` does.

**Fix.** Both are NULL. As a query's param, a nil `[]any` stays an empty list, since that is what a loop that appends nothing leaves for `in`.

**Test.** client/values_test.go.

**Cost.** An app that wrote such a nil to a `NOT NULL` column is now rejected, and must pass an empty slice.
