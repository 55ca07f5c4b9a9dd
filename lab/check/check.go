// Package check decides whether a run kept the promises of spec/promises.md. Run follows each recorded client (see
// package history) by the protocol's rules, replays Postgres's commits (capture), and asks SQL (translate) what each
// state should have been at its version.
//
// It and the packages below it are written from the documents alone, and import nothing of the product but the frames of
// package protocol, so that a mistake in the engine cannot hide itself.
//
// Run starts its own goroutines, and has ended them when it returns.
package check

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
)

const (
	defaultMaxStates = 20_000
	maxWorkers       = 16
)

// Config says what Run checks.
type Config struct {
	Capture   string              // the folder of a finished Capture
	Histories string              // a folder of histories, and of snapshots
	Rules     json.RawMessage     // "rules" of workload.json
	ByteOrder map[string][]string // by table, the columns that the configuration lists under "byte_order"

	Hindrances []Hindrance
	Doubts     []Doubt
	RowID      func(table string, key []byte) uint64 // by which Doubts name a Touch's row

	// Replay is a superuser's URL for a database that holds the app's rows as they were when the capture started:
	// a copy of the seeded one, or the run's own after Rewind. Run changes it, and leaves it at the last commit.
	Replay string

	MaxStates int    // how many states to compare with SQL, beside each client's last; by default 20,000
	Seed      uint64 // draws the sample, if there are more
	Workers   int    // connections that ask SQL; by default one for each core, up to 16
}

// checker is what is known of a run. All but findings, fitter, queries and answers is fixed before clients are read.
type checker struct {
	config    Config
	manifest  *capture.Manifest
	eras      []*era
	byteOrder bool
	commits   []uint64
	micros    []int64     // the time of each commit
	marked    []int       // the places among commits of those with a mark
	changes   map[int]int // for each table
	ledger    ledger
	madeIDs   map[writeName][][2]string // a table and an id for each insert, as the ledger has them
	applied   map[uint64]uint64         // how many client writes each commit applied
	inquiries map[uint64][]*inquiry     // by commit

	fitter   pgdata.Fitter
	queries  translate.Queries
	answers  sync.Map // a client for the identity of each query that was complete
	findings verdict.Findings
}

// Run checks a run. An error means that it could not; whether the run was right is the Result's Passed.
func Run(ctx context.Context, config Config) (*verdict.Result, error) {
	started := time.Now()
	config.MaxStates = cmp.Or(config.MaxStates, defaultMaxStates)
	config.Workers = cmp.Or(config.Workers, min(runtime.GOMAXPROCS(0), maxWorkers))
	k := &checker{config: config, ledger: ledger{}, madeIDs: map[writeName][][2]string{}, applied: map[uint64]uint64{}}
	k.findings.Result.ByPromise = map[verdict.Promise]int{}
	k.openInquiries()
	if err := k.readCapture(); err != nil {
		return nil, err
	}
	k.fitter.URL = config.Replay
	states, writes, err := k.readClients(ctx)
	if err = cmp.Or(k.fitter.Close(), err); err != nil {
		return nil, err
	}
	if err := k.compare(ctx, states, writes); err != nil {
		return nil, err
	}
	k.closeInquiries()
	k.closeSuspicions()
	result := &k.findings.Result
	result.Commits, result.Gap, result.Seconds = len(k.commits), k.manifest.Gap, time.Since(started).Seconds()
	slices.SortStableFunc(result.Violations, func(a, b verdict.Violation) int { return cmp.Compare(a.Version, b.Version) })
	return result, nil
}

func (k *checker) readCapture() (err error) {
	if k.manifest, err = capture.ReadManifest(k.config.Capture); err != nil {
		return err
	}
	k.eras, k.changes = []*era{{catalog: k.inByteOrder(k.manifest.Catalog)}}, map[int]int{}
	if k.eras[0].rules, err = translate.ParseRules(k.config.Rules); err != nil {
		return err
	}
	return capture.ReadTransactions(k.config.Capture, func(tx *capture.Transaction) error {
		k.commits, k.micros = append(k.commits, tx.End), append(k.micros, tx.Micros)
		for _, c := range tx.Changes {
			k.changes[c.Table]++
		}
		return errors.Join(k.readEra(tx), k.readLedger(tx), k.readDoubted(tx))
	})
}

// beyondGap says that a version cannot be judged. With no gap, a version past the last commit is a violation, so every
// history must end before the capture does.
func (k *checker) beyondGap(version uint64) bool {
	return k.manifest.Gap != "" && version > k.manifest.End
}

