package changelog

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

var quiet = slog.New(slog.DiscardHandler)

func startServer(t *testing.T, config ServerConfig) *Server {
	t.Helper()
	config.Dir, config.Logger = t.TempDir(), quiet
	server, err := StartServer(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return server
}

func connect(t *testing.T, config Config) *Log {
	t.Helper()
	config.Logger = quiet
	l, err := Connect(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

// simulated runs a test against a real server in this process, on a clock that moves only while everything waits.
//
// Such a test cannot be parallel. NATS shares a goroutine and a pool of timers among all its servers and connections in
// a process, and those must not pass from one clock to another. Two collections empty a pool.
func simulated(t *testing.T, config Config, test func(*testing.T, *Log)) {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for NATS's last goroutines, which end at their next timer
		config.Server = startServer(t, ServerConfig{})
		t.Cleanup(synctest.Wait) // a server that stops while it creates a stream leaves that stream's goroutines behind
		test(t, connect(t, config))
	})
}

// script is a tenure whose commits the test chooses.
type script struct {
	commits   chan row.Transaction
	confirmed atomic.Uint64
	stop      func()
}

func startScript(t *testing.T, l *Log, epoch string, start uint64, gap time.Duration, tune ...func(*tenure)) *script {
	s := &script{commits: make(chan row.Transaction, 16)}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	next := func(ctx context.Context) (row.Transaction, error) {
		select {
		case t := <-s.commits:
			return t, nil
		case <-ctx.Done():
			return row.Transaction{}, ctx.Err()
		}
	}
	running.Go(func() {
		r := tenure{database: "db", epoch: epoch, start: start, next: next, confirm: s.confirmed.Store}
		r.buffered = func() bool { return len(s.commits) > 0 }
		for _, change := range tune {
			change(&r)
		}
		if err := l.publish(ctx, r, gap); ctx.Err() == nil {
			t.Errorf("the tenure ended: %v", err)
		}
	})
	s.stop = func() { cancel(); running.Wait() }
	t.Cleanup(s.stop)
	return s
}

func (s *script) send(history ...row.Transaction) {
	for _, t := range history {
		s.commits <- t
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func awaitStored(t *testing.T, l *Log, version uint64) {
	t.Helper()
	await(t, "the stream", func() bool {
		head, err := l.stream.head(t.Context(), "e")
		return err == nil && head.last >= version
	})
}

func newReader(t *testing.T, l *Log, version uint64) *Reader {
	r := l.Read("e", version, time.Time{}, t.TempDir())
	t.Cleanup(r.Close)
	return r
}

func readThrough(t *testing.T, r *Reader, version uint64) (all []row.Transaction, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for len(all) == 0 || all[len(all)-1].More || all[len(all)-1].Version < version {
		taken, err := r.Next(ctx)
		if err != nil {
			return all, err
		}
		all = append(all, taken...)
	}
	return all, nil
}

func wantRead(t *testing.T, r *Reader, want ...row.Transaction) {
	t.Helper()
	got, err := readThrough(t, r, want[len(want)-1].Version)
	if err != nil {
		t.Fatal(err)
	}
	wantSame(t, got, want)
}

func after(history []row.Transaction, version uint64) []row.Transaction {
	return slices.DeleteFunc(slices.Clone(history), func(t row.Transaction) bool { return t.Version <= version })
}

func TestReadingFromAnyVersionLiveFromMemoryAndFromTheStream(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		history := randomHistory(rand.New(rand.NewPCG(1, 1)))
		live, s := newReader(t, l, 1), startScript(t, l, "e", 1, time.Millisecond)
		go s.send(history...)
		wantRead(t, live, history...)
		everyStart := func() {
			for version := uint64(5); version < 300; version += 5 {
				wantRead(t, newReader(t, l, version), after(history, version)...)
			}
		}
		everyStart()
		awaitStored(t, l, 300)
		s.stop()
		everyStart()
	})
}

func TestQuietCommitGoesAtOnceAndThoseBehindItWait(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s := newReader(t, l, 1), startScript(t, l, "e", 1, time.Hour)
		s.send(commit(10, 1))
		wantRead(t, r, commit(10, 1))
		s.send(commit(20, 1), commit(30, 1))
		awaitStored(t, l, 10)
		if head, _ := l.stream.head(t.Context(), "e"); head.last != 10 {
			t.Fatalf("published through %d within the gap", head.last)
		}
	})
}

