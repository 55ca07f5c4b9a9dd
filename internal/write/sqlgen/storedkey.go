package sqlgen

// A BEFORE trigger or a column's precision can store a row under another key than the given one, which may then be
// another row's. So an operation whose row checkAfter will look for notes that row's key in a setting, in packed form.
// The setting stays empty while the given key is the right one, since not every session prints every value exactly.
const (
	keySetting = "'levada.key'"
	notedKey   = "pg_catalog.current_setting(" + keySetting + ")"
)

// forgetKey adds an arm of a CASE that is never taken. It clears what an earlier operation has noted.
func (b *rowBuilder) forgetKey() {
	if b.readsOwnTable() {
		b.add(" WHEN pg_catalog.set_config(", keySetting, ", '', true) IS NULL THEN NULL")
	}
}

// noteKey returns the call that notes the key of the row r.
func (b *rowBuilder) noteKey() string {
	asGiven := "true"
	for _, column := range b.table.Key {
		if !b.generates(column) { // noteID keeps that as it is stored
			asGiven += " AND " + b.hasGiven(column)
		}
	}
	key := "CASE WHEN " + asGiven + " THEN '' ELSE " + b.packed(b.row, b.table.Key) + "::text END"
	return "pg_catalog.set_config(" + keySetting + ", " + key + ", true)"
}

// useNotedKey makes the rest of the statement take the noted key, if there is one, in place of the given one.
func (b *rowBuilder) useNotedKey() {
	var from sqlBuilder
	noted := from.fromPacked(b.table, "pg_catalog.to_jsonb("+notedKey+"::jsonb)")
	for _, column := range b.table.Key {
		b.given[column] = "CASE WHEN " + notedKey + eq + "'' THEN " + b.value(column) +
			" ELSE (SELECT " + noted.column(column) + string(from.text) + ") END"
	}
}
