package main

import (
	"strings"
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

func TestAReportHasTheCommandWithoutLocalPathsOrSecrets(t *testing.T) {
	command := observeCommand()
	err := command.ParseFlags(strings.Fields(`--workload /home/ann/longview --scale 0.1 --strict --json /tmp/a.json
		--secret hush --upstream postgres://ann:hush@db/app --rate delete=3000 --scenario absence,hostile`))
	const want = "observe --workload=longview --scale=0.1 --strict --upstream=postgres://ann:xxxxx@db/app " +
		"--rate=delete=3000 --scenario=absence --scenario=hostile"
	if got := commandLine(command); err != nil || got != want {
		t.Errorf("got %q, %v", got, err)
	}
}
