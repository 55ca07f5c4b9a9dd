package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// An open writer keeps REINDEX CONCURRENTLY at the step where the table has both indexes. A tailer can look at the catalog
// just then: without the event trigger at any commit, and with it every five seconds.
func TestALookHalfwayThroughAReindexChangesNoSchema(t *testing.T) {
	eachRole(t, func(f *fixture, _ bool) {
		writer, reindexer := pgtest.Connect(f, f.url), pgtest.Connect(f, f.url)
		_, err := writer.Exec(f.ctx, "begin; lock table m in row exclusive mode")
		f.must(err)
		done := make(chan error, 1)
		go func() {
			_, err := reindexer.Exec(f.ctx, "reindex table concurrently m")
			done <- err
		}()
		f.awaitSQL("exists (select from pg_class where relname = 'm_pkey_ccnew')")
		f.exec("select levada.note()")
		f.catchUp()
		halfway := f.schema
		_, err = writer.Exec(f.ctx, "commit")
		f.must(err)
		f.must(<-done)
		f.exec("select levada.note()")
		f.verify()
		if f.schema.Number != 0 {
			f.Fatalf("REINDEX CONCURRENTLY made %d schemas; halfway, the primary key's column had keyed=%v",
				f.schema.Number, halfway.Table("m").Columns[0].Keyed)
		}
	})
}
