package extsort

import (
	"bytes"
	"math"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"
)

// Merge visits every spilled pair in the order of the keys, and closes the sorter. A pair is valid during its visit.
func (s *Sorter) Merge(visit func(key, value []byte) error) error {
	defer s.Close()
	return s.MergeRange(Range{}, visit)
}

// MergeRange visits the pairs in a range, as Merge does, and leaves the sorter open.
func (s *Sorter) MergeRange(r Range, visit func(key, value []byte) error) error {
	if len(s.spills) == 0 {
		return nil
	}
	return s.withFile(func(file *os.File) error { return s.merge(file, r, visit) })
}

func (s *Sorter) merge(file *os.File, r Range, visit func(key, value []byte) error) error {
	m := merger{file: file, high: r.High}
	for i := range s.spills {
		spill := &s.spills[i]
		after, _ := slices.BinarySearchFunc(spill.Blocks, r.Low, func(b Block, low []byte) int { return bytes.Compare(b.First, low) })
		src := &source{spill: spill, nextBlock: max(after-1, 0)}
		for more := true; more; more = !src.ended && bytes.Compare(src.key(), r.Low) < 0 {
			if err := m.advance(src); err != nil {
				return err
			}
		}
		if !src.ended {
			m.sources = append(m.sources, *src)
		}
	}
	if len(m.sources) == 0 {
		return nil
	}
	m.losers = make([]int32, len(m.sources))
	for least := m.play(1); !m.sources[least].ended; least = m.replay(least) {
		src := &m.sources[least]
		if err := visit(src.key(), src.block[src.value:src.end]); err != nil {
			return err
		}
		if err := m.advance(src); err != nil {
			return err
		}
	}
	return nil
}

// merger is a tournament among sources. Node 1 is its final, and the nodes from len(sources) on are the sources.
type merger struct {
	file    *os.File
	high    []byte
	sources []source
	losers  []int32 // for each inner node, the source that lost there
	packed  []byte
}

// play returns the winner below a node.
func (m *merger) play(node int) int32 {
	if node >= len(m.sources) {
		return int32(node - len(m.sources))
	}
	winner, loser := m.play(2*node), m.play(2*node+1)
	if m.sources[loser].before(&m.sources[winner]) {
		winner, loser = loser, winner
	}
	m.losers[node] = loser
	return winner
}

// replay returns the winner after the last one has advanced.
func (m *merger) replay(winner int32) int32 {
	for node := (len(m.sources) + int(winner)) / 2; node > 0; node /= 2 {
		if other := m.losers[node]; m.sources[other].before(&m.sources[winner]) {
			winner, m.losers[node] = other, winner
		}
	}
	return winner
}

// source stands on one pair of a spill, unless it has ended.
type source struct {
	head              [2]uint64
	start, value, end int // of the pair's key and value in the block
	ended             bool
	block             []byte
	spill             *Spill
	nextBlock         int
}

func (s *source) key() []byte { return s.block[s.start:s.value] }

func (s *source) before(other *source) bool {
	if s.head[0] != other.head[0] {
		return s.head[0] < other.head[0]
	}
	return s.beforeByRest(other)
}

func (s *source) beforeByRest(other *source) bool {
	if s.head[1] != other.head[1] {
		return s.head[1] < other.head[1]
	}
	return !s.ended && (other.ended || bytes.Compare(s.key(), other.key()) < 0)
}

var ended = source{head: [2]uint64{math.MaxUint64, math.MaxUint64}, ended: true}

func (m *merger) advance(s *source) (err error) {
	if s.end == len(s.block) {
		if s.nextBlock == len(s.spill.Blocks) {
			*s = ended
			return nil
		}
		if m.packed, err = s.spill.read(m.file, s.nextBlock, m.packed); err != nil {
			return err
		}
		if s.block, err = s2.Decode(s.block[:cap(s.block)], m.packed); err != nil {
			return err
		}
		s.nextBlock, s.end = s.nextBlock+1, 0
	}
	start, value, end := split(s.block[s.end:])
	s.start, s.value, s.end = s.end+start, s.end+value, s.end+end
	key := s.key()
	if s.head = [2]uint64{headOf(key), headOf(key[min(8, len(key)):])}; m.high != nil && bytes.Compare(key, m.high) >= 0 {
		*s = ended
	}
	return nil
}
