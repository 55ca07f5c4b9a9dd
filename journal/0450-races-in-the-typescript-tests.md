# Races in the TypeScript tests

A submission was refused because the guide's test never saw the alert for a title that is too long. That could have been the test, Vite
reloading the page, or a client that fails to report a rejection.

## The cause

We repeated those steps 120 times in fresh pages, and logged the form's events. No page reloaded. Each of the four failures had the same log:
`submit, input, reset, invalid`. React empties a form in a later task than its action. That came between the second title and its Enter, so the
browser refused the empty field, and no write was ever made. The test now waits for the empty field (`d8eb9f0`).

| Chromium's processor | failed |
|---|--:|
| as it is | 4 of 60 |
| slowed 4 or 12 times | 0 of 60 |

So **a slow machine hides this race**, which is why [the earlier hunt](0330-tests-that-failed-by-chance.md), on few and busy cores, missed it.
Throttling delays the test's commands as much as the page's own work. `scripts/shake.mjs` instead makes the parts differ: it freezes
processes at random for up to 1.5 s, and has each page delay its messages, among them those by which React schedules its work.

## What reading found

We saw none of these fail (`d9d1724`, `1fa1deb`).

| the test assumed | now |
|---|---|
| that a new client sees the tables as the last statement left them, though a node may lag | waits for each node's version |
| that Postgres shows a write once it is settled, though it streams a commit first | takes a lock on the ledger |
| that a write counted as pending survives a reload | waits until it is stored |
| that two toasts are on screen at once, for long enough | notes each as it comes |
| that a migration is slow enough for a client to hear `migrating` | holds up the fill with a lock |
| that StrictMode has repeated its effects once the rows show | waits for a later render |
| that a page that is online has its rows; that a sibling tab knows what this one does; that an old socket has closed | waits for each |
| that some patch has come by the time the writes end | waits for one |
| that the newest packages will always build the guide's app | installs those of one date |

Two checks could not fail, and now can: one for no storage error after a migration, and one for what is left after a wipe.

The speed test keeps its bounds on the clock. They are on medians, and in two shaken runs on two cores that other runs were using, the
closest was a reload of 676 ms against 3,000.

A build's log may be cut to its last twenty lines, and the refusal's had neither what was expected nor what came. A failed run now ends with its
first failure in 18 lines: both values, the pages' errors and text, and the servers' last words.
