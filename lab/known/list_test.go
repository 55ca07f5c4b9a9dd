package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheListTheTestsAndThePageAgree(t *testing.T) {
	if _, err := readList(os.DirFS("../..")); err != nil {
		t.Error(err)
	}
}

func TestAWrongListIsRefused(t *testing.T) {
	for list, want := range map[string]string{
		"E1 e2e:TestIt cores=2 gib=3 it broke":         "<nil>",
		"E1 e2e:TestIt,TestGone it broke":              "has TestGone",
		"E1 gone.known.ts it broke":                    "does not exist",
		"E1 e2e it broke":                              "neither",
		"E1 e2e:TestIt":                                "want: ID",
		"E1 e2e:TestIt (":                              "missing closing )",
		"E1 e2e:TestIt broke\nE2 e2e:TestIt broke too": "E2 has a line in",
		"# nothing":                                    "E1 has a line in docs",
	} {
		_, err := readList(fstest.MapFS{
			listFile:               {Data: []byte(list)},
			"docs/known-issues.md": {Data: []byte("# Known issues\n\n- **E1** It breaks.\n")},
			"e2e/known_e1_test.go": {Data: []byte("package e2e\nfunc TestIt(t *testing.T) {}")},
		})
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", list, err, want)
		}
	}
}

func TestABugShowsOnlyIfItsTestFailsForItsReason(t *testing.T) {
	b, _ := parse("E1 e2e:TestIt lost \\d+ rows")
	failed := errors.New("exit status 1")
	for _, c := range []struct {
		output string
		err    error
		want   verdict
	}{
		{"lost 3 rows", failed, shows},
		{"lost 0 rows", nil, didNotShow},
		{"no Postgres", failed, otherFailure},
	} {
		got, _ := b.judge(c.output, c.err)
		if got != c.want {
			t.Errorf("%q and %v: got %q, want %q", c.output, c.err, got, c.want)
		}
		if err := outcome(map[verdict]int{shows: 1, got: 1}); (err != nil) != (c.want == otherFailure) {
			t.Errorf("%q: the command ends with %v", c.want, err)
		}
	}
}
