package row

import "testing"

// Postgres would read each of these as a value that it prints otherwise, so comparing the text would miss that value.
func TestAValueThatPostgresPrintsOtherwiseCannotBeComparedWith(t *testing.T) {
	for name, texts := range map[string][]string{
		"inet":      {"10.0.0.1/32", "010.0.0.1", "10.0.0.1/08", "2001:DB8::1", "2001:db8:0:0:0:0:0:1", "::102:304", "::ffff:102:304"},
		"cidr":      {"10.0.0.1", "10/8"},
		"macaddr":   {"08-00-2b-01-02-03", "08:00:2B:01:02:03"},
		"varbit":    {"x1f", "b01"},
		"oid":       {"01", "-1"},
		"int4range": {"[1,5]", "(0,6)", "[1,1)", "[01,6)", "[,6)", "[1, 6)", "EMPTY", "[-0,6)"},
		"daterange": {"[2026-1-1,)", "[2026-01-01,2026-01-01)", "[2026-01-01,2026-01-31]"},
		"timetz":    {"09:00+02", "09:00:00.50+02", "09:00:00-00", "09:00:00+02:00", "09:00:00Z", "09:00:00"},
		"char":      {"ab", "é", `\101`},
		"money":     {"5", "$5", "$5.0", "$1234.50", "$05.00", "-$0.00", "($1.00)", "1,00 €"},
		"pg_lsn":    {"0/0a", "00/1"},
		"interval":  {"", "P1D", "1.5 days", "1 day ago", "1:2", "1 week", "1 day 25"},
	} {
		of := Type{Kind: Other, Name: name, Compares: ComparisonsOf(name)}
		for _, text := range texts {
			if of.CheckSpelling(append(Cell{}, text...)) == nil {
				t.Errorf("the %s %q is accepted", name, text)
			}
		}
	}
}

func TestEveryDateRangeThatPostgresPrintsCanBeComparedWith(t *testing.T) {
	of := Type{Kind: Other, Name: "daterange", Compares: ByEquality}
	for text, printed := range map[string]bool{
		"empty": true, "(,)": true, "[2020-01-01,10000-01-01)": true, "[2020-01-01,infinity]": true, "[2020-01-01,infinity)": true,
		"(-infinity,2020-01-01)": true, "[-infinity,)": true, "[infinity,infinity]": true, `["0044-03-15 BC",2020-01-01)`: true,
		"": false, "[,)": false, "(,]": false, "(2020-01-01,)": false, "[02020-01-01,)": false, "[0044-03-15 BC,)": false,
		"[infinity,infinity)": false, "(infinity,infinity]": false,
	} {
		if err := of.CheckSpelling(append(Cell{}, text...)); (err == nil) != printed {
			t.Errorf("%q: %v", text, err)
		}
	}
}
