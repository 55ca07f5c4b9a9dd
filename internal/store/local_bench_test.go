package store

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

var (
	corpus     = flag.String("corpus", "", "a file of real text for the search benchmarks, in place of invented words")
	wordsInRow = flag.Int("words", 16, "in each row of the search benchmarks")
)

// posts is a copy of one table, with the columns id, board, changed_at and body.
type posts struct {
	*Store
	table     *row.Table
	random    *rand.Rand
	words     [][]byte // the corpus; a body is some consecutive words of it
	textBytes int
}

// inventedWords returns a text whose words follow Zipf's law. They are made of 24 syllables, so that even a rare word
// has only common trigrams.
func inventedWords(random *rand.Rand) (words [][]byte) {
	syllables := strings.Fields("ka lo mir ten su var eb ri on dal fe nu gor is pa tho wen ul ce bra ji mo zan ek")
	zipf := rand.NewZipf(random, 1.1, 4, 24*24*24*24-1)
	for range 4_000_000 {
		var word []byte
		for n := zipf.Uint64() + 24; n > 0; n /= 24 {
			word = append(word, syllables[n%24]...)
		}
		words = append(words, word)
	}
	return words
}

func newPosts(b *testing.B) *posts {
	s, err := Open(b.TempDir())
	must(b, err)
	b.Cleanup(func() { must(b, s.Close()) })
	p := &posts{Store: s, random: rand.New(rand.NewPCG(1, 2)), table: &row.Table{Name: "post", Key: []int{0}}}
	for i, name := range []string{"id", "board", "changed_at", "body"} {
		p.table.Columns = append(p.table.Columns, row.Column{Name: name, Type: row.Type{Kind: row.Int}})
		if name == "body" {
			p.table.Columns[i].Type.Kind = row.Text
		}
	}
	if *corpus == "" {
		p.words = inventedWords(p.random)
	} else {
		text, err := os.ReadFile(*corpus)
		must(b, err)
		p.words = bytes.Fields(text)
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), p.table})
	loader, err := s.Load(Origin{Epoch: row.Epoch{ID: "bench", Schema: schema}}, 1)
	must(b, err)
	sink := loader.Sink()
	for id := range *items {
		must(b, sink.Add(p.table, p.row(id)))
	}
	must(b, sink.Close())
	must(b, loader.Commit(b.Context()))
	return p
}

func (p *posts) row(id int64) row.Row {
	body := bytes.Join(p.words[p.random.IntN(len(p.words)-*wordsInRow):][:*wordsInRow], []byte(" "))
	p.textBytes += len(body)
	return numbers(id, id%12, 1<<50+p.random.Int64N(1<<40)).Append(body)
}

// tick changes 25 posts, and returns how long Apply took.
func (p *posts) tick(b *testing.B) time.Duration {
	ops := make([]row.Op, 25)
	for i := range ops {
		ops[i] = row.Op{Kind: row.Update, Table: p.table.ID, Row: p.row(p.random.Int64N(*items))}
	}
	started := time.Now()
	commit(b, p.Store, ops...)
	return time.Since(started)
}

func (p *posts) specs() map[string][]IndexSpec {
	return map[string][]IndexSpec{
		"none":    nil,
		"ordered": {{Table: p.table, Order: []row.Sort{{Column: 1}, {Column: 2, Desc: true}}}},
		"trigram": {{Table: p.table, Order: []row.Sort{{Column: 3}}, Trigram: true}},
	}
}

// BenchmarkBuild builds an index while a tick is applied every millisecond.
func BenchmarkBuild(b *testing.B) {
	for _, name := range []string{"ordered", "trigram"} {
		b.Run(name, func(b *testing.B) {
			p := newPosts(b)
			text := p.textBytes
			var ticks []time.Duration
			var status IndexStatus
			for b.Loop() {
				p.Want(nil)
				p.engine.indexer.reconcile(true)
				for p.Want(p.specs()[name]); p.IndexStatus()[0].State == IndexBuilding; time.Sleep(time.Millisecond) {
					ticks = append(ticks, p.tick(b))
				}
				status = p.IndexStatus()[0]
			}
			slices.Sort(ticks)
			b.ReportMetric(float64(status.Bytes)/float64(*items), "B/row")
			b.ReportMetric(float64(status.Bytes)/float64(text), "B/text-byte")
			b.ReportMetric(float64(ticks[len(ticks)*99/100].Microseconds()), "p99-tick-µs")
			b.ReportMetric(float64(ticks[len(ticks)-1].Microseconds()), "worst-tick-µs")
		})
	}
}

func BenchmarkTickWithLocalIndexes(b *testing.B) {
	for _, name := range []string{"none", "ordered", "trigram"} {
		b.Run(name, func(b *testing.B) {
			p := newPosts(b)
			p.Want(p.specs()[name])
			must(b, p.AwaitIndexes(b.Context()))
			var spent time.Duration
			for b.Loop() {
				spent += p.tick(b)
			}
			b.ReportMetric(float64(spent.Nanoseconds())/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkSearch finds and tests every candidate, in a copy with a twentieth of its rows in the memtable.
func BenchmarkSearch(b *testing.B) {
	p := newPosts(b)
	p.Want(p.specs()["trigram"])
	must(b, p.AwaitIndexes(b.Context()))
	b.Logf("%.2f bytes for each byte of text", float64(p.IndexStatus()[0].Bytes)/float64(p.textBytes))
	for range *items / 20 / 25 {
		p.tick(b)
	}
	counts := map[string]int{}
	for _, word := range p.words {
		counts[string(bytes.ToLower(word))]++
	}
	sought := map[string][][]byte{}
	for _, word := range p.words[:200_000] {
		word = bytes.ToLower(word)
		switch n := counts[string(word)]; {
		case len(word) < 6:
		case n <= 3:
			sought["rare"] = append(sought["rare"], word)
		case n > len(p.words)/2000:
			// The start of one common word and the end of another make a word that has mostly common trigrams.
			if sought["common"] = append(sought["common"], word); len(sought["common"]) > 1 {
				sought["spliced"] = append(sought["spliced"], slices.Concat(sought["common"][len(sought["common"])-2][:4], word[2:]))
			}
		}
	}
	snapshot := p.Snapshot()
	defer snapshot.Release()
	for _, name := range []string{"spliced", "rare", "common"} {
		b.Run(name, func(b *testing.B) {
			var candidates, hits, searches int
			var estimating, worst time.Duration
			for ; b.Loop(); searches++ {
				r, word, started := snapshot.Reader(), sought[name][searches%len(sought[name])], time.Now()
				cursor, estimate, _ := r.Search(p.table, 3, [][]byte{word})
				candidates, estimating = candidates+estimate, estimating+time.Since(started)
				for found, ok := cursor.Next(); ok; found, ok = cursor.Next() {
					if bytes.Contains(found.Row.Cell(3), word) {
						hits++
					}
				}
				cursor.Close()
				must(b, r.Close())
				worst = max(worst, time.Since(started))
			}
			b.ReportMetric(float64(candidates)/float64(searches), "candidates")
			b.ReportMetric(float64(hits)/float64(searches), "hits")
			b.ReportMetric(float64(estimating.Microseconds())/float64(searches), "estimate-µs")
			b.ReportMetric(float64(worst.Microseconds()), "worst-µs")
		})
	}
}
