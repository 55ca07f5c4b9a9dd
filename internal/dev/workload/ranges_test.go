package workload

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestTextOfWhichARuleHasARangeIsSeededInByteOrder(t *testing.T) {
	w, err := Load(os.DirFS("testdata/films"))
	if err != nil {
		t.Fatal(err)
	}
	folder := fstest.MapFS{}
	for name, text := range w.Files {
		ranged := strings.Replace(string(text), `"actor": {"read": true}`, `"actor": {"read": ["name", "<", "m"]}`, 1)
		folder[name] = &fstest.MapFile{Data: []byte(ranged)}
	}
	url := pgtest.Database(t)
	if w, err = Load(folder); err == nil {
		err = w.Seed(t.Context(), url, whole, quiet)
	}
	var inBytes string
	if err == nil {
		err = pgtest.Connect(t, url).QueryRow(t.Context(), `SELECT string_agg(table_name || '.' || column_name, ' ')
			FROM information_schema.columns WHERE table_schema = 'public' AND collation_name = 'C'`).Scan(&inBytes)
	}
	if err != nil || inBytes != "actor.name" {
		t.Errorf("the columns in byte order are %q (%v)", inBytes, err)
	}
}
