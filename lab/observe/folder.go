package observe

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/part"
)

// The contents of a run's folder.
const (
	captureDir     = "capture"
	historiesDir   = "histories"
	rulesFile      = "rules.json"
	hindrancesFile = "hindrances.json"
)

func saveHindrances(dir string, faults []part.Fault) error {
	var all []check.Hindrance
	for _, f := range faults {
		h := check.Hindrance{From: time.UnixMicro(int64(f.From)), To: time.UnixMicro(int64(f.To))}
		if f.Hinders != part.AnyNode {
			h.Addr = f.Hinders
		}
		if f.Hinders != "" {
			all = append(all, h)
		}
	}
	text, err := json.Marshal(all)
	return errors.Join(err, os.WriteFile(filepath.Join(dir, hindrancesFile), text, 0o644))
}

// Check runs the checker on a run's folder. The database at replay must hold the app's rows as they were when the run
// began, and is left with those of its end.
func Check(ctx context.Context, dir, replay string, states int, seed uint64) (*check.Result, error) {
	config := check.Config{
		Capture: filepath.Join(dir, captureDir), Histories: filepath.Join(dir, historiesDir),
		Replay: replay, MaxStates: states, Seed: seed,
	}
	read := func(name string, into any) error {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		return json.Unmarshal(text, into)
	}
	if err := errors.Join(read(rulesFile, &config.Rules), read(hindrancesFile, &config.Hindrances)); err != nil {
		return nil, fmt.Errorf("%s is not the folder of a finished run: %w", dir, err)
	}
	slog.Info("checking the full clients' histories against SQL")
	return check.Run(ctx, config)
}
