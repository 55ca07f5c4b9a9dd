// Package fault injures a cluster under load, and says what a run must then show.
//
// To add a fault, write a function that returns one, and name it in the table below. Each injury proves that it took
// effect, and that the nodes and the clients recovered in time. Any goroutine may use a Stage's methods, so injuries
// may overlap.
package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/report"
)

// recovery is how soon after an injury is undone every node and every client must be current again.
const recovery = 30 * time.Second

const (
	mixedName    = "mixed"
	migrateName  = "migrate"
	newEpochName = "new-epoch"
	wipeAllName  = "wipe-all-nodes"
)

var faults = map[string]fault{
	"kill-node":         {inject: killNode, touches: nodes},
	"pause-node":        {inject: pauseNode, touches: nodes, least: 8},
	"stall-node":        {inject: stallNode, touches: nodes, least: 14},
	slowMachineName:     {inject: slowMachine, touches: nodes, least: 20},
	stormName:           {inject: storm, touches: nodes, least: 20},
	"cut-node":          {inject: cutNode, touches: nodes, needs: apart | wires, least: 32},
	"cut-from-log":      {inject: cutFromLog, touches: nodes, needs: apart | wires, least: 14},
	"cut-from-postgres": {inject: cutFromPostgres, touches: nodes, needs: apart | postgresWires, least: 14},
	"wipe-node":         {inject: wipeNode, touches: nodes, least: 4},
	wipeAllName:         {inject: wipeAllNodes, touches: nodes, least: 8},
	"rolling-restart":   {inject: rollingRestart, touches: nodes},
	"stale-disk":        {inject: staleDisk, touches: nodes, least: 6},
	"corrupt-disk":      {inject: corruptDisk, touches: nodes, least: 9},
	"full-disk":         {inject: fullDisk, touches: nodes | log, needs: smallDisks, least: 60},
	"kill-tailer":       {inject: killTailer, touches: tailers, needs: apart | spareTailer, least: 8},
	"pause-tailer":      {inject: pauseTailer, touches: tailers, needs: apart | spareTailer, least: 8},
	"kill-log":          {inject: killLog, touches: log, needs: apart | threeLogs, least: 20},
	"pause-log":         {inject: pauseLog, touches: log, needs: apart | threeLogs, least: 30},
	"pause-log-machine": {
		inject: pauseLogMachine, touches: log | tailers, needs: apart | threeLogs | spareTailer, least: 45,
	},
	"wipe-log":          {inject: wipeLog, touches: log, needs: apart, least: 10},
	"kill-records":      {inject: killRecords, touches: records | nodes, needs: apart | recordUsers, least: 14},
	"wipe-records":      {inject: wipeRecords, touches: records | nodes, needs: apart | recordUsers, least: 14},
	"restart-postgres":  {inject: restartPostgres, touches: postgres, least: 12},
	"failover-postgres": {inject: failOverPostgres, touches: postgres, needs: standby, least: 12},
	"lose-slot":         {inject: loseSlot, touches: postgres, least: 8},
	busyPostgresName:    {inject: busyPostgres, touches: postgres, least: 50},
	writeOutageName:     {inject: writeOutage, touches: postgres, least: 60},
	newEpochName:        {inject: endEpoch, touches: postgres, least: 8},
	migrateName:         {inject: migrate, touches: schema, least: 60},
	"slow-clients":      {inject: slowClients, needs: slowReaders, least: 20, proof: onlyTheSlowWaited},
	"bad-links":         {inject: badLinks, touches: nodes, needs: apart | wires, least: 16},
	"power-cut":         {inject: powerCut, touches: nodes | log | tailers, needs: apart | threeLogs, least: 20},
	"replace-machine": {
		inject: replaceMachine, touches: nodes | log | tailers, needs: apart | threeLogs | spareTailer, least: 20,
	},
	migrateName + "-no-trigger": {inject: migrate, touches: schema, needs: noTrigger, least: 60},
	"overload":                  {inject: overload, touches: nodes, least: 32},
}

// fault is one way to injure a cluster.
type fault struct {
	// inject has the Stage's span of time. It marks each injury with Stage.Injure, and leaves every process running.
	inject  func(context.Context, *Stage) error
	touches tier
	needs   need
	least   int                        // seconds of load
	proof   func(*report.Report) error // of what no single injury shows; may be nil
}

