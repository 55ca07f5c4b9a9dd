# A fifth reading

Frozen groups, private columns, new index choices, parked openings, TLS and the ledger's lock all landed within 90 minutes. A reader who had written none of it
looked for what fails where two of them meet, and at whether the tests that were changed meanwhile are as strict as before.

## One bug

**A frozen group refused a query that it had room for** (6a4189d). A group at its budget of queries cuts its oldest grace period short. A frozen group keeps a closed query in that list
even once it is refused, since its drop may be due first. Cutting that one frees no place, so the new query was refused while others were still in their grace. It now cuts until a place is free.
Why it got in: until groups froze, each entry of the list held a place.

## Three tests that had become easier

- **`overload`** had a limit on each freeze, and carried the rest of a debt forward. But below a 1,000th of a core, where the short test runs, that limit was just what the planned millisecond costs.
  So an overshoot was never paid, and the node got more than its share. The old loop is back (faf96c2). It passed 4 of 4 here and 40 of 40 in another's runs; a machine that oversleeps badly can still fail it.
- **A log server that cannot write** has a better test than it had, but only in a cluster. The one that it replaced was of a lone server, which has no other replica to compare with.
  That test is back, with the restart (0d86d45). With its folder really removed, a lone server stored again after 2.5 s.
- **The simulation** excused one kind of refusal for every client, from a case's first stall to its end. It now does so only after a stall in which that client's node had a group waiting and had read much, and until the client is next current (f67644f).
  It still cannot see who is in debt. With the node changed to refuse users who are not, seed 74 was excused before, and fails now.

The twins of [410](0410-a-hidden-value-steers-nothing.md) leave out three things. Indexes that begin with the tenant are left out just as the promise says. Collisions of hashes were not in it, and are now.
So are rows that are hidden before and after a change, but readable by a mixture of its states. Those were 177 of 1.3 million in 6,000 seeds. Without that allowance two seeds differed, in their counts only, and both had gates.

## Read, and found sound

Freezing against moves, seats, refreshed tokens, records and rules that change back; what a form's key takes from a rule; recipes against a branch's partial index; the order of TLS's own records among ours;
reading the copy back. The ledger's lock ends with its transaction, so a pooler does not matter, and it is taken where the row's lock was. The wait for a migration to be visible lasts as long as a synchronous
standby is away, and so did the wait that follows it. That is reading, not proof: none of these got a new test.

**Left.** The line for large compilations is searched in full at each turn. Emptying one of 1,000 took 15 ms, and one of 10,000 took 1.7 s, on a busy machine. Only queries over 2 KiB, or users who compile much, stand in it.

## Afterwards

Seeds 20,000,000 to 20,099,999 pass at 66cf9d2, in 13 minutes on 7 cores: 6,392,674 replicas checked, 18,058 patches to frozen groups, 110,165 under a former schema, and 129,313 answers confirmed by Postgres, which was asked about
every twentieth seed. The excuse above was used once, and those 10,000 seeds pass with the narrower one too. The twins pass on seeds 20,000,000 to 20,009,999.

Of five runs of the 10,000 seeds from 20,080,000, one had another digest, with 3 events fewer in 8 million. All five passed. A collision of the hashes that each process keys anew would do that, but the seed was not found. (It was [their order](0511-four-doubts-traced.md).)
