package oracle

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row/words"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
)

func TestEveryCharacterIsSplitIntoWordsAsTheDocumentedSQLSplitsIt(t *testing.T) {
	t.Parallel()
	if page, err := os.ReadFile("../../spec/queries.md"); err != nil || !strings.Contains(string(page), pgsql.SearchSQL) {
		t.Errorf("spec/queries.md does not have search.sql (%v)", err)
	}
	var texts []string
	for first := rune(1); first < 0x31000; first += 16 {
		var text []byte
		for c := first; c < first+16; c++ {
			if !utf16.IsSurrogate(c) {
				text = fmt.Appendf(text, "%[1]c A%[1]c\u0e48%[1]cb Σ%[1]c ", c)
			}
		}
		texts = append(texts, string(text))
	}
	rows, _ := openPostgres(t, pgtest.DatabaseWith(t, localpg.ByteOrder, "")).Conn.Query(t.Context(),
		"SELECT array_to_string(pg_temp.search_words(t), ' ') FROM unnest($1::text[]) t", texts)
	answers, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(answers) != len(texts) {
		t.Fatal(err, len(answers))
	}
	for i, want := range answers {
		if got := strings.Trim(string(words.List(nil).Append([]byte(texts[i]))), " "); got != want {
			t.Errorf("%+q\nhas the words %+q\nand in SQL    %+q", texts[i], got, want)
		}
	}
}
