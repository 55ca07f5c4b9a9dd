package query

import "testing"

func TestARepeatedPartOfARuleIsBoundOnceAndMeansTheSame(t *testing.T) {
	// The second use of the part is under a negation, which must deny if the part has met an unusable claim.
	const part = `{"or": [["id", "=", 1], ["org", "=", {"auth": "org"}]]}`
	const exists = `{"exists": {"from": "t", "on": {"id": "org"}, "where": ` + part + `}}`
	for _, rule := range []string{
		`{"and": [` + part + `, {"not": ` + exists + `}]}`,
		`{"or": [{"not": ` + part + `}, ` + exists + `, ` + part + `]}`,
	} {
		rules, err := parseReadRule(rule)
		if err != nil {
			t.Fatal(err)
		}
		table := claimSchema.Table("t")
		for _, token := range []string{`{"org": 7}`, `{"org": "seven"}`, `{}`} {
			claims := parseClaims(t, token)
			user := NewCompiler(claimSchema, rules).For(claims)
			if got, want := user.binder().bindRule(rules.read[table.ID]), rules.Read(table, claims); !sameCond(got, want) {
				t.Errorf("%s with %s binds otherwise when its repeat is reused", rule, token)
			}
			if len(user.repeats) != 1 {
				t.Errorf("%s has %d repeated parts, want 1", rule, len(user.repeats))
			}
		}
	}
}
