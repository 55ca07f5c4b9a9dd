package fault

import (
	"context"
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/lab/measure"
)

const (
	cuePatience = 5 * time.Second
	// An injury follows its cue by a time between these, as likely in one decade as in another: so it meets a
	// migration's transaction, the moment before a tailer notices that, and the fill.
	soonestCued, latestCued = 10 * time.Millisecond, time.Second
)

// amidMigrations repeats a fault of Postgres through the span, each time just after a migration has begun.
func (f fault) amidMigrations(ctx context.Context, s *Stage) (err error) {
	s.cued = true
	if f.needs&standby != 0 { // it can happen only once, so the seed says when
		err = s.At(ctx, 0.7*s.random.Float64())
	}
	span := time.Duration(max(f.least, mixedSpan)) * time.Second
	for end := s.start.Add(s.length); err == nil && s.clock.Until(end) > span; {
		turn := s.next(span)
		err = errors.Join(f.inject(ctx, turn), turn.At(ctx, 1))
	}
	return err
}

func (s *Stage) awaitCue(ctx context.Context) {
	for seen, began := s.cues.Load(), time.Now(); s.cues.Load() == seen && time.Since(began) < cuePatience; {
		measure.Sleep(ctx, time.Millisecond)
	}
	factor := math.Pow(float64(latestCued/soonestCued), s.random.Float64())
	measure.Sleep(ctx, time.Duration(factor*float64(soonestCued)))
}

// upset marks the time until its result is called as one in which Postgres may fail anything.
func (s *Stage) upset() (over func()) {
	s.upsets.Add(1)
	return func() { s.upsets.Add(1) }
}

// insist tries again what has met a fault of Postgres, or lost a deadlock, as a migration tool would.
func (s *Stage) insist(ctx context.Context, do func() error) error {
	for {
		if err := until(ctx, "Postgres was back", func() bool { return s.upsets.Load()%2 == 0 }); err != nil {
			return err
		}
		before := s.upsets.Load()
		if err := pastDeadlocks(do); err == nil || before%2 == 0 && s.upsets.Load() == before {
			return err
		}
	}
}

func pastDeadlocks(do func() error) error {
	for {
		const deadlock = "40P01"
		err := do()
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != deadlock {
			return err
		}
	}
}

var epochReason = regexp.MustCompile(`starting a new epoch, once .* reason="([^"]*)"`)

// excuseEpoch allows an epoch to end only amid other faults, and for one reason, which docs/postgres.md gives: the slot
// was lost and more with it. Tailers must have given no other.
func (s *Stage) excuseEpoch() bool {
	lost := !s.alone && s.slotTurns.Load() > 0
	excused := false
	for _, p := range slices.Concat(s.Tailers, s.Nodes) {
		for _, found := range epochReason.FindAllStringSubmatch(p.Output(), -1) {
			if lost && strings.HasPrefix(found[1], "the slot is lost") {
				excused = true
			} else if found[1] != "there is none yet" {
				return false
			}
		}
	}
	s.excusedEpoch.Store(excused)
	return excused
}
