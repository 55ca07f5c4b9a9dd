package row

import "testing"

// Postgres would read each of these as a value that it prints otherwise, so comparing the text would miss that value.
func TestAValueThatPostgresPrintsOtherwiseCannotBeComparedWith(t *testing.T) {
	for name, texts := range map[string][]string{
		"inet":     {"10.0.0.1/32", "010.0.0.1", "10.0.0.1/08", "2001:DB8::1", "2001:db8:0:0:0:0:0:1", "::102:304", "::ffff:102:304"},
		"cidr":     {"10.0.0.1", "10/8"},
		"macaddr":  {"08-00-2b-01-02-03", "08:00:2B:01:02:03"},
		"varbit":   {"x1f", "b01"},
		"oid":      {"01", "-1"},
		"pg_lsn":   {"0/0a", "00/1"},
		"interval": {"", "P1D", "1.5 days", "1 day ago", "1:2", "1 week", "1 day 25"},
	} {
		of := Type{Kind: Other, Name: name, Compares: ComparisonsOf(name)}
		for _, text := range texts {
			if of.CheckSpelling(append(Cell{}, text...)) == nil {
				t.Errorf("the %s %q is accepted", name, text)
			}
		}
	}
}
