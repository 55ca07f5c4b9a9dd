package write

import "testing"

func TestAnEarlierReleaseLeavesALaterOnesFunctionsAlone(t *testing.T) {
	f := newFixture(t)
	_, err := f.conn.Exec(t.Context(), "UPDATE levada.meta SET version = 1000000; COMMENT ON FUNCTION levada.claim IS 'later'")
	if err == nil {
		err = Install(t.Context(), f.url)
	}
	var stamp string
	if err == nil {
		err = f.conn.QueryRow(t.Context(), "SELECT obj_description('levada.claim'::regproc, 'pg_proc')").Scan(&stamp)
	}
	if err != nil || stamp != "later" {
		t.Errorf("the functions are stamped %q: %v", stamp, err)
	}
}