func TestReaderThatOverflowsFetchesWhatItDropped(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s := newReader(t, l, 1), startScript(t, l, "e", 1, 0)
		var history []row.Transaction
		for i := range uint64(3 * maxLive) {
			history = append(history, commit(10+i, 10))
			s.send(history[i])
			for len(s.commits) > 0 { // so that each has a batch to itself
				runtime.Gosched()
			}
		}
		await(t, "dropped batches", func() bool { return r.dropped.Load() > 0 })
		wantRead(t, r, history...)
	})
}

// The first tailer dies inside a commit. The second starts from further back, and cuts that commit differently.
func TestCutTransactionLeavesNothingBehind(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, first := newReader(t, l, 1), startScript(t, l, "e", 1, 0)
		first.send(commit(10, 1))
		first.send(pieces(20, 5, maxBody)[:4]...)
		wantRead(t, r, commit(10, 1))
		await(t, "the reader to hold parts", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			if taken, _ := r.Next(ctx); len(taken) > 0 {
				t.Fatal("handed on a piece of a commit that has not ended")
			}
			return r.chain.spool != nil
		})
		first.stop()

		history := append([]row.Transaction{commit(10, 1)}, pieces(20, 3, 2*maxBody)...)
		second := startScript(t, l, "e", 1, 0)
		second.send(history...)
		wantRead(t, r, history[1:]...)
		awaitStored(t, l, 20)
		second.stop()
		wantRead(t, newReader(t, l, 1), history...)
	})
}

func TestTwoTailersAtOnceKeepTheStreamInOrder(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		var history []row.Transaction
		for i := range uint64(300) {
			history = append(history, commit(10+i, 10))
		}
		r, one, two := newReader(t, l, 1), startScript(t, l, "e", 1, 0), startScript(t, l, "e", 1, time.Millisecond)
		for i := 0; i < len(history); i += 50 {
			one.send(history[i : i+50]...)
			two.send(history[max(0, i-20) : i+30]...)
			awaitStored(t, l, history[i+49].Version)
		}
		wantRead(t, r, history...)
		one.stop()
		two.stop()
		for m, last := (stored{}), uint64(0); last < 309; last = m.last {
			if m, _ = l.stream.from(t.Context(), "e", m.sequence+1); m.last <= last {
				t.Fatalf("message %d ends at %d, after one that ends at %d", m.sequence, m.last, last)
			}
		}
		wantRead(t, newReader(t, l, 1), history...)
	})
}

func TestDeletedStreamIsMadeAgainFromMemory(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s := startScript(t, l, "e", 1, 0)
		s.send(commit(10, 1))
		awaitStored(t, l, 10)
		if err := l.stream.jetStream.DeleteStream(t.Context(), streamName); err != nil {
			t.Fatal(err)
		}
		s.send(commit(20, 1))
		awaitStored(t, l, 20)
		s.stop()
		wantRead(t, newReader(t, l, 1), commit(10, 1), commit(20, 1))
	})
}

func TestReaderStopsAtAGap(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		first := startScript(t, l, "e", 1, 0)
		first.send(commit(10, 1))
		awaitStored(t, l, 10)
		first.stop()
		startScript(t, l, "e", 20, 0).send(commit(30, 1))
		got, err := readThrough(t, newReader(t, l, 1), 30)
		if !errors.Is(err, ErrGap) {
			t.Fatalf("got %v", err)
		}
		wantSame(t, got, []row.Transaction{commit(10, 1)})
	})
}

func TestRetentionIsBounded(t *testing.T) {
	simulated(t, Config{MaxBytes: 2 << 20}, func(t *testing.T, l *Log) {
		s := startScript(t, l, "e", 1, 0)
		for version := range uint64(50) {
			s.send(commit(10+version, 100<<10))
		}
		awaitStored(t, l, 59)
		s.stop()
		wantRead(t, newReader(t, l, 58), commit(59, 100<<10))
		if got, err := readThrough(t, newReader(t, l, 1), 59); !errors.Is(err, ErrGap) || len(got) > 0 {
			t.Fatalf("from before the retention: %d transactions, %v", len(got), err)
		}
	})
}

