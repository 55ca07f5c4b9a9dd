package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/inspect"
)

func TestStatusSaysWhenTheLogStoresNothing(t *testing.T) {
	wants := map[time.Duration]string{time.Second: "All is well", time.Minute: "stored nothing for 1m0s"}
	for idle, want := range wants {
		s := &Status{Slot: &inspect.Slot{Owner: "a"}, Stream: &changelog.Stream{Idle: idle}}
		s.judgeSources(nil, nil)
		if !strings.Contains(s.String(), want) {
			t.Errorf("idle for %v:\n%s", idle, s)
		}
	}
}

func TestStatusCountsHeldWritesAndOlderClientsOfAllNodes(t *testing.T) {
	s := &Status{Nodes: []NodeStatus{{}}}
	if strings.Contains(s.String(), "held") {
		t.Error(s)
	}
	s.Nodes = []NodeStatus{{Latest: Point{"writes_held": 2}}, {Latest: Point{"writes_held": 3}}}
	for _, want := range []string{"started: 5;", "All is well"} {
		if !strings.Contains(s.String(), want) {
			t.Errorf("it lacks %q:\n%s", want, s)
		}
	}
}
