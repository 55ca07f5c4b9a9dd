package protocol

import "testing"

func TestOnlyAPatchOfOthersCommitsAnswersNothing(t *testing.T) {
	for want, patches := range map[bool][]Patch{
		false: {{FromVersion: 1 << 40, FromStep: 300, Version: 1 << 41, Digest: 0xffffffff, PutCount: 1, Puts: Items{1, 0}}},
		true:  {{First: true}, {Claims: true}, {Ledger: &Ledger{}}, {Version: 1 << 41, Queries: []QueryState{{ID: 1}}}},
	} {
		for _, p := range patches {
			if Answers(p.Append(nil)) != want {
				t.Errorf("%+v: want %v", p, want)
			}
		}
	}
}
