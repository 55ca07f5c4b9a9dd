# Q9. A declared query was refused once enough of its optional filters were set

**Found by.** The review of b9051ec.

**How it showed.** A search screen had an optional filter that was an `and`. With seven or eight filters set, its query was refused as `undeclared`.

**Cause.** The client's `and` arrives flattened. The matcher first tried to leave the declared one out, which had to fail, but only after it had tried every subset of the later filters. That used up its steps.

**Fix.** The matcher tries the flattened `and` first. And it leaves a declared filter out only if each of the client's remaining filters resembles some later one, so most wrong pairings fail at once.
That still left 186 of 2,000 random queries refused, whose filters shared columns. So it now tries the declared order first, which the builder keeps, and any other order after that.

A second cause of the same refusal was found by reading. A declaration is stored as `jsonb`, which spells `1e-7` as `0.0000001`, and literals were compared by their text. Two numbers now match if they are equal once their exponents are written out.

**Tests.** `TestAnyNumberOfOptionalFiltersMatchesItsDeclaration`, `TestEveryChoiceOfOptionalFiltersMatchesItsDeclaration` and `TestADeclaredNumberMatchesHoweverItIsSpelled`.

**Cost.** None known. The search is still bounded by steps, so a query that is written by hand, with many similar filters in another order than the declared one, could still use them up.
