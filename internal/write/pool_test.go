package write

import "testing"

// The last verdict of a saved write is what its user is charged for.
func TestAnAttemptThatWaitsForAVerdictIsOneTransaction(t *testing.T) {
	f := newFixture(t)
	f.exec("CREATE TABLE public.paused (n int)")
	p, err := newPool(f.url, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	for _, verdict := range []string{verdictLifted, verdictOK} {
		r := p.run(t.Context(), attempt{statements: []statement{
			{sql: "INSERT INTO public.paused VALUES (1)"},
			{sql: "BEGIN"},
			{sql: "SELECT levada.expect($1)", decide: func(string) []byte {
				if r := p.runBeside(t.Context(), attempt{statements: []statement{{sql: "SELECT count(*) FROM public.paused"}}}); r.verdict != "0" {
					t.Errorf("during the wait, another transaction got %+v", r)
				}
				return []byte(verdict)
			}},
			{sql: "SELECT 'last'"},
		}})
		if saved := r.err == nil && r.verdict == "last"; saved != (verdict == verdictOK) || !saved && r.failed != 2 {
			t.Errorf("the verdict %s gave %+v", verdict, r)
		}
	}
	f.want("SELECT count(*) FROM public.paused", "1")
}
