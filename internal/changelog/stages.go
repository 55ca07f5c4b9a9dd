package changelog

import (
	"encoding/binary"
	"math"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

// stage is a tailer's file of the parts of one open transaction. The stage's name is their run.
//
// Nodes fetch the parts while the transaction is open, each with the version that came before it. If it commits, the same
// parts follow the commit before it in the send buffer, as those of any large commit do. So the log has nothing of a
// transaction until that has committed, and a reader that knows nothing of stages misses nothing.
//
// The publisher adds to it, and any goroutine may read it.
type stage struct {
	name uint64
	file *os.File

	mu      sync.Mutex
	ends    []int64   // of each part in the file
	version uint64    // of its commit, or 0
	fetched time.Time // when a node was last given parts
}

func (s *stage) add(b *batch) error {
	s.mu.Lock()
	start := s.start(len(s.ends))
	s.mu.Unlock()
	if _, err := s.file.WriteAt(b.encoded, start); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ends = append(s.ends, start+int64(len(b.encoded)))
	return nil
}

func (s *stage) start(part int) int64 {
	if part == 0 {
		return 0
	}
	return s.ends[part-1]
}

// span returns where so many parts lie from one on, as far as they exist and fit in a message.
func (s *stage) span(from, most int) (start, end int64, version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from = min(from, len(s.ends))
	start = s.start(from)
	end = start
	for _, next := range s.ends[from:min(from+most, len(s.ends))] {
		if next-start > maxBundle {
			break
		}
		end = next
	}
	if end > start {
		s.fetched = time.Now()
	}
	return start, end, s.version
}

func (s *stage) read(start, end int64) ([]byte, error) {
	parts := make([]byte, end-start)
	_, err := s.file.ReadAt(parts, start)
	return parts, err
}

// committedPart returns a part under the header that the commit has given it.
func (s *stage) committedPart(header batch) ([]byte, error) {
	start, end, _ := s.span(int(header.part), 1)
	encoded, err := s.read(start, end)
	if err != nil {
		return nil, err
	}
	b, _, err := parseBatch(encoded)
	if err != nil {
		return nil, err
	}
	header.compressed = b.compressed
	header.encode(b.body)
	return header.encoded, nil
}

// stages is those of one run that are open, still in its send buffer, or being fetched. Any goroutine may use it.
type stages struct {
	dir     string
	limiter fetchLimiter

	mu   sync.Mutex
	all  map[uint64]*stage
	open []uint64 // oldest first
}

// mostListed bounds the stages that a keepalive names. Nodes take only the first few.
const mostListed = 32

// list returns the body of a keepalive that names the open stages.
func (a *stages) list() (body []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, name := range a.open[:min(len(a.open), mostListed)] {
		body = binary.BigEndian.AppendUint64(body, name)
	}
	return body
}

func (a *stages) get(name uint64) *stage {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.all[name]
}

func (a *stages) begin(name uint64) (*stage, error) {
	file, err := scratch.File(a.dir)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.all == nil {
		a.all = map[uint64]*stage{}
	}
	a.all[name], a.open = &stage{name: name, file: file}, append(a.open, name)
	return a.all[name], nil
}

func (a *stages) unlist(name uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open = slices.DeleteFunc(a.open, func(open uint64) bool { return open == name })
}

func (a *stages) drop(name uint64) {
	a.unlist(name)
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.all[name]; s != nil {
		scratch.Discard(s.file)
		delete(a.all, name)
	}
}

// retire drops a stage that has left the send buffer, once no node is fetching it. A node that is slower than Postgres is
// still at work on the stage then, and would have to begin the commit again.
func (a *stages) retire(name uint64) {
	s := a.get(name)
	if s == nil {
		return
	}
	s.mu.Lock()
	wait := stageMemory - time.Since(s.fetched)
	s.mu.Unlock()
	if wait > 0 {
		time.AfterFunc(wait, func() { a.retire(name) })
		return
	}
	a.drop(name)
}

func (a *stages) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.all {
		scratch.Discard(s.file)
	}
	a.all, a.open = nil, nil
}

// stagePiece takes what the Tail gives of a stage. Only the pump calls it.
func (p *publisher) stagePiece(packer *packer, t *row.Transaction) (err error) {
	s := p.stages.get(t.Stage)
	switch {
	case t.Dropped:
		p.stages.drop(t.Stage)
		return nil
	case s == nil:
		if s, err = p.stages.begin(t.Stage); err != nil {
			return err
		}
		signal(p.buffer.unsent)
	}
	if !t.More {
		p.stages.unlist(s.name)
		s.mu.Lock()
		s.version = t.Version
		s.mu.Unlock()
		packer.flush()
		p.buffer.addStage(s, packer.endStage(t, uint32(len(s.ends))), time.Now())
		return nil
	}
	t.Time = time.Now() // the commit's is not known
	for body := range slices.Chunk(appendTransaction(nil, t), maxBody) {
		b := batch{
			epoch: p.epoch, run: s.name, after: packer.last, last: packer.last, part: uint32(len(s.ends)), more: true, staged: true,
		}
		b.seal(body)
		if err := s.add(&b); err != nil {
			return err
		}
	}
	return nil
}

const (
	stageSuffix = ".stage" // follows a tailer's address, where it gives the parts of stages
	stageRate   = liveBytes / 2
	endedHeader = "Levada-Ended" // the version at which the stage has committed
)

// answerForStage gives a node the parts that follow those that it has, or says that the stage is gone.
func (p *publisher) answerForStage(request *nats.Msg) {
	q, err := parseFetchRequest(request.Data)
	if err != nil {
		return
	}
	reply := &nats.Msg{Header: nats.Header{}}
	defer request.RespondMsg(reply) // if that fails, the node asks again
	s := p.stages.get(q.from.run)
	if s == nil {
		reply.Header.Set(evictedHeader, "true")
		return
	}
	start, end, version := s.span(int(q.from.parts), math.MaxInt16)
	if start == end {
		reply.Header.Set(endedHeader, strconv.FormatUint(version, 10))
		return
	}
	_, wait := p.stages.limiter.take(int(end-start), true, time.Now())
	reply.Header.Set(waitHeader, wait.String())
	if reply.Data, err = s.read(start, end); err != nil {
		reply.Data = nil
		reply.Header.Set(evictedHeader, "true")
	}
}
