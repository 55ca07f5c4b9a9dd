//go:build knownbugs

package e2e

import "testing"

func TestADumpWithoutATablesRowsIsNoticedThoughTheAppInsertsDuringItsRestore(t *testing.T) {
	restoreKind{backUp: dumpWith + "--exclude-table-data 'folder*'", holdsAll: "public.folder",
		restore: freeSlots + afresh + `pg_restore -d "$APP" --section pre-data --section data dump &&
			psql "$APP" -c 'INSERT INTO folder DEFAULT VALUES' && pg_restore -d "$APP" --section post-data dump`}.test(t)
}
