package changelog

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/levada-sync/levada/internal/dev/logtest"
	"github.com/levada-sync/levada/internal/row"
)

var cuts = flag.Int("cuts", 1, "how many power cuts TestLogHealsAfterItsDisksLoseWrites makes")

func TestMain(m *testing.M) {
	flag.Set("test.parallel", "8") // these tests mostly wait, however few cores there are
	m.Run()
}

// endless is a slot with a commit in every 20 ms, and a tailer that takes it again whenever its tenure ends.
type endless struct {
	began     time.Time
	confirmed atomic.Uint64
}

const endlessGap = 20 * time.Millisecond

func (e *endless) version() uint64 { return uint64(time.Since(e.began) / endlessGap) }

func (e *endless) tail(t *testing.T, l *Log) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for sleep(ctx, retryPause) {
			version := e.confirmed.Load()
			r := tenure{database: "db", epoch: "e", start: version, confirm: e.confirmed.Store}
			r.buffered = func() bool { return version < e.version() }
			r.next = func(ctx context.Context) (row.Transaction, error) {
				version++
				sleep(ctx, time.Until(e.began.Add(time.Duration(version)*endlessGap)))
				return commit(version, 1000), ctx.Err()
			}
			t.Log("the tenure ended:", l.publish(ctx, r, 0))
		}
	})
	return func() { cancel(); running.Wait() }
}

func readFiles(servers []*Server) map[string][]byte {
	files := map[string][]byte{}
	for _, s := range servers {
		filepath.WalkDir(s.config.Dir, func(path string, _ fs.DirEntry, _ error) error {
			if data, err := os.ReadFile(path); err == nil {
				files[path] = data
			}
			return nil
		})
	}
	return files
}

// writeDamaged puts back each file as it was at the cut, or some time before, or cut short.
func writeDamaged(t *testing.T, seed uint64, older, newer map[string][]byte) {
	random, anyFile := rand.New(rand.NewPCG(seed, 0)), seed/4%2 == 1
	for _, path := range slices.Sorted(maps.Keys(newer)) {
		data := newer[path]
		switch n := random.IntN(10); {
		case seed/2%2 == 0 && strings.HasSuffix(path, streamName+"/meta.sum"):
			data = nil
		case !anyFile && strings.HasSuffix(path, ".blk") && n < 7, anyFile && n < 3:
			data = older[path]
		case anyFile && n < 5:
			data = data[:random.IntN(len(data)+1)]
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}

// Our servers sync each write, so this takes disks that lie, or a NATS of the user's own.
func TestLogHealsAfterItsDisksLoseWrites(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*cuts) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cutPower(t, seed*5) // so that the first few differ most
		})
	}
}

func cutPower(t *testing.T, seed uint64) {
	servers, urls := startCluster(t, nil)
	l, slot := connect(t, Config{URLs: strings.Join(urls, ",")}), &endless{began: time.Now()}
	l.logger = logtest.New(t)
	stop := slot.tail(t, l)
	awaitStored(t, l, 50)
	older := readFiles(servers)
	awaitStored(t, l, slot.version()+25)
	for i := 0; i < len(servers) && seed%2 == 0; i++ {
		servers[i].nats.Load().JetStreamSnapshotStream("$G", streamName)
	}
	awaitStored(t, l, slot.version()+25)
	newer := readFiles(servers)
	stop()
	for _, s := range servers {
		s.Close()
		os.RemoveAll(s.config.Dir)
	}
	writeDamaged(t, seed, older, newer)
	for i, s := range servers {
		config := s.config
		config.Listen, config.Logger = strings.TrimPrefix(urls[i], "nats://"), l.logger.With("server", i)
		var err error
		if servers[i], err = StartServer(config); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(servers[i].Close)
	}

	began, cut := time.Now(), slot.version()
	defer slot.tail(t, l)()
	await(t, "the slot to be confirmed", func() bool { return slot.confirmed.Load() > cut })
	confirmed := time.Since(began)
	await(t, "every replica to have the latest", func() bool {
		time.Sleep(100 * time.Millisecond)
		head, err := l.stream.head(t.Context(), "e")
		healed := err == nil && head.last+100 > slot.version()
		for _, s := range servers {
			last, _ := lastSequence(s.nats.Load())
			healed = healed && last >= head.sequence
		}
		return healed
	})
	t.Logf("confirmed after %.1f s, whole after %.1f s", confirmed.Seconds(), time.Since(began).Seconds())
}

func TestOnlyAStreamThatCannotRecoverIsReplaced(t *testing.T) {
	refusal := &jetstream.APIError{Code: 400}
	// replacedAt fails once a second, and returns the second at which the stream is given up, or 0.
	replacedAt := func(failure func(s *stallDetector, second int) (bool, error)) int {
		var s stallDetector
		for second, began := 0, time.Now(); second < 100; second++ {
			if up, err := failure(&s, second); s.fail(err, up, began.Add(time.Duration(second)*time.Second)) {
				return second
			}
		}
		return 0
	}
	for name, c := range map[string]struct {
		failure func(*stallDetector, int) (bool, error)
		want    int
	}{
		"no leader":            {func(*stallDetector, int) (bool, error) { return true, context.DeadlineExceeded }, 15},
		"refusals":             {func(*stallDetector, int) (bool, error) { return true, refusal }, 5},
		"an outage, then none": {func(_ *stallDetector, n int) (bool, error) { return n >= 60, context.DeadlineExceeded }, 75},
		"another tailer wins":  {func(s *stallDetector, n int) (bool, error) { s.found(uint64(n)); return true, refusal }, 0},
	} {
		if got := replacedAt(c.failure); got != c.want {
			t.Errorf("%s: replaced at %d s, not %d", name, got, c.want)
		}
	}
}

// Without its subject the stream answers no batch, as one that can elect no leader does.
func TestStreamThatTakesNothingIsReportedAndReplaced(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		slot := &endless{began: time.Now()}
		defer slot.tail(t, l)()
		awaitStored(t, l, 1)
		config, err := l.stream.config(t.Context(), "db")
		config.Subjects = []string{"elsewhere"}
		if err == nil {
			_, err = l.stream.jetStream.UpdateStream(t.Context(), config)
		}
		if err != nil {
			t.Fatal(err)
		}
		cut := slot.version()
		await(t, "the report", func() bool { s, _ := l.Stream(t.Context()); return s != nil && s.Stalled() })
		await(t, "the slot to be confirmed", func() bool { return slot.confirmed.Load() > cut })
		if s, err := l.Stream(t.Context()); err != nil || s.Stalled() {
			t.Errorf("afterwards: %+v, %v", s, err)
		}
	})
}
