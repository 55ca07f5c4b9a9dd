package run

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// Merge makes one run of the rows that are alive at a tick in others, or returns nil if there are none.
// It reads each file once from start to end, and sorts nothing. The largest input should come last.
func Merge(spec Spec, inputs []*Run, tick uint64) (*Run, error) {
	spec.Floor = inputs[len(inputs)-1].floor // a lower version only takes more room, as the subtraction wraps around
	moves := make([]moves, len(inputs))
	for i, r := range inputs {
		memory, err := moves[i].reserve(r)
		if err != nil {
			return nil, err
		}
		defer mapped.Free(memory)
	}
	turn := pager.NewTurn(pager.Background)
	return Write(spec, func(w *Writer) error {
		err := interleave(turn, inputs, 0, tick, func(input int, s *Scan) error {
			from := s.leaf.ref(s.entry)
			cells, version := inputs[input].RowIn(s.Turn, from)
			to, err := w.AddRow(s.Key(), cells, version)
			moves[input].add(from, to)
			return err
		})
		for number := 1; err == nil && number < len(spec.Table.Indexes); number++ {
			if err := w.StartIndex(number); err != nil {
				return err
			}
			w.translate = func(refs []Ref) { translate(moves, refs) }
			err = interleave(turn, inputs, number, tick, func(input int, s *Scan) error {
				return w.AddEntry(s.Key(), uint64(input)<<inputShift|s.leaf.ref(s.entry))
			})
		}
		return err
	})
}

// interleave visits the live entries of one index of several runs, in order.
func interleave(turn *pager.Turn, inputs []*Run, number int, tick uint64, visit func(input int, s *Scan) error) error {
	scans := make([]Scan, len(inputs))
	var order []int // inputs that have entries left, by their next keys
	for i, r := range inputs {
		if scans[i].Turn = turn; scans[i].Start(r.Index(number), nil, []byte{0xff}, filter.Any, false, tick) {
			order = append(order, i)
		}
	}
	compare := func(a, b int) int { return bytes.Compare(scans[a].Key(), scans[b].Key()) }
	slices.SortFunc(order, compare)
	for len(order) > 0 {
		if err := visit(order[0], &scans[order[0]]); err != nil {
			return err
		}
		if !scans[order[0]].Next() {
			order = order[1:]
			continue
		}
		for i := 1; i < len(order) && compare(order[i-1], order[i]) > 0; i++ {
			order[i-1], order[i] = order[i], order[i-1]
		}
	}
	return nil
}

// moves says where the rows of an input went. Rows that stayed together share one stretch.
type moves struct {
	stretches []stretch
	buckets   []uint32 // for each kilobyte of the input, the first stretch that a row there can be in
}

type stretch struct{ start, shift uint64 }

const (
	bucketShift = 10
	inputShift  = 48
)

// reserve takes room for the worst case, outside the heap. Growing a slice this large could not be interrupted, and
// so would hold up the collector, and with it every goroutine.
func (m *moves) reserve(r *Run) (memory []byte, err error) {
	split := r.Rows() * int(unsafe.Sizeof(stretch{}))
	if memory, err = mapped.Zeroes(split + 4*(len(r.data)>>bucketShift+1)); err == nil {
		m.stretches, m.buckets = mapped.As[stretch](memory[:split])[:0], mapped.As[uint32](memory[split:])[:0]
	}
	return memory, err
}

func (m *moves) add(from, to Ref) {
	if n := len(m.stretches); n == 0 || m.stretches[n-1].shift != to-from {
		m.stretches = append(m.stretches, stretch{from, to - from})
	}
	for len(m.buckets) <= int(from>>bucketShift) {
		m.buckets = append(m.buckets, uint32(len(m.stretches)-1))
	}
}

// translate replaces refs into the inputs, which carry their input's number, by refs into the output.
func translate(all []moves, refs []Ref) {
	var first [leafEntries]uint32
	for i, ref := range refs {
		first[i] = all[ref>>inputShift].buckets[ref&(1<<inputShift-1)>>bucketShift]
	}
	for i, ref := range refs {
		mapped.Prefetch(&all[ref>>inputShift].stretches[first[i]], 2)
	}
	for i, ref := range refs {
		stretches, from := all[ref>>inputShift].stretches[first[i]:], ref&(1<<inputShift-1)
		for len(stretches) > 1 && stretches[1].start <= from {
			stretches = stretches[1:]
		}
		refs[i] = from + stretches[0].shift
	}
}
