package gateway

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func writeOfEmptyOps(n int) string {
	return `{"type":"write","id":1,"ops":[` + strings.Repeat(`{},`, n-1) + `{}]}`
}

func TestALargeMessageWaitsForItsRateAsText(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	simulated(t, func(t *testing.T, r *rig) {
		const sockets = 20
		text, before := writeOfEmptyOps(60_000), heap()
		r.pools.writing.borrow(r.pools.writing.rate.perSecond * time.Hour.Seconds())
		for range sockets {
			p, _ := r.connect(helloOf(1))
			p.sendText(text)
		}
		time.Sleep(10 * time.Second)
		if times := (heap() - before) / (sockets * len(text)); times > 10 { // decoded, it is over 30
			t.Errorf("messages that wait take %d times their text", times)
		}
	})
}

func TestAListThatIsGivenTwiceCountsTwice(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		twice := `"queries":[` + strings.Repeat(`{},`, 2*maxQueries) + `{}],"queries":[]}`
		p := r.dial()
		p.sendText(`{"type":"hello","protocol":1,"token":"` + helloOf(1).Token + `",` + twice)
		p.expectError(protocol.TooLarge)
		for _, text := range []string{`{"type":"open",` + twice, writeOfEmptyOps(100_000)} {
			p, _ := r.connect(helloOf(1))
			p.sendText(text)
			p.expectError(protocol.TooLarge)
		}
	})
}

func TestALongWriteDelaysOtherWritersOnlyBriefly(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, _ := r.connect(helloOf(1))
		p.sendText(writeOfEmptyOps(60_000))
		synctest.Wait()
		if wait := r.pools.writing.borrow(0); wait <= 0 || wait > time.Second/2 {
			t.Errorf("the next writer who needs the pool would wait %v", wait)
		}
	}, func(cfg *Config) {
		cfg.Limits.WritesPerSecond = 800 // so that the write overdraws the pool by seconds
		cfg.Writes = func(Writer) WriteQueue { return countedWrites{new(joined)} }
	})
}

func TestAClientThatStaysConnectedIsAdmittedAgain(t *testing.T) {
	var verdict atomic.Pointer[protocol.Error]
	var asked atomic.Int64
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		verdict.Store(protocol.Errorf(protocol.Unavailable, "the database cannot be reached"))
		time.Sleep(1250 * time.Millisecond)
		if asked.Load() != 2 || g.Socket.(*socket).isClosed() {
			t.Fatalf("it was asked about %d times, or was closed for an outage", asked.Load())
		}
		verdict.Store(protocol.Errorf(protocol.ClientExpired, "it has no row"))
		p.expectError(protocol.ClientExpired)
	}, func(cfg *Config) {
		cfg.AdmitEvery = time.Second / 2
		cfg.Admit = func(context.Context, string, time.Time) *protocol.Error {
			asked.Add(1)
			return verdict.Load()
		}
	})
}
