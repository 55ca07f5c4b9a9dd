# 2061. A Go string is rejected for a JSON column

**The problem.** A column is retyped from `text` to `jsonb`. An older Go program then starts, and writes the string `"42"`. With pgx that stores the number 42. Levada stored a JSON string, as `json.Marshal` would.
A Go program has no schema, and this run never saw the former type, so nothing in the write told the two meanings apart ([1430](1430-what-a-go-program-has-seen.md)).

| option | result |
|---|---|
| Read it as a driver does | A program that follows the manual would silently store a number where it stored a string. |
| Reject only a string that is itself JSON | It ends the wrong value. But a program that stores what users type passes its tests, and fails for the user who types 42. |
| Reject every Go string | Chosen. The mistake shows at the first write, and the message says to give a `json.RawMessage`. It is a break, with a step in the changelog. |

The client labels a Go string, or a list of them, whose column it has no type for. The node judges the label, since only it is sure to know the column.

The same report said that a date becomes midnight in UTC once its column is a `timestamptz`. A `time.Time` is an instant, and pgx stores the same one.
A test now writes 11 values to five retyped columns, from a program that ran before the migration and from one that starts after it. Each must be rejected, or stored as pgx stores it.
