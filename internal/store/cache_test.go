package store

import (
	"testing"
	"time"
)

func TestACopyThatKeepsBeingEvictedIsSeldomRecalled(t *testing.T) {
	var gate recallGate
	now, recalls := time.Unix(0, 0), 0
	for end := now.Add(24 * time.Hour); now.Before(end); now = now.Add(adaptEvery) {
		if gate.opens(now) {
			gate.last = now
			recalls++
		}
	}
	if recalls < 24 || recalls > 35 {
		t.Errorf("%d recalls in a day", recalls)
	}
	gate.last = now.Add(24 * time.Hour)
	if !gate.opens(gate.last.Add(24*time.Hour)) || gate.gap != leastRecallGap {
		t.Errorf("after a quiet day the gap is %v", gate.gap)
	}
}
