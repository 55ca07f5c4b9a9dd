# 1430. A Go write names the types that its program has seen

A write can outlive its column's type ([RP9](bugs/RP9-a-value-was-read-as-another-type.md)). A TypeScript app has a generated schema, which says what it meant. A Go program has none.

| option | result |
|---|---|
| Label by the stored replica, and convert | Built and undone ([FD4](bugs/FD4-the-go-client-named-a-stale-type.md)). A new version of a program starts with the old one's replica. |
| Read every Go string as a driver would | Not built. The manual says that a value goes through `json.Marshal`, so a working program's `"42"` would silently become a number. |
| Reject every string that is itself JSON, for a JSON column | Not built. A program that stores what users type would lose the write of one who types 42. |
| Let the program declare its types | A feature, and no help to a program that does not use it. |
| Label by what this run has seen while connected, and only reject | Chosen. |

A running program cannot have been updated, so a type that it has seen is one that it may mean. It may also mean the new one, as when it ran the migration itself. So the label has a field of its own, `seen`, which never converts.
A wrong label can then cost a rejection, but not a wrong value. An older node ignores the field.

A run keeps the former label of a column that has become JSON. For other types it takes the latest, so that it can save a whole row that it has read since ([FD2](bugs/FD2-a-whole-row-was-rejected-after-a-retyping.md)). A JSON string that was read is sent in its exact form.

A string that spells an object or a list is labelled as text even if the run has seen nothing else. Under pgx it would store the document, so it is nearly always a mistake. That breaks a program that means such a string, and the changelog says so.

Writes that an earlier release stored take the types of the replica that was stored with them, as in TypeScript.
