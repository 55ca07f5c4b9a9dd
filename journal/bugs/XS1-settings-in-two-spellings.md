# XS1. A setting in the URL changed how values were printed

**Found by.** An independent tester of unusual settings.

**How it showed.** With `?DateStyle=SQL,DMY`, equal ranges arrived in two spellings, and a query by `=` lacked a row.

**Cause.** Levada set `datestyle` beside the URL's `DateStyle`. Postgres took whichever came last, in the random order of a map.

**Fix.** `pgurl.Parse` puts the names in lower case, for every pool and command. Postgres applies those after the URL's `options`, and after the settings of the role and the database.

**Tests.** `TestLevadasSettingsOverrideTheURLsHoweverThoseAreSpelled`.

**Cost.** None that we know of.
