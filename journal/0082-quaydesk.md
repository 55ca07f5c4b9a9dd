# A workload that does not share

**Problem.** In Tallyboard, every read rule comes down to "is a member of this project", and no query has a negation. An engine could
do well on it and still have a slow or wrong path for everything else.

**Quaydesk** (9799eaa) is a help desk, in which the rule for a ticket depends on the ticket's own columns and on three other tables,
one of them negated. No list of tickets is the same for two users. examples/quaydesk/README.md lists the rest.

It has to be hard for a reason that an engine can do something about, so I kept out what no engine could do:

- A list of all the giant tenant's tickets would send 750 commits a second to 50,000 clients. The list that they all watch has only
  incidents, which seldom change. It remains 50,000 different views on one tenant, so a change must find them by more than the tenant.
- Searches use fragments of words that occur, as a search box does while one types. A word that is nowhere would read all of a
  tenant's articles, and be refused by any sensible budget.

**Measured** at scale 1, on a shared and busy machine: 26.8 million rows, 8.1 GB, seeded in 2 minutes on a RAM disk. Its direct
writes, raised to 3,000 a second, ran for 60 s with no error. The open queries of a client need 259 rows on average, against
Tallyboard's 700, but the rows are wider and four times as many queries are opened.

The first thing that it found was in the design: the index of incidents is partial, and a copy that builds it whole has to
scan the tenant.
