# OPS7. Renaming a declared query ended its URL at once

**Found by.** An independent tester of the operator's tools.

**How it showed.** `issues` became `allIssues`, and `GET /query/issues` answered 404, even with `--keep-until`.

**Cause.** A declaration that another covered was dropped, whatever its name and its params. Callers by HTTP go by those.

**Fix.** It is dropped only for one of the same name that takes the same params. Otherwise it is kept: for 90 days if no date is given, since the manual asks for no flag there and it shows no further row. A URL that the latest declaration of its name refuses is tried on the kept ones, which also serves a former higher limit.

**Tests.** `TestEachFormerURLOfAQueryAnswersUntilItsDate`, `TestAnEditIsAWithdrawalUnlessItKeepsEveryInstance`.

**Cost.** A rename now leaves a kept query in `levada status`.
