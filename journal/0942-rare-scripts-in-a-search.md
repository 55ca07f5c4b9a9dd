# 942. Letters of rare scripts match only themselves

**The problem.** Some blocks of Unicode still gain cases and decompositions, so Go, browsers and Postgres fold them differently. We took them for spaces, and `ab` found the word `𐒰ab`.

**The decision.** They are letters that are neither lowercased nor decomposed, which needs no table and is the same in every version. They can now be searched for.
Folding them by a frozen table would find their other case too, but would add that table to every device and to the SQL; we did not build it.
The SQL cuts a text into runs of ordinary and of rare letters, and folds only the former. We did not measure what that costs a mutator's search. Go, TypeScript and the SQL agree on every character up to U+30FFF.

**Cost.** 66 lines added and 56 deleted. Nodes build their own indexes again.
