# H180, H181 and H182. The marks of stand-ins outlived them, and edits were lost

**How it showed.** After the first fix of [H107](H107-stand-ins-were-saved.md), a write was reported saved without a value that the user had chosen, if that value was the one that a stand-in had once had.

- H180: a form held a new row with a serial key, added a tag and removed it. The tag stayed.
- H181: a form followed its row by merging, showed Postgres's real default, and the user cleared it. The default stayed.
- H182: a default was equal to its stand-in, and the saved row kept its marks. `devalue` refused the row, and a later write of that value was dropped.

**Found by.** A tester of that fix.

**Cause.** A mark counted until a write on the device changed its cell. That missed a change under the row's real id, and the arrival of Postgres's value. Merging never removes a symbol.
And a row that came back with the same bytes kept its identity, and so its marks.

**Fix** (packages/client/src/replica/standins.ts). A mark now says only which pending row an object was read from. What counts as a stand-in is asked of the replica, as the app was last shown it.
Any write that gives a column a value ends its stand-in at once. A row whose stand-ins have changed counts as changed. The list of 10,000 changed cells is gone.

**Test.** packages/server/test/stand-ins.test.ts.

**Cost.** A copy of a pending row that is saved whole after the outcome saves its stand-ins, as in the last release ([H120](H120-stand-ins-without-their-marks.md)).
It cannot be told from a form that has followed the row and whose user has chosen those values: the two objects can be equal in every field.
