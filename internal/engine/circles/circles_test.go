package circles

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

const (
	isMine   = `["person", "=", {"auth": "sub"}]`
	isMember = `{"exists": {"from": "member", "on": {"project": "project"}, "where": ` + isMine + `}}`
	byMember = `"task": {"read": ` + isMember + `}, `
)

// find returns a user's circles, as in "member.project 7". Person 1 is in projects 7 and 8, of which 8 is hidden.
// Person 2 is in twenty, and person 3 in one. Only person 1 has a login.
func find(t *testing.T, rules, claims string) string {
	schema := row.NewSchema([]*row.Table{
		row.Ledger(), storetest.IntTable("member", 2, []string{"person", "project", "hidden"}),
		storetest.IntTable("guest", 2, []string{"project", "person"}), storetest.IntTable("login", 1, []string{"person"}),
		storetest.IntTable("task", 1, []string{"id", "project", "org"}),
	})
	schema.Rules = json.RawMessage("{" + rules + "}")
	insert := func(table string, values ...int) row.Op {
		return storetest.IntOp(row.Insert, schema.Table(table), values...)
	}
	ops := []row.Op{insert("member", 1, 7, 0), insert("member", 1, 8, 1), insert("member", 3, 7, 0), insert("guest", 7, 1), insert("login", 1)}
	for project := range 20 {
		ops = append(ops, insert("member", 2, project, 0))
	}
	copy := storetest.Open(t, schema)
	tick, err := copy.Apply([]row.Transaction{{Version: 2, Ops: ops}})
	var token query.Values
	if err != nil || json.Unmarshal([]byte(claims), &token) != nil {
		t.Fatal(err, claims)
	}
	defer tick.Snapshot.Release()
	env := ivm.Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: 1000, MaxBytes: 1 << 20}
	defer env.Rows.Close()
	defer env.Rows.CheckEmpty()

	names := map[string]int{}
	for i := range 100 {
		names[string(schema.Table("task").Type(0).AppendJoinKey(nil, storetest.IntRow(i).Cell(0)))] = i
	}
	var found []string
	for _, c := range (&Finder{Compiler: compile.CompilerOf(schema, nil)}).Find(token, tick.Snapshot, env) {
		found = append(found, fmt.Sprint(c.Kind, " ", names[string(c.Value)]))
	}
	return strings.Join(found, ", ")
}

func TestCirclesAreTheValuesByWhichRulesGrantRows(t *testing.T) {
	const first, both = `{"sub": 1, "org": 5, "orgs": [5, 6]}`, "member.project 7, member.project 8"
	for name, test := range map[string]struct{ rules, claims, want string }{
		"a membership":            {byMember + `"member": {"read": ` + isMine + `}`, first, both},
		"one that guards itself":  {byMember + `"member": {"read": ` + isMember + `}`, first, both},
		"a claim":                 {`"task": {"read": ["org", "=", {"auth": "org"}]}`, first, "org 5"},
		"a list of claims":        {`"task": {"read": ["org", "in", {"auth": "orgs"}]}`, first, "orgs 5, orgs 6"},
		"a claim that is missing": {`"task": {"read": ["org", "=", {"auth": "org"}]}`, `{"sub": 1}`, ""},
		"no tenants":              {`"task": {"read": true}, "member": {"read": ` + isMine + `}`, first, ""},
		"a ban":                   {`"task": {"read": {"not": ` + isMember + `}}, "member": {"read": true}`, first, ""},
		"too many to matter":      {byMember + `"member": {"read": true}`, `{"sub": 2}`, ""},
		"no index by the user": {`"guest": {"read": true}, "task": {"read": {"exists": {"from": "guest", "on": {"project": "project"},
			"where": ` + isMine + `}}}`, first, ""},
	} {
		t.Run(name, func(t *testing.T) {
			if got := find(t, test.rules, test.claims); got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}

func TestCirclesComeOnlyFromWhatTheUserMayRead(t *testing.T) {
	const (
		byHidden = `"task": {"read": {"exists": {"from": "member", "on": {"hidden": "org"}, "where": ` + isMine + `}}}, `
		session  = byMember + `"member": {"read": true}, "login": {"session": {"while": ` + isMine + `}}`
	)
	for name, test := range map[string]struct{ rules, claims, want string }{
		"a closed table":  {byMember + `"member": {}`, `{"sub": 1}`, ""},
		"a hidden row":    {byMember + `"member": {"read": ["hidden", "=", 0]}`, `{"sub": 1}`, "member.project 7"},
		"a plain column":  {byHidden + `"member": {"read": true}`, `{"sub": 1}`, "member.hidden 0, member.hidden 1"},
		"a secret column": {byHidden + `"member": {"read": true, "secret": ["hidden"]}`, `{"sub": 1}`, ""},
		"a session":       {session, `{"sub": 1}`, "member.project 7, member.project 8"},
		"no session":      {session, `{"sub": 3}`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			if got := find(t, test.rules, test.claims); got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}
