package changelog

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// commit returns a transaction of one row of about size bytes that do not compress.
func commit(version uint64, size int) row.Transaction {
	cell := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(version), byte(version >> 8), byte(size)}).Read(cell)
	return row.Transaction{Version: version, Time: time.UnixMicro(int64(version)), Ops: []row.Op{
		{Kind: row.Update, Table: 3, Row: row.Row{}.Append(cell).Append(nil), Kept: []int{1}},
	}}
}

// pieces returns one commit in n pieces.
func pieces(version uint64, n, size int) (all []row.Transaction) {
	for i := range n {
		all = append(all, commit(version, size+i))
		all[i].More = i < n-1
	}
	return all
}

// pack cuts transactions as a tailer would.
func pack(tenure, after uint64, history []row.Transaction, flush func() bool) (batches []batch) {
	p := packer{epoch: "e", tenure: tenure, after: after, last: after, emit: func(b batch) {
		parsed, _, _ := parseBatch(b.encoded)
		batches = append(batches, parsed)
	}}
	for _, t := range history {
		p.add(&t)
		if flush() {
			p.flush()
		}
	}
	p.flush()
	return batches
}

func never() bool { return false }

func drain(t *testing.T, c *chain) (all []row.Transaction) {
	t.Helper()
	for len(c.ready) > 0 || c.blocked() {
		taken, err := c.take()
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, taken...)
	}
	return all
}

func wantSame(t *testing.T, got, want []row.Transaction) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("transaction %d differs: version %d, want %d", i, got[i].Version, want[i].Version)
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got %d transactions, want %d", len(got), len(want))
	}
}

func randomHistory(random *rand.Rand) (history []row.Transaction) {
	for version := uint64(10); version <= 300; version += 10 {
		switch random.IntN(12) {
		case 0:
			history = append(history, pieces(version, 2+random.IntN(3), random.IntN(maxBody))...)
		case 1:
			history = append(history, commit(version, random.IntN(3*maxBody)))
		case 2:
			history = append(history, row.Transaction{Version: version, Time: time.UnixMicro(1)})
		default:
			history = append(history, commit(version, random.IntN(1<<random.IntN(17))))
		}
	}
	return history
}

// Two tailers cut one history differently. Their batches come interleaved, repeated, skipped and out of order.
func TestChainGivesAPrefixOfWholeCommitsWhateverComes(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := randomHistory(random)
		coin := func() bool { return random.IntN(3) == 0 }
		runs := [][]batch{pack(1, 1, history, coin), pack(2, 1, history, coin)}
		c := &chain{dir: t.TempDir(), version: 1 + random.Uint64N(50)} // a snapshot's version need not be a commit's
		c.memory = int(seed%4) * maxBody
		history = slices.DeleteFunc(history, func(t row.Transaction) bool { return t.Version <= c.version })

		var got []row.Transaction
		offer := func(b *batch) {
			if len(b.encoded) > maxBundle {
				t.Fatalf("seed %d: a batch of %d bytes", seed, len(b.encoded))
			}
			if _, err := c.offer(b); err != nil {
				t.Fatal(err)
			}
			if got = append(got, drain(t, c)...); len(got) > 0 && got[len(got)-1].More {
				t.Fatalf("seed %d: handed on a piece without the rest of its commit", seed)
			}
		}
		var at [2]int
		for range 200 {
			tenure := random.IntN(2)
			at[tenure] = min(max(0, at[tenure]+[]int{1, 1, 1, 1, 0, 2, -3}[random.IntN(7)]), len(runs[tenure])-1)
			offer(&runs[tenure][at[tenure]])
		}
		for i := range runs[0] {
			offer(&runs[0][i])
		}
		wantSame(t, got, history)
	}
}

func TestPartsOfTwoTailersAreNeverJoined(t *testing.T) {
	one, two := pack(1, 1, pieces(10, 4, maxBody/2), never), pack(2, 1, pieces(10, 4, maxBody/2+7), never)
	c := &chain{dir: t.TempDir(), version: 1}
	defer c.dropSpool()
	for _, b := range append(one[:1], two[1:]...) {
		if _, err := c.offer(&b); err != nil {
			t.Fatal(err)
		}
	}
	if got := drain(t, c); len(got) > 0 || c.version != 1 {
		t.Fatalf("took %d pieces, and stands at %d", len(got), c.version)
	}
}

// Postgres was put back to before version 20, and has used the same positions for other commits.
func TestForkedHistoryIsAGap(t *testing.T) {
	for _, fork := range [][]row.Transaction{{commit(15, 1), commit(25, 1)}, pieces(25, 3, maxBody)} {
		c := &chain{dir: t.TempDir(), version: 1}
		last := joined
		for _, b := range append(pack(1, 1, []row.Transaction{commit(20, 1)}, never), pack(2, 1, fork, never)...) {
			last, _ = c.offer(&b)
		}
		wantSame(t, drain(t, c), []row.Transaction{commit(20, 1)})
		if last != afterGap {
			t.Error("the fork did not show as a gap")
		}
	}
}

