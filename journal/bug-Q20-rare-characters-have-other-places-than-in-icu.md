# Q20. Under ICU's root order, some characters have other places than in Postgres (partly open)

**How it showed.** On an `en-US` database, a list of names that begin with emoji had other neighbours than the same SQL. Of some 1,400 emoji, 262 were misplaced against ICU 78, and 66 of some 140 marks of punctuation and currency signs.

**Cause.** Nodes and clients carry [a small table](503-text-in-human-order.md) in place of ICU's. A character that it does not cover goes by its code point.

**What is fixed.** The table now covers emoji, punctuation, currency signs, arrows and mathematical symbols. That leaves 30 emoji and 2 of those signs misplaced. `TestEmojiAndCommonSymbolsHaveTheirPlacesInTheRootOrder` compares with Postgres.

**Cost.** 141 bytes of the client's bundle, gzipped. Stored indexes have the old order, so the copy and its checkpoints have a new format number, and each node copies once more.

**What is open.** Rare letters and Chinese characters, symbols that stand for letters, and control characters, which ICU ignores. `TestRareCharactersHaveTheirPlacesInTheRootOrder` shows it.
No one table can be right for all of them, since versions of ICU disagree, and the Chinese characters alone would outweigh the client. Refusing ICU's root order as well would refuse every sorted list on the best database that we can have.
