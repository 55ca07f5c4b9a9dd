package changelog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARetiredStageIsKeptOnlyWhileItsPartsAreFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := stages{dir: t.TempDir()}
		defer all.close()
		s, err := all.begin(1)
		if err == nil {
			err = s.add(&batch{encoded: []byte("part")})
		}
		if err != nil {
			t.Fatal(err)
		}
		s.span(0, 1)
		all.retire(1)
		for range 5 {
			if time.Sleep(stageMemory * 3 / 4); all.get(1) == nil {
				t.Fatal("it was dropped while a node fetched it")
			}
			s.span(0, 1)
		}
		for range 2 {
			time.Sleep(stageMemory * 3 / 4)
			s.span(1, 1) // a node that has every part
		}
		if all.get(1) != nil {
			t.Error("it was kept though no part was fetched")
		}
	})
}
