package e2e

import (
	"testing"
	"time"
)

// The column u is not synced, and the row is deleted again at once. A new epoch would be a fair answer.
func TestAnUndecodableValueDoesNotStopSync(t *testing.T) {
	for name, c := range map[string]struct{ database, typeOfU, value string }{
		"control":                 {"", "text", "'é'"},
		"SQL_ASCII":               {"LOCALE_PROVIDER libc LOCALE 'C' ENCODING 'SQL_ASCII'", "text", "left('é', 1)"},
		"WIN1252":                 {"LOCALE_PROVIDER libc LOCALE 'C' ENCODING 'WIN1252'", "text", "chr(129)"},
		"array of aclitem":        {"", "aclitem[]", "'{postgres=r/postgres}'"},
		"array of an extension's": {"", "isbn13[]", "'{978-0-393-04002-9}'"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := openTables("CREATE EXTENSION isn; CREATE TABLE t (id int PRIMARY KEY, v text, u "+c.typeOfU+")", `"t": {"exclude": ["u"]}`)
			w := startInDatabase(t, a, "", c.database, true)
			v := w.holdTable(`{"from": "t"}`)
			w.exec("INSERT INTO t VALUES (1, 'a', " + c.value + ")")
			w.exec("DELETE FROM t")
			if v.commitMark(30*time.Second) == nil {
				t.Errorf("%s: no commit of any table reached the client in the 30 s after the row was deleted", name)
			}
		})
	}
}