// readClients returns the states to compare with SQL, and all recorded writes.
func (k *checker) readClients(ctx context.Context) ([]*state, []*write, error) {
	paths, err := filepath.Glob(filepath.Join(k.config.Histories, "*"+history.Extension))
	if err != nil {
		return nil, nil, err
	}
	var mu sync.Mutex
	drawn := sample{size: k.config.MaxStates}
	var writes []*write
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(k.config.Workers)
	for _, path := range paths {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			c, err := k.readClient(path)
			if err != nil {
				return err
			}
			states := c.conclude()
			mu.Lock()
			defer mu.Unlock()
			drawn.add(states)
			writes = append(writes, c.writes...)
			return nil
		})
	}
	err = group.Wait()
	return drawn.all(), writes, err
}

// conclude counts what the client did, and hands over the states that can be judged, each with its lot for the sample.
func (c *client) conclude() (states []*state) {
	name := fnv.New64a()
	name.Write([]byte(c.name))
	lots := rand.New(rand.NewPCG(c.config.Seed, name.Sum64()))
	c.ids.conclude()
	epoch := ""
	c.findings.Count(func(r *verdict.Result) {
		r.Clients++
		for _, s := range c.states {
			if !s.final {
				r.RecordedStates++
			}
			// After a gap, a later epoch may be another history that uses the same positions.
			epoch = cmp.Or(epoch, s.position.Epoch)
			if c.beyondGap(s.checkAt) || c.manifest.Gap != "" && s.position.Epoch != epoch {
				r.StatesBeyondGap++
				continue
			}
			s.priority = lots.Uint64()
			states = append(states, s)
		}
		for _, w := range c.writes {
			r.CheckedWrites++
			if w.rejected {
				r.RejectedWrites++
			}
		}
	})
	c.states, c.current, c.socket, c.watches = nil, nil, nil, nil
	return states
}

// sample keeps a uniform sample of states, and every final one.
type sample struct {
	size         int
	drawn, final []*state
}

func (s *sample) add(states []*state) {
	for _, state := range states {
		if state.final {
			s.final = append(s.final, state)
		} else {
			s.drawn = append(s.drawn, state)
		}
	}
	if len(s.drawn) > 2*s.size {
		s.trim()
	}
}

func (s *sample) trim() {
	slices.SortFunc(s.drawn, func(a, b *state) int { return cmp.Compare(a.priority, b.priority) })
	s.drawn = slices.Clone(s.drawn[:min(len(s.drawn), s.size)])
}

func (s *sample) all() []*state {
	s.trim()
	return slices.Concat(s.drawn, s.final)
}

// hearing is a question for a judge at one version.
type hearing struct {
	version uint64
	decide  func(*judge) ([]verdict.Violation, error)
	moot    func() bool // if set, reports that earlier answers have made this one of no use
}

func (k *checker) hearings(ctx context.Context, states []*state) ([]hearing, error) {
	all, err := k.spotChecks(ctx)
	all = append(all, k.probes(ctx)...)
	for _, s := range states {
		all = append(all, hearing{version: s.checkAt, decide: func(j *judge) ([]verdict.Violation, error) { return j.state(ctx, s) }})
	}
	slices.SortFunc(all, func(a, b hearing) int { return cmp.Compare(a.version, b.version) })
	return all, err
}

// compare goes through the history once. It stops at each version that is wanted just long enough for a judge to take a
// snapshot, so judges work on many versions at once.
func (k *checker) compare(ctx context.Context, states []*state, writes []*write) error {
	court, err := k.openCourt(ctx)
	if err != nil {
		return err
	}
	defer court.close(ctx)
	effects, err := k.planEffects(ctx, court.judges[0].conn, writes)
	if err != nil {
		return err
	}
	left, err := k.hearings(ctx, states)
	if err != nil {
		return err
	}
	appeals := effects.planAppeals(writes)
	total, told := len(left), time.Now()
	hearUpTo := func(version uint64) error {
		for ; len(left) > 0 && left[0].version <= version; left = left[1:] {
			if moot := left[0].moot; moot != nil && moot() {
				continue
			} else if err := court.hear(ctx, left[0].decide); err != nil {
				return err
			}
			if time.Since(told) > 10*time.Second {
				slog.Info("checking", "questions", fmt.Sprintf("%d of %d", total-len(left), total))
				told = time.Now()
			}
		}
		return nil
	}
	err = capture.ReadTransactions(k.config.Capture, func(tx *capture.Transaction) error {
		if err := hearUpTo(tx.End - 1); err != nil {
			return err
		}
		return court.pass(ctx, tx, effects, appeals)
	})
	if err == nil {
		err = hearUpTo(1<<64 - 1)
	}
	if err == nil {
		err = court.replay.Flush(ctx)
	}
	err = cmp.Or(err, court.wait())
	appeals.close()
	return err
}
