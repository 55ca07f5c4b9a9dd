# DEMO2. A title that was being typed replaced a newer one

**Found by.** A trial of the demo, as a new user.

**How it showed.** Ada typed a title, Ben saved another, and Ada pressed Enter. His was gone, and nobody was told.

**Cause.** The draft hid the new value, and the condition took its value at the save.

**Fix.** A condition takes the row from when editing began, as `seen`, in every client. The demo gives it ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** The cases with forms in `spec/conditions.txt`, which the TypeScript and the Go client both run.

**Cost.** None. A form must pass its row.
