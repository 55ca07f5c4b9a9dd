package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// An open writer keeps REINDEX CONCURRENTLY at the step where the table has both indexes. A tailer can look at the catalog
// just then: without the event trigger at any commit, and with it every five seconds.
func TestALookHalfwayThroughAReindexChangesNoSchema(t *testing.T) {
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		writer, reindexer := pgtest.Connect(f, f.URL), pgtest.Connect(f, f.URL)
		_, err := writer.Exec(f.Ctx, "begin; lock table m in row exclusive mode")
		f.Must(err)
		done := make(chan error, 1)
		go func() {
			_, err := reindexer.Exec(f.Ctx, "reindex table concurrently m")
			done <- err
		}()
		f.AwaitSQL("exists (select from pg_class where relname = 'm_pkey_ccnew')")
		f.Exec("select levada.note()")
		f.CatchUp()
		halfway := f.Schema
		_, err = writer.Exec(f.Ctx, "commit")
		f.Must(err)
		f.Must(<-done)
		f.Exec("select levada.note()")
		f.Verify()
		if f.Schema.Number != 0 {
			f.Fatalf("REINDEX CONCURRENTLY made %d schemas; halfway, the primary key's column had keyed=%v",
				f.Schema.Number, halfway.Table("m").Columns[0].Keyed)
		}
	})
}