// The other history even has a commit of its own at version 20, wherever its batches happen to be cut.
func TestAnotherCommitAtTheSameVersionIsAGap(t *testing.T) {
	ours, theirs := commit(20, 1), commit(20, 1)
	theirs.Time = theirs.Time.Add(time.Hour)
	for _, rest := range [][]row.Transaction{{commit(25, 1)}, pieces(25, 3, maxBody)} {
		for _, flush := range []func() bool{never, func() bool { return true }} {
			for want, first := range map[fit]row.Transaction{joined: ours, afterGap: theirs} {
				c := &chain{dir: t.TempDir(), version: 20, time: ours.Time.UnixMicro()} // as after a restart
				var last fit
				for _, b := range pack(1, 1, append([]row.Transaction{first}, rest...), flush) {
					last, _ = c.offer(&b)
				}
				if taken := drain(t, c); last != want || (len(taken) > 0) != (want == joined) {
					t.Errorf("the last batch has fit %d, want %d; %d transactions were taken", last, want, len(taken))
				}
			}
		}
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	encoded := pack(1, 1, []row.Transaction{commit(10, 20)}, never)[0].encoded
	for bit := range 8 * len(encoded) {
		flipped := bytes.Clone(encoded)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, _, err := parseBatch(flipped); err == nil {
			t.Fatalf("bit %d", bit)
		}
	}
}

func TestCompressedOnlyWhenItPays(t *testing.T) {
	dull := commit(10, 5000)
	clear(dull.Ops[0].Row[10:4000])
	if b := pack(1, 1, []row.Transaction{dull}, never)[0]; !b.compressed || len(b.encoded) > 2000 {
		t.Errorf("zeros took %d bytes", len(b.encoded))
	}
	if b := pack(1, 1, []row.Transaction{commit(10, 5000)}, never)[0]; b.compressed {
		t.Error("compressed noise")
	}
}

func TestWindowForgetsOnlyWhatIsStoredAndOld(t *testing.T) {
	w, start := newSendBuffer(), time.Now()
	batches := pack(1, 1, []row.Transaction{commit(10, 1), commit(20, 1), commit(30, 1), commit(40, 1)},
		func() bool { return true })
	for i, b := range batches[:3] {
		w.add(b, start.Add(time.Duration(i)*time.Hour))
	}
	if _, end, err := w.following(position{version: 1}); err != nil || end.version != 30 {
		t.Fatalf("before anything is stored: up to %d, %v", end.version, err)
	}
	w.markStored(position{version: 10})
	w.add(batches[3], start.Add(3*time.Hour))
	if _, _, err := w.following(position{version: 1}); err != errEvicted {
		t.Errorf("from the start: %v", err)
	}
	if _, end, err := w.following(position{version: 10}); err != nil || end.version != 40 {
		t.Errorf("from what is stored: up to %d, %v", end.version, err)
	}
}

func FuzzBatch(f *testing.F) {
	f.Add(pack(1, 1, []row.Transaction{commit(10, 20), commit(20, 0)}, never)[0].encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		parseBatch(data)
		parseFetchRequest(data)
		(&batch{compressed: true, body: data}).contents()
	})
}

func FuzzTransactions(f *testing.F) {
	f.Add(pack(1, 1, append(pieces(5, 2, 3), commit(10, 20)), never)[0].body)
	f.Fuzz(func(t *testing.T, body []byte) {
		all, err := parseTransactions(body)
		if err != nil {
			return
		}
		var again []byte
		for i := range all {
			again = appendTransaction(again, &all[i])
		}
		got, err := parseTransactions(again)
		if err != nil {
			t.Fatal(err)
		}
		wantSame(t, got, all)
	})
}

func TestTheLogTellsACommitWithoutOpsFromAHeartbeat(t *testing.T) {
	c := &chain{dir: t.TempDir(), version: 1}
	p := &packer{after: 1, emit: func(sent batch) {
		b, _, err := parseBatch(sent.encoded)
		if err == nil {
			_, err = c.offer(&b)
		}
		if err != nil {
			t.Fatal(err)
		}
	}}
	for i, marked := range []bool{false, true, false} {
		p.add(&row.Transaction{Version: uint64(2 + i), NoHeartbeat: marked})
		if p.flush(); c.ready[i].NoHeartbeat != marked {
			t.Errorf("commit %d came as %+v", i, c.ready[i])
		}
	}
}
