# N8. A preview lacked a row that the last visit had shown

**Found by.** An independent reader of the journal, which admitted it.

**How it showed.** If a page closed within a second of a row's entering a list, the next start showed the list without it until the replica had loaded.

**Cause.** A preview stayed valid for as long as none of its own rows changed.

**Fix.** A change to any table that its queries read, or of the claims, makes it invalid until it is stored anew a second later.

**Tests.** "a list is not shown early without a row that has entered it" in packages/client/test/preview.test.ts.

**Cost.** A visit that ends within a second of such a change leaves no preview. One existing test now waits for the preview before it closes.