// tier is a set of the cluster's parts. No two faults act on one at the same time.
type tier uint8

const (
	nodes tier = 1 << iota
	tailers
	log
	records
	postgres
	schema
	tierCount = iota
)

// Names lists the faults.
func Names() []string { return append(slices.Sorted(maps.Keys(faults)), mixedName) }

// Script is the faults of one run, with what they need of the cluster. Its methods are called in the order Prepare,
// Play, Close and Judge, from one goroutine at a time.
type Script struct {
	faults []fault
	mixed  bool
	laps   bool // some of its faults overlap
	rig    rig
	ledger ledger
}

// New takes the name of a fault, or several with commas, which then share the measured seconds in turn. Faults
// that are joined by a plus have their turn together. For a fault that mounts disks it may start the whole program
// again, so nothing may have been begun before it.
func New(names string) (*Script, error) {
	s := &Script{mixed: names == mixedName, laps: names == mixedName || strings.Contains(names, "+")}
	list := strings.Split(names, ",")
	if s.mixed {
		list = mixable()
	}
	for _, name := range list {
		f, err := together(strings.Split(name, "+"))
		if err != nil {
			return nil, err
		}
		s.faults, s.rig.needs = append(s.faults, f), s.rig.needs|f.needs
	}
	if s.rig.needs&smallDisks != 0 {
		getToMount()
	}
	return s, nil
}

// leastSeconds is how long the load must last.
func (s *Script) leastSeconds() (seconds int) {
	if s.mixed {
		return leastMixed
	}
	for _, f := range s.faults {
		seconds += f.least
	}
	return seconds
}

// inTurn gives each fault the time that it needs, and an equal part of what is left over.
func (s *Script) inTurn(ctx context.Context, stage *Stage) error {
	spare := (stage.length - time.Duration(s.leastSeconds())*time.Second) / time.Duration(len(s.faults))
	for i, f := range s.faults {
		turn := stage.next(time.Duration(f.least)*time.Second + spare)
		turn.last = i == len(s.faults)-1
		if err := f.inject(ctx, turn); err != nil {
			return err
		}
		if err := turn.At(ctx, 1); err != nil {
			return err
		}
	}
	return nil
}

// Judge returns what is wrong with the report of a run that had these faults.
func (s *Script) Judge(r *report.Report) []string {
	if r.Failure == nil {
		return []string{"the fault did not happen"}
	}
	problems := s.ledger.problems
	if s.rig.frozeLong.Load() && r.Check != nil && r.Check.ByPromise[verdict.GraceEnds] > 0 {
		problems = append(problems, "a node was frozen for over a second at a time, as so light a load calls for")
	}
	for i, injury := range s.ledger.sorted() {
		w := r.Failure.Windows[i]
		if s.laps {
			w = widen(withResyncs(w, r.Failure.Windows), r.Failure.Windows)
		}
		if injury.proof != nil {
			if err := injury.proof(w); err != nil {
				problems = append(problems, fmt.Sprintf("%q did not go as it must: %v", w.Name, err))
			}
		}
		if took := w.RecoveredS - w.UndoneS; took > recovery.Seconds() {
			problems = append(problems,
				fmt.Sprintf("recovery from %q took %.1f s, and may take %v", w.Name, took, recovery))
		}
	}
	for _, f := range s.faults {
		if f.proof != nil {
			if err := f.proof(r); err != nil {
				problems = append(problems, err.Error())
			}
		}
	}
	return problems
}

// A proof says why an injury's window does not show that it took effect, or returns nil.
type proof func(report.Window) error

func droppedClients(w report.Window) error {
	if w.Clients == 0 {
		return errors.New("no client lost its node")
	}
	return nil
}

func droppedNobody(w report.Window) error {
	if w.Clients > 0 {
		return fmt.Errorf("%d clients were disconnected instead of being handed over", w.Clients)
	}
	return nil
}

func stalledClients(w report.Window) error {
	if w.StallS < 1 {
		return errors.New("no commit was a second late")
	}
	return nil
}
