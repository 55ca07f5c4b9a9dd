# K2. A column that was taken off the list still travelled

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** For up to a minute after a column was taken out of the configuration, clients on the old schema were sent its cells, even for rows that they had never had.

**Cause.** A view knows a row by all its bytes, so the old schema restores a lost column from the last snapshot that had it.

**Fix.** The schema marks such a column as withdrawn, and a table with one cannot go on under an older schema. Its readers move before they get another row.

**Tests.** `TestAColumnThatIsOffTheListNoLongerTravels`.

**Cost.** Those clients are held until their views have been hydrated again, as after a change of a read rule. A column that Postgres drops or renames still holds nobody.