func TestSlotIsConfirmedOnlyBehindTheStream(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s, version := startScript(t, l, "e", 1, 0), uint64(1)
		beat := func() { version++; s.send(commit(version, 1)) }
		await(t, "a confirmation", func() bool { beat(); return s.confirmed.Load() > 0 })

		l.config.Server.cancel() // or it would turn JetStream on again
		if err := l.config.Server.nats.Load().DisableJetStream(); err != nil {
			t.Fatal(err)
		}
		stored, r := version, newReader(t, l, version)
		for began := time.Now(); time.Since(began) < 2*confirmDelay+time.Second; time.Sleep(50 * time.Millisecond) {
			beat()
			wantRead(t, r, commit(version, 1))
		}
		if s.confirmed.Load() > stored {
			t.Fatalf("confirmed %d, but the stream has at most %d", s.confirmed.Load(), stored)
		}
	})
}

func TestLiveBatchDoesNotWaitForAFrozenTailersAnswer(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		asked, err := l.general.SubscribeSync(recentSubject + "e")
		if err != nil {
			t.Fatal(err)
		}
		l.fetchTimeout.Store(int64(maxFetchTimeout))
		r := newReader(t, l, 1)
		go func() {
			if _, err := asked.NextMsg(time.Minute); err == nil {
				l.general.Publish(liveSubject, pack(1, 1, []row.Transaction{commit(10, 1)}, never)[0].encoded)
			}
		}()
		// Had the reader waited out its request, it would have gone on to ask the stream.
		stream, err := l.general.SubscribeSync("$JS.API.DIRECT.GET." + streamName)
		if err != nil {
			t.Fatal(err)
		}
		l.general.Flush() // the request goes by another connection, and could otherwise find nobody to ask
		wantRead(t, r, commit(10, 1))
		l.general.Flush()
		if n, _, _ := stream.Pending(); n > 0 {
			t.Fatal("the live batch waited for the request to time out")
		}
	})
}

func TestOtherEpochIsReportedAndNotTaken(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r := newReader(t, l, 1)
		startScript(t, l, "other", 1, 0).send(commit(10, 7))
		if got, err := readThrough(t, r, 10); !errors.Is(err, ErrOtherEpoch) || len(got) > 0 {
			t.Fatalf("%d transactions, %v", len(got), err)
		}
		startScript(t, l, "e", 1, 0).send(commit(10, 1))
		wantRead(t, r, commit(10, 1))
	})
}

func TestLogOfAnotherDatabaseIsRefused(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		if err := l.Check(t.Context(), "other"); err != nil {
			t.Fatalf("an empty log: %v", err)
		}
		startScript(t, l, "e", 1, 0).send(commit(10, 1))
		awaitStored(t, l, 10)
		if err := l.Check(t.Context(), "db"); err != nil {
			t.Errorf("its own database: %v", err)
		}
		if err := l.Check(t.Context(), "other"); !errors.Is(err, ErrWrongLog) {
			t.Errorf("another database: %v", err)
		}
	})
}

func TestABacklogIsTakenAsOneUpToALargeCommit(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s := newReader(t, l, 1), startScript(t, l, "e", 1, 0)
		var small []row.Transaction
		for i := range uint64(2 * maxLive) {
			small = append(small, commit(10+i, maxTake/maxLive*2))
			s.send(small[i])
			for len(s.commits) > 0 { // so that each has a batch to itself
				runtime.Gosched()
			}
		}
		later := append(pieces(5000, 3, maxTake), commit(6000, 1))
		s.send(later...)
		await(t, "the last batch", func() bool { return r.announced.Load() == 6000 })
		first, err := r.Next(t.Context())
		if err != nil || len(first) > len(small)/2 {
			t.Fatalf("Next gave %d of %d commits: %v", len(first), len(small), err)
		}
		all := r.AppendBacklog(t.Context(), first, time.Minute)
		if len(all) != len(small) || !r.AtLargeCommit() {
			t.Fatalf("the backlog has %d transactions, of %d small ones", len(all), len(small))
		}
		rest, err := readThrough(t, r, 6000)
		if err != nil {
			t.Fatal(err)
		}
		wantSame(t, append(all, rest...), append(small, later...))
	})
}

