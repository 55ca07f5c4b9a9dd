package oracle

import (
	"context"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/lab/oracle/sim"
	"github.com/levada-sync/levada/protocol"
)

// liveRun is one case on a real node.
type liveRun struct {
	t       *testing.T
	ctx     context.Context
	conn    *pgx.Conn
	clients []*liveClient

	mu sync.Mutex // guards what follows and the clients' fields; never held while a client is called
	*sim.History
	deadline time.Time
	timeout  *time.Timer // ends ctx at the deadline
}

// liveClient is a real client, and what its observer has seen.
type liveClient struct {
	salt protocol.Salt // of its latest content
	*liveRun
	*sim.Witness
	options client.Options
	client  *client.Client
	queries []*client.Query // the clock's first

	checked  chan struct{}
	token    string
	conn     net.Conn
	rows     map[replica.Item]row.Row
	tableIDs map[uint32]*row.Table // this case's tables, as the node has numbered and described them
	commits  int
}

// guard turns a failure into the test's, on whichever goroutine it happens.
func (r *liveRun) guard(f func()) {
	defer func() {
		if p := recover(); p != nil {
			r.t.Errorf("seed %d: %v", r.Seed, p)
		}
	}()
	f()
}

func (r *liveRun) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.guard(f)
}

// untimed is locked for the reference's work, which is not the node's or a client's, and takes over a minute in some cases.
func (r *liveRun) untimed(f func()) {
	r.locked(func() {
		left := time.Until(r.deadline)
		r.timeout.Stop()
		r.guard(f)
		r.deadline = time.Now().Add(left)
		r.timeout.Reset(left)
	})
}

func (r *liveRun) clock() *cases.Table { return r.Tables[len(r.Tables)-1] }

func (r *liveRun) run(addr string) {
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithCancel(r.t.Context())
	defer cancel()
	r.deadline, r.timeout = time.Now().Add(time.Minute), time.AfterFunc(time.Minute, cancel)
	r.guard(func() {
		defer func() {
			for _, c := range r.clients {
				c.client.Close()
			}
		}()
		for _, claims := range r.Users {
			r.addClient(addr, claims)
		}
		for _, step := range r.Steps {
			r.do(step)
			if step.Noise == 0 {
				r.calm()
			}
		}
		r.calm()
	})
}

func (r *liveRun) do(step cases.Step) {
	switch c := r.clients[step.Client]; step.Do {
	case cases.DoCommit:
		r.commit(step.Ops, nil)
	case cases.DoWrite:
		r.commit(step.Ops, c)
	case cases.DoOpen:
		c.open(sim.NewOpening(r.Queries[step.N], step.Values))
	case cases.DoClose:
		if n := 1 + step.N; n < len(c.queries) {
			c.queries[n].Close()
			c.queries = slices.Delete(c.queries, n, n+1)
		}
	case cases.DoClaims:
		c.sign(step.Values)
		c.client.RefreshToken()
	case cases.DoReconnect, cases.DoCrash:
		r.locked(func() { c.conn.Close() })
	case cases.DoReload:
		c.client.Close()
		c.start()
	}
}

// commit runs a transaction, as the client's write if there is one and row operations can say the same.
func (r *liveRun) commit(ops []cases.Op, by *liveClient) {
	var v *sim.Version
	r.locked(func() {
		v = r.Add(append(slices.Clone(ops), cases.Op{Table: r.clock().Name, Put: object{"commits": cases.Number(len(r.Versions))}}))
	})
	var statements []string
	var write []client.Op
	for _, c := range v.Changes {
		statements = append(statements, pgsql.ChangeSQL(c))
		switch {
		case by == nil:
		case c.New == nil:
			write = append(write, client.Delete(c.Table.Name, cases.KeyOf(c.Table, c.Old.Values)))
		case c.Old == nil || maps.Equal(cases.KeyOf(c.Table, c.Old.Values), cases.KeyOf(c.Table, c.New.Values)):
			write = append(write, client.Upsert(c.Table.Name, asGoValues(c.Table, c.New.Values)))
		}
		if r.Rules[c.Table.Name] == nil {
			by = nil
		}
	}
	if by == nil || len(write) < len(statements) {
		_, err := r.conn.Exec(r.t.Context(), strings.Join(statements, ";"))
		cases.Must(err)
		return
	}
	w, err := by.client.Write(write...)
	cases.Must(err)
	cases.Must(w.Wait(r.ctx))
	// Postgres streams a commit a moment before its queries see it, and the next commit may change these rows.
	const sql = "SELECT coalesce(max(last), 0) >= $2 FROM levada.ledger WHERE client = $1"
	for s, visible := by.client.Snapshot(), false; !visible; {
		cases.Must(r.conn.QueryRow(r.ctx, sql, s.Client, s.LastWrite).Scan(&visible))
	}
	r.locked(func() { r.Counts["writes"]++ })
}

// asGoValues gives each JSON string as the Go client asks for it.
func asGoValues(t *cases.Table, values object) object {
	values = maps.Clone(values)
	for _, column := range t.Columns {
		if text, isString := values[column.Name].(string); isString && column.Type == "jsonb" {
			values[column.Name] = cases.Encode(text)
		}
	}
	return values
}

// calm waits until every client has every commit, every query and its claims.
func (r *liveRun) calm() {
	for _, c := range r.clients {
		for !c.current() {
			select {
			case <-c.checked:
			case <-r.ctx.Done():
				cases.Fail("stuck", "%+v", c.client.Snapshot().Status)
			}
		}
		if stats := c.client.Stats(); stats.BadPatches+stats.Resets > 0 {
			cases.Fail("resync", "%+v", stats)
		}
	}
}

