# INIT1. `levada init` suggested rules that are wrong for most business apps

**Found by.** An independent tester who built an app from the manual.

**How it showed.** The comments in `rules.ts` offered `customerId = claim("sub")` for invoices, and `true` for tables whose rows belong to a tenant.

**Cause.** A column called `customer_id` was taken for the user, and every other table got the same hint.

**Fix.** A customer is not taken for the user. A table with no owner's column gets no hint, and the file says once what `true` gives away, and where the rule for teams is.

**Tests.** `TestInitTakesNoCustomerForTheUser`.

**Cost.** None.
