package observe

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// The contents of a run's folder.
const (
	captureDir      = "capture"
	historiesDir    = "histories"
	rulesFile       = "rules.json"
	observationFile = "observation.gob"
)

// save leaves out the secret.
func (o Observation) save(dir string) error {
	plan := *o.Plan
	plan.Secret, o.Plan = "", &plan
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(o)
	return errors.Join(err, os.WriteFile(filepath.Join(dir, observationFile), data.Bytes(), 0o600))
}

// Read returns what Run observed, from its folder.
func Read(dir string) (*Observation, error) {
	data, err := os.ReadFile(filepath.Join(dir, observationFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not the folder of a finished run: %w", dir, err)
	}
	seen := &Observation{Tally: measure.NewTally()}
	return seen, gob.NewDecoder(bytes.NewReader(data)).Decode(seen)
}

// Check runs the checker on the run's folder, and settles the samples that were in doubt. The database at replay must
// hold the app's rows as they were when the run began, and is left with those of its end.
func (o *Observation) Check(ctx context.Context, dir, replay string, states int) (*verdict.Result, error) {
	rules, err := os.ReadFile(filepath.Join(dir, rulesFile))
	if err != nil {
		return nil, err
	}
	config := check.Config{
		Capture: filepath.Join(dir, captureDir), Histories: filepath.Join(dir, historiesDir), Rules: rules,
		ByteOrder: o.ByteOrder, Hindrances: o.Hindrances, Replay: replay, MaxStates: states, Seed: uint64(o.Plan.Seed),
		RowID: func(table string, key []byte) uint64 { return uint64(part.NewRowID(part.TableID(table), key)) },
	}
	for _, d := range o.Tally.Doubts {
		config.Doubts = append(config.Doubts, check.Doubt{
			Commit: d.Commit, Patch: d.Patch, Claims: d.Claims, Queries: d.Queries, Access: d.Access, RuleOnly: d.RuleOnly,
			Rows: d.Rows,
		})
	}
	slog.Info("checking histories and snapshots against SQL")
	result, err := check.Run(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("the checker could not finish: %w", err)
	}
	o.Tally.Settle(result.LetIn)
	for _, micros := range result.LackedRowsAt {
		o.Tally.Add(measure.NeverArrived, measure.Time(micros), 1)
	}
	return result, nil
}