func (c *liveClient) current() (is bool) {
	c.locked(func() {
		partial := func(q *client.Query) bool { return c.Results[q.ID()].State == client.Partial }
		is = c.commits == c.Latest().Commits && c.Who.Text == sim.Identify(c.token).Text &&
			!slices.ContainsFunc(c.queries, partial)
	})
	return is
}

func (r *liveRun) addClient(addr string, claims object) {
	c := &liveClient{
		liveRun: r, checked: make(chan struct{}, 1),
		rows: map[replica.Item]row.Row{}, tableIDs: map[uint32]*row.Table{row.AggregateTable: row.Aggregates},
	}
	c.options = client.Options{
		Addrs: []string{addr}, Storage: client.File(filepath.Join(r.t.TempDir(), "state")),
		Token: func(context.Context) (token string, _ error) {
			r.locked(func() { token = c.token })
			return token, nil
		},
		Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err == nil {
				r.locked(func() { c.conn = conn })
			}
			return conn, err
		},
		Observer: c.observer(),
	}
	c.sign(claims)
	c.start()
	r.clients = append(r.clients, c)
}

func (c *liveClient) sign(claims object) {
	token, err := auth.Sign(testAuth, cases.RawValues(claims), time.Now().Add(time.Hour))
	cases.Must(err)
	c.locked(func() { c.token = token })
}

// start makes the client, from its storage if it has any, and opens the queries that it had.
func (c *liveClient) start() {
	openings := []*sim.Opening{sim.NewOpening(object{"from": c.clock().Name}, nil)}
	c.locked(func() {
		for _, q := range c.queries[min(len(c.queries), 1):] {
			openings = append(openings, c.Openings[q.ID()])
		}
		c.Witness, c.queries = sim.NewWitness(c.liveRun.History), nil
	})
	var err error
	c.client, err = client.New(c.options)
	cases.Must(err)
	for i, o := range openings {
		c.open(o)
		if i == 0 {
			_, err := c.queries[0].Complete(c.ctx)
			cases.Must(err)
		}
	}
}

func (c *liveClient) open(o *sim.Opening) {
	c.locked(func() { c.Openings[uint32(len(c.Openings)+1)] = o })
	q, err := c.client.Open(string(cases.Encode(o.Query)), o.Params)
	cases.Must(err)
	c.queries = append(c.queries, q)
}

func (c *liveClient) observer() client.Observer {
	var patch *protocol.Patch
	return client.Observer{
		Sent: func(frame []byte) {
			message, _ := protocol.Unmarshal(frame)
			c.locked(func() { c.Sent(message); c.noteSalt(message) })
		},
		Received: func(frame []byte, _ bool) {
			message, _ := protocol.Unmarshal(frame)
			switch m := message.(type) {
			case *protocol.Welcome:
				c.locked(func() { c.learnTables(m.Schema) })
			case *protocol.Schema:
				c.locked(func() { c.learnTables(m.Schema) })
			}
		},
		Applied:  func(p *protocol.Patch, _ protocol.Position) { patch = p },
		Stepwise: true,
		Shown: func(s *client.Snapshot, _ []uint32) {
			if patch != nil {
				c.untimed(func() { c.check(patch, s) })
			}
			patch = nil
			if len(c.checked) == 0 {
				c.checked <- struct{}{}
			}
		},
	}
}

func (c *liveClient) noteSalt(message protocol.Message) {
	var content protocol.Content
	switch m := message.(type) {
	case *protocol.Hello:
		content = m.Content
	case *protocol.Have:
		content = m.Content
	}
	if index, ok := content.Index(); ok {
		c.salt = index.Salt
	}
}

// learnTables takes a schema that may have only the tables which the client has used so far.
func (c *liveClient) learnTables(text []byte) {
	if text == nil {
		return
	}
	schema, err := row.ParseSchema(text)
	cases.Must(err)
	for _, t := range c.Engine.Tables[1:] {
		if told := schema.Table(t.Name); told != nil {
			c.tableIDs[told.ID] = told
		}
	}
}

func (c *liveClient) check(p *protocol.Patch, s *client.Snapshot) {
	if p.ByContent {
		fingerprint := func(item replica.Item, cells row.Row) uint64 {
			return c.salt.Fingerprint(c.tableIDs[item.Table].Name, cells)
		}
		var all []uint64
		for item, cells := range c.rows {
			all = append(all, fingerprint(item, cells))
		}
		content, _ := protocol.NewContent(all, p.Brief).Index()
		maps.DeleteFunc(c.rows, func(item replica.Item, cells row.Row) bool {
			return !p.Keeps(content, fingerprint(item, cells))
		})
	}
	for table, key := range p.Deletes.All() {
		delete(c.rows, replica.Item{Table: table, Key: string(key)})
	}
	for table, cells := range p.Puts.All() {
		t := c.tableIDs[table]
		c.rows[replica.Item{Table: table, Key: string(t.AppendKey(nil, cells))}] = cells
		if t.Name == c.clock().Name {
			c.commits = int(row.Row(cells).Cell(1).Int())
		}
	}
	for _, state := range p.Queries {
		if state.State == protocol.Refused && !strings.Contains(state.Message, "too large") {
			cases.Fail("refused", "%s", fmt.Sprint(state))
		}
	}
	var held []string
	for item, cells := range c.rows {
		if told := c.tableIDs[item.Table]; item.Table != row.AggregateTable { // the answers check those
			held = append(held, reference.HeldLabel(c.Engine.Table(told.Name), told, cells))
		}
	}
	v := c.Versions[c.commits]
	c.Applied(p)
	c.CheckRows(v, held)
	c.Results = s.Results
	if s.Pending == 0 {
		c.CheckAnswers(v, slices.Collect(maps.Keys(s.Results)))
	}
}
