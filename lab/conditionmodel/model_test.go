package conditionmodel

import (
	"flag"
	"strings"
	"testing"
)

var (
	writes  = flag.Int("writes", 3, "in a history")
	retries = flag.Int("retries", 1, "in a history")
)

var apps = map[string]app{
	"a trigger raises the version":          {on: version, trigger: immediate, kinds: []kind{conditional, aside, plain, mutator}},
	"a deferred trigger raises the version": {on: version, trigger: deferred, kinds: []kind{conditional, plain}},
	"a trigger raises a new row's version":  {on: version, trigger: immediate, kinds: []kind{insert, conditional, plain}},
	"the app guesses what a trigger raises": {on: version, trigger: immediate, kinds: []kind{conditional, guessing, plain}},
	"a trigger tidies the text":             {on: text, trigger: immediate, tidies: true, kinds: []kind{conditional, aside, plain}},
	"the app raises the version":            {on: version, raises: true, kinds: []kind{conditional}},
	"the app raises a new row's version":    {on: version, raises: true, kinds: []kind{insert, conditional}},
	"there is no version":                   {on: text, kinds: []kind{conditional, aside, plain, mutator}},
}

func explore(a app, f flaw, writes, retries int) *search {
	s := &search{app: a, flaw: f, writes: writes, retries: retries, failures: 1, found: map[string][]string{}}
	s.explore()
	return s
}

func TestNoShortHistoryMisjudgesACondition(t *testing.T) {
	for name, a := range apps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := explore(a, noFlaw, *writes, *retries)
			t.Logf("%d histories", s.histories)
			for what, history := range s.found {
				t.Errorf("%s:\n%s", what, strings.Join(history, "\n"))
			}
		})
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for f, want := range map[flaw]struct{ app, what string }{
		valuesOnly:     {"the app raises the version", unsafe},
		plainVouches:   {"a deferred trigger raises the version", unsafe},
		anyStep:        {"a deferred trigger raises the version", unsafe},
		narrow:         {"a deferred trigger raises the version", needless},
		beforeDeferred: {"a deferred trigger raises the version", needless},
		standsAlone:    {"a trigger raises the version", needless},
		renames:        {"a trigger tidies the text", needless},
		shownOnly:      {"a trigger tidies the text", needless},
		guessCounts:    {"the app guesses what a trigger raises", unsafe},
	} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			history := explore(apps[want.app], f, 3, 0).found[want.what]
			if t.Log(strings.Join(history, "\n")); history == nil {
				t.Errorf("without it, no history shows that %s", want.what)
			}
		})
	}
}
