# U33. A generated money value was printed in the locale of the app's session

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A session with another `lc_monetary` than the database's wrote a row. Nodes had "£5.00" in its generated column, where a new copy has "$5.00". The default of a new column went the same way.

**Cause.** The two functions that print values in the app's sessions fixed every setting of the output but that one.

**Fix.** They have the `lc_monetary` of Levada's own sessions, and each tailer renews it when it starts.

**Test.** `TestMoneyIsPrintedInOneLocaleWhateverTheAppsSessionHas`, which is skipped where `localedef` cannot make a second locale.

**Cost.** None.