// A job in batches is such a stream. Clients are shown only a tick that ends at a commit.
func TestEachOfManyLargeCommitsEndsATick(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s := newReader(t, l, 1), startScript(t, l, "e", 1, 0)
		const batches = 5
		for i := range uint64(batches) {
			s.send(pieces(10+i, 3, maxTake)...)
		}
		awaitStored(t, l, 10+batches-1)
		var ends []uint64
		for len(ends) == 0 || ends[len(ends)-1] < 10+batches-1 {
			tick, err := r.Next(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			r.awaited = 10 + batches - 1 // as after any later heartbeat
			if tick = r.AppendBacklog(t.Context(), tick, time.Minute); !tick[len(tick)-1].More {
				ends = append(ends, tick[len(tick)-1].Version)
			}
		}
		if len(ends) != batches {
			t.Errorf("of %d commits, ticks end only at %v", batches, ends)
		}
	})
}

// awaitParts reads until the reader has so many parts of a commit that has not ended.
func awaitParts(t *testing.T, r *Reader, parts uint32) {
	t.Helper()
	await(t, "parts", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		if taken, _ := r.Next(ctx); len(taken) > 0 {
			t.Fatal("handed on a piece of a commit that has not ended")
		}
		return r.chain.position().parts == parts
	})
}

func TestEachPieceReachesAReaderLiveBeforeTheNextIsDecoded(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s, large := newReader(t, l, 1), startScript(t, l, "e", 1, 0), pieces(20, 30, maxBody/2)
		s.send(commit(10, 1))
		wantRead(t, r, commit(10, 1))
		// A reader's first commit may be fetched, and it then asks for more. It has ended that once one has come live.
		s.send(commit(15, 1))
		await(t, "a live batch", func() bool { return r.announced.Load() == 15 })
		wantRead(t, r, commit(15, 1))
		before := l.fetches.Load()
		for i, piece := range large[:len(large)-1] {
			s.send(piece)
			awaitParts(t, r, uint32(i+1))
		}
		s.send(large[len(large)-1])
		if wantRead(t, r, large...); l.fetches.Load() != before {
			t.Errorf("the reader has fetched %d times", l.fetches.Load()-before)
		}
	})
}

func TestAReaderThatHasMissedPartsFetchesThemAtTheNextLiveOne(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s, large := newReader(t, l, 1), startScript(t, l, "e", 1, 0), pieces(20, 6, maxBody/2)
		s.send(large[0])
		awaitParts(t, r, 1)
		s.send(large[1:3]...)
		for missed := 0; missed < 2; {
			if b := <-r.live; b.more {
				missed++
			}
		}
		began := time.Now()
		s.send(large[3])
		if awaitParts(t, r, 4); time.Since(began) >= probeAfter/2 {
			t.Errorf("it took %v on the simulated clock", time.Since(began))
		}
		s.send(large[4:]...)
		wantRead(t, r, large...)
	})
}

// The other tailer has the whole commit, cut differently, while the reader's own is still at it.
func TestAReaderLeavesTheTailerOfItsPartsOnlyIfThatStandsStill(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		simulated(t, Config{}, func(t *testing.T, l *Log) {
			r, own, slow := newReader(t, l, 1), startScript(t, l, "e", 1, 0), pieces(20, 40, maxBody/2)
			own.send(slow[0])
			awaitParts(t, r, 1)
			whole := pieces(20, 3, maxBody)
			startScript(t, l, "e", 1, 0, func(second *tenure) { second.second, second.covers = true, r.chain.position().tenure }).send(whole...)
			if stuck {
				wantRead(t, r, whole...)
				return
			}
			go func() {
				for _, piece := range slow[1:] {
					time.Sleep(200 * time.Millisecond)
					own.send(piece)
				}
			}()
			wantRead(t, r, slow...)
		})
	}
}
