package changelog

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/pg/seal"
)

// A live batch's reply subject says where to ask its tailer for earlier batches. It also identifies that tailer:
//
//	levada.recent.first|second.MACHINE.TENURE.CONNECTION
const (
	firstPrefix  = recentSubject + "first."
	secondPrefix = recentSubject + "second."
)

// machine is a hash of the host's name. It tells whether two tailers would die together.
var machine = sync.OnceValue(func() string {
	name, _ := os.Hostname()
	return fmt.Sprintf("%06x", xxhash.Sum64String(name)>>40)
})

func address(second bool, tenure uint64, n *serverConn) string {
	prefix := firstPrefix
	if second {
		prefix = secondPrefix
	}
	return fmt.Sprintf("%s%s.%x.%d", prefix, machine(), uint32(tenure), n.index)
}

// live is a batch as a tailer broadcast it. A batch with no commits is a keepalive, which says only how far the commits
// go.
type live struct {
	batch
	address string
	arrived time.Time
}

func parseLive(message *nats.Msg) (*live, error) {
	b, _, err := parseBatch(message.Data)
	return &live{b, message.Reply, time.Now()}, err
}

func (b *live) keepalive() bool { return b.whole() && b.after == b.last }

// follows reports whether the batch tells of anything after a version.
func (b *live) follows(version uint64) bool { return b.last > version || b.more && b.after == version }

// tailerMonitor follows the live batches, to know how far each tailer has come and whether it is alive. Any goroutine
// may use it.
type tailerMonitor struct {
	mu sync.Mutex
	// current is the epoch that Postgres was last known to be in, if any. The batches of another are not progress: their
	// tailer reads a copy of the database, or a former primary.
	current string
	tailerStatus
}

type tailerStatus struct {
	epoch   string
	version uint64 // the latest of that epoch that is known to have been published

	delivery seal.Delivery // the latest such commit whose line is known

	second time.Time // when a second tailer last sent anything
	first  struct {
		epoch   string
		version uint64
		tenure  uint64
		near    bool // it is on this machine

		sentAt, advanced, delivered time.Time // when it last sent anything, a later version, and commits
	}
}

func (h *tailerMonitor) hear(b *live) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.current != "" && b.epoch != h.current {
		return
	}
	h.note(b.epoch, b.line, b.last)
	now, first := time.Now(), &h.first
	if strings.HasPrefix(b.address, secondPrefix) {
		h.second = now
		return
	}
	first.sentAt, first.tenure, first.near = now, b.tenure, strings.HasPrefix(b.address, firstPrefix+machine())
	if b.epoch != first.epoch || b.last > first.version {
		first.epoch, first.version, first.advanced = b.epoch, b.last, now
	}
	if !b.keepalive() {
		first.delivered = now
	}
}

func (h *tailerMonitor) saw(epoch, line string, version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.note(epoch, line, version)
}

func (h *tailerMonitor) expect(epoch string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.current = epoch
}

func (h *tailerMonitor) note(epoch, line string, version uint64) {
	if line != "" && (epoch != h.delivery.Epoch || version > h.delivery.Version) {
		h.delivery = seal.Delivery{Epoch: epoch, Line: line, Version: version}
	}
	if version > 0 && (epoch != h.epoch || version > h.version) {
		h.epoch, h.version = epoch, version
	}
}

func (h *tailerMonitor) get() tailerStatus {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tailerStatus
}
