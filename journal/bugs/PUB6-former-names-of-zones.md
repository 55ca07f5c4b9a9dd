# PUB6. A zone's former name was refused

**Found by.** An independent tester of public reports.

**How it showed.** Browsers say `Asia/Calcutta`, and Docker's Postgres knows only `Asia/Kolkata`.

**Cause.** A node took only the names in `pg_timezone_names`.

**Fix.** For the 19 zones that the Unicode CLDR keeps under a name which IANA has replaced, either name stands in for the other if Postgres lacks it. The rules still come from Postgres, and reach the device under the name that it gave. A mutator's `tx.read` uses the present name, and asks Postgres about the three that are too new for old systems.

**Tests.** `TestAZoneIsFoundByItsFormerOrItsPresentName`, `packages/server/test/zones.test.ts`.

**Cost.** A list to extend when IANA renames another zone.
