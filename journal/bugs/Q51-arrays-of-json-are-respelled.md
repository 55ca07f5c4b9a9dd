# Q51. A change of an array of JSON was not exact

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** When an app changed a `json[]` or a `jsonb[]`, the JSON `null`s among its other elements became SQL's NULLs, a `19.90` could become `19.9`, and further dimensions became lists inside the elements.
A write that only respelled an element, or reordered the keys of a `json` element, had no effect.

**Cause.** An app reads both kinds of null as one, and a dimension as it reads a list. The literal of an array had no form for its dimensions. An update therefore kept the whole array if it was equal as `jsonb`, and otherwise stored what was given.

**Fix.** The literal `{"$array": LIST, "lower": BOUNDS}` says all of an array, and is stored exactly.

- TypeScript writes an array against the one that it replaces or was read from (`replica/stored.ts`). An element that reads as a stored one is stored as that was. Where several stored elements read alike but differ, as the two nulls do,
  their places decide if they all still have those, or if one element was replaced. Their order decides if only other elements came or went. Otherwise, as when one of two nulls is removed, the write throws. The backend does the same with the array that it has locked.
- In Go, each element is exact already. `Row.Get` notes which lists are dimensions, by a weak pointer to their first item.
- A device that does not know the row sends a plain list. The node leaves an array that reads the same. It rejects any other if a `null` or a list in it could stand for a JSON `null` or a dimension,
  but only for a user who may read the column, so that the rejection tells nobody of a hidden value.

**Tests.** `packages/client/test/json-arrays.test.ts`, "a change of an array of JSON" in `packages/server/test/round-trip.test.ts`, and `TestACopyKeepsItsArraysAndAChangeKeepsTheOtherElements`.

**What an attack found.** We copied and changed 60,000 random arrays, also by way of the proxies of Vue, Svelte and Solid. An unchanged `jsonb[]` lost its bounds if an element was a list or an object, since Postgres prints those with spaces
and the texts were compared. Now what the app reads is compared. `TestTheRefusalOfAnUnclearArrayTellsNothingOfAHiddenOne` is new, and passed as the code was.

**Cost.** A new literal, so nodes must be upgraded before clients. With Q50, C51 and Q41, the bundle grew by 1.3 KB gzipped.

**What cannot be seen.** Swapping a JSON `null` with an SQL NULL gives in JavaScript the array that was read, so it changes nothing.
