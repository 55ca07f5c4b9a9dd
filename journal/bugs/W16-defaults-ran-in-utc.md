# W16. Defaults and triggers of a row operation ran in UTC

**Found by.** The review of b9051ec.

**How it showed.** In a database whose zone is `Pacific/Kiritimati`, the app's insert got `2027-01-06` from `DEFAULT current_date`, and a client's insert a moment later got `2027-01-05`.

**Cause.** The connections for clients' writes set `TimeZone` to UTC.

**Fix.** They leave the zone alone. Times are sent with their offset, and the one join that depends on a zone names UTC itself. They now do set `array_nulls`, since a database that turns it off stored the text "NULL" for a null element.

**Test.** `TestDefaultsAndArraysAreReadAsTheAppMeansThem`.

**Cost.** None.
