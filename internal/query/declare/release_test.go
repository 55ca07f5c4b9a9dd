package declare

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"
)

func named(name, fields string) map[string]json.RawMessage {
	return map[string]json.RawMessage{name: jsonOf("{'from': 't', " + fields + "}")}
}

func TestAnEditIsAWithdrawalUnlessItKeepsEveryInstance(t *testing.T) {
	const optional, related = `{'optional': ['b', '=', $y]}`, `'related': {'u': {'from': 'u', 'on': {'t': 'id'}`
	otherParams := []int{3, 4, 5, 6, 8}
	for i, c := range []struct {
		narrow, wide string
	}{
		{`'limit': 10`, `'limit': 20`},
		{`'limit': 10`, `'where': true`},
		{`'limit': 10`, `'limit': 10, 'paged': true`},
		{`'where': ['a', '=', '1']`, `'where': ['a', '=', $x]`},
		{`'where': ['a', '=', {'auth': 'sub'}]`, `'where': ['a', '=', $x]`},
		{`'where': ['a', '=', $x]`, `'where': {'and': [['a', '=', $z], ` + optional + `]}`},
		{`'where': ['b', '=', $x]`, `'where': ` + optional},
		{`'where': {'not': {'and': [['a', '=', $x], ['b', '=', $x]]}}`, `'where': {'not': {'and': [['a', '=', $x], ` + optional + `]}}`},
		{`'where': {'and': [['a', '=', $x], ['b', '=', $x]]}`, `'where': {'and': [['b', '=', $y], ['a', '=', $x]]}`},
		{`'where': ['a', 'in', {'param': 'x', 'max': 2}]`, `'where': ['a', 'in', {'param': 'x', 'max': 3}]`},
		{`'where': ['a', 'in', {'param': 'x', 'max': 2}]`, `'where': ['a', 'in', $x]`},
		{`'order': [['a', 'asc']]`, `'orders': [[['a', 'asc']], [['b', 'asc']]]`},
		{related + `, 'limit': 1}}`, related + `}}`},
	} {
		changes, err := Release{}.Plan(named("q", c.narrow), nil, named("other", c.wide), time.Now())
		if err != nil || len(changes.Kept) != 1 {
			t.Errorf("%s to %s under another name gave %v, %v", c.narrow, c.wide, changes, err)
		}
		// The former one is needed only by a URL that has other params.
		changes, err = Release{}.Plan(named("q", c.narrow), nil, named("q", c.wide), time.Now())
		if err != nil || (changes.Kept != nil) != slices.Contains(otherParams, i) {
			t.Errorf("%s to %s gave %v, %v", c.narrow, c.wide, changes, err)
		}
		_, err = Release{}.Plan(named("q", c.wide), nil, named("q", c.narrow), time.Now())
		if names, _ := errors.AsType[Undecided](err); !slices.Equal(names, Undecided{"q"}) {
			t.Errorf("%s to %s gave %v", c.wide, c.narrow, err)
		}
	}
}

func TestAKeptQuerysDateChangesOnlyIfItsLabelIsGiven(t *testing.T) {
	now := time.Unix(1000, 0)
	one, two, three := named("q", `'select': ['a']`), named("q", `'select': ['b']`), named("q", `'select': ['c']`)
	plan := func(r Release, inForce map[string]json.RawMessage, kept []Kept, next map[string]json.RawMessage, dates ...int64) []Kept {
		t.Helper()
		c, err := r.Plan(inForce, kept, next, now)
		if err != nil || !slices.EqualFunc(c.Kept, dates, func(k Kept, date int64) bool { return k.Until == date }) {
			t.Fatalf("%+v kept %v, not until %v: %v", r, c.Kept, dates, err)
		}
		return c.Kept
	}
	kept := plan(Release{KeepUntil: time.Unix(2000, 0)}, one, nil, two, 2000)
	plan(Release{KeepUntil: time.Unix(1, 0)}, two, kept, two, 2000)
	plan(Release{Withdraw: []string{"q"}}, two, kept, three, 2000)
	if c, _ := (Release{Withdraw: []string{"q"}}).Plan(two, kept, two, now); !slices.Equal(c.Missed, []string{"q"}) || len(c.Spared) != 1 {
		t.Errorf("a name that withdraws nothing gave %+v", c)
	}
	plan(Release{Withdraw: []string{kept[0].Label}}, two, kept, two)
	plan(Release{KeepUntil: time.Unix(1500, 0), Redate: []string{kept[0].Label}}, two, kept, two, 1500)
	kept = plan(Release{KeepUntil: time.Unix(3000, 0)}, two, kept, three, 2000, 3000)
	plan(Release{Withdraw: []string{"q"}}, three, kept, one, 3000) // which is in force again
	plan(Release{WithdrawAll: true}, three, kept, nil)
	if _, err := (Release{KeepUntil: now}).Plan(one, nil, two, now); err == nil {
		t.Error("a query was kept until a date that has passed")
	}
}

func TestAFormerNameIsWithdrawnWithItsQuery(t *testing.T) {
	now, former, renamed := time.Now(), named("a", `'limit': 1`), named("b", `'limit': 1`)
	first, _ := Release{}.Plan(former, nil, renamed, now)
	if c, err := (Release{Withdraw: []string{"b"}}).Plan(renamed, first.Kept, nil, now); err != nil || c.Kept != nil {
		t.Errorf("after its new name was withdrawn, %v are kept: %v", c.Kept, err)
	}
	second, _ := Release{KeepUntil: now.Add(time.Hour)}.Plan(renamed, first.Kept, nil, now)
	if c, err := (Release{Withdraw: []string{second.Dated[0].Label}}).Plan(nil, second.Kept, nil, now); err != nil || c.Kept != nil {
		t.Errorf("after its label was withdrawn, %v are kept: %v", c.Kept, err)
	}
}

func TestAQueryThatWasKeptByADateOutlastsOneThatCoversIt(t *testing.T) {
	now, narrow, wide := time.Now(), named("a", `'limit': 1`), named("b", `'limit': 9`)
	first, _ := Release{KeepUntil: now.Add(time.Hour)}.Plan(narrow, nil, wide, now)
	c, err := Release{Withdraw: []string{"b"}}.Plan(wide, first.Kept, nil, now)
	if err != nil || len(c.Kept) != 1 || len(c.Spared) != 1 {
		t.Errorf("%v are kept, and the operator is told of %v: %v", c.Kept, c.Spared, err)
	}
}
