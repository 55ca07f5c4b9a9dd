# NAT9. On a full disk, a Kotlin app could not log out

**Found by.** An independent tester of the native clients.

**How it showed.** `logout(discardUnsaved = true)` threw `disk_full`, and the user's rows stayed.

**Cause.** Kotlin closed its handle at the event `ended`.

**Fix.** It keeps the handle until `close` or `logout`. So that an app can still open the store again without closing first, the core lets go of the store when it ends, for Dart and C too.

**Tests.** `logsOutOnAFullDisk`, in `TestPhoneInKotlin` and `TestPhoneInDart`; `TestAFullDiskIsReportedAndLosesNoWrite`.

**Cost.** None.
