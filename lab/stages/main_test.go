package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestAStageWaitsForAllItsCoresAndSharesNone(t *testing.T) {
	a, b, c, d := &stage{target: "a", needs: 3}, &stage{target: "b", needs: 4}, &stage{target: "c", needs: 2},
		&stage{target: "d", needs: 3}
	p := pool{free: parseCores("0-3,8,10"), waiting: []*stage{a, b, c, d}}
	admits := func(want string) {
		t.Helper()
		var got []string
		for _, s := range p.admit() {
			got = append(got, s.target+":"+formatCores(s.cores))
		}
		if strings.Join(got, " ") != want {
			t.Fatalf("%q began, want %q", got, want)
		}
	}
	admits("a:0,1,2 c:3,8")
	p.release(a)
	admits("b:0,1,2,10")
	p.release(c)
	admits("")
	p.release(b)
	admits("d:0,1,2")
}

func TestEveryStageRunsAndAFailureComesLast(t *testing.T) {
	t.Chdir(t.TempDir())
	const makefile = "bad:\n\t@echo the reason; exit 1\ngood:\n\t@echo fine on $(CORES)\n"
	if err := os.WriteFile("Makefile", []byte(makefile), 0o644); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err := run(t.Context(), &out, allowedCores()[:1], []string{"bad:1", "good:4"})
	if err == nil || err.Error() != "FAILED: bad" {
		t.Errorf("the error is %v", err)
	}
	if !regexp.MustCompile(`(?s)fine on 1\n.*bad .* \d+s .*FAILED\ngood .* \d+s .*passed\n.*the reason`).MatchString(out.String()) {
		t.Errorf("the output is:\n%s", &out)
	}
}
