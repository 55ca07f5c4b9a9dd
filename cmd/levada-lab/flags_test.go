package main

import (
	"testing"

	"github.com/levada-sync/levada/lab/report"
)

func TestStrictFailsARunThatMissedABound(t *testing.T) {
	missed := &report.Report{Passed: true, Missed: []string{"first load, p99 ms: 1200 against 1000"}}
	if err := (&reportFlags{}).publish(missed); err != nil {
		t.Errorf("without --strict: %v", err)
	}
	if (&reportFlags{strict: true}).publish(missed) == nil {
		t.Error("with --strict, a missed bound did not fail the run")
	}
	if err := (&reportFlags{strict: true}).publish(&report.Report{Passed: true}); err != nil {
		t.Errorf("with --strict and nothing missed: %v", err)
	}
}
