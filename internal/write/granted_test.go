package write

import "testing"

// Each note copies the setting that it joins, so one setting for all would take time by the square of a write's rows.
func TestTheRowsThatAWriteReliesOnAreNotedInShortPages(t *testing.T) {
	f := newFixture(t)
	f.exec("BEGIN; SELECT count(levada.rely('0', jsonb_build_object('n', n, 'body', repeat('x', 1000)))) FROM generate_series(1, 1000) n")
	f.want("SELECT count(DISTINCT packed->'n') FROM levada.relied('0') packed", "1000")
	f.want("SELECT max(length(current_setting('levada.relied_0_' || page, true))) < 150000 FROM generate_series(1, 1000) page", "true")
	f.exec("COMMIT")
	f.want("SELECT count(*) FROM levada.relied('0')", "0")
}
