package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

// crowd is clients of the bank who read and write all the time, while money moves in Postgres.
type crowd struct {
	*world
	people  []*person
	stop    context.CancelFunc
	running sync.WaitGroup
}

type person struct {
	*user
	accounts, richest, notes, tally *client.Query
	writes                          []*client.Write
}

// gather returns when n people are connected. Each is given addrs(i), or by default every node.
func (w *world) gather(n int, addrs func(i int) []string) *crowd {
	w.Helper()
	ctx, stop := context.WithCancel(w.Context())
	c := &crowd{world: w, stop: stop}
	for i := range n {
		options := client.Options{Observer: client.Observer{Shown: w.auditor(i + 1)}}
		if addrs != nil {
			options.Addrs = addrs(i)
		}
		u := w.connect(i+1, options)
		c.people = append(c.people, &person{
			user: u, accounts: u.open(teamAccounts, u.team()), richest: u.open(richest, u.team()),
			notes: u.open(teamNotes, u.team()), tally: u.open(myTally, nil),
		})
	}
	w.Cleanup(func() { stop(); c.running.Wait() })
	c.running.Go(func() { every(ctx, 20*time.Millisecond, func() { c.transfer(ctx) }) })
	c.running.Go(func() { every(ctx, 20*time.Millisecond, c.count) })
	c.current()
	return c
}

// auditor checks everything that a person is shown: it never goes back, and is never a mix of versions.
func (w *world) auditor(person int) func(*client.Snapshot, []uint32) {
	var last protocol.Position
	return func(s *client.Snapshot, _ []uint32) {
		if s.Position.Epoch == last.Epoch && s.Position.Version < last.Version {
			w.Errorf("person %d went from %v back to %v", person, last, s.Position)
		}
		last = s.Position
		for _, result := range s.Results {
			if result.State != client.Complete || len(result.Rows) <= 3 || result.Rows[0].Table() != "account" {
				continue
			}
			var sum int64
			for _, r := range result.Rows {
				sum += r.Get("balance").(int64)
			}
			if sum != 0 || len(result.Rows) != 20 {
				w.Errorf("person %d was shown %d accounts that add up to %d", person, len(result.Rows), sum)
			}
		}
	}
}

func every(ctx context.Context, gap time.Duration, do func()) {
	for ticks := time.Tick(gap); ; do() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// transfer moves money within each team. It may fail, since tests stop Postgres.
func (c *crowd) transfer(ctx context.Context) {
	from, amount := rand.IntN(20), 1+rand.IntN(100)
	to := (from + 1 + rand.IntN(19)) % 20
	_, _ = c.db.Exec(context.WithoutCancel(ctx), fmt.Sprintf(`
		UPDATE account SET balance = balance - %d WHERE id / 4 = %d;
		UPDATE account SET balance = balance + %[1]d WHERE id / 4 = %[3]d`, amount, from, to))
}

// count has somebody write the number of writes that they have made.
func (c *crowd) count() {
	p := c.people[rand.IntN(len(c.people))]
	write, err := p.Write(client.Upsert("tally", client.Values{"person": p.person, "n": len(p.writes) + 1}))
	if err == nil {
		p.writes = append(p.writes, write)
	} else if err != client.ErrTooManyWrites {
		c.Errorf("person %d cannot write: %v", p.person, err)
	}
}

// current waits until these people, by default all, have seen a commit made after the call. It returns how long.
func (c *crowd) current(people ...*person) time.Duration {
	c.Helper()
	if len(people) == 0 {
		people = c.people
	}
	began := time.Now()
	body := fmt.Sprint("at ", began.UnixNano())
	c.until("Postgres takes a write", func() bool {
		_, err := c.db.Exec(c.ctx(), "UPDATE note SET body = $1 WHERE id <= 4", body)
		return err == nil
	})
	for _, p := range people {
		p.await("it is current", func(s *client.Snapshot) bool {
			notes := s.Results[p.notes.ID()]
			return notes.State == client.Complete && len(notes.Rows) > 0 && notes.Rows[0].Get("body") == body
		})
	}
	return time.Since(began)
}

func (c *crowd) on(addr string) (people []*person) {
	for _, p := range c.people {
		if s := p.Snapshot(); s.Live && s.Addr == addr {
			people = append(people, p)
		}
	}
	return people
}

func (c *crowd) sockets() (n int) {
	for _, p := range c.people {
		n += p.Stats().Sockets
	}
	return n
}

// finish stops the traffic. Every write must be saved exactly once and in order, every replica must agree with
// Postgres, and each person must have had exactly so many full resyncs.
func (c *crowd) finish(resets int) {
	c.Helper()
	c.current()
	c.stop()
	c.running.Wait()
	total := 0
	for _, p := range c.people {
		for i, write := range p.writes {
			if err := write.Wait(c.ctx()); err != nil {
				c.Fatalf("person %d, write %d: %v; its sockets ended with %s", p.person, i+1, err, p.closed())
			}
		}
		p.untilVisible()
		total += len(p.writes)
		applied := c.value("SELECT array_agg(n ORDER BY id) FROM audit WHERE person = $1", p.person)
		if want := c.value("SELECT array_agg(n) FROM generate_series(1, $1) n", len(p.writes)); applied != want {
			c.Errorf("person %d made %d writes, and these were applied: %s", p.person, len(p.writes), applied)
		}
		const accounts = "SELECT id, team, balance FROM account WHERE team = $1 "
		p.agree(p.accounts, accounts+"ORDER BY id", p.person%4)
		p.agree(p.richest, accounts+"ORDER BY balance DESC, id LIMIT 3", p.person%4)
		p.agree(p.notes, "SELECT * FROM note WHERE team = $1 ORDER BY id", p.person%4)
		p.agree(p.tally, "SELECT * FROM tally WHERE person = $1", p.person)
		if got := p.Stats().Resets; got != resets {
			c.Errorf("person %d had %d full resyncs, want %d; its sockets ended with %s", p.person, got, resets, p.closed())
		}
	}
	c.Logf("%d people made %d writes over %d sockets", len(c.people), total, c.sockets())
}
