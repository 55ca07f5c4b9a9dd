package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestCoresAreSharedByWeightAndNeverTwice(t *testing.T) {
	for cores, want := range map[string]string{
		"5":         "5",
		"0-1":       "0,1",
		"0-2":       "0,1,2",
		"2-3,8,10":  "2,3 8,10",
		"0-6":       "0,1,2,3 4,5,6",
		"0-5,10-15": "0,1,2,3,4,5 10,11,12,13 14,15",
	} {
		var got []string
		for _, share := range divide(parseCores(cores), []int{3, 2, 1, 0}) {
			got = append(got, formatCores(share))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s are shared as %q, want %q", cores, got, want)
		}
	}
}

func TestEveryStageRunsAndAFailureComesLast(t *testing.T) {
	t.Chdir(t.TempDir())
	const makefile = "bad:\n\t@echo the reason; exit 1\ngood:\n\t@echo fine on $(CORES)\n"
	if err := os.WriteFile("Makefile", []byte(makefile), 0o644); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err := run(&out, allowedCores()[:1], []string{"bad:1", "good:1"})
	if err == nil || err.Error() != "FAILED: bad" {
		t.Errorf("the error is %v", err)
	}
	if !regexp.MustCompile(`(?s)fine on 1\n.*bad +\d+s .*FAILED\ngood +\d+s .*passed\n.*the reason`).MatchString(out.String()) {
		t.Errorf("the output is:\n%s", &out)
	}
}
